# Roles in a grid

## The problem

[Elastic roles](elastic-roles.md) had been measured on ten workers and one gateway. In [a grid](topology.md) a gateway sees only its rows of decode nodes, shares each
with another gateway, and draws its own line between the stages. Reading the code for that case showed three faults.

- **Neighbours drew opposite lines.** A gateway's order ran through one row and then the next, so it released the very row on which its neighbour kept its streams.
- **One worker was released every 300 ms**, of ten or of seventy.
- **A released worker got too few prompts.** It ranked like a prefill node, but only two gateways send to it, and all of them to a prefill node.

Now decode nodes are ordered by how far along their row they are, so equal lines release the same part of every row. A tenth are released at a time, and they are
ranked with a weight. There is still no message about roles, and no new link.
