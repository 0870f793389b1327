# The last worker served nothing

**Found by** an independent check of clients' histories under faults.

**How it showed.** With one prefill and four decode workers, the four were killed. The healthy survivor served nothing, and a running stream failed after a minute. That broke F10 and F1.

**The cause.** An attempt's two ends were never the same worker.

**The fix.** If no two workers can serve a request, [the last with its weights](../../crates/gateway/src/router/last_worker.rs) is both ends. Its pages go from its sender to its own NIC, under a ticket.
At first they all did, so the pool had to hold a request twice. [Now only the last page does](the-last-worker-needed-room-for-two-copies.md).

Four things had relied on two ends.

- A cancel told the source to withdraw. At a worker that is also the destination, that says that no sender has the ticket, which is false. It now hears only the abort.
- A refusal's stage was told by its link, and is now told by the attempt's state.
- A worker knows an arrival by its attempt, so a prefix from host memory would be taken for the stream's pages. Such a prompt now loads none. A worker of 0e5492c2 does not do that, so only one that says `sends_to_itself` is used so.
- Only a worker that was started as decode could be given a log, or a draining worker's streams.

**The cost.** What is only in host memory is computed again.
A worker that has been alone for 5 s dials its own NIC, which is enough [until a second comes](a-workers-own-dial-hides-a-firewall.md).

**The tests.** `the_last_worker_goes_on_with_every_stream_and_serves_new_requests` and `the_last_worker_fences_the_pages_that_it_sends_itself` in the simulator, and
`with_elastic_roles_the_other_workers_stand_in_for_a_stage_that_is_lost` on real processes.

Two checks demanded the old behaviour. `with_no_decode_node_a_gateway_is_unhealthy_and_says_unavailable` now has fixed roles.
The simulator's `stages.rs` allows one machine for both stages only if it is [the last](which-worker-is-the-last.md), by the messages on the wire.
