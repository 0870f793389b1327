# Details of settings

The corner cases, reasons and measurements that [docs/settings.md](../docs/settings.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

Every command has `--help`. `baton gateway`, `baton prefill`, `baton decode` and [`baton ids`](../docs/id-table.md) run one node each. For them, `--page-bytes 512` is also `BATON_PAGE_BYTES=512`, and
`page-bytes = 512` in the `--config` file. A flag overrides the environment, which overrides the file. A role passes over the file's settings for other roles.

## `baton up`

starts every node and NIC as a process on loopback, restarts any that dies at the same addresses, and stops them all on SIGINT or SIGTERM. `--port 0` picks free ports.
Once requests can be served, and after each restart, it writes `DIR/fleet.json` atomically. `role` is the one that a node was started with.
With `--zones N`, node `i` of each role is in the zone `zone-(i mod N)`, and has a `zone` in that file. `--zone NAME` puts them all in one.
With `--served-model-name` several times, it starts workers for [each model](../docs/models.md). With `--sampled`, the fake model [draws its tokens at random](../docs/workload.md).
It also runs three replicas for each shard of [the ID table](../docs/id-table.md), whose role is `ids`. With `--etcd` it is one host of many: it then demands `--ids`, starts no replica, and founds and confirms nothing.

```json
{"nodes": [{"name": "gateway-0", "role": "gateway", "pid": 1, "admin": "http://…", "url": "http://…"},
           {"name": "decode-0", "role": "decode", "pid": 3, "admin": "http://…", "nic_pid": 4}]}
```

### The state directory

`DIR` is `--state-dir`, or else `baton-UID` in `$TMPDIR` or `/tmp`. Name one that lasts if the fleet's answers matter.

| | |
|---|---|
| `fleet.json`, `members.json` | The nodes. They are removed at the end |
| `ids/` | The ID table, with users' answers: a directory for each replica. Its answers do not expire while no fleet runs |

The first `baton up` there founds the table and confirms it. A later one goes on with it, however the last one ended and at whichever ports, so clients can resume their answers and cancels still hold.
Before it starts a gateway, it ends every lease that is named as its own are (`gateway-0` and so on). Give any other gateway of that table another name.

It does not start with another secret or `--shards`, or if two of a shard's three directories are lost. **To start afresh, or to delete the answers, stop it and remove `DIR/ids`.** The new table knows no earlier ID or cancel.

### Faults

Only a fleet with `--faults` accepts `baton fault`. It returns at once, and acts on every NIC, or on `--node NAME`.

    baton fault --state-dir DIR hold-writes --for 10s                # apply no write, then all in one burst
    baton fault --state-dir DIR delay-writes --up-to 50ms --for 60s  # delay each write at random

A build with `--features sabotage`, and no other, also takes `--sabotage no-fence` (free pages at cancel) and `--sabotage no-fence,no-seals` (and check none), to prove that the tests can fail.

## `baton retire`

[ends the lease](../docs/id-table.md) of a gateway that is gone for good. It takes `--ids` and the secret as a node does, from flags, the environment or `--config`.

## Ports

| | Default | Who connects | Guarded by |
|---|---|---|---|
| `--listen` | 127.0.0.1, and 7100 (gateway), 7200 (prefill) or 7300 (decode). For a replica, its own entry in `--ids` | gateways | the secret |

`--advertise HOST[:PORT]` is what others dial, and `--nic-advertise` the same for a NIC. If it is an IPv6 address, a port on `0.0.0.0` listens on `[::]`. A worker's `--name` must be unique. Every node takes [`--zone NAME`](../docs/zones.md). `baton up --host` gives each node three ports from `--base-port` (10000).

## Latency objectives

Baton admits a request only if it can be served within these objectives (SLOs), and otherwise answers `busy`. How full a batch gets, and when a worker counts as slow, follow from them.
A burst is the exception. If prefill's queue was empty in the last 3 s, a prompt that would miss its TTFT SLO everywhere may wait for up to about 3.7 s, which keeps it within [the 5 s limit](../docs/api.md). That ends once one does not fit even so, and while decode is short of KV cache or many requests are being refused.
For a longer queue, raise `--ttft-objective`: prompts then wait for up to nine tenths of it.
The defaults suit the fake model, and are what `baton bench` always scores against.

| | On | Default | |
|---|---|---|---|
| `--ttft-objective` | gateways, or [a model's workers](../docs/models.md) | 1s | Time to first token (TTFT), for a short prompt |
| `--ttft-objective-per-1k` | the same | 25ms | … and this much more for every 1,000 prompt tokens |
| `--itl-objective` | workers | 50ms | Mean inter-token latency (ITL) |

## Long contexts

`--max-model-len` is the most tokens that a prompt and its answer may have together: 262,144 by default, and up to 1,048,576. `up`, `gateway`, `prefill`, `decode`, `bench` and `sim` take it.

| | |
|---|---|
| A gateway | refuses a longer request with a 400. A body may have 32 bytes for each token, rounded up to a MiB, and at least 8 MiB. It has 60 s to arrive for each 8 MiB of that limit. Keep `--memory-mib` above 11 times the limit |
| A worker | does not start unless its pool holds that many tokens. Without the flag it takes whatever fits |
| The first token | is allowed at least 1.25 times the prompt's passes with nothing cached. That is more than the default objective from about 325,000 tokens on, and 77 s for the longest |
| With vLLM | the context is vLLM's own, up to the same maximum. `up` and workers pass the flag to the vLLM that they start, and a gateway does not start if its own differs |

The shipped proxy configurations pass the largest body.

## Workers

Prefill and decode are the same program, with one pool and one NIC. With `--roles fixed` a worker does only the stage that it was started for. With `elastic`, the default:

- While prompts queue, streams are packed onto fewer workers and the rest prefill. A fleet of 20 workers or more first waits for the queue to last 2 s. Tokens then come up to `--itl-objective` apart.
- A decoding worker runs short prefill passes between its steps, when that is the quickest way to a first token.
- A worker takes no new stream while a long prompt needs over half of its time. Another turns to decode in its place.
- If every worker of one stage is lost, the others take it over. A model's last worker does both stages, for requests that would leave a page of its pool free. It is the last once every other that is listed is dead, draining, or has been out of that gateway's reach for half a second. In a large fleet, the dead [must first leave the list](../docs/known-issues.md).
- Workers may differ in `--roles`. A fixed one counts for its own stage.
- In [a fleet too large for every gateway to call every worker](../docs/zones.md), only those started as decode change stage. Start too few as prefill, not too many.

| | Default | |
|---|---|---|
| `--pages` | 250,000 | The pool, for requests and prefix cache alike. It takes up to `--pages` × `--page-bytes` of memory, and 130 bytes a page for tables |
| `--host-pages` | 0 | A second tier of the cache, in [host memory](../docs/settings.md). It takes up to `--host-pages` × `--page-bytes`, and 110 bytes a page for tables |
| `--page-bytes` | 256 | A multiple of 128 up to 16 MiB, the same on every node. A real model's 16 tokens take 0.4 to 5 MB |
| `--cache-pages` | the whole pool, or 16,384 for decode with fixed roles | How much memory the idle prefix cache may add |
| `--fence` | `revoke` | Or [`drain`](../docs/safety.md), which imitates a NIC that cannot revoke one transfer |
| `--transport` | `tcp` | Or [`rdma`](../docs/rdma.md), which has settings of its own. The same on every worker |
| `--insecure-plaintext-pages` | off | Saves about a third of the CPU for large pages. Give it to every worker or to none |

When a pool fills, the shortest streams are preempted, and go on wherever there is room. If there is none they wait, so size pools for the longest answers that you allow.
A new request waits 500 ms for free pages before a stream is preempted for it, unless one tenant has over half of the pool.

Pages of 8 KiB and over move on up to eight threads and connections to each NIC. A transfer is striped over them, one for each MiB, unless the fence is `drain`. Those threads, and the ones that fill and check pages, run at `nice` 10, so that they cannot starve a gateway.
They yield to other busy programs too, so give those a cgroup of their own, or more `nice`. A pool gets huge pages if
`/sys/kernel/mm/transparent_hugepage/shmem_enabled` is `advise`, which we have not measured.

### Host memory

    baton up --prefill 2 --decode 7 --host-pages 1500000

A GPU machine has several times its pool in host memory. With `--host-pages`, a prefix that the pool has evicted is loaded from there, and not computed again.
Turn it on when conversations outgrow the pools, as coding agents' do.

- Every full page is copied there as soon as it is cached, so no request waits for an eviction. The tier therefore holds what the pool does too: **one that is no larger than `--pages` adds nothing.**
- Both stages load from it. A prefill worker that lacks a prefix fetches it from the request's decode worker, while that one is still loading it.
- A page takes 20 µs to move, one at a time in each direction, beside passes and steps. So 100,000 tokens come back in 125 ms, where their passes take 1.15 s. Loads take turns, and a short one passes a long one.
- No pass or step reads it, no other machine writes it, and each page is [checked](../docs/safety.md) when it comes back. It is private to each tenant, as the pool is, and is lost when its worker stops.

[`host_pages_loaded_total`](../docs/metrics.md) shows what it saves, and `baton status` how full it is.

## Files

Baton reads every file of yours in the same way: settings, [keys and secrets](../docs/keys.md), certificates, members, usage logs and traces. It may be in UTF-8, with or without a byte-order mark, or in UTF-16 with one, as PowerShell writes it.
Any other encoding is refused. Lines may end with LF or CRLF.

## Gateways

| | Default | |
|---|---|---|
| `--threads` | one for each core, up to 4 | Never more than it has cores. A connection stays on its thread, so a proxy should open several for each |
| `--shards` | 1 | Into how many equal groups `--ids` is cut. The same as the replicas have |
| `--id-header` | `Idempotency-Key`, or else `X-Request-Id` | The one header that gives a request its ID. Name `Idempotency-Key` if your mesh passes one `X-Request-Id` on to several calls, which would otherwise get `conflict` |
| `--memory-mib` | a quarter of the machine's or container's, and at least 768 | What clients may make it hold, and so [how many streams it serves](../docs/gateway-limits.md). The gateways of one `baton up --etcd` share that quarter, and those of a lone `baton up` have 768. Give the process a third more, and 250 bytes for each request of the last minute, up to 750 MB |

A token costs about a third as much CPU over HTTP/2, with 100 streams on a connection, as over HTTP/1.1.
