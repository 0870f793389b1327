# Checking long conversations from outside

**The problem.** Host memory, remembered prefixes, orders that omit tokens and the directory each let a request use what an earlier one left. The outside check's conversations were short, and its fleets had no host memory.
A model that wrote none of Baton listed what is promised of them, as H1 to H6 in [the list](../docs/promises.md#long-conversations), added two scenarios, and ran the whole check.

## The two scenarios

| | What it does | In seed 254837 |
|---|---|---|
| `host-memory` | Sends 54,000 tokens of prompts twice, to pools of 400 pages. More must be cached than all the pools hold. Then conversations run beside kills, pauses, late writes and cancels | All 54,000 were cached. 45,178 pages were loaded, and 927 stale writes refused |
| `histories` | Histories of 40 to 110 KB are continued, changed by a byte, cut short, split and reordered. Another tenant, or another salt, sends them too | 3.2 million tokens came from remembered prefixes. Four strangers' copies were spared none |

Eight new kinds of lie were put into their histories, and each was caught, as were 25 old ones. Those lies test the judge. No bug was planted in Baton itself.
`cached_tokens` is judged only away from faults, since a request's own first attempt may leave pages. No bit is flipped in host memory, and privacy of timing is judged only by the gateway's counter.

## The runs

All are test builds, on a machine whose other cores were full. A run with over 5% of its seconds void proves no timing.

| Commit | Seed | Run | Connections | Void seconds | Broken |
|---|---|---|---|---|---|
| b611135 | 254837 | All 47 scenarios, ten at once on eight cores, with 1,145 faults and 10.3 million tokens | 247,385 | 113 of 4,321. Over 5% in `calm`, `full-pools`, `blackout`, `etcd`, `bits` and `crowded` | I7, 7 times |
| b8219c3 | 126973 to 126978 | `full-pools`, six at once on eight cores that had other work | 62,509 | 299 of 523 | F3, 24 times in three seeds. F4, 3 times in one |
| 173c869 | 126977, 126978 | `full-pools`, one at a time on two cores | 23,623 | 0 of 171 | F3, twice in the first |
| 8b5e404 | The same | The same, for comparison | 22,910 | 13 of 89, and 3 of 89 | F3, once and 4 times |
| 173c869 | 386530 | 14 scenarios, after the last mends of the ID table: both new ones, `calm`, `bits`, `gateways`, `retries`, `flapping`, `adoption`, `amnesia`, `leaders`, `lost-majority`, `short-leases`, `founding` and `old-minority` | 62,083 | 4 of 1,128 | I2, twice. I7, twice |

None had a wrong token, gap, false 200, lost cancel, hang or lost page, or cached tokens of another tenant or salt.

**I7** is the known issue: in the six cases that were read, another body under an ID that a silent gateway had made up got `unavailable`.

**I2.** In `old-minority`, a request came just as a majority was killed, and its first token waited for the table. Two duplicates came to the same gateway 150 ms later, and were refused with it, after 308 ms.
By their message and their common end, they joined its wait. That wait is older than 8b5e404, but this seed was not run there.

**F3.** All three seeds have pools of 500 pages. At b8219c3 the refusals came 10.1 to 14.9 s after the last fault, for prompts of 900 to 3,100 tokens. New prompts are short by then, so these were the overload's clients, retrying.
That is [the known issue](../docs/known-issues.md), which shares of all the pools did not mend.

## The old bugs

[Their scripts](a-verdict-on-the-changed-tests.md#the-old-bugs-on-real-processes) were run again, several at once on the same cores.

| | Commit | Kept | The rest |
|---|---|---|---|
| False confirmations and lost cancels | aa59c42 | 36 of 37 | In the replay of an etcd record, a node was not ready in 30 s. Its log was not kept. Run again at b611135, it was kept |
| Security holes | b611135 | 18 of 18 | |
| Crashes, hangs and admitted requests that fail | b611135 | 16 of 16 | |
| Late cancels and deadlines | b611135 | 10 of 12 | Twice the rated load was void, and then kept alone at b8219c3. **A restart under a flood broke P2** |
| With vLLM | 173c869 | 2 of 2: one answer for an ID, and a full pool | The other 17 were not run |

**A restart under a flood** first made 29 of 702 cancels late, on cores that other scripts were using. It was then run alone, in turns with the older build. Only restarts whose control was on time count.

| | Late cancels, of about 700 | The slowest |
|---|---|---|
| 8b5e404 | 8; 3; 0 | 267; 265; 168 ms |
| b8219c3 | 2; 13; 0 | 237; 353; 169 ms |

So it is not new. In the first run, each of the seven late restarts had 130 to 660 connections waiting to be accepted after 150 ms, and none of the three with under 60 was late.
That suggests the old cause, a cancel that waits in the kernel's queue behind the crowd. No release build was run.
