# A request forgets its machines

**The problem.** An independent check sent 20 requests to two gateways each, held all writes for 4 s, and killed the prefill node. With two decode workers,
some of those IDs could never be served again: every retry got 503 on a healthy fleet, while the same bodies were served under new IDs.

**The cause.** We had a rule that a request's passes and its steps never share a machine, across all its attempts. So a request carried two lists,
`passed_on` and `stepped_on`. They went into the retry cache, into a recall from another gateway, and into the sealed log on the worker. Each gateway had
borrowed a different decode worker for the prompt. Their lists were merged, and then no worker was left to decode. Seed 3000105132 had shown the same thing, and we had
mended that one case.

| Option | |
|---|---|
| Forget the lists when they rule out every worker | A third special case, and the rule would then hold only when it was convenient |
| Let the lists expire | The ID is dead until then |
| **Keep the stages apart within each attempt** | No state at all: `Choice::decodes` already skips the source |

The rule is there so that every token comes from pages that have crossed under a ticket. That is a property of one attempt. The history added nothing to it,
and is gone from the router, the retry cache and two messages.

The simulator's `stages.rs` and the audit's `stages` now check each attempt. The audit reads the workers' counters around each connection, and no longer around a pair of them.
