# What the outside check still finds

**Found by** every scenario of the outside check with seed 871203, on a release build of 5efb248f. It had 16 cores, and ran a fleet on each but one, beside other work on the rest. The scenarios with the sampling engine were kept. Of 59 with the fake model, 8 broke a promise.

| Promise | Scenario | How it showed |
|---|---|---|
| I7 | four, such as `zones` | Six requests with a made-up ID got "A gateway that may have this request does not answer" |
| P5 | `zones` | Ten connections had a status, and no token for over 5 s, while a zone was cut off one way |
| I5 | `old-minority` | Two requests are said to have been served by a new table. Their gateway was frozen with two replicas as the other three restarted |
| R5 | `everything` | `conflict` for an ID whose earlier requests had been refused a minute before |
| T4 | `instant` | A request under cuts had all its pages cached. No earlier chat of any tenant had its prompt, so they were probably its own first attempt's |
| L3 | `long-limits` | Sixteen refusals, with the tenant at about 29,940 of 30,000 tokens |
| C4, I1 | `lossy-leader` | One cancel and one request were refused, as is known for lossy links |

**The causes** were not traced, and none was repeated. Several judges had just been made stricter, so some may be theirs. No excuse was added.

**They had** no test of their own: `tools/check/run --seed 871203 scenarios`.

## With the durable table

All 68 scenarios ran again with that seed, and 30 with seed 440917, on `--profile quick` builds up to d27fedfb. Their tables were in memory. Six fleets shared six cores of a busy machine, so **most runs had over 5% of their seconds void**, and prove no timing.
Of the breaks above, only the lossy leader's came back. No run had a wrong token, a second text or a served cancel. 58 and 25 kept every promise.

| Promise | Scenario | Cause |
|---|---|---|
| I2 | Six runs, by 150 to 182 ms | Probably a starved gateway, which now [counts silence by ticks](a-flood-on-two-cores-refuses-bystanders.md). Open |
| I2 | `replicas`, by 1.65 s | The gateway reached replicas that did not reach each other, and waited for an election. Open |
| C1, C2, P2, T1 | `crowd`, twice, with a timely control | Not traced. Other work shared its cores. Open |
| C4 | `lossy-leader` | The known issue of lossy links |
| F3 | `full-pools` | Two short prompts met pools that retries still filled, as is known of long ones |
| A8 | `calm`, each time | Not traced. The recorder was late in most seconds, and would read several tokens at once |
| C1, D3 | `replicas`, `calm`, `sampled-rolling` | The recorder stalled for 0.6 to 4 s |
| C4, F6 | `sampled-rolling` | A restarted gateway took over 1.5 s to open its port |
| B4 | `weights` | 111% where 110% is allowed, in a void run. A second was within that |

Three were the judge's. It counted time with no table towards an ID's minute, so `long-reused-ids` now also waits 30 s longer to reuse its IDs. It allowed no ending to a resume whose cancel's minute was over.
And it blamed a stream's break on the gateway that had started since the kill.

An independent check found those changes too wide, and they were narrowed: only a cancel that may have hit the resumed answer counts, and the ID is tried at 58 s too.
`long-freeze` and `long-reused-ids` then ran once more, on two shared cores, with stalls of up to 5 s. They broke F6, C1 and D3 by their timing, and C7 once: a cancel that had lain in a frozen gateway for 101 s ended a later use of its ID, 1.4 s after the thaw.
By the source, a gateway takes itself to have caught up 0.8 s after a pause, however little it has run. That [has been fixed](a-starved-gateway-let-an-old-cancel-end-a-reused-id.md).

`--lies` and a second fresh seed were not run to their end.

## With disks and one worker

Two to five fleets shared six cores of a machine whose load was 100 to 200, with the table's disks in memory. **Only six runs of 183 had under 5% of their seconds void, so the timings are unproven.**
No run had a wrong token, a gap, a second text or a lost line of usage.
A first try, not counted here, had six fleets beside other scripts, and disks that builds were using. It was stopped after five scenarios, each over 90% void, which all broke C4 and some C1, C2, C5, D3, I2 or P2.

| Seed | Build | Scenarios | Kept |
|---|---|---|---|
| 871203 | b867a9ef, release. Five ran again on 39359419, `quick` | All 68 | 66, but 11 of those broke a promise in an earlier, void run. `stampede` and `crowd` broke one in runs that were not void |
| 553017 | b867a9ef, release | 65: not `grid`, `stampede` or `crowd` | 53 |
| 902446 | 39359419, `quick` | 33, for want of time | 28 |

### Baton's

| Promise | Scenario | Cause |
|---|---|---|
| R5 | `rejoining` | The table stalled on a first append. [Fixed](a-request-refused-at-its-first-commit-kept-its-id.md) |
| R5 | `everything`, seed 902446 | A gateway that could not hear the table refused a request, and was killed 0.4 s later. The ID stays known for a minute after its restart, which is a known issue |
| I2, by up to 1.7 s | `replicas`, `old-disks`, `long-reused-ids` | A gateway that reaches a majority waits 1.5 s for an election, also if those replicas are cut from each other. Only the last scenario's faults were read. Open, and it now has an expected failure |
| C1, C2, P2, T1 | `crowd`, twice, with a timely control | Cancels took up to 642 ms, and deadlines were up to 452 ms late, on one thread under 4,500 clients. Not profiled. It has a row, and no test but this scenario |
| C1, C4 | `stampede` | Of 480 cancels, 11 took up to 267 ms and one got 503, just after a restart. A known issue |

### The check's

| Promise | Cause |
|---|---|
| U4, twice | The judge knew an answer by its ID and its prompt's length, so another body of that length, after the minute, looked billed twice. A change that told bodies apart kept U4 on both records. It was taken back, since an independent check found that it would miss a second bill for bodies A, B, A. So the judge can still say this wrongly |
| C3, S2, S3, once | The recorder stalled for 5.7 s, and read a cancel's 200 that late. The ID was served 62.4 s after the cancel had ended its stream, which the record made 57.8 s |
| C1, D3, I1, P2, by seconds | In each of the nine cases that were read, the recorder was stalled for all that time, or until the gateway had been frozen. The judge counts only the stalls of the first 1.3 s |
| U2, once | A probe's reply was read 1.4 s after its line was logged |
| F5 and others, once in `stampede` | The replicas' folders were deleted by hand while it ran |

No excuse was added for these. A starved recorder can so break a promise that is not about time.

### Not traced

In void runs, I2 was late by 2 to 17 ms, and C1, C2 and P2 by up to 300 ms, in about a dozen runs. `calm` also broke A8, C4, F1, F3, F4 and R2, `full-pools` C4, and `long-no-table` S1, when the recorder was late in most seconds.
With two fleets at once, seed 871203 kept all of those. That suggests starvation, and does not prove it. `rolling`, `flapping`, `stops` and `partitions` kept every promise with seeds 871203 and 553017.

### The lies

Of 85 kinds, 75 had a place in these records, and each was caught. Most were told in one record only. Two, about a new table, could never have had a place, since only a scenario that samples has one, and those got only the lies about samples. They now get the table's too.
The other ten, of N3, B3, Z3, Z4, I1, I3 and I8, need seconds with no stall, and were not told.
