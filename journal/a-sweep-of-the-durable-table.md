# A sweep of the durable table

**The problem.** Only 16,000 seeds had run since the table got a disk, and about one in a thousand failed.

## What failed

None lost a token, spliced an answer or served a cancelled ID. The one second text was the judge's mistake.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 10,088,000,848 | `cancelled`, 82 s after the cancel | A gateway with no lease cannot date a lookup, and took a lagging replica's for news | It only refuses |
| 3,000,088,069,475 and two more | `unavailable` beside a healthy table | A replica that had been cut off for a minute still knew an old cancel | Its word counts only while the table answers nothing |
| 4,000,088,044,504, 6,088,062,253 and two more | A request ended up to 270 ms after its cancel | Its gateway had no lease yet. It ignored cancels that were passed on, and its one lookup could leave before it had links | It refuses on such a cancel, and repeats the lookup until it has a lease |
| 3,000,088,035,879 and one more | A stream ended 35 s after its last token, for want of workers | Their minute counted from when that token was made, and the table had committed it much later | It counts from the commit |
| 4,000,088,038,929 and two more | `busy` from an idle fleet | A request that became unlogged had spent its TTFT on the table, so prefill refused it as late | That wait counts only against its limit |
| 13,088,054,325 | An error after 5.04 s | A first token that may be late has a second for its commit. One that had come in time got that too | It gets 150 ms |
| 4,000,088,041,682 and two more | A replica filled its own disk | [A backlog](bugs/a-backlog-filled-a-small-disk.md) | |
| 4,000,088,066,714 | A resume got `unavailable` after 4.8 s | The table had no room for its next token | Open. It is the known issue of a resume that finds no room |

In four more, the simulator demanded what the contract does not:

| Seed | What the judge or the operator had wrong |
|---|---|
| 3,000,088,002,205 | A frozen gateway read a request after its cancel's minute, and rightly made a new answer. The judge allowed that only for a duplicate, and not for the first connection |
| 6,088,000,698 | A resume was read after its cancel's minute. The answer was gone and the ID was free, so it got `expired`. No ending could have passed |
| 12,088,064,313 | The only replica that a gateway could reach was restarted. The judge looked only at whether it was cut off from a leader |
| 4,000,088,069,701 | The operator trusted four replicas while one's disk hung. They rightly waited for it. The operator now waits too, as for one that is frozen |

The judge has also become stricter: an answer must not go on where another reading of it has ended.
