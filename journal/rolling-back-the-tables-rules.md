# Rolling a replica back after the table's rules have risen

Once every replica knows rules 4, each entry names them. A replica of an earlier release says hello before it rejoins, so we thought that it would meet no entry that it cannot apply. That was true only while replicas had no disks. One that is rolled back to 0.2.0 first replays its own log, and aborts at the first entry that names rules 4. Its files are left whole.

| Option | |
|---|---|
| An entry names only the rules that its commands need | Built first, for a change that needed them only in one rare order. It gains nothing once ordinary opens and appends need them |
| A replica that drains asks for the earlier rules, and takes a snapshot | It cannot know that a rollback follows. Every restart would turn the new rules off, and take as long as a snapshot |
| Name the new rules in a field that 0.2.0 skips | It would replay the log under the old ones, and serve another table than the others have |
| Give the files names that 0.2.0 ignores, so that it starts empty by itself | A rollback of all replicas at once would look like a table that was never founded |
| **The operator empties each replica's `--data-dir` as it is rolled back** | Chosen. It is one lost disk at a time, which the table survives. The empty replica says hello, the leader returns to rules 3, and [donors give no copy before that](bugs/id-table-rolled-back-replica-aborted.md) |

A replica of this release no longer aborts at such an entry. It stays up with no vote, and says which release it needs.

A lone `baton up` starts all its replicas at once, so it can go back only with a new table.

## The run

Five replicas and two gateways of the real 0.2.0, whose table had been trusted once, served twelve clients. They were rolled one at a time to this release on their own disks, back to 0.2.0 on empty ones, and forward again. None of 2,088 requests failed, and each retry at the end got the same text. With its disk kept, the first replica that was rolled back aborted.
