# Details of the known issues

The corner cases, reasons and measurements that [docs/known-issues.md](../docs/known-issues.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

    cargo xtask known-issues    # runs their tests, in about four minutes once they are built

Each test asserts what should happen, and is marked as expected to fail. So a fix fails CI until its mark and its row here are removed.
A test marked † depends on the machine and its load, and only reports whether its bug showed. `cargo xtask test` checks that the last column names every such test, and no other.

## Answers that differ from what the model meant

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| With vLLM, a JSON answer keeps to its schema, but can have a value under another name than the model began | The model writes a required property [before its turn](../docs/grammars.md). It is led to an earlier name of the schema that begins alike, such as `tax_rate` for `tax`. Plain vLLM does so too, and no grammar that keeps an order can avoid it | Show the model the schema, or list required properties in the order that it writes them | `test_a_property_that_comes_early_is_not_bent_into_an_earlier_one` |

## Answers that fail

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| A fleet is not 99% good two minutes after it loses a zone. About one resumed stream in 80 fails, others pause for up to 82 s, and cancels and first tokens are late | Seen with 2,808 workers on busy virtual machines. The cause is not known, and today's recovery has not run at that size. [With 300 workers](a-zone-lost-among-300-workers.md) no resume failed, but long prompts did not recover within 30 s | Try the loss of a zone on your own fleet before you rely on it | None can run: it has shown only on [over a hundred machines](../docs/results.md) |
| During a rolling upgrade, agents' requests get `busy`, and a few streams fail or pause | The first workers to drain have no empty successor, and lose what does not fit in half of another's cache. Streams failed only when [2,808 workers](../docs/results.md) were restarted within three minutes, and 72 gateways within one. Why is not known, and today's code has not run at that size | Start each new worker before its old one drains | `no_turn_is_refused_while_workers_are_restarted_one_at_a_time` shows the refusals |
| With no fault, requests get `busy` or `unavailable`, a few cancels are late, and streams pause for seconds. A surge makes that worse | Seen with thousands of workers on virtual machines that lost a tenth of their time to the hypervisor. A gateway's main thread is 58% busy at 450 requests a second there, and some of its work grows with the fleet. Workers that are short of CPU also [admit too much](../docs/results.md) at four times their load | Give gateways and replicas cores of their own, add gateways, and keep round trips short | None can run: it takes [over a hundred machines](../docs/results.md) or a limit on CPU, which needs root. The simulator's nodes take no CPU |
| With no fault, requests get `busy` or `unavailable`, most cancels get 503, and the ID table keeps changing its leader | One shard takes 1.7 million tokens a second on slow virtual machines. Its replicas' threads are then full, above all once answers are evicted | Add shards | None. [The journal](id-table-snapshots.md#the-runs) has the runs |
| A running stream ends with `unavailable` | For a minute, the workers that could go on with it have been silent to its gateway. Or they have been down for ten | Resume it, at another gateway if there is one | `a_stream_outlasts_over_a_minute_with_no_worker` |
| A well-behaved HTTP/2 connection is closed, with all its streams | Tenants that are at their limit of memory flood about 600 connections or more at once, or an attack takes HTTP/2's own memory past [its limit](../docs/gateway-limits.md) | Resume the streams. Raise `--memory-mib`, or use HTTP/1.1 | `a_connection_outlasts_all_the_refusals_that_were_on_their_way` |
| Requests get `unavailable`, though one elastic worker lives | It is the only survivor of a fleet so large that a gateway calls only part of it, and the dead are still listed | Take them off the list, as etcd does after 20 s | `the_one_survivor_of_a_large_fleet_serves_while_the_dead_are_listed` |
| A resume gets `expired`, less than a minute after its connection ended | Its client was over a minute behind what the gateway had written into the socket, and `--keep-answers` is that short or the ID table is half full | Leave `--keep-answers` at its default, and give the table room | `a_reader_that_is_a_minute_behind_its_socket_can_resume` |
| A resume gets `unavailable` every 5 s, where its stream would have paused | No worker has room for it, or the ID table has none for its next token | Go on resuming. Its log is kept meanwhile | `the_resume_of_a_paused_stream_waits_for_room_as_that_stream_did` |
| A request gets `unavailable`, or a running stream ends with it after a minute, though a worker has room | That worker is the last, so it does both stages. With its `max_tokens` the request would need the very last page of the pool, or the stream already does | Start a second worker, or lower `max_tokens` by 16 | `the_last_worker_serves_a_request_that_needs_the_last_page_of_its_pool` |
| With vLLM, an answer ends with `unavailable`, where its schema should have been kept to or have got a 400 | A pattern has large counted repeats within each other, such as `([a-z]{1,100} ?){1,100}`, and the answer meets llguidance's limit on work | Write the inner repeat with `+` | `test_a_schema_that_passes_its_trial_can_be_followed_to_its_end` |
| With vLLM, an answer ends with `unavailable`, where it should have stopped or have got a 400. Every retry does too | `stop_token_ids` has a token that its grammar cannot do without | Leave that token out, or use `stop` | `test_a_stop_token_that_a_grammar_needs_ends_its_answer` |
| With vLLM, an answer gets `invalid_answer`, where its `tool_choice` should have been enforced or have got a 400 | The model makes no call, and no grammar forced one: vLLM has none for Gemma 4 and MiniMax M3, or the reasoning never ended | Ask for the call in the prompt too, and try again with a new ID | `a_call_is_forced_in_a_format_that_has_no_grammar` |
| With `pythonic` or `llama4_pythonic`, a call that is valid Python arrives as [a broken one](../docs/tool-calls.md) | It has a rare literal, such as `{1: 2}`, `5.`, `'\101'` or `'a' 'b'` | Tell the model that its call could not be read | `a_rare_literal_is_read_as_python_reads_it` |

## Requests that hang or pause

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| After every replica of a shard has restarted, its streams pause for 10 s more | It takes 860,000 tokens a second, and each replica replays up to a minute of its log | Add shards | None. [The journal](id-table-snapshots.md#a-real-loss-of-power) has the runs |
| A request freezes each vLLM twice before it is barred | It stops vLLM for over 10 s without ending it. The first time is taken for a pause | Revoke its tenant's key | None. [The journal](bugs/a-paused-vllm-barred-innocent-requests.md) has the run |
| Clients wait for ever, with no error | Their gateway's machine loses power, so nothing closes their connections | Give clients a read timeout, or use [HAProxy](../docs/proxies.md) | `a_client_is_told_when_its_gateway_loses_power` |
| Behind nginx, open requests wait for up to four hours | Their gateway freezes or loses power, and `end-silent.sh` is not running | Run [that script](../docs/proxies.md) beside nginx, use HAProxy, or give clients a read timeout | `nginx_ends_what_a_frozen_gateway_has` |
| Behind HAProxy, open requests wait for up to four hours | They began before HAProxy was reloaded, and their gateway then freezes. The old HAProxy process runs no health checks, and `end-silent.sh` is not running | Run [that script](../docs/proxies.md) beside HAProxy, or give clients a read timeout | `haproxy_ends_what_a_frozen_gateway_had_before_a_reload` |
| Streams pause for up to 16 s, and resumes wait up to 13 s. On 93 simulated machines, 2 to 7% of requests still got `busy` ten minutes later | A zone is lost while it holds long contexts, such as coding agents have. Their pages must be computed again, which would take the other zones 11 s if they did nothing else | Give clients a longer read timeout than that, and size two zones for the whole load | `a_long_context_soon_goes_on_when_its_zone_is_lost` |
| Behind HAProxy, clients wait about 4.5 s before they can resume | Their gateway's zone falls silent | Lower HAProxy's `timeout check`, or give clients a read timeout | `haproxy_gives_a_silent_gateway_up_within_three_seconds` |
| A batch request gets `busy` only when its first token is due, and not within 2 s | Its prompt has 32,768 tokens or more, and interactive prompts that came later need that worker's time. One of the two must give way | Retry: what was computed is cached. Or add prefill workers | `a_long_batch_prompt_that_gives_way_is_refused_within_two_seconds` |
| Streams pause until another ends, often for 0.8 s, more than 10 s after an overload has ended | Pools of 500 pages are still full, since the clients of the overload are retrying | Give pools at least four times the longest prompt and answer | `no_stream_pauses_while_the_clients_of_an_overload_still_retry` |
| With vLLM, each of a decode worker's steps is 20 ms slower or more, and many seconds of its CPU are lost | A tenant sends costly grammars, each just cheap enough to be accepted. Only a `grammar` of its own takes seconds to compile. A plain vLLM has this too | Limit each tenant's rate in a proxy | `test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode` |
| Streams pause for about 1.8 s, where their test once allowed 1.5 s. Z3 allows 3 | A busy fleet loses a zone | Nothing. The answers are right | `a_busy_fleets_lost_streams_go_on_within_a_second_and_a_half` |
| A request is delayed by up to 465 ms, where `baton chaos prefill-crash` allows 200 | A prefill worker crashes, with pages of 128 KiB, in a fleet that shares four cores | Nothing. The answer is right | `a_prefills_crash_costs_a_moment_with_large_pages_on_four_cores` † |

## Late cancels and deadlines

A cancel or a deadline is late if it takes over 200 ms to reach the client.

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| Cancels and `busy` take seconds, and almost nothing is served | A gateway gets about twenty times [its rated load](../docs/api.md) over HTTP/2, or six times over HTTP/1.1. Reading and refusing requests then takes all its CPU. So do about 7,000 new HTTP/2 connections a second for each core, with no key, which can make a few cancels late | Add gateways before one is 65% busy, and limit the rate in a proxy | `cancels_are_prompt_at_thirty_times_the_rated_load` † |
| With TLS, new connections wait, a cancel's too | The client's own address begins over about 500 handshakes a second with RSA-2048, or 1,000 with ECDSA. Or thousands of addresses do so together, and the client's has not yet sent that gateway a valid key | Keep a connection open for cancels, or end TLS in a proxy | `a_cancel_does_not_wait_behind_a_lasting_flood_of_hellos_from_its_own_address` † |
| A cancel is delayed by 1 s, or by 200 ms | The network loses a packet of TCP's handshake, or of the request. Only the client's TCP can send it again. Before Linux 6.15, a lost reply costs 200 ms too | Keep a connection open for cancels | `a_lost_handshake_does_not_delay_a_cancel` † |
| A request with no token yet ends just over 200 ms after its cancel, and with `unavailable` | Its gateway has just been cut off from the ID table, or flipped bits keep breaking those links, so it does not hear of the cancel | Mend the network | None. One seed of the simulator showed it, and no longer does, though its cause has not been removed |
| Up to 4% of cancels on new connections are late, and one has taken 353 ms | A gateway has just restarted, and 1,500 clients come back to it at once. One burst of 20,000 requests over HTTP/2 has also made a few take 0.4 s | Add gateways, so that fewer clients come back to each | `cancels_are_prompt_just_after_a_restart_under_a_crowd` † |
| Up to 1% of cancels and deadlines are late, by up to 220 ms | The attack of `baton chaos hoard`, where the gateway, its workers and the attacker share four cores | Limit each address's connections in a proxy, as the configurations for HAProxy and nginx do | `cancels_are_prompt_beside_hoard_on_four_cores` † |
| Cancels and deadlines are late by up to 1.2 s, and a few requests of other tenants get `busy` | One tenant's 4,500 clients keep asking a gateway that has one thread, on a busy machine. Whether a quiet one shows it is not known | Give the gateway more threads | None. [The journal](bugs/what-the-outside-check-still-finds.md) has the runs |
| An upload hears of its cancel late, by 40 ms for each thousand uploads past 4,000 | Its tenant began over 4,000 uploads at one gateway at one instant | Spread them over more time or more gateways | `ten_thousand_uploads_at_once_all_listen_for_their_cancels_in_time` |
| Behind nginx, a cancel or two are late every 5 s, and some deadlines are | Three or more gateways are silent, and each that nginx tries adds 50 ms. For cancels it tries each once in 5 s, and for new requests always | Use HAProxy, or take lost gateways off nginx's lists | `no_cancel_waits_while_nginx_finds_out_which_gateways_are_silent` |
| Behind nginx or HAProxy, a cancel is dropped, and its stream goes on | It was pipelined behind another request on one connection, and its sender closed that without reading the replies. The proxy reads no further | Wait for the replies, or give each cancel a connection | `nginx_passes_on_the_pipelined_cancels_of_a_sender_that_has_gone`, `haproxy_passes_on_the_pipelined_cancels_of_a_sender_that_has_gone` |
| Behind HAProxy, a cancel's 503 takes 260 ms | A gateway froze in the last 0.1 s, HAProxy tried the cancel there first, and the next gateway could not confirm it | Send the cancel again | `a_cancel_that_cannot_be_confirmed_is_told_in_time_behind_haproxy` |

## Unfair refusals

In each of these, a request that should be served gets `busy`.

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| Most of a burst is refused, though it could have had its first tokens within 5 s | Hundreds of prompts come at once. Only 64, or 8 for each decode, may wait at a gateway between their tries, and so many refusals pass for an overload | Retry, or raise `--ttft-objective` | `a_burst_of_hundreds_of_prompts_waits_too` |
| Behind HAProxy, every new request is refused. Cancels still pass | Four addresses or more fill HAProxy with connections that send nothing. They need no key | Lower the limit for each address, or filter in front | `many_addresses_that_send_nothing_leave_haproxy_room_for_requests` |
| A tenant's flood for one model gets its requests for another refused | Its bodies are still arriving, and their first bytes name no model. Until one is whole, it counts against a limit that the tenant's models share. Its resumes also go before its new requests, whatever their models | Put `model` first in each body, give each model's clients a tenant of their own, or have a proxy buffer bodies | `a_tenants_uploads_that_have_yet_to_name_their_model_leave_it_room_for_another` |
| A tenant gets only [its guaranteed minimum](../docs/gateway-limits.md) of a gateway's memory, which is less than an equal share | Several other tenants filled that memory one after another, or one did for several models, and their streams still hold it | Limit each tenant's connections in a proxy, or revoke their keys | `tenants_that_take_all_the_memory_leave_a_whole_share_for_the_next` |
| A long prompt, and rarely a short one, is refused more than 10 s after an overload has ended | A pool holds only five such prompts or fewer, as with 500 pages, and the clients of the overload are still retrying | Retry, and give pools more pages | `a_long_prompt_is_admitted_while_the_clients_of_an_overload_still_retry` |
| A tenant is refused until another's prompt has its first token, even a batch prompt | That prompt has over 130,000 tokens, and almost fills the only pool. The tenant had not asked in the 9 s before it came, or 3 s if it is batch work. Or it came in its turn, which such prompts have every 30 s | Retry, and give pools 25,000 pages or more | `a_pool_that_one_very_long_prompt_has_filled_makes_room_for_a_newcomer` |
| Some of a burst of interactive prompts are refused because of batch work | The burst needs all the time that the fleet has to spare. Batch work has slowed interactive streams, so more of those are running | Retry, add a worker, or lower `--itl-objective` | `batch_streams_get_none_of_a_burst_of_prompts_refused` |
| A tenant under its share of the pools has long prompts refused | Another has one stream in each pool that nearly fills it, each through a different gateway. No node sees more than one of them | Send a tenant's requests to few gateways, or give pools several times the longest sequence | `a_hog_with_one_stream_at_each_gateway_gives_way` |
| A very long prompt is refused again and again by an empty pool | It needs over its tenant's share of the only pool, and would leave no room for the shorter prompts that another tenant sends at least once a second | Add workers, or give pools room for both | `a_prompt_that_almost_fills_a_pool_has_a_turn_beside_a_tenant_that_asks_every_second` |
| A resumed stream pauses until another answer's minute is over, or a cancel of an unlogged answer gets `busy` | The ID table's disks hold only a few of the longest answers. Other answers took a resume's room while it had no connection, and the table has no record of an unlogged ID | Give the table [enough room](../docs/id-table.md) | None. [The journal](a-sweep-of-the-durable-table.md) has a seed of the simulator |
| A tenant just under its share of prefill has some long prompts refused | Another floods the only worker, and its own prompts come at random, so that bursts pass its share | Retry, or add a prefill worker | `a_tenant_just_under_its_share_is_served_in_its_bursts` |
| A tenant under its share is refused until another's prompt is done | That prompt has over 200,000 tokens, and was admitted before the tenant began to ask for over a third of the only prefill worker. The longer the prompt, the less that takes | Retry, or add a prefill worker | `one_very_long_prompt_leaves_half_of_the_time_for_a_newcomer` |
| Tenants are not served in the ratio of their weights, such as 2.7 to 1 for weights of 3 and 1 | A prefill worker is overloaded by many tenants, and each asks for under a quarter of it | Add prefill workers, or limit each tenant's rate in a proxy | `weights_hold_among_tenants_that_each_ask_for_under_a_quarter_of_a_worker` |

## Needless errors about request IDs

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| The ID of a refused request gets `conflict` with a new body. It lasts until its gateway is back, or a minute after that one restarts, is retired or loses its lease | The gateway was paused or cut off just as it refused the request | Use a new ID for a new body | `a_request_that_is_refused_as_its_gateway_is_cut_off_leaves_its_id_unknown`, `nor_is_its_id_known_once_that_gateway_has_restarted` |
| An ID gets `conflict` with a new body, over 60 s after its request ended. It lasts until its gateway is back, or a minute after that one's lease ends | The gateway was paused or cut off just as the request ended, and could not report that. Or it died, and nothing has restarted in its place | Use a new ID for a new body, or retire a gateway that is gone | `an_id_is_free_after_its_minute_though_its_gateway_could_not_report_its_end`, `an_id_is_free_a_minute_after_its_gateway_has_died_for_good` |
| A new request gets `cancelled` up to two minutes after a cancel that got no 200 | The cancel waited in a gateway that was paused for under a minute, and its minute counts from when that woke | Use a new ID | `a_cancel_that_is_read_late_and_gets_no_200_has_only_the_rest_of_its_minute` |
| A new request ends as `cancelled`, over a minute after a cancel that got 503 | That cancel came to a gateway that had just started, and had yet to hear from the ID table. It then waited for a minute in a paused replica, or on its way there | Use a new ID, and send cancels only where `/health/cancels` passes | `a_cancel_from_a_gateway_that_has_yet_to_hear_from_the_table_ends_nothing_a_minute_later` |
| A new cancel gets 503, and ends no request that began since its gateway's pause | It came over an old HTTP/2 connection during a pause of a minute or more, or just as the gateway woke. Its age cannot be told | Send it again | `an_http2_cancel_that_comes_as_a_long_pause_ends_is_confirmed` |
| A request that brings an ID is refused after more than 150 ms | Its gateway is short of CPU, and took up to 180 ms. Or it reaches most replicas while those cannot reach each other, and waits 1.5 s for an election | Retry | None. [The journal](bugs/what-the-outside-check-still-finds.md) has the runs |
| For about half a second, cancels get 503 and requests that bring an ID get `unavailable` | The leader of five replicas died, and the other four needed several elections to choose the next | Send them again | None. Two seeds of the simulator showed it, and no longer do, though its cause has not been removed |
| A tenant's cancels get 503, though the ID table answers. Their streams still end, and other tenants are not affected | It sends one gateway more at once than can be confirmed in 100 ms: about 3,500 if a round trip to the table takes 25 ms, and 1,000 at 45 ms. A lasting flood gets 512 for each round trip, or 32 while those take over 40 ms | Send them again, more slowly | `a_burst_of_cancels_is_confirmed_by_a_table_that_is_far_away` |
| The ID of a request that got `busy` gets `conflict` with a new body, for a minute | It had `n` over 1, only some of its choices fitted, and a duplicate that was also refused overlapped it at another gateway | Use a new ID for a new body | `duplicates_with_choices_that_two_gateways_refuse_leave_their_id_unknown` |

## Operating a fleet

| Symptom | Trigger | What to do | Test |
|---|---|---|---|
| A gateway has no trouble, though it reaches fewer replicas than it lists | Two addresses in its `--ids` lead to one replica | Give every node the same `--ids` | `a_gateway_that_lists_one_replica_under_two_names_has_a_trouble` |
| The tenants on the last lines of the file of keys get 401 | The file is cut short at the end of a line, so it looks whole. Its writer has died, or pauses where a node cannot see that it is open: it is another user's, or on NFS | Write a new file, and rename it into place | `a_file_whose_writer_cannot_be_seen_is_not_taken_in_part` |
| With the connector alone, a decode opens a TCP connection to an address of a client's choice. It sends nothing of any prompt | The client reaches decode directly, or through a router that passes its `kv_transfer_params` on | Let only the router reach vLLM, and have it replace those parameters | `test_the_connector_alone_dials_no_address_that_a_client_made_up` |
| With the connector alone, a client can confirm a guess at another's recent prompt | Both send no `cache_salt`, or the same one | Have the router give each tenant its own salt | None, since it would test vLLM: that names no tenant but by the salt, and its own prefix cache does the same |
| With vLLM, a bit that flips in a page after its first use can change an answer, with no error | The machine's memory fails. The page is by then in vLLM's own blocks | Use memory with ECC | None, since it would test vLLM: Baton does not see those blocks being read |
| A tenant gets over 120% of its limit of tokens in one minute | One unstreamed answer is larger than that. It waits for a minute of its own, and is then sent whole | Lower `max_tokens`, or stream | `a_whole_answer_that_is_larger_than_the_limit_keeps_to_it` |
| Tokens that a client got are not billed | It hung up just before the end of an unstreamed answer, or of a stream's event. Those still count against its limit. Or they were a killed gateway's last few, or its last 10 s of a replay, and nobody resumed | Stop gateways with SIGTERM | `a_whole_answer_that_is_cut_off_just_before_its_end_is_billed`, `a_killed_gateways_last_tokens_are_billed` |
| A vLLM outlives its worker, and each new worker fails because the port is taken | The worker and its `baton keep` get SIGKILL together, outside a container or a systemd unit. And vLLM is just starting or ending, or `vllm` is a wrapper that leaves its process group or closes every file descriptor | End that vLLM yourself. Have a wrapper simply `exec` vLLM | `a_vllm_that_leaves_its_process_group_ends_when_its_worker_and_keeper_are_killed` |
| A gateway's drain takes up to 60 s longer | An idle HTTP/2 client answers no ping, and its last answers had over 32 KiB. It looks like a reader that has stalled. Clients on Python's h2, such as httpx, are not affected | Close idle connections, or use HTTP/1.1 | `a_drain_does_not_wait_for_an_idle_http2_client_that_has_read_a_long_answer` |
| A head of under 16 KiB gets a bare 431 | It has over 128 headers, over HTTP/1.1 | Send fewer, or use HTTP/2 | `a_head_may_have_as_many_headers_as_fit` |
| `/health` passes, while requests get `busy` because transfers are stalled | No other worker can reach a worker's NIC. It served alone, and its first transfer to itself was cancelled within a round trip, which looks like a greeting from 0e5492c2 | Check `--nic-advertise` and any firewall | `a_connection_that_ends_before_its_terms_is_not_taken_for_anothers` |
| httpx keeps getting `unavailable` from a draining gateway, beside a healthy one | It uses HTTP/2, through a balancer of connections such as a Kubernetes Service, and one of its own answers is still running on that connection. A GOAWAY would move it, but httpx would then fail that answer. Without such an answer, each request that it has as `--drain-delay` ends can lose a try or two | Use HTTP/1.1, which is its default, or put [a proxy](../docs/proxies.md) in front | `httpx_leaves_a_draining_gateway_while_its_own_answer_runs_there` |
| Over 5% of page bytes cross zones, with no fault. Mooncake's trace in three zones sent 10% across | The fleet is at its limit, and many prompts have a cached prefix | Add workers. With 5% less load, 3.5% crossed | `cached_prompts_stay_in_their_zone_in_a_fleet_that_is_near_its_limit` |
| With the fake model, `/health` passes while every transfer fails | A firewall lets gateways reach workers' `--listen` ports, and not other workers | Open that port between workers | None. It was found by reading |
| A sick gateway stays in a balancer's rotation | Its renderer answers probes, and hangs only when it renders. Or its whole zone is cut off, behind a Kubernetes Service. One with no ID table also still gets its share of cancels | Restart it, or take it off the list | None. [The journal](bugs/one-sick-gateway-took-every-request.md) has the cases |
