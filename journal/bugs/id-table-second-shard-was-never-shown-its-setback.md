# ID table: a second shard that had gone back was never shown it

**Found by** an independent check of the ID table.

**Symptom.** Two shards were restored, one a second after the other, beside running gateways. The second took no waits: 4 of 12 retries got a second text, and 6 of 12 cancelled IDs were served.

**Cause.** The first shard ended the gateways' leases, so they exited before the second was up. Only a gateway can show a table that it has gone back.

**Fix.** A gateway that loses its lease in one shard ends its streams and closes its port as before. But it goes on sending one command to each other shard, and exits only once each has answered, or its lease there has run out. SIGTERM ends that wait. The command does not release the lease, so nothing is confirmed sooner than before.

**Cost.** Such a gateway is restarted later while another shard is down. A new one could not serve until then either.

**Tests.** `a_gateway_that_one_shard_has_stopped_shows_a_later_one_that_it_has_gone_back` and `a_stopped_gateway_waits_only_for_a_silent_shard_and_only_for_its_lease`.
