# Long prompts ignored weights

**Found by** an independent check of shares.

**How it showed.** Tenants with weights of 3 and 1 each sent twice what the prefill worker could do, at random times. They were served 10 to 1 with prompts of 20,000 tokens, and 36 to 1 with 50,000, where 0e5492c2 gave about 3. With 8,000 tokens both builds gave 6 or 7.

**The cause.** [The headroom](long-prompts-filled-the-queue-to-their-deadlines.md) kept time for any tenant that asked for under half as much for its weight, though that might be two machines. With equal weights, a hog likewise starved a greater hog.
Beneath that, nothing counted what two hogs had had. Slack divided the machine, and that depends on whom the gateway sheds and whose prompts were postponed.

**The fix.** A tenant *floods* a worker if it asks for over its share, and over a quarter of it. No headroom is kept for such a one. The work that each gets is counted instead ([`leads.rs`](../../crates/policy/src/prefill/leads.rs)), and one that is ahead gets in only behind a short queue.
The count does not decay, and begins when both flood. A batch tenant that is ahead has the shorter of batch's two waits.

These are the ratios served in the simulator, with weights of 3 and 1, when each asks for two machines.

| Tokens in a prompt | 8,000 | 20,000 | 50,000 | 120,000 |
|---|---|---|---|---|
| Before | 5.9 | 7.5 | 15.8 | 11.7 |
| No headroom for a tenant over its share | 5.9 | 3.8 | 1.6 | 1.3 |
| Headroom for it while it has lately had less | 5.6 | 3.1 | 2.7 | 2.0 |
| … with a half-life of 8 s in place of 2 s | 5.6 | 3.0 | 3.1 | 2.6 |
| Leads, of every tenant over its share | 3.0 | 3.0 | 2.9 | 2.9 |

On real processes the check's script now gives 2.99, 2.96 and 3.11 for the first three.
A sum that decays forgets most of one long prompt, and so favours the light tenant.

**The cost.** Our first version counted every tenant over its share, and lost an eighth of the goodput in overload. We suppose that middling tenants, whom gateways shed less, took the time for long prompts: 54% of those were good, from 45%.

| Good a second, in `baton sim --drain 20` | Before | Every tenant | Only those over a quarter |
|---|---|---|---|
| `--load 3 --seed 6101` | 268.0 | **234.5** | 268.6 |
| `--mix peak --rate 250`, seeds 6101 and 6103 | 246.3; 242.8 | 246.0; 243.0 | 246.3; 242.8 |
| Mooncake at `--rate 75 --seed 6101` | 75.1 | 75.1 | 75.1 |

The agents' trace, Mooncake at 150 a second and Mooncake in three zones were the same before and with every tenant counted, and were not run again. Each cell is one run.

**What is left.** Tenants that each ask for under a quarter of a worker are still divided by slack alone: `weights_hold_among_tenants_that_each_ask_for_under_a_quarter_of_a_worker`.

A later independent check on real processes found that a tenant just under its share was refused more often beside a flood: 35 times of 546, against 18, and in each of five pairs.
The simulator does not show that the fix did it. For five lengths it has 104 refusals, 117 if nobody counts as a flood, and 146 if a flood must ask for 1.4 times its share. So nothing changed, and `a_tenant_just_under_its_share_is_served_in_its_bursts` is expected to fail.

**The tests.** `weights_hold_for_long_prompts_that_come_at_random`, `weights_hold_for_long_batch_prompts` and `a_tenant_that_asks_for_more_than_another_hog_gets_no_less_for_that`.
