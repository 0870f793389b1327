# Details of metrics

The corner cases, reasons and measurements that [docs/metrics.md](../docs/metrics.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

## Metrics

To a dashboard or an endpoint picker, a gateway is the model server. So it has these under vLLM's own names, each with the label
`model_name`. If Prometheus also scrapes the vLLMs behind Baton, tell them apart by `job`.

| `vllm:…` | |
|---|---|
| `num_requests_waiting`, `num_requests_running` | new requests that no worker has room for yet, and the other open ones |
| `kv_cache_usage_perc` | from 0 to 1, over the decoding workers that it uses. Gateways share workers, so average it |
| `prompt_tokens_total`, `generation_tokens_total` | counted when a request ends, and as they arrive |
| `request_success_total{finished_reason}` | requests answered in full |
| `prefix_cache_queries_total`, `prefix_cache_hits_total` | their prompt tokens, and those of them that were cached |

It has none of vLLM's other series. These are the main ones of Baton's own:

| Node | `baton_…` | |
|---|---|---|
| all | `ready`, `build_info` | whether `/health` passes, and what is running |
| | `troubles` | how many [files it has rejected](../docs/keys.md), whether it cannot use etcd, and how many of its `--ids` a gateway has not reached for 3 s. `baton status` names each |
| | `bad_frames_total` | connections dropped because the network changed bits |
| | `unknown_messages_total` | messages from a later release, which this one skipped. It grows only during an upgrade |
| gateway | `requests_total{outcome}` | `ok`, `closed`, [`over_limit`](../docs/token-limits.md), [`batch_busy`](../docs/batch.md), `rendered_again` (a retry that begins again, since its chat template read another time than its answer's), `sent_again_unlogged` (a request with no ID that begins again without the ID table), or an [error's code](../docs/api.md) |
| | `tenant_requests_total`, `tenant_prompt_tokens_total`, `tenant_generation_tokens_total` | by `tenant`, counted when a request ends. A retry counts what it is sent again |
| | `time_to_busy_seconds`, `cancel_time_seconds` | histograms. A deadline counts as a cancel |
| | `workers_wanted` | for an autoscaler: how many more workers [each model](../docs/models.md) needs, or could spare if negative. It is positive while over 0.5% of requests are refused or fail for want of workers, and is never negative while a stage has none |
| | `workers_listed` | how many it has now. [`scaling.yml`](../deploy/prometheus/scaling.yml) adds the two |
| | `stage_workers_needed{stage}` | how many workers to start for each stage. With fixed roles each follows its own load, and with elastic ones they keep their ratio |
| | `model_ready`, `model_requests_total{outcome}` | for each model: whether it has a worker for each stage, and how its requests have ended |
| | `workers{stage}`, `workers_short{of}`, `workers_unhealthy{reason}` | what workers are doing, [what they lack, and which are avoided](../docs/troubleshooting.md) |
| | `ids_refusing` | 1 while it serves only requests that bring no ID. `baton status` says why |
| | `usage_lines_waiting`, `usage_log_stalled`, `usage_log_full` | lines of [the usage log](../docs/usage-log.md) that are not yet on disk, 1 while that disk fails, and 1 while requests are refused for it |
| | `lease_left_seconds` | how long it may go on without the ID table |
| | `transfers_stalled` | 1 while the last transfer has failed at most of its decode workers, and for at most 30 s after the latest failure |
| | `commit_time_seconds` | how long tokens wait for the ID table to commit them, sampled from one in 16 |
| | `requests_unlogged_total` | requests with no ID that were served while the ID table was out of reach, and cannot be resumed. Each choice counts |
| | `runs_lost_total` | times that another gateway went on with an answer that this one was writing. Only duplicates and resumes cause that |
| | `appends_without_room_total` | times that a stream paused, since the ID table had no room for its tokens. Raise `baton ids --memory` |
| | `page_bytes_total{path}` | pages that workers have sent for its requests, `within_a_zone` or [`across_zones`](../docs/zones.md) |
| | `token_delay_seconds` | how long tokens wait for the gateway's CPU. Above 0.15 it sheds load |
| | `remembered_prefix_bytes`, `remembered_prefix_tokens_total` | the memory for [earlier prompts' tokens](../docs/gateway-limits.md), and how many it has spared tokenizing |
| replica | `table_is_leader`, `table_term`, `table_replicas_missing` | whether it leads the ID table, a number that rises with each election, and how many replicas it lacks |
| | `table_records`, `table_leases` | IDs that are known, and gateways that have a lease |
| | `table_shard`, `table_applied_index` | its shard, and how far it has applied its log |
| | `table_memory_used_bytes`, `table_memory_bytes` | [the room](../docs/id-table.md) that IDs and answers take, and that there is. New requests get `busy` at half |
| | `table_log_bytes`, `table_snapshot_bytes`, `table_disk_free_bytes`, `table_sync_seconds` | what its disk holds, what is left of that, and how long a sync takes |
| | `host_pages{state}` | of [host memory](../docs/settings.md): `free` and `cached` |
| | `host_pages_saved_total`, `host_pages_loaded_total` | pages that have moved to it, and back |
| | `host_saves_missed_total` | pages that were evicted before they could be saved, or that found all of it taken by the pool's own copies |
| | `stale_writes_refused_total` | late writes that the fence stopped. They are normal, and prove that the race happens |
| | `seal_failures_total`, `host_seal_failures_total` | pages that failed their check, and those of them that came from host memory: zero, unless memory, the network or the fence is broken |
| | `quarantine_oldest_seconds`, `reclaim_seconds` | how long proof is taking, and has taken |
| | `streams`, `pass_seconds_total`, `step_seconds_total`, `pages_sent_total` | its batch, its time in each stage, and what it has sent |

The first 256 tenants get labels of their own. The rest are `#other`, and so is everyone without `--api-keys`. A gateway times a request from when it has read the body, so time
in the network or in a socket shows only at the client.

## Alerts

[`deploy/prometheus/alerts.yml`](../deploy/prometheus/alerts.yml) watches each [promise](../docs/api.md), as well as dead nodes, the ID table, gateways that refuse IDs, stalled transfers, the usage log and shed load, and says what to do. Its alerts for P1 and P4
mean that a last defence was needed and held. [`deploy/grafana.json`](../deploy/grafana.json) is a dashboard. Both expect the scrape job to be called `baton`. Their queries are tested against
Prometheus, but the dashboard has not been opened in Grafana.

A worker passes on its vLLM's own series at `/engine/metrics`. Scrape that as a job of its own, since a gateway's `vllm:…` series have the same names.

## Logs

A node logs to standard error, as JSON with `BATON_LOG_FORMAT=json`. A gateway's lines have the `request_id` and `tenant`, and then an answer's `cached_tokens` or an error's `param` and `reason`. A reason that could quote the body is left out. Prompts, answers and keys are never logged.

| `BATON_LOG` | Adds |
|---|---|
| `baton=debug` | every answered request, and every client that hung up |

## Traces

`--otlp-endpoint http://127.0.0.1:4318` sends OpenTelemetry traces, as JSON over plain HTTP. A request with a sampled `traceparent` joins that trace. Of those with none, `BATON_OTLP_PERCENT` (100) are traced.

The span `gateway` begins once the body has been read, and has the same counts and reasons as the log. It has `render`, in which the request becomes tokens, then `reserve`, `prefill`, `transfer` and `decode` for each attempt, and `baton.node` names the worker. The gateway makes them all, so each includes a network hop.
Pages leave while prefill is still working, so `transfer` is only the part that was not hidden, and the first decode step.
