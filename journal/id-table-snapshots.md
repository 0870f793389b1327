# Snapshots that stop nobody

## What only more machines can answer

This was written before any machine was started.

1. **Does one shard now carry an eighth of the target over real links**, with snapshots of its full size? That is 5,400 requests and 1.7 million tokens a second, to five replicas with a disk each. On one machine they would share a disk, and have no links.
2. **Does it survive a real loss of power**, on one replica, on a majority and on all, under load? The order of the syncs in `disk/directory.rs` rests on reading it.

Neither needs workers or HTTP. So five machines have a replica each, and two run the gateways' own `Client` with made-up streams.
