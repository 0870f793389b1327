# An eighth of the target, with a stable grid

## What only more machines can answer

This was written before the run. [The last runs at size](the-target-on-one-worker.md) missed in an upgrade, after a lost zone, and at gateways whose machines stalled. The mends have been tried only in the simulator, which has no CPU and no stalls, and on one machine, which cannot carry a large grid with its load.

1. **Is every minute of an upgrade 99% good, for chat and for agents, if it is done as the manual says?** Hits should fall by two points at most, and at most 1.2 times the streams of the draining workers should move. Earlier upgrades stopped a whole host before they started it again.
2. **Is the peak 99% good once clients can leave a gateway that stalls?** They used to share its machine, and stall with it.
3. **Is chat 99% good within 60 s of a zone's loss that follows an upgrade, and does every stream resume?** 360 of 15,748 resumes failed in the last eighth.
4. **Where does the first token's time go over real links?** It took 128 ms, its limit is 42, and about 40 ms were in no traced stage or in a commit's.

An eighth is the least that has a large grid and two shards.

## The method

| | |
|---|---|
| The model | The mock, with `--sampled`, pages of 128 bytes and 1,500,000 host pages |
| Load | 5,000 requests a second of `peak` for four models, 26 copies of `claude-code-262k` (377 a second), and 150 of batch work |
| Workers | 139 + 536 in three zones, on 27 machines of 4 cores |
| Gateways | 15, each on a machine of 4 cores |
| The ID table | Two shards of five replicas, each on a machine of 3 cores, with `--memory 2560MiB` |
| Clients | 15 machines of 4 cores, in no zone. Each calls those of its six gateways, two in each zone, that pass `/health/zone` |
| Machines | 70 with etcd's three, and 264 virtual cores. None is picked |

    python3 full-size fleet.toml run HOST bad-day --seed SEED --start-at T
    python3 full-size fleet.toml report bad-day
    python3 full-size fleet.toml times 240 360

It is [one run](../tools/scale/README.md) with no break in the load, so that each part begins with the caches that the last one left.

| Seconds | What happens |
|---|---|
| 0 to 240 | Agents' caches fill |
| 240 to 360 | The peak is scored, and `times` says where its time went |
| 360 to 420 | Each shard's replicas restart, one at a time |
| 420 to 720 | Workers are replaced at an even pace, 2.25 a second. Each new one passes `/health` before the old one gets SIGTERM, and a host has at most four more than its 25 |
| 720 to 780 | Gateways are replaced likewise. The old ones finish their streams |
| 840 to 960 | A zone is cut off at 841 s, and killed at 845 s: a third of the workers and gateways, an etcd, and two replicas of each shard |

The upgrade is to the same build, so it shows what restarts cost, and nothing of a mixed fleet. A stream that pauses or breaks counts in the second when it did, and any other miss when it was due, so a fault can spoil the row before it a little.
A draining worker's streams are counted at its signal, and at their most while it drains, since it may serve on. Gateways count the streams that move, for whatever cause.

Three things differ from the earlier eighths besides the build, so no difference in the figures is the build's alone: the clients' own machines, which add a link to every timing; an upgrade that is slower, and in the manual's order; and a lost zone whose gateways fall silent, where they used to be killed.
