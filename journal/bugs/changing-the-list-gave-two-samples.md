# Changing the list of replicas gave one ID two samples

**Found by** an independent check of operations.

**How it showed.** The documented steps from three replicas to five, with no fault. After 61 s a restarted gateway drew a second sample for an ID that a gateway of the old list was streaming, or had just finished. It served another body under such an ID too.

**The cause.** A gateway could not link to replicas whose list had another length, so it served on and never restored its IDs. The other gateways saw that it had another table, and ignored that, since the table had stopped before theirs was founded.

**The fix.** A gateway restores its IDs if it can, and is waited for if it cannot.

- A link that has once worked accepts a replica of any list. A gateway that starts with a wrong length is still refused.
- A gateway that meets another with a table that it never had itself refuses clients' IDs, until that one has restored or a minute after its last answer. It asks it twice a second, since 25 s between questions would cut that minute short.
- A list can now lead to two running tables more easily. So a gateway never rejoins a table that it has left, which would take its new commands for copies of old ones.

**Options.** Waiting for any gateway of a lost table would let one that is cut off stop the whole fleet's IDs for a lease. Comparing lists needs a new field, and they differ wherever gateways use their own names or relays.

**The tests.** `a_running_gateway_restores_its_ids_to_replicas_with_a_longer_list`, and the last three of `crates/ids/tests/table/rivals.rs`.

**The cost.** If the lists share no address, clients' IDs are refused for the whole rollout and a minute more. A gateway that starts after a lost majority also refuses them while it reaches one that cannot reach the new table.

**What is left.** If the lists share no address, and no new gateway ever meets an old one, the old ones' IDs are forgotten 61 s after the founding, like those of any gateway that stays away. Counting from the table's first lease would cover a lone gateway, but would delay every new fleet. Gateways of 0e5492c2 neither restore nor name their table.
