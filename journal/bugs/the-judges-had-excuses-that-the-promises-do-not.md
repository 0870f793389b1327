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

**Not done.** [The check's README](../../tools/check/README.md#what-it-does-not-check) lists what its judge still leaves out of T4, L3 and the bills. Beside most faults of workers it accepts any refusal.
The simulator allows an election 0.5 s, where I1 says 0.2. The probes' judge, and the rest of `baton chaos`, quote nothing yet.
