# The ID table's histories: which disks go on after `baton ids trust`

[Disks that returned after a trust](bugs/id-table-split-by-a-disk-that-returned-after-trust.md) lost what had been confirmed since. The simulation had never let a replaced disk come back, or trusted twice. `replica/trust.rs` now has the whole rule.

## The rule

| Part | What it prevents |
|---|---|
| A history's number has the date and 23 random bits, and is greater than any that the survey saw | Two trusts with one name, or ordered by their ordinals |
| A log enters a history only by the operator's directive, which names the life and the end of the log that were surveyed | A replaced disk passing for its stand-in |
| Each ordinal's life jumps to the history's date | A disk that was given up hears of a later life of its own, and so stops voting, as any old disk does. The lives that *it* knows are all earlier, so it cannot make the others rejoin |
| A disk of an earlier history answers as an empty one | A table that waits for an operator after a power cut, though only one disk is old |
| It drops its table only when it hears a majority of the other history, with a leader | One paused leader that wakes, and erases the rest |
| A history names four ancestors. `trust` keeps the disks of the one that follows all the others, and refuses if there is none | A guess between two tables |
| A log belongs to the parent until it has an entry of the new history | An interrupted command that gives up the disks which it never reached. This is Paxos's difference between a promise and an acceptance |

## What was weighed

| Option | Why not |
|---|---|
| Put the surveyed lives in the history, and let replicas join on hearsay | It is as safe, but every message would carry them, and 0.2.0 drops fields that it does not know. With the name in the old `number`, a replica of 0.2.0 tells two histories apart too, and neither the disk's format nor the wire changes |
| No clock: refuse whenever neither history follows the other | Two trusts that share no disk are symmetric, so only a clock can tell which was later. Without one, the disks that the second gave up would never start empty, as the manual says that they do |
| Only the clock, and no ancestors | A wrong clock would then make `trust` keep the wrong disks |
| A new range of Raft terms for each history | Log matching would find the conflicts, but a stale disk with its proof would still vote |

## What a wrong clock costs

If the second trust's machine shows a time before the first trust, the first one's disks look like the later ones. While they are a minority, the table stops and names them, `trust` refuses, and emptying them brings it back whole. If a *majority* of them returns in place of the second trust's disks, they win. That needs three old disks as well as the clock.

A majority of given-up disks that kept their proofs, and that hear none of the rest, serves its old table. Gateways that have seen a higher count of rollbacks ignore it.

## The simulation

`simulation/trusts.rs` has three disasters in a run. In each, a majority of the ordinals starts on any disk that it has ever had, or on none, and is trusted. Disks and backups of every history then return, with and without their proofs, beside restarts and power cuts. The judge demands Raft's promises of the last history, and that every replica ends in it.
Of 600 further seeds, 597 passed. In the other three the simulated operator trusted replicas that all were empty, which the real command refuses, and so now does the simulation.
The model of rejoining was never part of this repository, so trusts are checked only by this simulation.
