# Nodes that needed a name server

**Found by** an independent check of the operator's tools.

**How it showed.** With names in `--ids` and DNS silent, two replicas were each paused for 3 s, 10 s apart. Every request with an ID was then refused, and the gateways exited when their leases ran out. Two decodes that were paused so were never used again.

**The cause.** A link is dropped after a short silence, and every dial needed a fresh answer.

**The fix.** A node's dial uses the name's last answer, if a look-up fails or takes 50 ms. The look-up goes on, and the next dial has its answer. The handshake proves who is there, so a stale address is harmless.
Dials to vLLM and etcd have no such proof, and might send a prompt or a password to a stranger. They still need a fresh answer.

**The cost.** A name that has been removed is dialled at its old address, where it used to fail at once. If that is silent, the node's return is noticed up to 3 s later.

**The test.** `a_node_is_dialled_where_it_last_was_while_its_name_has_no_answer`.
