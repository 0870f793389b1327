# Witnesses that had gone

**How it showed.** An independent check of [terms](a-term-has-one-successor.md) found no second sample, but three new ways to lose or slow a stream.

| | Cause | Fix | Test |
|---|---|---|---|
| After a scale-in, or long after the only prefill had died, the loss of its gateway or its decode ended a stream | A stream took a new term only when a node started, so those that had left still counted against it | It also takes one when a gateway is no longer a member, or a worker leaves the list, refuses dials or loses its engine. That needs no proof, since the old witnesses elect the new term | `…a_scale_in…`, `…has_died_earlier` |
| After 65,536 resumes by any tenant, every older stream ended with `superseded` at its next move, or when a node started | A witness that forgot a vote was against every earlier term of that gateway, even one that nobody had voted on | It keeps a bit for each term as well, for 16 million of them | `a_flood_of_votes_turns_no_witness_against_an_older_stream` |
| A node's start cost each running stream up to 21 votes, all at the same few nodes, and more every 50 ms while those were slow. In a large fleet a resume could do so too | Every witness was asked, and a decode that was dialled for a resume became a witness | While a term's gateway and decode are in reach, only they are asked. Questions are repeated ever more seldom, and only neighbours are witnesses | `a_nodes_start_costs_…`, `a_resume_makes_no_other_stream_vote` |

Those of the simulator are in `cargo test -p baton-sim --test sampling witnesses::`. `whichever_workers_come_and_go_…` adds changes of the list to every other fault.

**The cost.** 2 MB more for each node, and a pause of two round trips in each running stream when a witness goes. An election whose decode or gateway has just fallen silent takes up to 0.6 s longer.

## What is left

Each has an expected failure in [the known issues](../docs/known-issues.md#sampled-answers-after-several-losses-at-once).

- **Half of the workers, with a gateway or a decode.** Split two gateways, a prefill and a decode into a gateway and the prefill, and a gateway and the decode. Each side sees what it would if the other had died, and
  the first may be given a new decode. Only one may go on. The side that has the client's connection was chosen. A witness that has restarted cannot say how it had voted, so it is no help.
- **All workers replaced under new names.** Most of the gateways could decide that alone, but only if the workers could no longer stand in for gateways that have all restarted. That is the commoner fault, since a new vLLM seldom starts within a stream's minute.
- **An ID that nobody knows** [cannot be told from a new one](an-id-that-nobody-knows.md#what-is-left).
