# The last gateway to change its list met nobody

**Found by** an independent check of operations.

**How it showed.** `--ids` was changed by the manual's steps, to a list with no old address. The last gateway finished sampled answers in its drain, and was restarted. 8 s after their end it gave one ID a second text and a second bill, and served another body under a known ID.

**The cause.** Each gateway refused IDs for those of the old list that it had met itself. The last to be restarted can meet none.

**The fix.** A renewal names the stranded gateways that its sender has seen, and its reply names all that anybody has seen in the last minute (`table/stranded.rs`). A gateway serves nothing before its first renewal.

**Options.** To restrict the table itself was simpler. But after an ordinary loss of the table, one gateway that cannot reach the new one would then stop IDs for all. A gateway that had the lost table still ignores such word, as it does its own sightings.

**The test.** `so_they_are_by_gateways_that_have_started_since`.

**The cost.** Two more renewals a second for each stranded gateway, at most. It needs every replica upgraded.

**What is left, and why.** `a_cancel_holds_though_its_only_gateway_moves_to_another_table` has no fix. Its second gateway has no disk, is given replicas that have never heard of the first ones, and meets no process that has. It sees just what a gateway of an unrelated fleet sees, and that one must serve.
Workers could carry the last table's name, as a third kind of witness. That would narrow the case to fleets whose workers were restarted too, and has not been built.
