# Bugs found

Each command passed at its commit, and failed with its fix undone, though one that starts real processes may not fail every time. Some tests have since gone with the code that they tested.

| The bug | How it was found | The command that replays it | Fixed in |
|---|---|---|---|
| Under the drain fence, a replaced NIC counted its epochs from 1 again, so **a write meant for the dead NIC landed on a stranger's page**. | Reading. The exhaustive check and the random scripts then both found it on their first run. | `cargo test -p baton-sim a_replaced_nic_refuses` | 4f2a010 |
| Decode looked at ticket leases only when its NIC had been quiet for 100 ms. On a busy node, the pages of a forgotten ticket never came back. | Reading | `cargo test -p baton-sim a_forgotten_ticket` | 8c0c3a3 |
| A worker that reported an absurd load ended the gateway with an overflow. | Reading | `cargo test -p baton-sim an_absurd_load` | a079198 |
| A gateway took another's log even if it was too long to go on from, and the request then never ended. No healthy gateway sends one. | Reading | `cargo test -p baton-sim a_recalled_log` | a079198 |
| An attempt id that was used again during a pass ended prefill. No healthy gateway does that. | Reading | `cargo test -p baton-sim an_attempt_id_that_is_used_again` | a079198 |
| A node that drained and restarted behind a partition was never used again. Its old link looked up, and nobody pinged a draining node. | The simulator's seeds | `cargo test -p baton-sim a_worker_that_drains` | ce7822d |
| A gateway that started while the member list was wiped **answered a cancel with 200 while the stream went on** at another. | The simulator's seeds | `cargo test -p baton-sim a_gateway_that_has_read_only` | 4f92e1b |
| A gateway that was cut off while it drained was taken for dead, so **a cancel got 200 while its stream went on**. | The simulator's seeds | `cargo test -p baton-sim a_draining_gateway` | 2c941e7 |
| A gateway that had just restarted still counted as dead. A cancel got 200, and the request that was waiting there ended up to 1.5 s later. | The simulator's seeds | `cargo test -p baton-sim a_cancel_reaches` | 58c0cb8 |
| Busy could take 2.1 s, when a wait for room turned into a wait for a worker and the clock started again. | The simulator's seeds | `cargo test -p baton-sim busy_comes_in_time_when_a_wait` | 98329f9 |
| Behind a one-way partition a decode node's tokens kept its link looking healthy, so new requests waited on it, and got busy after 3.4 s. | The simulator's seeds | `cargo test -p baton-sim busy_comes_in_time_when_a_worker` | 1024d17 |
| After a decode machine rebooted, each prefill node sent its first pages down a dead connection and reported them sent. One request met three in a row, and waited over 7 s in a healthy fleet. | The simulator's seeds | `cargo test -p baton-sim no_page_is_sent_down` | 615f252 |
| Overload filled prefill right up to its deadlines, which kept too little time for what follows. Nearly every admitted request was a little late, and goodput fell to one request a second in the worst 10 s. | `baton chaos overload-10x --seed 1` | `cargo test -p baton-sim whoever_is_admitted` | 45b0b33 |
| The cancel route waited up to 152 ms for a silent gateway, which left a busy machine too little of its 200 ms. Three calls took up to 232 ms, in the second when every gateway's table of IDs was due to double. The wait is now 110 ms, and the table a tree. | [The whole fleet](../the-first-full-size-runs.md), with no fault | `cargo test -p baton-sim a_cancel_that_goes_unheard` (the wait only) | 536618a |
| A gateway that lost hundreds of links at once looked through all its requests for each, and then routed thousands again on every tick. Cancels waited behind that for up to 529 ms. | [The whole fleet](../the-first-full-size-runs.md), with a tenth cut off | `cargo test -p baton-sim requests_that_lose_their_worker` | 536618a |
| **A cancel or a deadline did not end a stream whose answer was complete but not yet read.** A slow reader got 200 for its cancel, and then 17 s more of tokens and a success. | [The audit](../past-verdicts.md#the-audit) | `cargo test --test end_to_end complete_but_unread` | 7db5dad |
| One tenant's unfinished uploads used up the memory for request bodies, and everyone else got busy. | [The audit](../past-verdicts.md#the-audit) | `cargo test -p baton-openai unfinished_uploads` | e9e9838 |
| `/health` stayed 200 on an idle fleet whose only prefill or decode node was frozen. | [The audit](../past-verdicts.md#the-audit) | `cargo test --test end_to_end an_idle_gateway_notices` | e8fa542 |
| A gateway that was short of CPU wrote every HTTP/1.1 token by itself on its one thread. In overload, cancels took 7.7 s, and it never caught up. | `baton chaos` | `baton chaos overload-10x`, on a busy machine | f063c25 |
| A node or `baton up` stopped when nobody read its log. | Reading | `cargo test --test end_to_end nobody_reads` | 69b644f |
| If an ID was forgotten early, at the limit of four million, its log could be given to another body under that ID. | Reading | `cargo test -p baton-gateway never_given_to_another_body` | c469b91 |
| A gateway that started while the member list lacked another **answered a cancel with 200 while the stream went on** there. | The simulator's seeds, but excused until a review | `cargo test -p baton-sim a_new_gateway` | 64d5b4f |
| Over HTTP/2 a cancel's error queued behind events that flow control had not let go. A steady reader with a small window got it after 390 ms. | [The audit](../past-verdicts.md#the-audit) | `tools/audit/run readers-instant` | eaeb5c9 |
| Two popular prefixes could share a counter. At full size one tenant's traffic then went to one prefill node, and the first token's p99 was 696 ms. | The simulator, at full size | `cargo test -p baton-gateway a_popular_prefix_is_known` | 1978e1e |
| A gateway that was short of CPU went on taking requests. In a surge, 29 cancels took up to 316 ms. It now answers busy while it lags. Three were still late, for the reason below. | [The whole fleet](../the-first-full-size-runs.md), at twice the load | `cargo test -p baton-sim a_crowded_gateway` | 175fa72 |
| In a long overload a gateway's memory crept upwards, from holes left by shrinking prompts and logs in place. | `baton chaos` | `baton chaos overload-3x --seed 1` | 83008c7 |
| A NIC that had held writes, or a gateway that had moved many streams, stayed that large for good. The heap [never gave memory back](../memory-in-a-long-run.md). | `baton chaos soak` | `cargo test --test end_to_end a_nic_gives_back` | 02c7531 |
| Prefill's table of origins doubled after 14 minutes, though it held no more than before. | `baton chaos soak` | `cargo test -p baton-transfer the_table_does_not_grow` | 02c7531 |
| A saturated gateway took every token that was waiting before it did anything else, and a cancel waited for that six times. In a surge, cancels took up to 293 ms. | [The whole fleet](../the-first-full-size-runs.md), at twice the load | `cargo test -p baton-sim a_cancel_does_not_wait` | 0632926 |
| When one machine was lost, every column of the grid shifted, and a prefill node's connections went from 245 to 813. | [The whole fleet](../the-first-full-size-runs.md) | `cargo test -p baton-cluster losing_a_machine` | f79880d |
| One lost packet made a cancel late, because Linux waits 200 ms to send it again. | [The audit](../past-verdicts.md#the-audit), on separate machines | `cargo test -p baton-runtime a_lost_packet` (the setting only) | d66c676 |
| In full pools, short prompts took every page that a long admitted request was waiting for. One first token took 69 s. | [The whole fleet](../the-first-full-size-runs.md), with small pools | `cargo test -p baton-sim short_prompts_do_not_take` | 5563760 |
| Tokens that had waited 250 ms went ahead of everything, so a gateway that was far behind answered cancels late again, at up to 318 ms. | [The audit](../past-verdicts.md#the-audit) | `cargo test -p baton-sim a_gateway_that_is_far_behind` | cbe0832 |
| `baton-pool` lost a dropped transfer's pages for good if their proof came before the pool had been asked what to fence. A cancel is now one explicit call. | An independent check | `cargo test -p baton-pool a_proof_that_comes` | 02ba26b |
| A cancel with the `id` of the answer's JSON **got 200 while the stream went on**. | An independent check | `cargo test -p baton a_cancel_takes_the_id` | 04b4589 |
| `stop` and `modalities` were parsed into a tree, so **a body of 8 MiB took 1 GiB**. Bodies of 256 KiB were parsed on the gateway's own thread, and made others' cancels late. | An independent check | `cargo test -p baton no_json_takes` (the memory; [the cancels](../parsing-a-hostile-body.md) were measured) | 04b4589 |
| A hang-up gave back the tenant's share of memory while its body was still being parsed. One client reached 16 GiB. | An independent check | `cargo test -p baton hanging_up_does_not_get` | 04b4589 |
| A connection that sent `P` and closed was polled for 60 s, and 22,000 of them stopped a gateway. | An independent check | `cargo test -p baton a_connection_that_ends_before` | 04b4589 |
| After a streamed request with both `Content-Length` and `Transfer-Encoding`, a request hidden in it was served. | An independent check | `cargo test -p baton nothing_is_served_after` | 04b4589 |
| Any byte after a request hid the end of its connection, so an answer that was not streamed ran on with nobody there. | An independent check | `cargo test -p baton closing_stops_the_work_whatever` | 04b4589 |
| **One flipped bit between a gateway and another node gave a wrong or truncated answer with 200**, and once another tenant's token. Those links are now [encrypted and authenticated](../encrypted-links.md). | An independent check | `cargo test --test chaos flipped_bits` | f7858f0 |
| **A retry skipped admission**, because a request with a log counted as one that was being moved. 6,000 retries got no busy, 4,026 waited over 50 s, and every other tenant was refused. | An independent check | `cargo test --test end_to_end a_retry_is_refused` | f29540e |
| **One tenant could test a guess at another's system prompt**, by searching for a prefix of its own with the same popularity counters. Tenants, and all that is hashed from them, are now keyed with the cluster secret. | An independent check | `cargo test --test end_to_end where_a_prompt_goes` | 1de0588 |
| A stream that went silent while its link stayed up hung for good. It is now moved within about 3 s. | An independent check | `cargo test -p baton-sim a_stream_that_goes_silent` | f29540e |
| The checker did not time a retry's wait for its first token, which hid retries that skipped admission. | An independent check | `cargo test -p baton-lab a_retry_that_waits` | 4844f98 |
| The simulator allowed busy at any time, so a gateway that refused whenever another request was open passed every seed. | An independent check | `cargo test -p baton-sim only_load_that` | 4844f98 |
| The simulator never changed a bit on a link. | An independent check | `cargo test -p baton-sim flipped_bits` | 4844f98 |
| A draining gateway that was off the list and cut off was forgotten while it still had streams, so **a cancel could get 200 and miss one**. It now says goodbye first. | Reading | `cargo test -p baton-sim a_draining_gateway_counts` | 9c8e35b |
| A home that confirmed a cancel and then died let **a request that was already waiting be served after the 200**. | The simulator, with more faults than its seeds have | `cargo test -p baton-registry past_a_200` | bfea55b |
| **One tenant's requests pushed every other's parked logs off a worker**, so their resumes were generated again, and got 503. | An independent check | `cargo test -p baton-sim --test worker parked_streams_push` | 4ca1ba9 |
| A parked log was kept for 35 s from the answer's end, so a client that was behind when its gateway died had less than its 30 s to resume. | An independent check | `cargo test -p baton-sim --test worker kept_for_a_minute` | 4ca1ba9 |
| A hog's running stream was refused for want of room, and its gateway then kept every tenant away from that worker. | An independent check | `cargo test -p baton-sim --test worker finds_no_pages` | 3a612ff |
| A stream that needed over half a pool waited behind its own tenant's new requests. It [still waits behind other tenants'](../room-for-a-long-stream.md). | An independent check | `cargo test -p baton-sim --test worker over_half_the_pool` | 3a612ff |
| After a rolling restart of the other gateways, **an ID that had ended was served with another body**, and not refused as `conflict`. | An independent check | `cargo test -p baton-registry an_ended_id_outlives` | d254722 |
| **A client with no key could take all of a gateway's memory**: h2 kept the bodies of requests whose refusals waited for a window of 0. 60 connections held 911 MiB. | An independent check | `cargo test --test end_to_end bodies_do_not_pile_up` | b97b5e0 |
| Connections that had shown no key waited in one queue, so a cancel on a pooled one that had carried only `/health` took 275 ms behind a flood. | An independent check | `cargo test -p baton-openai a_stranger_that_has_asked` | 74803d5 |
| An HTTP/2 window under 512 bytes was filled only every 50 ms, so an error came up to 1.1 s late. | An independent check | `cargo test -p baton-openai a_reader_with_a_small_window` | b97b5e0 |
| A body's digest left out its route. With a second route, one ID and body would have been one request with two prompts. It was fixed as that route came. | An independent check | `cargo test --test end_to_end at_another_route` | 8dcbd03 |
| In steady overload a prompt that had given way to another tenant's never ran, so **admitted requests got 503 with no fault**. It now gets a later deadline before it gets none. | An independent check | `cargo test -p baton-sim --test worker a_prompt_that_gives_way` | a7678fc |
| If a worker's last stepping stream left during a lent pass, the streams that it was holding back were never released. | An independent check | `cargo test -p baton-sim --test worker held_streams_go_on` | a7678fc |
| In a tiny pool, a hog's stream was preempted before its first step, came back at once, and was preempted again, **for ever**. | The simulator's seeds | `baton sim --seed 1000006533` | 90144b7 |
| A hog's streams that could find no room used up every tick's moves, so **another tenant's streams got no token for as long as it stayed**. | An independent check | `cargo test -p baton-gateway whose_streams_find_no_room` | cb0cd47 |
| A stream that was resumed at a second gateway counted as a refusal at the first, which then refused everyone. | An independent check | `tools/audit/run takeovers` | cb0cd47 |
| One tenant repeating a cached prompt of 250,000 tokens broke the links to the workers, and others were refused. | An independent check | `tools/audit/run hogs` | cb0cd47 |
| A slow prefill node's progress let a first token take over 5 s. | An independent check | `tools/audit/run slow-prefill` | cb0cd47 |
| In a tiny pool, streams could preempt each other for ever. | The simulator | `baton sim --seed 29922` | 0c23343 |
| **Retries of one long answer held up everyone's cancels for 3 to 4 s**, because each copied and hashed the log under the gateway's lock. | An independent check | `tools/audit/run replay-flood` | 6a68411 |
| At a saturated gateway of one thread, a new connection's `busy` waited behind its tenant's other work: 3.3 s at p99. A cancel on a new connection [can still be late](../../docs/api.md#the-promises) behind thousands of others. | An independent check | `cargo test -p baton-openai a_new_connections_reply` | bce68f1 |
| Two gateways that were out of touch each ran a request, on opposite workers of three. Their histories together ruled out every worker, and it failed after a minute. | The simulator's seeds | `baton sim --seed 3000105132` | 8fb0de3 |
| When 1,500 of one tenant's answers ended together, **another tenant's cancel on a new connection waited up to 800 ms** behind them, in the queue that all writers share. | An independent check | `cargo test -p baton-openai one_tenants_writers` | b992bd5 |
| With no idle core, **a gateway's main thread stood still for up to 360 ms**: its locks yielded the core, and it trimmed a large heap. Cancels were late, or got 503. | An independent check | `taskset -c 0-7 tools/audit/run saturated-threads` | aa8a64f, c204a91 |
| A request reached a gateway that had just started. The only other one, which did not know of it yet, confirmed its cancel and exited, and **the request was then served**. | The simulator's seeds | `cargo test -p baton-sim one_that_it_never_knew` | fb1ba9b |
| A cancel was forgotten when two of its homes restarted, though another gateway still remembered it. | The simulator's seeds | `cargo test -p baton-sim the_restart_of_every_replica` | 69fc246 |
| At a saturated gateway, **a cancel waited up to 1.7 s behind its own tenant's long answers**. | The audit | `taskset -c 0-7 tools/audit/run saturated-own` | 8b18026, 07d8bfb |
| There, **a cancel on HTTP/2 also waited up to 0.9 s behind its own tenant's refusals**. | The audit | `cargo test -p baton-openai own_tenants_new_connections` | 4e695d7 |
| 9,000 clients with no key that kept reconnecting filled the kernel's queue of connections, and another's cancel took 1.1 s. | Measuring | `cargo test --test end_to_end keeps_reconnecting` | 9011bdf |
| Hundreds of long replays at once held up another tenant's deadline for 233 ms. | Chaos | `baton chaos unread-long-replays --seed 1720518380` | 67b150a |
| A gateway that had been behind still said `busy` seconds after the flood had ended. | The audit | `cargo test -p baton-openai no_longer_behind` | d01c3e0 |
| Unread answers grew without bound, and with two other attacks took a gateway to **1.6 GiB**. | Chaos | `baton chaos hoard --seed 1` | 9a237fc |
| When 30,000 streams lost their workers at once, **a gateway never recovered, and a cancel took 54 s**. Its main thread starved the links' thread, and then blamed the workers for their silence. | [A benchmark](../a-gateway-that-did-not-recover.md) | `cargo test -p baton-sim -p baton-runtime -- short_turns links_is_stalled filled_the_queue` | e0bb7e3 |
| Where BBR is the default, a busy connection stalled for 200 ms in every 10 s, and cancels with it. | [The whole fleet](../the-whole-fleet.md), in rehearsal | `cargo test -p baton-runtime no_connection_uses_bbr` | c2f9d68 |
| A large fleet that had packed its streams never added a worker to them, and refused an eighth of its prompts with prefill half idle. | [The shift](../the-whole-fleet.md#traffic-that-shifts) | `cargo test -p baton-gateway wanted_for_more` | ab456fc |
| `transport` installed a global allocator, so a program with one of its own could use neither it nor `protocol`. | An independent check | `cargo test -p baton-protocol its_own_allocator` | 3d9c19f |
| A request remembered where its passes had run, and never decoded there. After duplicates at two gateways and a fault that was every worker, and **each retry of its ID got 503**. | An independent check | `cargo test -p baton-sim one_attempts_passes` | [History removed](../a-request-forgets-its-machines.md) |
| A request with no `max_tokens` got a 400 if under 4,096 tokens of its context were left. | An independent check | `cargo test --test end_to_end what_is_left_of_the_context` | The default gives way |
| When a client resumed at a second gateway, **its first connection hung for as long as prefill had any queue**. It asked again with a deadline that had passed, and never gave up. | An independent check | `cargo test -p baton-sim -- is_taken_over a_duplicate_has_detached` | [It is a new request in full](../streams-that-outlive-their-gateway.md) |
| A link did not prove who had answered. With two gateways' addresses swapped in a stale list, **cancels got 200 while their streams went on**, even after the list was corrected. | An independent check | `cargo test --test end_to_end -- a_stale_list a_link_leads` | c247a12 |
| **A cancel that was read together with a retry of a finished answer got 200, and the whole answer still came.** The retry's request had ended, and its client was marked as finished only when updates were next polled. | An independent check | `cargo test -p baton-sim read_together_with_a_retry` | Updates are applied as they are made |
| One of two gateways restarted, was cut off before it was handed the other's cancels, and **took a request whose ID had been cancelled**. | The simulator's seeds | `baton sim --seed 7009449`, `cargo test -p baton-sim restarts_cut_off` | [It recovers before it grants alone](../one-owner-for-each-id.md#a-gateway-that-has-lost-its-memory) |
| The tests failed on four cores, where they ran twelve fleets at once. A passing run printed `ERROR` lines, and did not say at its end what it had skipped. | An independent check | `taskset -c 0-3 cargo xtask test` | ce80da7 |
| `baton status` and the live page guessed a worker's stage from a field that every worker has. All showed as prefill, with no streams. | An independent check | `cargo test --test end_to_end -- what_each_worker_is_doing in_a_real_browser` | b3249a6 |
| With two of four gateways frozen, **the other two refused 54% of requests**, even those that brought no ID. | An independent check | `cargo test --test end_to_end every_other_gateway_is_frozen` | [An ID names its gateway](../an-id-that-names-its-gateway.md) |
| A worker with the wrong secret, wire version or page size passed its health check, and so did a gateway whose workers could not exchange pages. | An independent check | `cargo test --test end_to_end is_never_ready` | 7b7d902 |
| While every transfer was stalled, the live page was green and `baton status` exited 0. | An independent check | `cargo test --test end_to_end every_transfer_is_stalled` | 7b7d902 |
| When every worker was frozen for 1.5 s, **`busy` came after nearly 3 s**. New requests were reviewed after all the streams that had lost their worker. | Freezing a loaded fleet | `cargo test -p baton-sim a_refusal_that_is_due` | |
| On slow links goodput fell to a third as the load rose. A slow transfer was taken for a broken one, and sent again. | An independent check | `baton chaos slow-links` | [Links are a resource](../links-are-a-resource.md) |
| vLLM's connector only sampled the weights, so **a peer whose model differed in one projection gave wrong text with status 200**. | An independent check | `cargo xtask test-vllm` | c5cd22b |
| When decode's NIC stopped reading for 4 s, the connector's fetches used up their tries, or waited 20 s for pages that had been lost. | An independent check | `cargo test -p baton-vllm --test fetches` | 49e30d5 |
| A gateway at 61% of one core lost half of that core, and **1,642 of 3,104 cancels and deadlines were late, by up to 12 s**. Its own scheduler hid the overload from admission. | An independent check | `baton chaos gateway-starved --http2` | [A plainer gateway](../a-plainer-gateway.md) |
| Under the drain fence, two duplicates each gave up a reservation to ask the other's gateway, and **both got `busy`** while those pages were in quarantine. | The simulator's seeds | `baton sim --seed 2081014295` | |
| Behind nginx, which speaks HTTP/1.0 upstream, **a killed gateway's half of an answer ended as a success**. | An independent check | `cargo test --test end_to_end a_killed_gateway_is_never` | [Behind a proxy](../behind-a-proxy.md) |
| After three faults in a row, **a stream could wait 16 s** for pages that had been lost. A patience that was already measured was doubled for each fault. | An independent check | `baton chaos bit-flips --seed 847932625` | 2b3fae7 |
| A schema that vLLM could not compile was blamed on its workers, and starved other tenants. `min_tokens` was ignored beside `stop`. | An independent check | `cargo xtask test-vllm` | aa36c9a |
| When a partition healed, a gateway dialled 2,500 workers in one round of its run queue, and **a deadline took 216 ms**. | [The bad day](../the-bad-day-again.md#the-late-cancel-after-the-cut) | `cargo test -p baton-runtime a_crowd_of_dials` | 03b6dca |
| A duplicate whose stream was taken over before its first token got **`busy` after up to 2.7 s**. | The simulator's seeds | `baton sim --seed 762146558` | 0b35692 |
| Where many workers share a link that drops packets, **a surge paused streams for 7 s**. A link that stalled for 600 ms was given up, and its streams were prefilled again through the same congestion. | [A surge at full size](../a-silent-worker-is-not-a-dead-one.md) | `cargo test -p baton-sim worker_falls_silent` | 44a9fcf |
| Pages that were written into a dead connection counted as sent, and a healed fleet said `busy`. | The simulator's seeds | `cargo test -p baton-transport is_reported_lost` | ca7e367 |
| With a longer wait for a call's answer, one worker that talked but could not hear got 7% of an idle fleet's requests refused. | An independent check | `cargo test -p baton-sim talks_but_cannot_hear` | b85f5be |
| A gateway that the list and the workers had lost kept requests waiting, or served them alone, while **another restarted and confirmed their cancels**. | The simulator's seeds | `cargo test -p baton-sim -- nobody_may_know_of on_its_own_word` | [A gateway that nobody knows](../a-gateway-that-nobody-knows.md) |
| A gateway restarted, met one of its two peers and served as one of a pair. The other still spoke for its earlier life, so **a cancel got 200 and missed its request**. | The simulator's seeds | `cargo test -p baton-sim loses_both_of_the_others` | 9faf257 |
| A gateway that had said goodbye still spoke for one that had forgotten it, and **a cancel got 200 and missed its request**. | The simulator's seeds | `cargo test -p baton-sim just_as_another_has_drained` | 9faf257 |
| A late goodbye from a gateway's earlier process made its next one forgotten, and **a cancel got 200 and missed its stream**. | The simulator, with more faults | `cargo test -p baton-registry the_end_of_one_life` | 9faf257 |
| A gateway that started beside frozen ones refused even requests with no ID for 5 s. | An independent check | `cargo test -p baton-sim starts_beside_frozen_ones` | 9faf257 |
| On a very slow link, each retry queued another window of pages behind those of connections that had been given up, and **a stream failed after 60 s with no transfer**. | The simulator's seeds | `cargo test -p baton-transport -- after_a_timeout that_stalls_is_reset` | [A link buried by retries](../a-link-buried-by-retries.md) |
| Of the gateways that remembered a cancel, two exited and the third froze, and **another served its ID again**. | The simulator's seeds | `cargo test -p baton-sim cancelled_meanwhile` | [A silent home is needed after a death](../a-gateway-that-nobody-knows.md#a-cancel-that-is-forgotten) |
| A gateway that the list had lost forgot its dead partner. That one restarted, took itself to be alone, and **confirmed a cancel that missed its stream**. | The simulator's seeds | `cargo test -p baton-sim a_gateway_that_the_list_has_lost` | 19df46d |
| It then dialled that partner only twice a second, so **a stream went on for up to 465 ms after its cancel's 200**. | An independent check | `cargo test -p baton-sim and_does_so_from_the_first_moment` | [A gateway that nobody knows](../a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| A gateway that had just started refused a cancel at once, though it met the others 13 ms later. | The simulator's seeds | `cargo test -p baton-sim confirms_cancels_before_it_has_met` | [A gateway that nobody knows](../a-gateway-that-nobody-knows.md#a-cancel-just-after-a-start) |
| Two streams that filled a pool exactly **preempted themselves in turns for ever**, each while the other was arriving. | The simulator's seeds | `cargo test -p baton-sim room_for_its_next_token` | [Room for one token](../room-for-one-token.md) |
| A gateway that the list had lost met a restarted prefill node up to 500 ms late. Meanwhile **a new gateway confirmed cancels without it**. | An independent check | `cargo test -p baton-sim and_also_if_that_one_was_dead` | [A gateway that nobody knows](../a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| The same, where that gateway's list was stale or named only workers. Each time, a dead process was dialled too seldom. | An independent check | `cargo test -p baton-cluster dialled_ten_times` | [A gateway that nobody knows](../a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| Behind nginx, **a client with no key shut everyone out**, a rolling restart failed requests, and half of all requests hung beside a frozen gateway. | An independent check | `cargo test --test end_to_end -- take_no_gateway_out go_round_a_frozen` | [A proxy that took gateways out](a-proxy-that-took-gateways-out.md) |
| One address with no key filled either shipped proxy. | An independent check | `cargo test --test end_to_end one_address_cannot_fill` | [A proxy that one address filled](a-proxy-that-one-address-filled.md) |
| While workers were silent, **both proxies dropped cancels**. | An independent check | `cargo test --test end_to_end a_cancel_reaches_its_stream_while` | [A proxy that dropped cancels](a-proxy-that-dropped-cancels.md) |
| nginx's retry started a deadline again. | An independent check | `cargo test --test end_to_end is_not_sent_again` | [A proxy that restarted deadlines](a-proxy-that-restarted-deadlines.md) |
| **`baton up` killed its whole fleet** on SIGHUP, on a full disk, or when its page had many connections. | An independent check | `cargo test --test end_to_end -- sighup_ends up_outlives idle_connections_to_the_live` | [A supervisor that ended its fleet](a-supervisor-that-ended-its-fleet.md) |
| A worker exited if its NIC failed to start once, or if its old NIC still held the port. | An independent check | `cargo test --test end_to_end -- replaces_its_nic waits_for_the_port` | [A worker that died of its NIC](a-worker-that-died-of-its-nic.md) |
| A gateway listened for minutes without reading, while vLLM started. | An independent check | `cargo test --test end_to_end opens_no_port` | [A gateway that listened too soon](a-gateway-that-listened-too-soon.md) |
| A silent name server stalled a gateway for 46 s, and revoked keys went on working. | An independent check | `cargo test -p baton-runtime look_ups_that_hang` | [A silent name server](a-silent-name-server.md) |
| In an outage, `baton_workers_wanted` said to remove the fleet. | An independent check | `cargo test --test end_to_end an_autoscaler_is_never` | [An outage that looked idle](an-outage-that-looked-idle.md) |
| With vLLM, **decode answered from pages that other weights, another adapter or other rotary factors had made**. | An independent check | `cargo xtask test-vllm tests/test_layout.py tests/test_new_weights.py` | [A layout that left things out](a-layout-that-left-things-out.md) |
| With vLLM, a tenant could confirm another's schema by timing. | An independent check | `cargo xtask test-vllm -k a_grammar_costs_as_much` | [A grammar cache with no salt](a-grammar-cache-with-no-salt.md) |
| With vLLM, **a full pool failed admitted streams**, a hung prefill was never avoided, and one tenant could shut out the others. | An independent check | `cargo test -p baton-vllm shares` | [Work that vLLM cannot give back](work-that-vllm-cannot-give-back.md) |
| A client with no key **made h2 hold gigabytes**, and refusals broke a proxy's connection with everyone's streams. | An independent check | `cargo test -p baton --test end_to_end -- whatever_h2 late_trailers outlasts_the_refusal` | [What h2 holds is measured](what-h2-holds.md) |
| **The start of a key was valid** while its file was being written, a comment could be a key, and the last key could not be revoked. | An independent check | `cargo test -p baton-transport -p baton-openai -- reload:: keys::` | [Half a key was a key](half-a-key.md) |
| Reading a large file of keys stalled every cancel. | An independent check | `cargo test -p baton-transport a_file_is_applied_while` | [A large file of keys stalled every cancel](keys-on-a-thread-of-their-own.md) |
| Replayed TLS hellos **stopped a gateway for seconds**. | An independent check | `cargo test -p baton --test end_to_end handshakes_are_signed` | [TLS handshakes stopped a gateway](handshakes-have-a-thread.md) |
| SETTINGS frames cost a gateway 16,000 times what they cost their sender. | An independent check | `cargo test -p baton --test end_to_end keeps_changing_its_settings` | [SETTINGS cost 16,000 times what they cost their sender](settings-are-rationed.md) |
| Announced bodies, traces and unread answers **held gigabytes that nobody was charged for**. | An independent check | `cargo test -p baton -p baton-sim -- is_announced charged_until_it_closes a_transcript_counts` | [Memory that was held before its charge, or after it](memory-with-no-payer.md) |
| Recalled logs took a tenant over its memory, and made others' cancels late. | An independent check | `cargo test -p baton-sim -- a_recalled_log_is_given a_burst_of_recalled_logs` | [A recalled log passed no admission](a-recalled-log-is-admitted.md) |
| A second process of a gateway's name, or an old record put back in etcd, answered for it, so **a cancel got 200 while its stream went on**. | An independent check | `cargo test -p baton -- a_successor_answers an_old_record_that a_worker_takes_a_gateways` | [One process to a name](one-process-to-a-name.md) |
| A gateway needed no word of its fleet's size, so after a lost list **it confirmed cancels of gateways that it had never heard of**. | An independent check | `cargo test -p baton -- the_fleets_size knows_too_few` | [A way out for the operator](a-way-out-for-the-operator.md) |
| With vLLM, **a schema was reordered or half obeyed**, and some fields were ignored. | An independent check | `cargo xtask test-vllm tests/test_gateway_fields.py tests/test_trials.py` | [A request that changed on its way](a-request-that-changed-on-its-way.md) |
| A client could make vLLM fetch any URL, and **203 bytes ended every vLLM**. | An independent check | `cargo test -p baton-openai vllm::fields` | [What was passed on unread](what-was-passed-on-unread.md) |
| **One schema ended every decode's vLLM**, and another failed other tenants' streams. | An independent check | `cargo xtask test-vllm -k would_stall_or_end_vllm` | [A request that was tried on every engine](a-request-that-was-tried-on-every-engine.md) |
| An answer that was cut off inside a character ended in U+FFFD, and plain vLLM's did not. | A benchmark | `cargo test -p baton-openai cut_off_inside_a_character` | [Half a character](half-a-character.md) |
| A text part's `uuid` got a 400, and an assistant's `audio` did not. | An independent check | `cargo test --test end_to_end a_field_within_a_message` | [Fields that were neither ignored nor refused](fields-neither-ignored-nor-refused.md) |
| A stream that lost its worker in overload **waited behind new prompts for a minute, and then failed**. | An independent check | `cargo test -p baton-sim that_loses_its_worker` | [Streams that waited behind new prompts](streams-behind-new-prompts.md) |
| With no fault, admitted requests got 503. | An independent check | `cargo test -p baton-sim -- a_very_long_prompt outgrows_prefills_pool` | [Admitted, and then failed](admitted-and-then-failed.md) |
| A draining worker **dropped the only copy of a dead gateway's streams**. | An independent check | `cargo test -p baton-sim --test worker parking` | [Logs that left with a drain](logs-that-left-with-a-drain.md) |
| `baton status` passed a fleet with no gateway. | An independent check | `cargo test --test end_to_end with_no_gateway` | [A fleet with no gateway](a-fleet-with-no-gateway.md) |
| A failed read of `--members` was not repeated. | An independent check | `cargo test -p baton-cluster is_read_again` | [A file that was read once](a-file-that-was-read-once.md) |
| With vLLM, **a stream went on with other weights**, and a renderer with another vocabulary was believed. | An independent check | `cargo test -p baton-sim --test sampling -- model_has_gone no_resume_goes_on` | [A name is not a model](a-name-is-not-a-model.md) |
| With vLLM, **one ID had two answers**, and a seeded resume repeated itself. | An independent check | `cargo test -p baton-sim --test sampling -- an_old_resume a_retry_whose a_seeded_resume` | [One ID, one sample](one-id-one-sample.md) |
| With vLLM, **one ID had two answers** when gateways could not hear each other, or after a move. | An independent check | `cargo test -p baton-sim --test sampling -- whichever_links an_old_resume_is_refused` | [A move that nobody witnessed](a-move-that-nobody-witnessed.md) |
| With vLLM, **one ID still had two answers** after several faults, and a stream failed with its decode while one of a pair was away. | An independent check | `cargo test -p baton-sim --test sampling -- whatever_fails a_stream_outlives` | [A term has one successor](a-term-has-one-successor.md) |
| With vLLM, a stream could not move or resume after a scale-in. | An independent check | `cargo test -p baton-sim --test sampling -- a_scale_in has_died_earlier` | [Witnesses that had gone](witnesses-that-had-gone.md) |
| With vLLM, a flood of resumes could end other tenants' streams. | An independent check | `cargo test -p baton-protocol a_flood_of_votes` | [A flood of votes](a-flood-of-votes.md) |
| With vLLM, a node's start cost each running stream up to 21 votes. | An independent check | `cargo test -p baton-sim --test sampling -- a_nodes_start_costs a_resume_makes_no_other` | [Every witness was asked](every-witness-was-asked.md) |
| With vLLM, **one ID had two answers** if a worker and a gateway restarted within a second, during a split. | An independent check | `cargo test -p baton-sim --test sampling that_race_do_not_both_go_on` | [Votes from before an end](votes-from-before-an-end.md) |
| A request that killed one vLLM **was tried on all the others**. | An independent check | `cargo test -p baton-sim --test sampling harm_every_engine` | [A request that went round the fleet](a-request-that-went-round-the-fleet.md) |
| With vLLM, an answer with a grammar or a penalty could never be had after a deadline or a pause. | An independent check | `cargo test -p baton-sim --test sampling an_answer_with_state` | [An answer with state is drawn again](an-answer-with-state-is-drawn-again.md) |
| After a gateway's death, **a resume got `unavailable`** if a duplicate had reached the same gateway just before it. | The simulator's seeds | `cargo test -p baton-sim even_if_a_duplicate_came_first` | [A duplicate that came first](a-duplicate-that-came-first.md) |
| A gateway that was silent for 80 s, or behind a rejecting firewall, was taken for dead, so **cancels got 200 while its streams went on**. | An independent check | `cargo test -p baton-sim -- cut_off_for_minutes a_refused_dial` | [Silence is not death](silence-is-not-death.md) |
| A home voted with an empty memory, so **confirmed cancels were lost, and one ID was served with two bodies**. | An independent check | `cargo test -p baton-sim -- homes_that_restart_while nor_after_any_wait` | [Catch up before voting](catch-up-before-voting.md) |
| **A clean scale-in lost confirmed cancels**, and a rolling restart lost ended IDs. | An independent check | `cargo test -p baton-sim -- a_scale_in_loses a_rolling_restart_forgets` | [A drain is not a death](a-drain-is-not-a-death.md) |
| Two gateways that had lost touch **served one ID with two bodies**. | An independent check | `cargo test -p baton-sim a_pair_that_is_parted` | [A pair grants an ID once](a-pair-grants-once.md) |
| One of a pair resumed a stream alone while the other **granted its ID to another body**. | The simulator's seeds | `cargo test -p baton-registry one_of_a_pair_resumes_alone` | [A pair grants an ID once](a-pair-grants-once.md) |
| An ID that an unknown gateway had made up **was served with another body**. | The model check | `cargo test -p baton-registry an_unknown_gateway_made_up` | [Gateways that nobody has heard of](gateways-nobody-has-heard-of.md) |
| A reader that was slow to take a finished answer **kept its gateway past `--drain-timeout`**. | An independent check | `cargo test -p baton-sim the_end_of_a_drain` | [A drain is not a death](a-drain-is-not-a-death.md) |
| A gateway that started during a partition **confirmed cancels of streams that it knew nothing of**. | An independent check | `cargo test -p baton-sim -- knows_fewer_than_the_fleet nor_one_of_a_made_up_id` | [Gateways that nobody has heard of](gateways-nobody-has-heard-of.md) |
| Duplicates erased a running ID from its homes, and a full home recorded nothing, so **another body was served**. | An independent check | `cargo test -p baton-registry -- duplicates_that_are_turned_away a_home_that_is_full` | [A home that forgot, and granted](a-home-that-forgot.md) |
| After a flood of cancels, a drain or a start held every cancel up for 460 ms. | An independent check | `cargo test -p baton-registry only_so_many_at_a_tick` | [A handover that stalled cancels](a-handover-that-stalled-cancels.md) |
| A gateway that started while no prefill worker lived never served. | An independent check | `cargo test -p baton-sim starts_while_no_prefill_node_lives` | [Any worker can introduce](any-worker-can-introduce.md) |
| A request that was refused during a stall made its ID known. | An independent check | `cargo test -p baton-sim a_refused_request_does_not_make` | [A refusal that left a trace](a-refusal-that-left-a-trace.md) |
| After a cancel's 200, **a large answer went on for seconds, and ended as a success**. | An independent check | `cargo test --test end_to_end a_cancel_cuts_a_` | [An answer that outlasted its cancel](an-answer-that-outlasted-its-cancel.md) |
| A request that waited to be parsed did not hear its cancel. | An independent check | `cargo test --test end_to_end waits_to_be_parsed` | [A request that was deaf while it waited](a-request-that-was-deaf-while-it-waited.md) |
| On HTTP/2, a cancel was refused at its tenant's limit. | An independent check | `cargo test --test end_to_end at_its_limit_can_cancel` | [A cancel that paid for others](a-cancel-that-paid-for-others.md) |
| On HTTP/2, a cancel waited behind a health check. | An independent check | `cargo test --test end_to_end behind_a_health_check` | [A cancel behind a health check](a-cancel-behind-a-health-check.md) |
| A cancel that got 503 and still ended its request erased the ID, and **another body was served**. | The simulator's seeds | `cargo test -p baton-registry an_id_stays_known` | [An ID that went with its cancel](an-id-that-went-with-its-cancel.md) |
| Every `/health` passed in a fleet whose workers disagreed on encryption, or advertised the wrong address for their NICs. | An independent check | `cargo test --test end_to_end health_fails_if` | [Healthy where no page could cross](healthy-where-no-page-could-cross.md) |
| An idle fleet refused most of a burst, long after an overload or a fault. | An independent check | `cargo test -p baton-sim is_forgotten_within_ten_seconds` | [Trouble that was never forgotten](trouble-that-was-never-forgotten.md) |
| Under `--fence drain`, one tenant's hang-ups restarted other tenants' long transfers for ever. | An independent check | `cargo test -p baton-sim hang_ups_do_not_restart` | [A fence that waited for nobody](a-fence-that-waited-for-nobody.md) |
| A tenant with open streams was refused when prefill was short, however little it asked for. | An independent check | `cargo test -p baton-sim open_streams_do_not_count` | [A share measured in connections](a-share-measured-in-connections.md) |
| Two tenants with long answers, or one with a paused stream, kept all others out of the workers. | An independent check | `cargo test -p baton-sim shortages::fairness` | [Only one hog gave way](only-one-hog-gave-way.md) |
| While one tenant's streams waited for prefill's pages, every other tenant was refused. So was a newcomer while prompts filled a pool. | An independent check | `cargo test -p baton-sim -- prefills_pages for_a_newcomer` | [Pages that prompts had](pages-that-prompts-had.md) |
| Hundreds of small tenants that came in turn made everyone's tokens three times as slow. | An independent check | `cargo test -p baton-sim --test worker small_tenants` | [Shares that added up to six steps](shares-that-added-up.md) |
| A stream whose link broke was prefilled again, though its worker still had it. It stood still for 10 s while bits were flipped or writes held. | Chaos runs | `cargo test -p baton-sim -- link_breaks_while keep_breaking` | [A stream that was still there](a-stream-that-was-still-there.md) |
| The allocator that measures h2 read its tag through the user's pointer, and **a release build died at its first line of log**. | The tests with vLLM | `cargo xtask test-vllm` | [A tag out of bounds](a-tag-out-of-bounds.md) |
| With vLLM, **an answer could break its schema**, or not be JSON, with status 200. | An independent check, and random schemas | `cargo xtask test-vllm tests/test_grammars.py` | [A grammar wider than its schema](a-grammar-wider-than-its-schema.md) |
| Two tenants with unread answers, or fourteen with idle streams, left no memory for anyone else. Many tenants' idle connections pushed out new ones. | An independent check | `cargo test -p baton-gateway any_number_of_tenants` | [A floor for every tenant](a-floor-for-every-tenant.md) |
| Bodies on their way could get an honest HTTP/2 connection closed with its streams. | Reading | `cargo test -p baton --test end_to_end bodies_on_their_way` | [An honest connection winds up](an-honest-connection-winds-up.md) |
| A busy gateway forgot answers early, and a slow reader could not resume. | Reading | `cargo test -p baton-sim a_minute_behind` | [Logs that were still wanted](logs-that-were-still-wanted.md) |
| **The last gateway to drain lost its cancels** and ended IDs, as did a lone one that was restarted. | The model check | `cargo test -p baton-sim the_last_gateways_to_drain` | [The last gateway's cancels](the-last-gateways-cancels.md) |
| A cancel got a needless 503 as a gateway that had been cut off greeted the ID's homes. | An independent check | `cargo test -p baton-sim one_that_is_coming_back` | [A home that was asked too soon](a-home-that-was-asked-too-soon.md) |
| A body that waited to be parsed kept another out after its 400, and at a cut-off gateway **outlasted its cancel's 200**. | An independent check, and reading | `cargo test -p baton-sim to_be_parsed` | [A claim with no body](a-claim-with-no-body.md) |
| A gateway that answered a cancel and restarted at once could serve its ID **after the 200**. | The model check | `cargo test -p baton-registry holders_earlier_life` | [An answer from an earlier life](an-answer-from-an-earlier-life.md) |
| A gateway that restarted during a cancel, with its clock set back, **could get a stream past that cancel's 200**. | An independent check | `cargo test -p baton-registry its_clock_has_gone_back` | [A clock that went back](a-clock-that-went-back.md) |
| **A cancel was lost with the heirs of a draining gateway**, if they lost power before its goodbye. | An independent check | `cargo test -p baton-sim -- heirs_that_are_lost an_heir_that` | [Heirs that were lost during a drain](heirs-that-were-lost.md) |
| **The last gateway's cancels were lost** if its workers were down or full, or drained after it. | The model check | `cargo test -p baton-sim -- waits_for_a_worker_to_take waits_for_a_gateway_to_take` | [A cancel with no keeper](a-cancel-with-no-keeper.md) |
| A stream that had just had tokens from another gateway's log gave up on the workers before its minute was over. | The simulator | `cargo test -p baton-sim tokens_from_a_recalled_log` | [A minute that ignored tokens](a-minute-that-ignored-tokens.md) |
| Gateways that a file listed under other addresses than they advertised never greeted each other. | The audit | `cargo test -p baton-registry lists_under_another_address` | [An address is not a process](an-address-is-not-a-process.md) |
| A cancel on a new connection waited seconds behind TLS hellos from its own address, or from many. | An independent check | `cargo test -p baton-openai fair_queue` | [A cancel behind TLS hellos](a-cancel-behind-hellos.md) |
| Overloaded workers with large pages starved a gateway on their cores, and its cancels took up to a second. | An independent check | `cargo test -p baton-transport threads_for_pages_yield` | [Workers that starved their gateway](workers-that-starved-their-gateway.md) |
| With vLLM in overload, admitted requests got `unavailable` if the engine slowed by a tenth. | A test that failed now and then | `cargo test -p baton-sim what_is_admitted_in_overload` | [An overfilled queue with no slack](an-overfilled-queue-with-no-slack.md) |
| A flood of new connections kept a gateway's thread from reading earlier ones, so deadlines and cancels took up to 0.5 s. | Chaos | `baton chaos hoard --seed 2973720729` | [New connections kept a thread from reading old ones](new-connections-before-old.md) |
| At twice a gateway's rated load of prompts, **cancels took seconds**, and so did `busy`. | An independent check | `cargo test --test end_to_end wait_for_their_turns` | [Prompts in the run queue](prompts-in-the-run-queue.md) |
| A gateway that restarted under a flood took up to a second over a cancel on a new connection. | The audit | `cargo test --test end_to_end is_being_refused` | [A crowd that came straight back](a-crowd-that-came-straight-back.md) |
| With vLLM on a CPU, a paused stream with a seed **ended its engine** when it went on. | An independent check | `cargo xtask test-vllm tests/test_gateway_full_pool.py -k with_a_seed` | [A pause that was not harmless](a-pause-that-was-not-harmless.md) |
| Where vLLM's steps overlap, a paused stream with a seed could go on with other tokens. | An independent check | `cargo xtask test-vllm tests/test_layout.py -k keeps_the_token` | [A token that a pause dropped](a-token-that-a-pause-dropped.md) |
| With vLLM, a paused stream was taken for lost once others had ended. | An independent check | `cargo test -p baton-vllm a_paused_stream_is_kept` | [A paused stream that seemed lost](a-paused-stream-that-seemed-lost.md) |
| With vLLM, two streams could pause each other for good. | An independent check | `cargo xtask test-vllm tests/test_layout.py -k pauses_it_lasts` | [A pause that outlived its attempt](a-pause-that-outlived-its-attempt.md) |
| A gateway that started while a worker was unlisted generated that worker's parked streams again, or with vLLM refused them. | An independent check | `cargo test -p baton-sim has_left_the_list` | [A worker that left the list](a-worker-that-left-the-list.md) |
| With vLLM and over 48 decodes, a resume was refused if its answer had just moved, and its gateway had died. | An independent check | `cargo test -p baton-sim from_before_a_move` | [An event from before a move](an-event-from-before-a-move.md) |
| A fix for streams of half a pool let one such stream in each pool keep a smaller tenant out. It was undone. | A tester | `cargo test -p baton-sim a_long_stream_for_each_pool` | [A share of all the pools](a-share-of-all-the-pools.md) |
| After an overload, the tries of one prompt that fitted nowhere got short requests refused, and kept the gateway shedding. | An independent check | `cargo test -p baton-sim fit_nowhere` | [A throttle that kept itself going](a-throttle-that-kept-itself-going.md) |
| On full pools, a long stream was preempted for a short request, and **had no token while the load lasted**. | A benchmark | `cargo test -p baton-sim a_tenants_only_stream` | [A stream that gave way for ever](a-stream-that-gave-way-for-ever.md) |
| With vLLM, a `hostname` or an `email` could be too long, and some formats were passed over, with status 200. | An independent check | `cargo xtask test-vllm tests/test_grammars.py` | [Formats that were half obeyed](formats-that-were-half-obeyed.md) |
| With vLLM, **one ID had two answers** if nodes were replaced or retired while they still ran beyond a split. | An independent check | `cargo test -p baton-sim --test sampling while_they_ran` | [A name is no proof](a-name-is-no-proof.md) |
| A tenant that was being refused for its load got `busy`, and not `cancelled`, for an ID that it had cancelled. | The audit | `cargo test --test end_to_end a_cancelled_id_ends` | [A refusal that hid a cancel](a-refusal-that-hid-a-cancel.md) |
| With vLLM, a duplicate that waited to be parsed missed its cancel if its twin ended just as it renewed their claim. | Reading | `cargo test -p baton-sim twins_open` | [A claim that a duplicate shared](a-claim-that-a-duplicate-shared.md) |
| Beside busy programs, a worker with large pages stood still while a thread at `nice` 10 held its send queue's lock. | Reading | `cargo test -p baton-transport preempted_with` | [A lock held at low priority](a-lock-held-at-low-priority.md) |
| With vLLM, **a retry got a second answer** though its decode had the first, if the gateways that knew its ID had restarted. | Reading | `cargo test -p baton-sim --test sampling -- looked_for_at never_sampled_afresh` | [An ID that nobody knows](an-id-that-nobody-knows.md) |
| A gateway that woke from a pause took old frames for new, and **cancelled a running stream**, or gave its ID the body of a minute before. | A tester | `cargo test -p baton-sim a_gateway_that_thaws` | [A minute that began again](a-minute-that-began-again.md) |
| A gateway that woke from a pause handed over a minute that it had guessed, and **one ID got two bodies**. Its expired cancels could end a running stream. | A tester | `cargo test -p baton-sim missed_a_close` | [A minute that was only guessed](a-minute-that-was-only-guessed.md) |
| After a rolling restart and a scale-in, cancels of an ID that a killed gateway had made up got 503 for good. | A tester | `cargo test -p baton-registry a_maker_that_was_killed` | [A maker that everyone forgot](a-maker-that-everyone-forgot.md) |
| After the list was restored from an old backup and a gateway retired, **cancels got a false 200**, and IDs two bodies. | A tester | `cargo test -p baton-registry never_answered` | [A size made up by the dead](a-size-made-up-by-the-dead.md) |
| A restored etcd sent gateways to workers' old addresses. | A tester | `cargo test -p baton-cluster a_restored_list` | [An old list that came back](an-old-list-that-came-back.md) |
| `sudo baton retire --members` locked gateways out of their list. | A tester | `cargo test -p baton-cluster keeps_its_owner` | [A file that changed hands](a-file-that-changed-hands.md) |
| That fix let the folder's owner have root **give away any file**, through a link. | A tester | `cargo test -p baton-cluster follows_no_link` | [A draft that was a link](a-draft-that-was-a-link.md) |
| With vLLM, every `/health` passed though no page could cross between the agents. | An independent check | `cargo xtask test-vllm tests/test_gateway_health.py` | [Agents that nobody had tried](agents-that-nobody-had-tried.md) |
| With vLLM, a tenant was refused while a decode's pool was reserved for another's prompt. | Reading | `cargo test -p baton-vllm reserved_for_one_prompt` | [A pool that was only reserved](a-pool-that-was-only-reserved.md) |
| A few HTTP/2 connections of a tenant at its limit were closed with their streams, for the requests that they had sent before a GOAWAY. | Reading | `cargo test --test end_to_end requests_on_their_way` | [Requests behind a GOAWAY](requests-behind-a-goaway.md) |
| That fix closed such a connection, with its streams, if its client widened each request's window, as httpx does. | A tester | `cargo test --test end_to_end no_frame_of_a_request` | [A window of a stream that never began](a-window-of-a-stream-that-never-began.md) |
| One tenant's TLS hellos, from a few dozen addresses, held up every other tenant's cancels on new connections. | A tester | `cargo test -p baton-openai one_tenants_many_addresses` | [One key at many addresses](one-key-at-many-addresses.md) |
| With some models, **every answer ended in the text of its end-of-turn token**. | A tester | `cargo test -p baton-vllm loses_its_text` | [An end that was written](an-end-that-was-written.md) |
| With a reasoning parser, **a completion ignored its grammar**. | A tester | `cargo xtask test-vllm tests/test_gateway_reasoning.py` | [A grammar that waited for reasoning](a-grammar-that-waited-for-reasoning.md) |
| With some tokenizers, **an answer's text was not vLLM's**. | A tester | `cargo xtask test-vllm tests/test_renders.py -k whose_texts` | [A text that was guessed](a-text-that-was-guessed.md) |
| With some tokenizers, an answer that might call a tool lost its first space. | A tester | `cargo xtask test-vllm tests/test_gateway_reasoning.py -k from_its_prompt` | [An answer that was parsed without its prompt](parsed-without-its-prompt.md) |
| After a prompt that ended inside a character, an answer began with U+FFFD. | A tester | `cargo test -p baton-openai finishes_the_character` | [A character that the prompt began](a-character-that-the-prompt-began.md) |
| With a reasoning parser, **a chat could stop before its grammar or its forced call had begun**. | A tester | `cargo xtask test-vllm tests/test_gateway_reasoning.py` | [A turn that ended in its reasoning](a-turn-that-ended-in-its-reasoning.md) |
| With a tool parser for XML, **a strict tool's arguments broke their schema**. | A tester | `cargo xtask test-vllm tests/test_arguments.py` | [Arguments that were written as XML](arguments-that-were-written-as-xml.md) |
| **A strict tool's call broke its schema** if a string in it quoted `</parameter>`. | Its author | `cargo test -p baton-parser a_strict_call` | [A call that nobody checked](a-call-that-nobody-checked.md) |
| With a tokenizer like Llama 2's, an answer could have a space more than vLLM's, or fewer U+FFFD. | A tester | `cargo test -p baton-openai is_spelled_as` | [A text that was spelled otherwise](a-text-that-was-spelled-otherwise.md) |
| For a tokenizer that is refused, `baton up` advised flags and the wheel. | A tester | `cargo test -p baton-vllm no_flag_would_mend` | [Advice for another fault](advice-for-another-fault.md) |
| With vLLM, a tenant within its share stood still while another's grammar was compiled, and could fail. | A tester | `cargo xtask test-vllm tests/test_layout.py -k anothers_grammar` | [A wait for another's grammar](a-wait-for-anothers-grammar.md) |
| With vLLM, a `stop` string was missed if it began in the prompt's last bytes. | A tester | `cargo xtask test-vllm -k could_begin_in_the_prompt` | [A stop that began in the prompt](a-stop-that-began-in-the-prompt.md) |
| With vLLM, **an answer could break its schema** by a huge integer. | A tester | `cargo xtask test-vllm tests/test_trials.py -k half_obey` | [Values that xgrammar reads otherwise](values-that-xgrammar-reads-otherwise.md) |
| With vLLM, **an answer could break its `pattern`** by a wide space. | A tester | `cargo xtask test-vllm tests/test_grammars.py -k outside_ascii` | [Spaces outside ASCII](spaces-outside-ascii.md) |
| With vLLM, **an answer could match two branches of a `oneOf`**, if one had no type. | A tester | `cargo xtask test-vllm tests/test_trials.py -k half_obey` | [A branch with no type](a-branch-with-no-type.md) |
| A stream that had moved while its reader was behind was generated again when its gateway died. | A tester | `cargo test -p baton-sim has_moved_since` | [A resume that asked one worker](a-resume-that-asked-one-worker.md) |
| With uneven pools, requests that fitted got `too_large`, and **streams failed** beside workers with room. | A tester | `cargo test -p baton-sim a_small_pool_is_not` | [A pool that spoke for all](a-pool-that-spoke-for-all.md) |
| With vLLM, a drain of a prefill **gave valid requests 400**. | A tester | `cargo test -p baton-openai a_stopping_renderer` | [A renderer that was stopping](a-renderer-that-was-stopping.md) |
| With vLLM, two drains of a prefill could get a harmless body barred. | A tester | `cargo test -p baton-openai has_been_rendered_since` | [A suspect that was never cleared](a-suspect-that-was-never-cleared.md) |
| 8,000 honest clients that kept their connections filled HAProxy, and **a cancel took 33 s**. | A tester | `cargo test --test end_to_end leave_haproxy_room` | [A proxy full of idle clients](a-proxy-full-of-idle-clients.md) |
| Both proxies sent cancels to a gateway that knew nobody, and **their streams ran on**. | A tester | `cargo test --test end_to_end never_read_its_list` | [Cancels sent to the wrong gateway](cancels-sent-to-the-wrong-gateway.md) |
| Behind HAProxy, two frozen gateways made cancels late. | A tester | `cargo test --test end_to_end freeze_together` | [Gateways that froze together](gateways-that-froze-together.md) |
| Behind HAProxy, a gateway's silent machine made deadlines 1 s late. | A tester | `cargo test --test end_to_end a_silent_machine` | [A deadline behind a slow connect](a-deadline-behind-a-slow-connect.md) |
| Idle HTTP/2 clients still filled HAProxy, and **a cancel took 42 s**. | A tester | `cargo test --test end_to_end try_http2` | [Idle clients that could not be told to go](idle-clients-that-could-not-be-told-to-go.md) |
| HAProxy gave up on a cancel after 0.2 s without a network, and its stream ran on. | A tester | `cargo test --test end_to_end a_cancel_for_half_a_second` | [A cancel given up too soon](a-cancel-given-up-too-soon.md) |
| On a busy machine, connections that HAProxy was about to reject made it tell others that it was full. | The tests, under load | `cargo test --test end_to_end one_address_cannot_fill_a_proxy` | [Connections that counted before they were let in](connections-that-counted-too-soon.md) |
| A gateway that advertised its predecessor's address did not wait for it, and **ended its streams in mid-drain**. | A tester | `cargo test --test end_to_end advertises_the_same_address` | [One address for two machines](one-address-for-two-machines.md) |
| A `baton up --etcd` that failed left a gateway listed, and cancels got 503 until it was retired. | A tester | `cargo test --test end_to_end whose_start_fails` | [Gateways left on the list](gateways-left-on-the-list.md) |
| So did a gateway's drain while etcd restarted. | A tester | `cargo test --test end_to_end though_etcd_restarts` | [A retirement given up too soon](a-retirement-given-up-too-soon.md) |
| `baton up` restarted a node from another release that had been installed over its own. | A tester | `cargo test --test end_to_end file_was_replaced` | [A program that was replaced](a-program-that-was-replaced.md) |
| `baton status --etcd` showed whichever node had a dead one's admin port, and not the dead one. | A tester | `cargo test --test end_to_end another_answers_at` | [A status from another node](a-status-from-another-node.md) |
| A draining gateway refused connections, and so cancels, while a finished answer was unread. | A tester | `cargo test --test end_to_end as_long_as_an_answer_is_unread` | [A goodbye that came too soon](a-goodbye-that-came-too-soon.md) |
| A lone gateway left its cancels with the workers long before it exited, and lost them if those restarted meanwhile. | A tester | `cargo test --test end_to_end waits_for_a_reader` | [A goodbye that came too soon](a-goodbye-that-came-too-soon.md) |
| A gateway that was paused during a cancel gave a 200 with less than 60 s left. | A tester | `cargo test -p baton-gateway waited_through_a_pause` | [A 200 that had waited](a-200-that-had-waited.md) |
| A resume got 503 if its worker was silent for half a second as it came. | A tester | `cargo test -p baton-sim paused_as_it_came` | [A worker that was asked once](a-worker-that-was-asked-once.md) |
| A gateway that started could serve an ID whose cancel only decodes had kept. | A tester | `cargo test -p baton-sim its_predecessor_cancelled` | [Cancels that only decodes kept](cancels-that-only-decodes-kept.md) |
| With etcd, no gateway found the draining workers that kept its cancels, so **a cancelled ID was served**. | A tester | `cargo test --test end_to_end finds_the_draining_workers` | [A keeper that left the list](a-keeper-that-left-the-list.md) |
| That fix let a successor's probes keep a draining worker from exiting, so neither served. | A tester | `cargo test -p baton-cluster a_link_that_made_no_call` | [A probe that held up a drain](a-probe-that-held-up-a-drain.md) |
| A claim's close waited up to 200 ms to be sent. So a refused body could make the served one's resume get `conflict`, and a gateway that was paused just after an answer kept its ID past its minute. | A tester | `cargo test -p baton-protocol waits_for_no_other_call` | [A close that waited](a-close-that-waited.md) |
| Two `baton retire --members` at once could lose one, and report success. | A tester | `cargo test -p baton-cluster writers_at_once` | [Two retirements at once](two-retirements-at-once.md) |
| That fix let anyone who could read the folder keep `baton retire` waiting for ever. | A tester | `cargo test -p baton-cluster never_let_go` | [A lock that anyone could hold](a-lock-that-anyone-could-hold.md) |
| With vLLM, a rolling restart **lost an answer** that was waiting for its client or for a prefill, or that only its decode had. | A tester | `cargo test -p baton-sim --test sampling -- a_rolling_restart one_at_a_time` | [An answer that outlived its witnesses](an-answer-that-outlived-its-witnesses.md) |
| With vLLM, **one ID had two samples** if the gateway that had been given its turn restarted. | The simulator's seeds | `cargo test -p baton-sim --test sampling last_life` | [Two first streams](two-first-streams.md) |
| A worker and a vLLM that stopped as they met waited for each other, and the next vLLM was never used. | A tester | `cargo test -p baton-vllm as_they_meet` | [Each waited for the other](each-waited-for-the-other.md) |
| With vLLM, requests with a grammar got `busy` for seconds at a renderer that had just come into use. | A tester | `cargo xtask test-vllm tests/test_renders.py -k only_once` | [Trials that began cold](trials-that-began-cold.md) |
| A draining gateway closed a connection that it had just accepted, and its cancel got no answer. | A tester | `cargo test -p baton-openai closed_with_the_rest` | [Closed before its first word](closed-before-its-first-word.md) |
| A draining worker exited with its cancels still on their way, so **a cancelled ID was served**. | A tester | `cargo test -p baton-cluster has_acknowledged` | [A keeper with no receipt](a-keeper-with-no-receipt.md) |
| With vLLM, a retry got **a second sample** after its gateway had restarted, though another gateway knew of the first. | Its author, by reading, and the simulator | `cargo test -p baton-sim --test sampling -- any_gateway_knows last_life` | [A holder that the quorum missed](a-holder-that-the-quorum-missed.md) |
| With vLLM, a resume that got no token at a second gateway left the first one's log unrenewed, or with no future. | A tester, and its author, by reading | `cargo test -p baton-sim --test sampling -- got_no_token had_the_log` | [A turn that was never given back](a-turn-never-given-back.md) |
| With vLLM, a decode that was paused past its lease could not be resumed from, though it was back with the log. | A tester | `cargo test -p baton-sim --test sampling seemed_to_have_gone` | [A decode that came back](a-decode-that-came-back.md) |
| With a reasoning parser, **a grammar's whole answer was taken for reasoning**, and its content was empty. | A tester | `cargo xtask test-vllm tests/test_gateway_reasoning.py` | [An answer that was taken for reasoning](an-answer-that-was-taken-for-reasoning.md) |
| A strict tool with an odd name or listed string was accepted, though its XML calls could not be read back. | A tester | `cargo xtask test-vllm tests/test_arguments.py` | [A name that ended its tag](a-name-that-ended-its-tag.md) |
| After SIGTERM to all of a worker's processes, its vLLM could run on for ever. | A tester | `cargo test --test end_to_end a_vllm_that_will_not_stop` | [A keeper that died first](a-keeper-that-died-first.md) |
| A worker never hung up on a stopping vLLM that had its sample, and sent the next vLLM none. | Its author, by reading | `cargo test -p baton-vllm has_its_sample` | [A sample that outlived its vLLM](a-sample-that-outlived-its-vllm.md) |
| With vLLM, requests with a grammar got `busy` from a renderer that was starting, though another was ready. | A tester | `cargo test -p baton-openai that_is_starting` | [A renderer that was starting](a-renderer-that-was-starting.md) |
| With vLLM, every gateway failed `/health` while the only prefill was new and every batch was full. | A tester | `cargo xtask test-vllm tests/test_gateway_full_batch.py` | [A sample behind a full batch](a-sample-behind-a-full-batch.md) |
| A starting gateway opened its HTTP port before it could accept, so a cancel's 503 was late. | An independent check | `cargo test --test end_to_end before_a_cancel_can_connect` | [A port that opened too soon](a-port-that-opened-too-soon.md) |
| A connection that was opening as a drained gateway exited got no answer. | A tester | `cargo test -p baton-openai as_the_port_closes` | [Reset as the port closed](reset-as-the-port-closed.md) |
| Cancels got 503 for up to a second or more after a cut between gateways had healed. | An independent check | `cargo test -p baton-gateway once_a_cut_has_healed` | [A dial that outlasted its cut](a-dial-that-outlasted-its-cut.md) |
| A gateway that was paused just before it wrote a cancel's 200 kept that cancel for under 60 s afterwards. | A tester | `cargo test -p baton-openai before_the_write` | [A 200 that had waited](a-200-that-had-waited.md#a-pause-after-that-check) |
| With vLLM, a turn that came back while a resume was open was dropped, and restarts one at a time then lost the answer. | A tester | `cargo test -p baton-sim --test sampling given_back_while` | [A turn that found nobody in](a-turn-that-found-nobody-in.md) |
| With vLLM, retries that were refused kept an ID with no token known, and so refused, for as long as they came. | A tester | `cargo test -p baton-sim --test sampling retries_that_are_refused` | [An ID that refusals kept alive](an-id-that-refusals-kept-alive.md) |
| With vLLM, an ID got `unavailable` a minute after the first of two tries that had no token, at two gateways. | A tester | `cargo test -p baton-sim --test sampling tries_that_had_no_token` | [A holder that outlived its log](a-holder-that-outlived-its-log.md) |
| A rolling restart of two gateways behind HAProxy could leave it with none for a moment. | A tester | `cargo test --test end_to_end gives_a_proxy_time` | [Restarted before the proxy knew](restarted-before-the-proxy-knew.md) |
| An idle gateway reported stalled transfers for good, which failed `baton status` and stopped a rolling restart. | A tester | `cargo test --test end_to_end stops_reporting_a_stall` | [A stall that was over](a-stall-that-was-over.md) |
| `baton status` passed while no page could reach half of the decodes. | A tester | `cargo test --test end_to_end one_stalled_worker` | [A stall at a few workers](a-stall-at-a-few-workers.md) |
| A file system that hung under `--members`, or under the files for etcd, froze every node that read it. | A tester | `cargo test --test end_to_end _hangs` | [A file system that hung](a-file-system-that-hung.md) |
| A renewed certificate was never loaded if its key was the same, and was away when the chain came. | A tester | `cargo test --test end_to_end key_was_away` | [A certificate whose key was away](a-certificate-whose-key-was-away.md) |
| `baton retire --members` retired a gateway that had come back while it waited for the lock. | A tester | `cargo test --test end_to_end came_back_while` | [A probe that had gone stale](a-probe-that-had-gone-stale.md) |
| `baton status` passed a dead fleet whose ports another `baton up` had, and `baton fault` hit that one. | A tester | `cargo test --test end_to_end dead_fleets` | [A file that outlived its fleet](a-file-that-outlived-its-fleet.md) |
| `baton up` restarted no node while its greeting went unread, and a failed node did not exit while its error did. | A tester | `cargo test --test end_to_end nobody_reads` | [A greeting that nobody read](a-greeting-that-nobody-read.md) |
| Late word of a grant made a home forget a claim that it had voted for, so **one ID could be served with two bodies**. | Its author, by reading, and the model check | `cargo test -p baton-registry late_word_of_a_grant` | [A grant that came late](a-grant-that-came-late.md) |
| Two bodies that raced for one ID often both got `conflict`. | A tester | `cargo test -p baton-registry -p baton-sim race_for_an_id` | [A race that both lost](a-race-that-both-lost.md) |
| A request whose body was still arriving did not hear its cancel, for up to 60 s after the 200. | A tester | `cargo test --test end_to_end still_arriving` | [Deaf until its last byte](deaf-until-its-last-byte.md) |
| `baton retire` ended a healthy gateway, from a machine that could reach none. | A tester | `cargo test --test end_to_end retire_needs_force` | [Retired by one who could not see](retired-by-one-who-could-not-see.md) |
| With a tokenizer like Llama 2's, the text after a stray byte differed from vLLM's. | A tester | `cargo test -p baton-openai a_stray_byte_token` | [A run of bytes that was spoiled](a-run-of-bytes.md) |
| **An argument of a call was cut** where it quoted a tag, and passed its check. | An independent check | `cargo test -p baton-parser quotes_its` | [An argument that was cut](an-argument-that-was-cut.md) |
| With a reasoning parser, **an answer lost a tag that its grammar spelled**. | A tester | `cargo xtask test-vllm tests/test_gateway_reasoning.py -k keeps_a_tag` | [A tag that a grammar spelled](a-tag-that-a-grammar-spelled.md) |
| A client that reads only once it has sent its body got a reset in place of its 499 or 503. A fix had caused it. | A tester | `cargo test --test end_to_end reads_only_once` | [An error that came too soon](an-error-that-came-too-soon.md) |
| Healthy prefills were reported as stalled beside one decode that was. A fix had caused it. | A tester | `cargo test -p baton-gateway failing_already` | [Blamed for its partner](blamed-for-its-partner.md) |
| On a busy HTTP/2 connection, a cancel whose 200 was written after a pause was not made again. | A tester | `cargo test -p baton-openai on_http2` | [A write without its 200](a-write-without-its-200.md) |
| `baton retire --members` retired a gateway that had come back while it waited for the file system. | A tester | `cargo test -p baton-cluster wait_for_the_file_system` | [A probe that waited for the disk](a-probe-that-waited-for-the-disk.md) |
| A process could exit before its last log lines were written, such as a gateway's warning that it may still be listed. | A tester | `cargo test --test end_to_end last_lines_of_the_log` | [Last lines that were lost](last-lines-that-were-lost.md) |
| `baton up --engine vllm` froze while its standard error was full, and so did a node with a wrong flag. | A tester | `cargo test --test end_to_end though_nobody_reads` | [Progress that nobody read](progress-that-nobody-read.md) |
| Behind HAProxy, most drains of a gateway gave a few cancels 503, though the other gateways were healthy. | A tester | `cargo test --test end_to_end no_more_cancels` | [No notice for cancels](no-notice-for-cancels.md) |
| In a request's first second, another body's resume got `busy` and not `conflict`. The fix for races caused it. | A tester | `cargo test -p baton-sim however_young` | [A rival that was only young](a-rival-that-was-only-young.md) |
| An upload kept another request's claim open, so a refused request's ID got `conflict`, and an ID's minute began late. The fix for cancels of uploads caused it. | A tester | `cargo test -p baton-sim an_upload_does_not` | [An upload that held a twin's claim](an-upload-that-held-a-twins-claim.md) |
| With vLLM, a resume or a long prompt that took over 4.8 s got 503 just as its token came. | A tester | `cargo test -p baton-sim --test sampling a_late_token` | [Refused as its token came](refused-as-its-token-came.md) |
| After SIGKILL to its keeper, a vLLM ran on for ever, and no new one could start. | A tester | `cargo test --test end_to_end all_of_a_vllm_ends` | [A vLLM that outlived its keeper](a-vllm-that-outlived-its-keeper.md) |
| A spare renderer loaded nothing until it was needed, so grammars got `busy` in a rolling restart. | A tester | `cargo xtask test-vllm tests/test_renders.py -k no_worker` | [A spare that stayed cold](a-spare-that-stayed-cold.md) |
| With one renderer starting and three silent, plain requests got `busy`. | A tester | `cargo test -p baton-openai hold_up_one` | [A wait for each silent renderer](a-wait-for-each-silent-renderer.md) |
| `baton retire --force` with the wrong secret reported success, and retired nothing. | A tester | `cargo test --test end_to_end retire_cannot_be_forced` | [Retired under another secret](retired-under-another-secret.md) |
| In a pair, the survivor refused cancels and IDs for 2.5 s after the other was back from a hang and a reset. | A tester | `cargo test -p baton-registry made_afresh` | [A dial to a life that was over](a-dial-to-a-life-that-was-over.md) |
| One tenant's flood of heads with no bodies got others' cancels 503. A fix had caused it. | A tester | `cargo test -p baton-openai only_so_many_uploads` | [Claims that cost nothing](claims-that-cost-nothing.md) |
| With vLLM, one tenant's answer could stall a renderer's parser, and all others got 429. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A parse on the only thread](a-parse-on-the-only-thread.md) |
| `baton retire --etcd` retired a gateway that had come back while it waited for etcd. | A tester | `cargo test --test end_to_end waited_for_etcd` | [A probe that waited for etcd](a-probe-that-waited-for-etcd.md) |
| `baton retire` and `baton demo` aborted if their output was a closed pipe. | A tester | `cargo test --test end_to_end nobody_reads_its_output` | [A success that nobody read](a-success-that-nobody-read.md) |
| **An argument in JSON was cut** where it quoted the marker of Mistral's, Kimi K2's or DeepSeek V3.1's calls. | A tester | `cargo test -p baton-parser quotes_its` | [JSON that was split at a marker](json-that-was-split-at-a-marker.md) |
| **A Gemma call came garbled** if a name in it had a colon. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A name that Gemma's parser misread](a-name-that-gemmas-parser-misread.md) |
| **The `hf` parser gave reasoning as content** if the chat template had opened it. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A parser without its prompt](a-parser-without-its-prompt.md) |
| With `include_reasoning: false`, a grammar that spelled out `<think>…</think>` always got 400. A fix had caused it. | A tester | `cargo xtask test-vllm -k own_reasoning` | [A grammar with its own reasoning](a-grammar-with-its-own-reasoning.md) |
| A Gemma 4 call with two quoted names, or with parentheses, got 400. A fix had caused it. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [Gemma calls that were whole](gemma-calls-that-were-whole.md) |
| Builds whose messages differed had the same wire version, so a rolling upgrade dropped links and refused requests. | A tester | `cargo test -p baton-protocol --test wire_version` | [A version that was not raised](a-version-that-was-not-raised.md) |
| **A large call came as content, with status 200**, while other tenants' answers were being parsed. A fix had caused it. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A timeout that others used up](a-timeout-that-others-used-up.md) |
| **Gemma's unquoted values were cut or changed**, with status 200. | A tester | `cargo xtask test-vllm -k "bare_value or last_parenthesis or next_was_cut_off"` | [A value with no quotes](a-value-with-no-quotes.md) |
| With `parallel_tool_calls: false`, a broken second call got a good first one refused. A fix had caused it. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A call that nobody would get](a-call-that-nobody-would-get.md) |
| **FunctionGemma's call lost an argument**, with status 200, if a longer name or another call had its name. | A tester | None: [that parser is no longer used](../parsing-in-the-gateway.md) | [A name that another hid](a-name-that-another-hid.md) |
