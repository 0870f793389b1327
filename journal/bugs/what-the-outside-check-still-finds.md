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

`--lies` and a second fresh seed have not been run to their end.
