# A sweep of the one worker

**The problem.** At b867a9ef, 8 of 140,000 fresh seeds failed, and none had been traced. The goal is that 300,000 pass. **It is not met.**

## What ran

Blocks of 100 fresh seeds within each of 24 kinds, in turn, at a low priority on a machine whose load average was 100 to 350. That gave 1 to 10 seeds a second in all.
The kinds begin at 0 to 7, 10 to 13, 100, 101, 500, 501, 703, 706, 712, 1001, 1005, 1012, 3000 and 4000 thousand million.

| Build | From, in each kind | Seeds | Failed |
|---|---|---|---|
| b867a9ef | 200,000,000 | 6,100 | None |
| c80b944d, with the first three fixes, less the wait that began again | 210,000,000 and 220,000,000 | 12,300 | 3000210000120 and 703210000186 |
| c80b944d, with the first five | 230,000,000 | 2,900 | None |
| c356ae77, with the first five | 240,000,000 | 2,800 | None |
| 3b6063d2, with all seven | 250,000,000 | 7,600 | 2250000266, 4000250000041 and 4000250000256 |

The first two were builds of the `quick` profile, and the others of the tests'.

## What failed

None gave a wrong token, lost one, or served a cancelled ID.

| Seeds | Cause |
|---|---|
| 7700106258, 7700310562, 7700315159, 7700813073 | [A link that was never welcomed](bugs/a-link-that-was-never-welcomed.md) |
| 7700306298 | [A voter split the next election](bugs/a-voter-split-the-next-election.md) |
| 7700400435, 7700708864 | [A slow open missed its cancel](bugs/a-slow-open-missed-its-cancel.md) |
| Overloaded small pools | [Pages that were owed twice](bugs/pages-that-were-owed-twice.md) |
| `--failure pause` | [A queue that passed for a transfer](bugs/a-queue-that-passed-for-a-transfer.md) |
| 3000210000120 | [An old outcome hid a cancel](bugs/an-old-outcome-hid-a-cancel.md) |
| 703210000186 | [A worker between two models](bugs/a-worker-between-two-models.md) |
| 7700703197 | A duplicate joined a cancelled stream as its gateway woke, had its log, and ended with it. The judge took that for a new answer which an old cancel had ended. An allowance for that was taken back, since an independent check found it less strict. So the seed still fails, under the known issue of a cancel that waited in a paused gateway |
| 4000088083783, 4000250000041 | Open, and known: an unlogged answer's cancel gets `busy` if the table has no room for more cancels. It now has a test |
| 4000088083732 | Open, and known: a resume at 4,096 tokens gets `unavailable` while the table has no room |
| 2250000266 | Open, and now known: a stream needed 135 tokens, and decodes' pools held 128. It began on an elastic prefill, and had nowhere to go after a restart |
| 4000250000256, and 4000099000020, which now passes by drift | The judge's mistake, not mended. A renewal was waiting for syncs of 300 ms when the table was lost, so its gateway rightly stopped. [The judge still allows nothing for slow disks](a-sweep-of-the-durable-table.md#with-views-and-tails) before a lease is lost |

**Wrong guesses.** The four fleets that did not recover all had flipped bits, which had no part in it. Lost lookups seemed to explain 7700400435, which still failed until the wait that began again was mended too.
The first test of a model's last worker passed with its fix undone.
