# Disks in the simulator

**The problem.** The judge had grown an excuse for each way in which a table in memory could lose an answer. With [answers in the table](answers-in-the-table.md), it had to demand
the rule itself: a token is on a majority of the disks before it is delivered. Clients' records cannot show that, since a broken rule loses nothing until a fault finds it.

## How to know what is on the disks

| Option | Why not, or why |
|---|---|
| Ask the leader's table at each delivery | It believes a replica. A build with no sync would pass |
| Read every disk at each delivery | A replay of each disk for each token. And a disk that is lost between a commit and its delivery would fail a right run |
| **Note each entry that a disk has really synced. At the end, replay those that reached a majority through a table of the judge's own** | Chosen. It costs one more replay. It needs no fault to catch a missing sync or an early delivery, and it also finds a token that the table later lost |

**Wrong guesses.**
- We first noted only the writes that a disk had acknowledged. But one that lands whole as its process dies is synced by the next start, and counts from then on.
- We looked for tokens after each entry. But one entry can add tokens and then cancel their ID, which drops the log. The ledger now looks in that entry's bytes.
- A simulated client knew its made-up ID at once. Its early duplicate would now be a second request, if the first became unlogged. It now learns the ID from its response, as a real one does.
- The simulator had no keepalive, so a move whose gateway lost power kept two pages for ever. Real links have one.

## What the judge no longer excuses

A lost log, a missing backup, `superseded`, a forgotten ID, an ID that was never announced, a new table's restrictions, and a table that was given up. Its new cases are the contract's: an unlogged answer,
`expired`, 30 s of waiting, a table that is slow, and disks that answers have filled. The old seeds keep their faults, so the disks' troubles have seeds of their own.

## Planted mistakes

Each was run on 150 seeds, and those in rejoining on the ones among them that lose a disk.

| Mistake | Seeds that caught it |
|---|---|
| A token is delivered before its commit, or no disk is synced | Any, with no fault |
| A gateway takes a lost append for won, or keeps its tail | 68 each |
| The table checks only an append's position | 11 |
| A replica trusts any disk; counts itself; counts one that is rejoining; votes for any log | 1; at least 4; 2; 1 |
| It trusts any proof. The table leaves no tombstone | A scripted world catches each |
| It ignores lives, or keeps its old term | None. Each needs a leader that is paused, a vote that is forgotten, and a rejoining within the 40 ms before that leader steps down. A scripted world catches each |
| A gateway adopts a stream unchecked. An append wins after the ending | None can. A hint travels with its own stream's tokens, so it always names one that goes on from the log, and the engines send an ending with its last token. A scripted world catches each: one with stale hints, and one with empty answers |

## What the seeds found

[Followers that raced for ever](bugs/followers-that-raced-for-ever.md), [opens that waited for a slow table](bugs/opens-that-waited-for-a-slow-table.md), and
[an expired answer that ended another body's request](bugs/an-expired-answer-ended-another-body.md). None lost a token or gave a second text.

## The sweep

The goal of 300,000 fresh seeds has not been run: a core does two or three a second. While the fixes went in, about 16,000 ran outside the tests. The last 4,600 were fresh, in blocks of 200 from 77,010,000 on
within twelve kinds, of which 400 were the table's from 10,077,010,200. Five failed:

| Seeds | Cause |
|---|---|
| 3,000,077,010,835 and 4,000,077,011,533 | [A lookup that left too late](bugs/opens-that-waited-for-a-slow-table.md). Both now pass |
| 6,077,011,184 | [A half-open link](bugs/a-heartbeat-on-a-half-open-link.md). It now passes |
| 4,000,077,012,727 | An answer of 9,000 tokens paused for room on disks of 256 KiB, as it should. The judge now allows that, and it passes |
| 4,000,077,014,039 | Such a pause too, of as long an answer on such disks. It passes too |

[A later sweep](a-sweep-of-the-durable-table.md) ran 88,400 more.
