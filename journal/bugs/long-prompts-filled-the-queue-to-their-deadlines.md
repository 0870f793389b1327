# Long prompts filled the queue to their deadlines

**Found by** the outside check's probe `crowded-prefill`.

**How it showed.** Beside a flood of prompts of 120,000 tokens, 5 of a modest tenant's 48 requests got `busy`.

**Cause.** A long prompt's deadline is nine tenths of its limit, so it cannot be postponed.
The hog left time only for tenants that had already asked, and while it was alone it filled the queue up to those deadlines.
Prompts of 60,000 to 90,000 tokens were worse. They can be postponed a little, and so left no time even for a tenant that had asked.

**Fix.** A tenant that asks for over its share must leave another tenant's share of the time before each far deadline ([`headroom.rs`](../../crates/policy/src/prefill/headroom.rs)).
That binds its short prompts too, which otherwise took what its long ones had left. A prompt with nothing ahead of it is still admitted.

In the simulator, a tenant began to send prompts of 7,000 tokens after 5 s of a flood. Each cell is how many of them were refused, before and after.

| Hogs, and what the tenant asks for | 60,000 | 90,000 | 120,000 | 200,000 | 250,000 |
|---|---|---|---|---|---|
| One, 20% | 0; 0 | 2; 0 | 8; 0 | 16; 0 | 15; 0 |
| One, 43% | 0; 0 | 44; 0 | 13; 0 | 35; 0 | 32; 15 |
| Two, 29% | 2; 0 | 26; 0 | 9; 0 | 22; 0 | 22; 1 |
| Four, 17% | 8; 0 | 23; 0 | 9; 0 | 13; 0 | 12; 0 |

**Cost.** A lone tenant's burst of long prompts cannot be told from the start of a flood, so more of it is refused. These are single runs of `baton sim --seed 6101`.

| Good, % | Before | After |
|---|---|---|
| The agents' trace on 3 + 11 workers | 99.47 | 99.17 |
| Mooncake at 75 requests a second | 99.95 | 99.91 |
| … at 150 | 62.5 | 68.8 |
| `peak` at 250 | 100 | 100 |
| `--load 3` | 56.7 | 57.2 |

Two other builds with this rule gave the agents 99.05 and 98.88, and two without it 99.48 and 99.51. Keeping less time for tenants that had already asked made no difference there.

**Still open.** One prompt of 250,000 tokens needs two thirds of the time until it is failed. Once an idle worker has admitted it, a newcomer's half could come only from failing it.

**Tests.** `floods_of_long_prompts_leave_time_for_a_tenant_that_has_yet_to_ask` and `a_hogs_short_prompts_do_not_take_the_time_that_its_long_ones_leave`.
