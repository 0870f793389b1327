# A splice after two disks of five were trusted

**Found by** an independent check of the ID table, on real processes.

**Symptom.** Three disks were lost, the other two lacked the last commits, and the operator ran `baton ids trust`, as the manual says. The gateways ran on.

- A gateway whose commands were among the lost ones was stuck until its lease ran out, while it passed `/health`. The table dropped each of its batches, for the gap.
- A duplicate that was following kept its place in the log. A restarted gateway then grew the shorter log with other tokens, and the duplicate delivered the old start and the new end, as a success. That was 4 streams of 4.

**Cause.** The table had gone back in time under its old ID, so no gateway could tell.

**Options.**

| | |
|---|---|
| Say in the manual that gateways must be stopped first | A warning is no fix |
| A new table ID at each `trust` | The ID is in every snapshot and entry. And a `trust` among a majority of current disks loses nothing, so its streams should go on |
| End every lease, by an entry | A gateway reads before it renews, so a paused one could still splice |
| **Count the times that a minority of the disks was trusted, and state that in each replica's standing** | Chosen. A standing comes before any read on its link. A gateway that sees the count rise ends its streams and exits, and it ignores a replica with a lower one |

The table also ends a lease whose gateway acknowledges an outcome that it never gave. That covers a majority that was trusted with an old disk among them, where the operator's word was false. A follower is then stopped only at its next command.

**Test.** `a_gateway_stops_when_a_minority_of_the_disks_is_trusted`.
