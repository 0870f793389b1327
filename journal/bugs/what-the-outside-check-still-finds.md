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

**They are open**, with no test of their own: `tools/check/run --seed 871203 scenarios`.
