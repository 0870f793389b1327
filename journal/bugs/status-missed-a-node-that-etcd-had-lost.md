# `baton status` missed a node that etcd had lost

**Found by** an independent check of the operator's tools.

**How it showed.** A gateway lost its way to etcd. `baton status --etcd` named it for 20 s, until its record ran out, and then passed, even once that gateway served nothing.

**The cause.** It asks only the nodes that etcd lists.

**The fix.** A gateway that renews its lease, or a worker that a gateway has a link to, is a trouble if it is not listed. At first a gateway with the same `--name` as a listed one was still missed. Each listed gateway now accounts for only one lease.

**The cost.** The status also fails for a gateway that has left the list to drain.

**The tests.** `a_gateway_that_has_dropped_out_of_etcd_is_a_trouble`, and the same `…beside_its_namesake`.
