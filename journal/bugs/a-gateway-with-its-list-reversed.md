# A gateway with `--ids` reversed

**Found by** an independent check of the operator's tools.

**How it showed.** It reached only the middle replica of three, and passed `/health`. So the loss of that one cut it off from the table.

**The cause.** The handshake proves a replica's ordinal, and a gateway demanded the one at that place in its list.

**The fix.** A gateway uses ordinals only to tell its links apart, so it now takes any of a list with the same length. To fail `/health` was the other choice, but that would take a gateway out which can serve. Replicas and the operator's commands still demand the order.

**The cost.** One more handshake for each misplaced replica.

**The test.** `a_gateway_whose_list_has_another_order_outlives_a_minoritys_loss`.
