# The judges had excuses that the promises do not

**Who found it.** An independent reading of the judges at 0e5492c2, beside the promises. It listed about twenty.

**Cause.** Most were added after a run had failed. Nothing tied one to a promise or to a known issue, so a bug that it covered was reported as kept.

**Fix.** An excuse now quotes the manual. In the outside check, `grounds.py` turns it off once those words are gone, and the cases of a known issue are counted under its name.
In the simulator, `the_manual_still_says_what_each_excuse_quotes` fails then.

| Excuse | Now |
|---|---|
| A resume is owed nothing once any gateway has died | Deleted |
| Another body may be served under an ID that was made up without the table | Deleted |
| C3's minute counts from when the cancel was sent | Deleted: it counts from the 200 |
| The check lets a stream fail after a cut of a minute | Deleted |
| R2 is kept if one duplicate is `superseded` and the other refused | Deleted, but for its known issue |
| Z3 and Z4 are not judged with several models | Only where the other zones lack room or a stage |
| L1 is not judged beside any cut of a replica | Only while no replica is in reach of every gateway |
| A stream may pause at 100% of a limit | At 105% |
| Seals may fail at any time under the drain fence | Only once writes have been reordered or duplicated |
| I2 is not timed as the table is lost. A lossy link counts as cut | Each goes with its known issue |
| The simulator lets a sampled answer be lost with its gateway alone after 30 s, or be forgotten before its ID is | Deleted. None of 20,000 seeds needed either |
| The simulator lets a stream fail after a minute with no worker | A known issue, with an expected failure |

Fifteen scenarios were recorded once, and judged both ways. The stricter judge found no new kind of failure in them. In `sampled-backups` at 0e5492c2 it found 45 more refused resumes.

## The eight weakened tests

| [It was](../a-verdict-on-the-last-changes-to-tests.md) | Now |
|---|---|
| The expected failure for a sampled answer and its zone | Back, with the default settings |
| The probe `adoption` | Back, as `adopted`. It passes |
| The probes `gateways`, `instant`, `workers-revoke` and `workers-drain` | Back, the first two as `lost-gateways` and `instant-storm`. They pass |
| `stops` | It has its guard, and ends by killing a gateway. Its drains already ran beside the other faults |
| The limit of 1.5 s for computing lost streams again | Back as an expected failure, beside the test of 2 s. The pause was still 1.48 s in the commit that raised the limit. A bisection found 1.82 s from 48401574, a merge of changes to routing. Which of those did it is not known |
| `unavailable` in the zones' chaos scenarios | Outside the zone, only for a request that met the first 0.2 s. It is a timing, so `--untimed` leaves it unjudged |
| A resume whose client read on in a lost zone | A known issue, and only for the time that it takes to make those tokens again |
| `is_stranded` | Every worker of the other zones must be out of reach, and the gateway's message counts for nothing |

## The rest

The probes' judge now rests on `grounds.py` too, and the simulator's test reads the quotations of `baton chaos`.

| Excuse | Now |
|---|---|
| A version's last elastic worker need serve nothing (F10, N2, Z4) | Deleted |
| T4 is not judged beside a fault, nor in full pools | Deleted. One case came up: a tenant's earlier request had been prefilled by one version and answered by the other. The judge now allows any version's pages of the same tenant and salt. That may also explain the 80 tokens that it once could not place |
| L3 allows a refusal at 80% of the limit | At 100%, with the prompt. The recorded refusals all had over 107% |
| U4 is judged only within 59 s | Also for any later resume |
| Sums of `cached_tokens` are not judged | They must lie between the attempts' least and most |
| In probes, C3's minute counts from the sending, and R2 is kept if one duplicate is superseded and the other refused | Deleted |
| The simulator allows an election 0.5 s | 0.2 s, as I1 says |
| It lets a sampled answer lack a backup after any cut, or 30 s after its last token | Only after a cut from another zone's gateway, or after 60 s |
| In `baton chaos`, any gateway's outage excuses a cancel's 503 | Only that of the one that was asked or had the request, or a zone's election |

Four known issues had been reported as broken promises, and are now counted under their names: a late refusal after a prefill (I2), a fake model's resume that is generated again (P5), and refusals and pauses while an overload's clients still fill the pools (F3, F4). An independent reading found all three excuses wider than their rows, and they were narrowed.
One row widened: `full-pools` refused a prompt of 1,461 tokens, of which its pools hold five, where the row had said two or three.

The vLLM tests' `has_moved` compared digests, and so held for every stream. They now read the gateways' logs of moves.

**What stays.** Beside most faults of workers the check accepts any refusal, by F3's 10 s. R6 is judged only by time, from 100 tokens on, since nothing else shows from outside that an answer was generated again.

**The cost.** None to the product.

## What a second reading did not uphold

An independent check read the later changes to tests and judges, and upheld eight commits of ten. These are not mended:

- `opened_before_the_loss` allows 1.2 s and 25 µs a token, where its row says 0.1 s for a short prompt.
- `lost_its_log` counts any lost decode of the model, any lost gateway of another zone as a lost backup, and gateways that drained or exited.
- 8fa3a6ba weakened three tests in `sampling/grace.rs`. `a_new_table_gets_the_latest_of_an_ids_answers` lost its case of another body that directly follows an answer. The case of an answer cut short beside a dead gateway was deleted, though its bug is open. `a_dead_gateway_keeps_no_whole_answer_from_a_new_request` fails at its first fault, so its second never runs.
