# An answer lives in the ID table

A token is delivered only once the table has it on a majority of its disks, and whoever commits the next token owns the answer.
This entry has the table's half of that rule. [The gateway's half](following-and-writing.md), [room](room-in-the-table.md) and [shards](id-table-shards.md) have their own.

## The problem

At `14b02db1` the table was in memory, and said only where an answer's tokens were. Of 21 known issues that lost data or gave a wrong answer, 17 had that root.
With 380 streams open on real processes, a power cut of 10 s lost about 300 answers, and about 60 IDs then got a second text and a second bill.
Each case had been met with a mechanism: reports, restoration, grace, heirs, rivals, rosters and announcements. The table had four versions of its rules.

## The options

The counts are of those 21 issues, from reading them. Only the last was built.

| | Removes | Why not |
|---|---|---|
| A disk for the table, and no tokens in it | 11 | Tokens would still be lost with a gateway, its decode and their backup |
| One log in two zones' memory | 2 | It must choose holders, replace them and fence them, which is a second protocol of agreement |
| Seeds, so that a lost tail is drawn again | 0 | vLLM does not repeat a draw |
| Another store | 11 | The simulator could not run it, and none carries 12 million appends a second cheaply |
| **A disk, with the tokens in the table** | **17** | Chosen. Every token waits for a commit |

## The rule

An append wins if its gateway holds the ID with its body, the ID is not cancelled, the log has no ending, its position is the log's length,
and it is its run's first or its run made the last append.

The position alone is not enough, because a gateway sends a token without waiting for the one before. If its first lost to another's, its second has the right position and the wrong past.
Naming the hold as the writer is not enough either: one hold's new run may lose to its own earlier run's appends that were still on their way.

`crates/ids/tests/table/search.rs` tries every order of events against the real `Table`, with appends that are delayed, reordered and repeated, stale reads, crashes, a cancel and expiry.
It has 338,261 states for 3 tokens and 2 runs, and 1,148,946 for 2 tokens and 3 runs. It finds each planted mistake:

| Mistake | Found as |
|---|---|
| Check only the position | A splice |
| An append after the ending | A splice |
| No tombstone | A second text |

It leaves out time, so it cannot show that two duplicates do not take an answer from each other for ever. That is a rule of the gateway's timers.

## Smaller decisions

| | Chosen | Instead of, and why |
|---|---|---|
| How an append names its record | A slot that the gateway chooses. A lease's commands are in order, so it can use a slot again at once | A handle that `Open` returns. A copy would have had to allocate handles as the original did |
| An ID's choices | Their keys share the first 8 bytes, so they have one shard and lie side by side | Deriving each key from the body. A cancel does not know the body once the first choice has gone |
| A tombstone | Those 8 bytes, and 4 of the rest of the key and the body | One hash of 8 bytes. A cancel frees its ID, so it must find the tombstone with no body. Cutting 8 bytes into 6 and 2 would give a wrong `expired` to one in 65,536 other bodies |
| Expiry | Ordered sets, and at most 2,048 records of each kind for an entry | A sweep, with a check at every access. "At least a minute" needs no such check |
| Time with no leader | Does not count | Counting it took a bound on each entry's age at every follower. A committed cancel now names the hold by its lease's count of commands, and so needs no date |
| A choice that has tokens, of a request that is refused for another choice | Its close forgets the answer, if no other hold has had it | Keeping its ID for a minute, though its client was told `busy` |
| A dead gateway's bill | The next renewal takes it, and it goes back if that lease ends before acknowledging it | A notice, which can be lost |

## Out of reach, or only slow

A request that brings an ID must be refused within 150 ms if its gateway cannot reach a majority, and must be served if every sync takes 300 ms. So the wait for a commit cannot decide.
While a command has waited for 25 ms, heartbeats are 25 ms apart. They never wait for a disk. A replica that leaves one unanswered for 75 ms is out of reach. With 30 and 85 ms, and 120 ms with no outcome, a request whose gateway was cut off during its prefill was refused after 140 ms, where its test allows 130.

The congestion window had the same fault: it blamed any late outcome on a queue. The test is ten times the load that a table can commit, and counts the opens that take under 120 ms in its last second.

| Sign of a queue | Of 5,000 |
|---|---|
| The leader marks an entry if more commands are waiting behind it | 2,941. A queue of up to one full entry, 200 ms there, went unmarked |
| **The wait, less twice the entry's own commit time** | Over 4,000, as before |

With commits of 900 ms, a gateway that opens 1,000 IDs a second has none refused.

## What it left

Of 24 other mistakes that were planted one at a time, the tests of `crates/ids` found 23. The last, appends that do not overtake opens, got a test.

`apply` must never panic, since it would do so at every replay. `fuzz.rs` applies 450,000 steps, among them commands that no gateway sends and entries with a changed byte.
It then checks that a copy is equal, and that all room comes back.

- A dead gateway's last tokens are billed only when its lease ends: at once if it restarts in place, and otherwise after ten minutes. What it delivered after its last append is never billed.
- A known issue went with the rules of `0e5492c2`. Another, an ID that outlasted its minute after an outage, is now the rule.

## Correlated events, on real processes

Three zones, with 3 gateways, 5 replicas and 6 workers in network namespaces, an engine that samples, and 60 requests a second that each have an ID. These are single runs of a test build, five at once on 26 cores.
The control was late in 19 to 48 seconds of each, so the times are unproven. In none was an answer lost, given a second text or billed twice, and no cancelled ID was served.

| Event | First tries that failed | Until | With 14b02db1, in an earlier run |
|---|---|---|---|
| Every replica is killed, and is back after 1 s | 68 | 1 s | 3,804, until 62 s |
| The same, with a gateway | 76 | 1 s | 3,815, and 148 answers lost |
| Every process is killed | 117 | 2 s | 3,809, and 289 lost |
| Every machine loses power for 10 s | 697 | 12 s | 4,255, and 319 lost |
| The network stops for 10 s | 644 | 10 s | 710 |

With three such fleets on four shared cores, the counts of lost answers were still zero, but refusals went on for up to 144 s.
