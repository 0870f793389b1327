# Details of proxies, models and zones

Corner cases, reasons and measurements that [the manual](../docs/README.md) leaves out, as of 81d2413e. Where the two differ, the manual holds. [The glossary](../docs/glossary.md) has the terms.

## A sick gateway

A gateway that refuses at once has the fewest connections, so a balancer would send it nearly everything. So one that cannot admit requests, for a cause that is its own, leaves the rotation within 2 s, and keeps its streams.
If all share the cause, requests still reach them. Without the ID table, for example, they serve those that bring no ID.

| A gateway that lacks | `/health` | `/health/zone` | `/in-service` |
|---|---|---|---|
| workers, or room in [its usage log](../docs/usage-log.md#when-the-disk-fails) | 503 | 503 | 503 if another is fitter |
| a renderer that answers within 0.8 s | 503 | 503 | 503 if another is fitter |
| the ID table, or [is too far from it](#the-load-balancer) | 200 | 503 | 503 if another is fitter |
| the workers or the renderer of one model among several | 200 | 503 if another is fitter | 503 if another is fitter |

All three fail while a gateway starts or drains. A table that is busy, or not yet confirmed, fails none.

A gateway that lacks something asks up to four others what they can serve, ten times a second, at their `--listen` port. So list the gateways too, if you use `--members`.
One that serves a model is *fitter* than one that serves none. After that, one that reaches the table is, and then the one with more models.
A gateway that has no model, no table and no answer from another takes itself to be cut off, and fails `/in-service` too.

## Limits

Both configurations allow each client address 1,000 open requests and 200 new ones a second, and count cancels apart. Raise that if many clients share an address.

HAProxy holds 7,900 connections. Above 5,000 it closes each after its reply, and above 7,000 it answers all but cancels with `busy`, and closes a new connection whose request has not come within 0.1 s. For more streams than that, raise those two numbers and both `maxconn` together.

Both offer clients only HTTP/1.1, since HAProxy 2.6 cannot ask an HTTP/2 client to close. When you add TLS to HAProxy, add `alpn http/1.1` too.

## When HAProxy loses a gateway

HAProxy gives a gateway 50 ms to accept a request's connection, so keep it near them. If it can reach none for 0.2 s, a request gets `unavailable`, and after 0.6 s a cancel does. Send either again.

After about 4.5 s of silence from a gateway, HAProxy closes its connections, so that clients can resume elsewhere. For those from before a reload, it [needs a script](../docs/proxies.md#ending-a-silent-gateways-requests).
For 0.1 s after a start or a reload, connections wait for the first checks.
It sends its health checks through a port of its own, 127.0.0.1:8079, so that a gateway which has drained is not taken for a silent one.

## Ending a silent gateway's requests

nginx checks no health, and nor does the old process after a reload of HAProxy. So the clients of a gateway that freezes or loses power [can wait for four hours](../docs/known-issues.md). Run this beside the proxy, with every gateway's address:

```sh
sudo deploy/end-silent.sh 127.0.0.1:8000 127.0.0.1:8001
```

Within 4.5 s it resets every connection from that machine to a gateway that is silent or unreachable. A name stands for all of its addresses. A client that has had no status then gets `unavailable`, and a stream breaks and can be resumed. A gateway that drains keeps its connections.
The script must share the proxy's network namespace. It needs `curl`, `getent`, `ss`, `CAP_NET_ADMIN`, and a kernel with `CONFIG_INET_DIAG_DESTROY`.

Without it, nginx still notices a machine that has lost power or is cut off, though not a frozen process. That takes 5 s with these timers, which apply to its whole network namespace:

```sh
sudo sysctl net.ipv4.tcp_keepalive_time=2 net.ipv4.tcp_keepalive_intvl=1 net.ipv4.tcp_keepalive_probes=3
```

## What a proxy must do

| It must | Or else | In Envoy |
|---|---|---|
| set no short limit on an answer's time | long answers are cut. One that is not streamed is silent until it is whole | the route's `timeout`, and `stream_idle_timeout` |
| pass on each event at once | tokens come in bursts | its default |
| leave `X-Request-Id` as the client sent it | a retry is a new request, and a cancel misses. If the proxy adds one, every request depends on [the ID table](../docs/id-table.md#when-replicas-are-lost) | `generate_request_id`, `preserve_external_request_id` |
| allow thousands of open requests, and bodies of 8 MiB, or [more](../docs/settings.md#long-contexts) | it refuses what Baton could serve | `circuit_breakers` |
| never retry a request for an answer | one with no ID is generated and billed twice | its default |
| check `/health/zone`, and fall back on `/in-service` | [a sick gateway](../docs/proxies.md#a-sick-gateway), or a zone that is cut off, takes most requests and refuses them | the clusters `zones` and `last-resort` |
| send cancels, under `/v1/requests/`, to any gateway that passes `/health/cancels` | cancels fail while gateways drain, or have no workers | the cluster `cancels` |
| pass on a cancel whose sender has gone | about half of the cancels that do not wait for their reply are lost | `request_mirror_policies`, so gateways get most cancels twice |
| close the connections of a gateway that is silent, but not of one that drains | its clients wait for ever, or lose their streams in an upgrade | `connection_keepalive`, which takes up to 5 s |

No proxy resumes a stream: [the client does](../docs/api.md#retries).

If you cannot stop a proxy or a mesh from setting `X-Request-Id`, give the gateways `--id-header Idempotency-Key`. They then ignore `X-Request-Id`, and clients name their requests with the other header.

## An ingress

**No ingress controller has been run before Baton.** Point yours at port 80 of [the Service `baton`](../docs/kubernetes.md), and go through the table above. Its timeout and its limit on a body are the likeliest to be too low.
Many controllers add `X-Request-Id`, so set `--id-header Idempotency-Key`. With the Gateway API, this route has no timeout:

```yaml
apiVersion: gateway.networking.k8s.io/v1
kind: HTTPRoute
metadata: {name: baton}
spec:
  parentRefs: [{name: YOUR-GATEWAY}]
  rules:
    - backendRefs: [{name: baton, port: 80}]
      timeouts: {request: 0s}
```

An ingress goes by a pod's readiness, which is `/in-service`. That takes out [a sick gateway](../docs/proxies.md#a-sick-gateway), and never empties the Service for a cause that all share.
But a zone that is cut off hears of no fitter gateway, so it stays until Kubernetes gives up on its nodes. Requests that bring an ID get `unavailable` there. Have clients retry that.

## Several models

One fleet serves any number of models behind the same gateways, API keys and request IDs. A worker serves the one that its `--served-model-name` names, and every gateway serves them all.

```sh
baton up --served-model-name large --served-model-name small --prefill 2,1 --decode 8,2
baton up --engine vllm --model DIR1 --served-model-name large --model DIR2 --served-model-name small
```

`--prefill` and `--decode` take one number for each model, or one for all. Workers are numbered on from one model to the next, and `fleet.json` has each one's `model`.
Fake models get the seeds 0, 1 and so on, so each gives other answers.

## Adding one to a running fleet

Start its workers. No gateway needs a flag or a restart.

```sh
baton prefill --etcd URL --served-model-name small --vllm http://127.0.0.1:8101 --renderer http://small-renderer:8000
baton decode  --etcd URL --served-model-name small --vllm http://127.0.0.1:8102
```

| A worker's flag | Sets, for its model | Without it |
|---|---|---|
| `--served-model-name` | what clients call it | the worker serves the gateway's *default model* |
| `--model-seed` | the fake model's weights: its state before the first token | 0 |
| `--max-model-len` | the context. A gateway's own flag can only lower the fake model's | the gateway's, or vLLM's |
| `--ttft-objective`, `--ttft-objective-per-1k` | [the first token's objective](../docs/settings.md#latency-objectives) | what the prefills of a named real model measure, or else the gateway's |
| `--renderer` | the vLLMs at which gateways have its requests [turned into tokens](../docs/real-models.md#a-vllm-that-you-start), over plain HTTP | each prefill's own `--vllm` |

Where a model's workers differ, the longest context and objective count, and a request goes to no vLLM whose context is too short for it. Of the renderers that workers name, those with the longest context that both stages have are asked first.
If a gateway's own `--vllm` list has a renderer of the model, that gateway uses only its own.
A renderer is matched by vLLM's name for its model and by its vocabulary, so give each model's vLLMs a name of their own.
A gateway keeps the first vocabulary that it meets for a name, and uses no worker or renderer with another: restart it to change that, or use a new name.

In a `--members` file, a worker's entry may have `"model": NAME`. The worker's own flag decides, but give it in a large fleet: a gateway that meets one worker whose entry lacks it has to dial them all.

A gateway's `--served-model-name` names the default model, which is otherwise `baton-fake`, or that of the first `--vllm` to answer. Repeat the flag for every model that must exist.
Otherwise, a gateway that starts while a model has no worker does not know that model. With `--vllm` and at most one name, a gateway does not start until one of those renderers answers.

## What is shared

Each model has its own workers, caches, directory of prefixes, renderers, queue and throttles, and tenants' shares are reckoned within it. Of a gateway itself:

| | |
|---|---|
| Memory for prompts and answers | Each model reserves 1.5 times what it has lately used, and at least a quarter of an equal share. A flooded model gets only what the others have not reserved, and gives memory back as they grow to an equal share |
| The processor | A gateway that is behind with its tokens refuses requests only for models that have an equal share of its streams, or more |
| Connections, and reading bodies | [A tenant's limits](../docs/gateway-limits.md) hold for each model, from when a body's first bytes name it, or else once all have come. An eighth of the memory that it holds for other models counts too, and its models take turns at its time for parsing. Until then, bodies have one limit together |

## New weights under one name

Workers with one name and different weights are two versions of a model. Pages never pass between them, and each new request goes to a pair that match, of a version that has room. Each version divides its own workers between the stages.
An answer goes on only with the version that began it. So start a prefill and a decode of the new version, and then drain the old ones. In a grid, a gateway looks for such a pair beyond its own rows. A version's [last worker](../docs/settings.md#workers) goes on with its answers alone, if it is elastic. It takes new requests only if it is the model's last too, and no other version has two workers listed. If it has never had a peer, workers that a gateway has not met count as such. An answer whose version has too few workers left ends with `unavailable`: after 3 s if those workers have ended, and after a minute if they are only silent.
If no log of a fake model's answer survives, its own version generates it again.

## Watching them

`baton status` and the live page have a line for each model, and the request log and traces name it. Alerts for first tokens, `busy` and `unavailable` fire for each model, as does `BatonModelDown`.

Every `vllm:…` series and `baton_model_requests_total` have the label `model_name`. So do `baton_workers_wanted`, the other `baton_workers…` gauges, `baton_transfers_stalled` and `baton_model_ready`,
once any worker names its model. Scale each model's workers by its own series. A model that has had no worker for an hour leaves the metrics and the status, and is no longer the default, unless the gateway's flags name it. One that joined a running gateway, and could never be served, leaves with its last worker.

## Measuring

`baton bench` and `baton sim` take `--model-shares 70,20,8,2`, or a trace whose lines have a seed as their `model`. They deal `--prefill` and `--decode` among the models to match, and score each apart.
`baton bench --extra 60..80=peak:1.5@1` overloads the model with seed 1, and `baton sim` has `--failure model-surge` and `model-loss`. [The results](results-before-the-one-worker.md#several-models) have the figures.

## When pages cross

A worker sends to one in its own zone, whether the pages are a prompt's, a fetched prefix's or a moving stream's. Only these send them to another:

| The sender's decode workers are all | Its pages may go to |
|---|---|
| missing, out of reach, too small, or of another layout | any other zone |
| avoided as unhealthy | a healthy worker elsewhere |
| 97% full, out of pages, or refusing | a worker elsewhere that is under 85% full. So none cross in a fleet that is full everywhere |

Even then, a prompt is computed in the other zone instead, unless crossing saves 0.4 s. In the last case, a prompt with no cache crosses only if no worker could be in time otherwise, and no stream crosses for a change of roles. So zones must be able to reach each other's NICs.
This gives the share that crosses:

    sum(rate(baton_page_bytes_total{path="across_zones"}[5m])) / sum(rate(baton_page_bytes_total[5m]))

If it stays high, some zone has too few workers of one stage. These are one run each, on real processes on 32 AMD EPYC cores, with every token checked.
The agents' run is short, so caches are still filling, and first turns overload the fleet.

    baton up --gateways 6 --prefill 60 --decode 240 --page-bytes 128 --zones N --state-dir DIR
    baton bench --state-dir DIR --seed 5207 --threads 6 --http2 --drain 3 …

| | Zones | Page bytes across, % | Cached, % | Good, % |
|---|---|---|---|---|
| `--duration 40 --warmup 22` | 1 | | 51.0 | 100 |
| | 3 | 0 | 51.0 | 100 |
| `--trace claude-code-262k.jsonl --copies 20 --duration 100 --warmup 60` | 1 | | 68.6 | 93.5 |
| | 3 | 0.46 | 68.2 | 92.1 |

## Links

| Node | Has links to |
|---|---|
| gateway | its own share of the workers, and every prefill node. Past 512 prefill nodes it keeps only 128 of those, the *hubs*, and dials another when a prompt's cache is there. That adds about 3 ms to the first token. It dials no more for caches once it has 900 links |
| worker | two to four gateways, in different zones. A hub has them all |
| sender, NIC and sidecar | the workers that they have exchanged pages with in the last two minutes. A prefill node's share is at most 400 decode nodes. A sender or a sidecar with over 512 connections closes those that have been idle for 5 s |

The workers are shared among the gateways that are alive, so a few gateways before thousands of workers have more links than this.
After a zone's loss, a gateway also links to the workers of the streams that it takes over. Unless it has over 900 links, it keeps one for 65 s after its last stream there, so that the worker's drain need not wait for it.

A gateway that dies or is cut off loses its share within about 5 s, even while it is listed. Gateways learn that by checking in at three hubs of each zone.

## What size costs

tools/scale/cold-start.py --workers N --seconds 15 -- --seed 5

starts that many workers with tiny pools, and a gateway for each 50, all at once, in three zones. Three of the gateways then get 200 requests a second each.
These are one run each on the same 32 cores, with etcd held to one.

| Workers | 2,500 | 5,000 |
|---|---|---|
| Every gateway healthy, and every worker, after | 3.2 s, 5.2 s | 4.4 s, 9.8 s |
| A gateway's links, idle and busy | 586, 592 | 234, 742 |
| Most open files of a worker, and of a NIC | 87, 42 | 137, 53 |
| An idle gateway's CPU | 2.5% | 1.7% |
| etcd's CPU, at the start and afterwards | 3.1 s, 25 to 36% | 6.7 s, 39 to 51% |
| Live workers with no gateway, 6 s after a zone is killed | 0 | 0 |

10,000 workers have not run as processes. In the simulator, with 200 gateways and a zone lost, no node had over 667 links in 12 s of light load.

etcd's work does grow with the fleet. With 10,000 members and 200 watchers (`cargo run --release --example crowd -- --etcd URL`), an etcd on one core told every watcher of every member in 15 s,
and then used 36 to 48% of that core. **Allow it 3.5 GiB**, for when every gateway reads the list at once.

## The load balancer

Check `GET /health/zone`, as [the shipped proxies](../docs/proxies.md) do. It is `/health`, but also fails at a gateway that cannot open an ID, because:

- it reaches no majority of the ID table, or
- the table keeps answering it too late to open an ID, and most replicas are as slow to answer its heartbeats. A table that is only busy fails no check.

Such a gateway can serve only requests that bring no ID.
With two zones lost, the last has no table either. So when no gateway passes, use those that pass [`/in-service`](../docs/proxies.md#a-sick-gateway).

A zone that loses power breaks no connection. Its clients wait until the balancer closes theirs, and that time adds to their pause.

## Trying it

baton chaos zone-cut-off                                         # judged against the limits below
    baton bench --zones 3 --gateways 3 --prefill 6 --decode 24 --zone-failure lost --zone-back-after 60
    baton sim   --zones 3 --gateways 3 --prefill 6 --decode 24 --zone-failure lost

| `--zone-failure` | The zone that has the ID table's leader, when scoring begins |
|---|---|
| `killed` | has its processes killed, so their connections break at once |
| `lost` | loses power: its processes end, and nobody is told |
| `cut-off` | runs on, but nothing reaches it or leaves it |
| `island` | is cut off from the other zones, but clients still reach it |
| `half-cut-off` | is cut off from one other zone, and both still reach the third |
| `slow` | has its processes run for only 20 ms in every 100 |
| `lagging` | is 200 ms further from the others, each way |

| Flag | |
|---|---|
| `--zone-delay 1ms` | the delay between zones, each way. On real processes, relays on loopback add it, and need no privilege |
| `--zone-back-after SECONDS` | when the failure ends. A zone that was killed comes back with cold caches |
| `--retry-storm` | clients that get `busy` ask again ten times a second |
| `--avoid-lost-zones` | for `baton bench --url`, when you break a zone yourself. Add `--mark SECONDS=LABEL` for the report |

These clients check `/health/zone` every 100 ms, hang up on a gateway that is silent for 400 ms, and send a request again after `unavailable`.
The report has the share of page bytes that crossed between zones, the streams that resumed or failed, the longest pause, and how soon requests were 99% good again, for short and long prompts apart.
That is the time after which every stretch of at least 5 s and 1,000 requests is 99% good. In a short run, a quarter of its requests are enough.

`baton chaos` demands that no stream fails or pauses for over 3 s, that the other zones give `unavailable` only in the first 0.2 s, that requests are 99% good within 60 s, and that they stay so when the zone is back.
