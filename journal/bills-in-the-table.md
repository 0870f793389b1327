# Usage log: a bill stays in the ID table until its line is on disk

## The problem

The table made good only what a dead gateway still held, and forgot a bill as soon as it had told any gateway. So [bills were lost](bugs/usage-log-lost-a-killed-gateways-bills.md) in each gap between the table and a disk.

## The options

Only the last was built.

| | Why not |
|---|---|
| Write each line at once, and sync later | It survives SIGKILL, but not a stalled disk or a power cut, and costs a thread's wake for each request |
| A line for every 8 tokens of every stream | 1.5 million lines a second at the target. It is kept for unlogged answers, which have nothing else |
| Keep the hold until the line is synced | A cancel's 200 waits for holders, and a resume waits for a writer that holds. Both would wait for the usage log's disk |
| One mark in each renewal, below which all is logged | A cancelled client that does not read has its last line up to a minute after its close, and would hold the mark back for all |
| **A close leaves the bill in the lease, and a renewal names the IDs that are logged** | Chosen. Cancels' answers are reported in the same way |

A `gateway_lost` line adds only what no other line has. So the table may keep too much, and never needs to know exactly what was logged.

## Its cost

Counted, and not timed. Only a fleet with a usage log pays it.

- Each request copies its beginning once in the table, and adds 17 bytes to a renewal. A gateway renews up to ten times a second, where it did once.
- An unstreamed answer, or the end of a stream, may take one more command. A duplicate or a late reader that is ahead of every other takes one for 8 tokens.
- A lease keeps at most 4,096 such bills, since it is copied in one chunk. Past that, a gateway that is killed while its disk is stalled loses the later ones.
- An unlogged answer has a line for 8 tokens, and at most one in each write.

It needs the table's rules 4, and adds two optional fields. A gateway of 0.2.0 is given bills as before.
