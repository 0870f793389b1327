# Who gets the ID table's room

## The problem

Records were all of one size, so the table counted them. An answer may now have a million tokens, each with up to 172 bytes, and it cannot be dropped within its minute.
Memory must be bounded whatever clients send, a tenant under its share must be served, and all replicas must refuse alike.

## The options

| | Why not |
|---|---|
| Reserve each answer's greatest size, so that no append is refused | With no `max_tokens` that is 1 MiB for a context of 262,144. Half of 4 GiB would hold 2,048 streams, and a shard needs 50,000 |
| Reserve nothing | A burst would be admitted at 400 bytes each, and then all of it would pause |
| Refuse by each replica's own memory or disk | Replicas would differ. The leader writes the room into each entry, and every charge is worked out from the records |
| **Reserve at most 4,096 tokens, and let logs grow** | Chosen. 50,000 such streams are charged 839 MB |

| Used | A tenant over its share | Any other |
|---|---|---|
| New requests get `busy` at | 8/16 | 13/16 |
| Logs pause at | 12/16 | 14/16 |

A share is an equal part of the first half. Answers that are past their minute go as soon as that half is full, finished ones first. The last eighth is for cancels of unknown IDs.
A retry of an answer that is there needs no room.

## Wrong guesses

- **One limit for growth, at 7/8.** One tenant's streams with log-probabilities could then grow past the point at which every other tenant got `busy`.
- **The oldest log may grow.** The oldest may be that of a dead gateway, which holds it for ten minutes. So it is the oldest that has asked for room in the last second.
  That also needs no ordered set of running answers. It is given only what each append needs, so that it keeps asking.
- **Tombstones are too small to charge.** At 43,000 requests a second, an hour of them is 155 million. Uncharged, a flood's tombstones would make every tenant seem within its share of a full table.
  So each has 4 bytes that name its payer.

## The second rules

Under the first, one tenant's cancels could take all the room for cancels, its oldest log could keep the table too full for anyone, and that log could outgrow a tiny disk.
Each fix changes what an entry does, so entries now name rules 2. Those that name rules 1 apply as before: their digest is unchanged, and the sample disk opens.

| Problem | Rule | Not taken |
|---|---|---|
| Cancels | Of the last sixteenth of their room, a tenant may have a 64th of what is left. By arithmetic it then takes about 500 tenants to fill the default, where 14 did | Equal shares. Tenants that come one after another get 1/2, 1/4, 1/6 and 1/8, which is all of it |
| The oldest log | Tenants that each have at most a quarter of the room may have a quarter between them, however full the table is | Storing how far each log has overdrawn. A replica that went back a release and came again would have lost that, and would refuse differently |
| Tiny disks | Each entry names the disks' room. The oldest log stops at 3/8 of a disk, which leaves two snapshots and a log their space | Refusing small disks at the start. The longest answer would need 3 GB |

An answer that such a disk cannot hold now pauses until its client leaves or the disks grow. Before, every replica died.

A leader that had applied no entry since its start took its own rules for the table's, and so could have raised them while an old replica was down. It now begins from the first.

## What things weigh

By `cargo run --release -p baton-ids --example table_speed`, as resident memory over two million of each.

| | Takes | Is charged |
|---|---|---|
| A record with its beginning and its indexes | 395 bytes | 400, and its log |
| A tombstone | 38 bytes | 40 |

A log doubles as it grows, so one that is being written may take up to twice its length. It is copied to its exact size when it ends or is left.

At the target's load, one of eight shards has 0.84 GB of reservations, 0.52 GB of answers in their minute and 0.77 GB of tombstones, by arithmetic.
That is all of the default's first half, so answers would be kept for little over their minute. Such a fleet should have more `--memory`.
Tombstones in sorted arrays would take 20 bytes. That was not built.
