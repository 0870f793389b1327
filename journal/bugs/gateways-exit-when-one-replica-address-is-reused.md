# Gateway: one reused IP of `--ids` ended every lease ("a replica ... is in shard")

**Found by** an independent check of the operator's tools, on real processes.

**Symptom.** A replica's machine was lost, and a replica of another shard got its IP. Each shard had its majority, yet every gateway ended its streams and exited, and did so again at each start.

**Cause.** When the wrong replica answered the handshake, a gateway dialled again under that one's identity, so that the order of its list would not matter. That replica's word then ended the lease. So could one replica of another fleet, or one whose disk had a higher count of rollbacks. A gateway that started asked whichever replica answered first for its lease. The same second dial let two addresses of one replica count as two.

**Fix.** `client/identity.rs`: only a majority of a shard's addresses chooses a table or ends a lease. Any other replica is a link that is down, and all its replies are dropped. A gateway dials again only if the ordinal is right and the list's length has changed, so no replica counts twice. A wrong ordinal is a trouble, on replicas too.

**Cost.** A gateway whose `--ids` are in another order no longer works, and says so. One that starts must reach a majority of each shard, and not only its leader.

**Tests.** `crates/ids/tests/table/strangers.rs`, all of which failed before. `a_gateway_that_lists_one_replica_under_two_names_has_a_trouble` was a known issue.
