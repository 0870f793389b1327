# Details of the ID table

The corner cases, reasons and measurements that [docs/id-table.md](../docs/id-table.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

Gateways keep nothing that another must agree with. They share one table, which a few `baton ids` processes replicate by Raft and keep on disk. For each request ID it has
the body's digest, the gateways that hold a connection for it, whether it is cancelled, and the tokens of its answer.

A lone `baton up` runs three replicas, and keeps their table and the secret in its `--state-dir`. The rest of this page is for a fleet on several machines.

## Starting it

```sh
baton ids --config /etc/baton/fleet.toml --ordinal 0 --data-dir /var/lib/baton    # and 1 to 4, on the other four machines
baton ids init --config /etc/baton/fleet.toml                                     # once they all run
baton ids confirm --config /etc/baton/fleet.toml --none-lost                      # once, for a new fleet
```

No table founds itself. `init` does nothing to one that exists, so it is safe to repeat. Without `confirm`, a new fleet serves requests that bring no ID at once, and the rest after [the same wait as any new table](../docs/id-table.md).

A replica passes `/health` once it has a vote and has caught up, and otherwise says what it waits for. In a rolling restart, wait for that before the next. On SIGTERM a leader hands over before it exits.
Never run two replicas with one `--ordinal`. An address may be a name whose IP changes. While a name has no answer, any node dials the IP that it last had.

| `baton ids` | Default | |
|---|---|---|
| `--data-dir` | | Where it keeps the table. It needs four times `--memory`. A disk of another place, shard or [salt](../docs/keys.md), or of a later release's format, is refused. A failed write ends the replica |
| `--run-dir` | `/dev/shm` | A directory that outlasts the process but not a reboot. [It speeds up restarts](../docs/id-table.md) |
| `--keep-answers` | 30m | [How long an answer is kept](../docs/id-table.md) after its last connection |
| `--shards` | 1 | [Cuts `--ids` into so many tables](../docs/id-table.md). Gateways take it too |
| `--lease` | 10m | How long the table waits for a silent gateway, and how long a gateway outlives a silent table. From 5s to 24h |
| `--election-timeout` | 50ms | How long the first replica waits for a silent leader. Each later one waits a fifth longer. Keep it over ten round trips between replicas. It stretches by itself while elections fail |
| `--zone` | | Its [zone](../docs/zones.md), which `baton status` shows |

## How long answers are kept

| After an ID's last connection ends | |
|---|---|
| For 60 s | Nothing removes its answer, and another body gets `conflict` |
| Until `--keep-answers` has passed | The answer stays while there is room. Another body may take the ID |
| For an hour after the answer goes | An 8-byte hash stays, so that the same ID and body get `expired`, and never a second text |

Time in which the table has no leader does not count. A cancel drops the answer at once, and leaves no hash.

**Users' answers lie on these disks**, as token ids, and prompts do not. Only the replica's user can read the files, which are not encrypted, so use encrypted volumes.
An answer that has gone leaves the disks within a sixth of `--keep-answers`, but no sooner than 30 s and no later than 5 minutes, also in an idle fleet. A replica that is down keeps what it had.

### Room

The table has `--memory`, or a quarter of its disks if that is less. An ID takes 400 bytes, a token 4, a log-probability 8 and an expired answer 40.
A new answer reserves room for its `max_tokens`, or for 4,096 tokens if that is less, and its log grows from there. A resume reserves that again if it can. A tenant's share is an equal part of half the room.

| Used | A tenant over its share | Any other |
|---|---|---|
| 1/2 | Answers that are past their minute go. Then it gets `busy` | Answers that are past their minute go |

The oldest stream may grow on, unless the others have 5/4 of the room and some of them have ended, or the table has 3/8 of its disks. Tenants that each have under a quarter of the room may still have a quarter between them.
A retry needs no room. The last eighth is for cancels, and the last sixteenth of that for tenants that have few. Give each shard twice this many bytes, and its process more for Raft's log:

## When replicas are lost

Losing a minority costs nothing, or about 0.1 s if the leader is among them. Tokens wait for that long, and a cancel may get 503, though its stream ends on time.
A leader whose disk hangs, or is much slower than the others', hands over. If every disk is slow, tokens are that much later, and cancels end their streams on time but may get 503.

A replica that starts, with any disk, has no vote until it has caught up:

| It comes back with | It needs |
|---|---|
| Its own disk, and no reboot in between | Nobody. A note in `--run-dir` proves that the disk is current |

So a restart of every replica is a pause, which ends once they have read their disks. That takes up to 10 s in a busy shard. After a power cut the table waits for all five. Of three, a reboot of one while another is down stops it too. If one will not return, say so:

```sh
baton ids trust --config /etc/baton/fleet.toml
```

The replicas that run, which must be a majority, then go on with what they have. The others start empty if they come back. Your word is trusted: what only the missing disks had is lost.
Never restore a replica's running machine from a snapshot of its memory, which it cannot tell from a pause. An old disk is safe.

**To replace a replica**, switch its machine off, and start the same `--ordinal` on another with an empty `--data-dir`. Replicas know each other by their table and ordinal, so addresses may change. Changing the number of replicas or shards needs a new table.

| | |
|---|---|
| A request that brings no ID | is served [unlogged](../docs/api.md), and cannot be resumed |

## When a majority of disks is lost

The table stops, since going on could lose what it had confirmed. Bring the disks back, or choose:

| | |
|---|---|
| `baton ids trust` | Goes on with the disks that are left, once empty replicas run in place of the rest. The last commits may be lost, so a cancelled ID can be served and a retry get another text. Every gateway ends its streams and exits, and must be started again |
| `baton ids init --discard` | Founds a new table, which knows no earlier ID. A gateway that meets it ends its streams and exits, and must be started again |

A new table cannot know which gateways exist, so it starts with two restrictions:

| It | For | Or else |
|---|---|---|
| refuses clients' own IDs and resumes, as `unavailable` | 61 s | an ID could be served whose cancel the old table had confirmed |

## When a gateway is lost

Nothing need be done, and other gateways may start, stop and restart meanwhile. Its streams can be resumed at any other gateway.

Each gateway has a *lease* in the table, which it renews every second. A killed gateway looks the same as one that is cut off and still streaming, so **the cancels of the requests that it had get 503 until its lease ends**.
Those IDs are barred all the same, and no other request is affected. A lease ends when:

- a new gateway starts in its place, which is the same address and network namespace, with no reboot in between;
- it runs out. The gateway stops first, by its own clock: after nine tenths of its lease it ends its streams with `unavailable`, and exits. One that was paused for longer writes nothing more;
- you say that it is gone, which is never needed:

```sh
baton retire NAME --config /etc/baton/fleet.toml
```

Switch it off first: if it is only cut off, a cancel can then get 200 while its stream goes on. `retire` refuses a gateway that answers, or has renewed within 3 s. Without `--force` it also refuses
one that seems paused or may have another secret, one whose address it cannot look up, a name that has no lease, and any name while every other gateway is silent too. If several silent gateways have the name, give the address in its place.

The table treats a silent gateway as it does a dead one: its connections last until its lease ends. If it comes back, it frees the IDs of requests that it refused, or that ended over a minute ago.
Leases assume that clocks run at rates within 1% of each other, and that no hypervisor stops a guest's clock.

## Late messages

A cancel that reaches the table late has only the rest of its minute, wherever it waited. After that it changes nothing, so it cannot harm a later request with that ID. An answer's minute counts from when the table hears that its last connection has ended.

## Shards

One table's leader handles every token on one thread. `--shards N` cuts `--ids` into N equal groups, each a whole table, and gateways pick one by the ID's hash. Give every node the same `--ids` and `--shards`: a gateway with others refuses the table, and says why.
`--ordinal` is a place in the whole list, and each command covers all shards. So eight shards of five have 40 addresses, which may be five machines with eight processes each.
Allow a shard for each 800,000 tokens a second. Its replicas then need 3 cores and `--memory 2560MiB` each, and write 27 MB/s. At twice that, [requests get refused](../docs/results.md).

## What it costs

- Every token waits for a round trip to the leader, one among the replicas, and a sync. A busy gateway also gathers its commands for up to 16 ms, which it reaches with 800 open requests. [The results](../docs/results.md) have the figures.
- While the table is behind, a gateway limits its commands with a congestion window. The leader takes cancels first, then tokens, then new requests. Resumes go before new requests, tenants share the rest in turn, and further requests get `busy`.
- Replicas that are starved of CPU for over 0.1 s look silent, and requests that bring an ID are then refused. Give each a core of its own. A starved gateway does not count its own delay against them.
