# Where the time goes at full size

## What only more machines can answer

This was written before any machine was started. The ID table now has a disk and holds every token. It has run only with all its replicas on one machine and one disk, at 1% of the target.

1. **Does one shard carry its share over real links?** That is an eighth of the target: 5,400 requests and 1.7 million tokens a second, to five replicas with a disk each.
   An eighth of the fleet needs about 180 cores. It also shows what each kind of host needs, which sizes the next run.
2. **Where does the time go at the whole target?** [Its last run](the-new-target.md) was a third void, on hosts of 39 workers that were short of packets. With 25 a host, is what remains Baton's?
   The grid, dials on demand and eight shards behind 72 gateways exist only at that size.

The first of these runs showed that one shard does not carry its share. So a third question came before the large run: **do two?** That sets how many shards the target gets.
