# Details of batch work, limits, bills and keys

Corner cases, reasons and measurements that [the manual](../docs/README.md) leaves out, as of 81d2413e. Where the two differ, the manual holds. [The glossary](../docs/glossary.md) has the terms.

## Sending batch work

A request is *batch* if it has `service_tier: "flex"`, or if [its key](../docs/keys.md#api-keys) has `class=batch`. Any other is *interactive*. No tier makes a batch key's request interactive.
If the request is batch or has a `service_tier`, its answer has one too: `flex` or `default`, and in the `usage` of Anthropic's messages `batch` or `standard`.

```python
client = openai.OpenAI(base_url="http://127.0.0.1:8000/v1", api_key="any", max_retries=100)
stream = client.chat.completions.create(model="baton-fake", messages=messages, service_tier="flex", stream=True)
```

- **Expect `busy`, and retry it.** Baton keeps no queue of batch requests.
- One that is admitted has its first token within the limit of [P5](../docs/api.md#the-promises), like any other.
- Its tokens may then slow down, or pause for as long as interactive requests need the steps or the pages. It never fails for that.
- **Stream it.** A paused stream gets pings, where a whole answer is silent until its end.
- While one of a tenant's batch streams waits for pages, that tenant's new batch requests are refused.

## What gives way

| Resource | Batch work may have | It gives that back |
|---|---|---|
| Steps | the rest of each, up to 93% of the inter-token objective. It has less as interactive streams fill from 70% of the pool to 85%, and almost none beside them for 20 s after interactive prompts have queued on that worker | at the next step |
| Passes and links | a place in a queue that is under 0.4 s long, or 0.8 s for a tenant within its share | after the current pass. A prompt of under 1.3 s of passes keeps its deadline, and a longer one [may get a late `busy`](../docs/known-issues.md) |
| Pages | all but a sixteenth of a pool, or the largest recent interactive prompt if that is more. With no interactive traffic it has all | at once, but for a request that has yet to have its first token |
| Workers' roles | those that interactive work needs for neither stage | within 0.1 s of interactive prompts queueing |
| The cache | as much as any request. For ten minutes after an interactive prompt of 40,000 tokens, its pages are evicted first | |
| A gateway's memory for prompts and answers | up to half full | as its requests end |
| A gateway's CPU | the parsing that interactive requests leave, and new streams until tokens wait 30 ms | as its requests end |

So beside batch work, interactive tokens come about 47 ms apart where the objective is 50. For quicker tokens, lower [the objective](../docs/settings.md#latency-objectives).
A tenant's two classes share [its allowance for connections](../docs/gateway-limits.md).

**With vLLM**, a pass or a step that has begun cannot be put aside. So batch prompts go one short chunk at a time, and batch streams may at most double a step of 50 ms or more. They are paused if an interactive stream needs their blocks or their places.
A worker that has had no interactive request for ten minutes lifts the limits on chunks and on a step's time, so the next few interactive requests may wait longer.

## Batch work, measured

On real processes, at 790c70f5, built without LTO, on 32 cores that twelve such fleets shared with twelve simulations. Each row is three runs of 90 s. Every token was checked, and no request of either class failed.
`peak` makes about 73,000 tokens a second at its goodput, and under 59,000 in the simulator with pools of 30,000 pages.

    baton bench --http2 --prefill 2 --decode 8 --load 1 …

| Batch work | Interactive requests that were good | Tokens a second, of both classes | Batch prompt tokens a second |
|---|---|---|---|
| `--batch peak:150` | 100% | 68,483; 65,471; 70,601 | 82,000 to 129,000 |
| `--batch fixed:300 --input-tokens 50 --output-tokens 100 --batch-tenants 50` | 100% | 72,217; 72,275; 71,404 | 12,000 to 14,000 |
| `--pages 30000 --batch peak:150`, which is short of pages | 100% | 61,101; 61,952; 60,700 | 30,000 to 58,000 |
| `--batch fixed:30 --input-tokens 16000 --output-tokens 300`, which is [short of passes](batch-work.md#the-two-mixes-that-make-fewer-tokens) | 99.99% or more | 54,116; 50,523; 49,575 | 242,000 to 331,000 |

Batch work does cost a little, and gets little, when interactive traffic is bursty, and near the most that the fleet can serve. In `baton sim`, Azure's code trace at 330 requests a second was 99.97% good alone, and 99.30 to 99.97% in six runs beside `--batch peak:150`, which made under 2,000 tokens a second.

Two tenants with weights of 3 and 1, on one prefill and two decode workers, each asked for more than all of one resource. [The journal](batch-work.md#weights) has their traffic.

| The ratio of what they got | Steps | Passes | Pages |
|---|---|---|---|
| Both interactive | 3.09 | 2.99 | 3.07 |
| Both batch | 2.76 | 2.97 | 3.10 |

Beside small tenants, three runs of `tools/check/run weights` gave 103, 105 and 109% of that ratio of 3, for steps.

With vLLM on six cores, `cargo xtask measure-classes --runs 2 --requests 6 --seed 35509` gave these medians for an interactive first token, in milliseconds:

| Its prompt | Alone | Beside long batch prompts | Beside long batch answers |
|---|---|---|---|
| 50 tokens | 276; 255 | 374; 429 | 426; 401 |
| 150 tokens | 526; 462 | 611; 612 | 656; 516 |

## What counts towards a token limit

A token counts when it is first sent to a client, and a prompt counts with its answer's first token. So `max_tokens` and `n` cost nothing by themselves, and nor does a request that ends before its first token.
An unstreamed answer counts all at once, when it is sent. While it is made, room is kept for it ahead of new requests. Once all its choices are complete, it waits until it fits within 110%, or has the minute to itself. So one that is larger than the limit [breaks it](../docs/known-issues.md).
When a connection ends, what was never written to it is given back, by the same count as in [the usage log](../docs/usage-log.md). An event or an unstreamed answer that is cut off is not billed, but the part that was written still counts here, or a client that left the last byte unread would have no limit.
A resume counts the tokens after its `Last-Event-ID`. A retry with none counts only what no earlier connection was sent, at any gateway. Duplicates that read an answer at once through two gateways count at both. Once an answer has begun, neither is refused for the limit.

## Running streams

**A running stream never fails for the limit, but it may have to wait.**

| The last 60 s have | What happens |
|---|---|
| 100% of the limit | New requests are refused |
| 110% | Streams pause until that is down to 105%. Room is then kept for them, ahead of new requests |
| 115% | A resume gets its 200 and pauses at once. Below this it gets one token first, so only a client that resumes over and over comes here |

Streams pause only if their tenant has begun more than its limit pays for. A pause seldom lasts over a minute, and a stream may pause more than once. It gets pings meanwhile, and its deadline runs on. To avoid pauses, keep fewer requests open at once.

A change of the limit holds at once, for running streams too. A tenant that had none is counted from then on. One that leaves the file keeps its last limit.

A paused stream gives up its steps and its pages.

## When nodes are lost

Gateways add up their counts at the replicas of [the ID table](../docs/id-table.md), outside its log, and not at its leader if there are over three. A limited tenant's request waits for one round trip to them, and at most 100 ms if they are silent. If every tenant has a limit, gateways need [about 5% more CPU](usage-log.md#cost), and replicas a third more. Tenants with no limit pay nothing.

| Lost | The limit |
|---|---|
| Gateways | is kept. Only their last second is forgotten, since replicas pass their counts on to each other |
| Replicas, even a majority | is kept, while all gateways can reach the same one |
| Every replica, or all are of an earlier release | is kept by each gateway alone, so the fleet may give more. No tenant is refused for that |

## How closely it is kept

Through eight gateways, in percent of the limit. Requests go to one gateway, evenly to all, to each in turn, or to all in bursts. They have short or long prompts, and short or long answers.

| | Asked for | Fullest minute | Mean |
|---|---|---|---|
| Simulated, 40 cases of 10 minutes | 150 or 2,000% | up to 112% | 81 to 111% |
| The same, 50 cases in which gateways or replicas die, pause or are cut off | 400% | up to 116% | 88 to 110% |
| The same, when answers grow tenfold, or clients resume at every pause | 2,000% | up to 118% | 111 to 114% |
| On real processes, three runs of 12 cases of 3 minutes, as each replica is killed in turn | 300% | up to 111% | 100 to 111% |

```sh
cargo test -p baton-gateway quotas -- --nocapture
cargo test --test end_to_end eight_gateways -- --ignored --nocapture    # four minutes
```

## The usage log

With `--usage-log FILE`, a gateway records the tokens that it writes to each client. The log holds no text and no key. `baton usage` sums it for a bill.

```sh
baton up --gateways 2 --api-keys keys.txt --usage-log usage.jsonl
baton usage usage.jsonl* --since 2027-01-01 --until 2027-02-01
```

```json
{"tenant":"ada","model":"baton-fake","class":"interactive","requests":1,"prompt_tokens":1200,"cached_tokens":512,"answer_tokens":310,"replayed_tokens":5}
```

Gateways on one machine may share a file, as those of `baton up` do. On a network file system, give each its own. `FILE` may be a pipe, or `/dev/stdout`, even if that is a socket, as under systemd. A line takes about 310 bytes, and the log about 1.5% of a gateway's CPU.

## Lines

A *connection* here is one HTTP request and its response. It gets a line of JSON at its first token, at least every 10 s after that, and at its end. Each line has its totals so far.
One that is refused, or ends before anything of its answer is written, gets none.

| Field | |
|---|---|
| `v` | the format's [version](#versions) |
| `time` | in UTC, by the gateway's clock |
| `event` | `first`, `progress` or `end` |
| `gateway` | its `--name` |
| `connection` | a name that no other connection has, at any gateway |
| `tenant` | its name in `--api-keys`. Without that file, `#` and a hash of its key under the fleet's secret. A lone `baton up` keeps one in its `--state-dir`, unless it is given one |
| `model`, `class` | the model may be an adapter's name. The class is `interactive` or `batch`. A retry is served and logged in the class in which its answer began, whatever its key |
| `id` | the request's ID, as this connection spelled it. A retry may use the `id` in the answer's JSON |
| `answer` | a name that all retries, duplicates and resumes of one answer share, at any gateway. The ID table keeps it with the answer. An ID that has been forgotten and is used afresh gets another |
| `prompt_tokens`, `cached_tokens` | the whole prompt, and the part of it that was found in a cache |
| `answer_tokens` | how many have been written to this connection, over all choices |
| `spans` | for each choice, which ones. `[[285, 500]]` is a resume after token 285 that has reached token 500 |
| `outcome` | only at the end: `ok`, `closed`, `gateway_lost` (a line that one gateway writes for another that has died), or an [error's code](../docs/api.md#errors) |

A token is *written* once its text has passed HTTP/2's flow control, and its connection has written to its socket. A client that hangs up may not have read the last ones.
An unstreamed answer is written only when it is complete, so one that is cut off gets no line.
As in an answer's own `usage`, the tokens of a `stop` string count, and so does reasoning that is not shown.

## The rule for summing

1. For each `connection`, keep the line with the most `answer_tokens`. Their sum is what was written to clients.
2. Count the request, its `prompt_tokens` and its `cached_tokens` once for each `tenant` and `answer`. The answer's earliest line gives its class.
3. Where the `spans` of one answer's connections overlap, tokens were written again. Those are the `replayed_tokens`. **To bill each token once, take them from `answer_tokens`.**
4. Where they leave a gap, even at the start, a kill has lost a line. The span after the gap is a resume's, or is the empty span of a `gateway_lost` line. Either proves that those tokens were written, so add them to `answer_tokens`.
5. If the earliest connection of an `answer` begins after a gap, its gateway may not have known the name, as for a `gateway_lost` line of a later choice. It belongs to the latest earlier answer with that `tenant`, `id` and `prompt_tokens`, if there is one.

`baton usage FILE…` does that, and prints a line for each tenant, model and class. Give it the files of all gateways. Their order does not matter, nor does a line that is there twice. `-` reads standard input, so for compressed files use `zcat -f usage.jsonl* | baton usage -`.
It passes over a line that a kill, a full disk or a loss of power has cut short, and says so. Any other line that it cannot read is an error.
It holds about 400 bytes for each request in its files, so sum a large fleet's logs in short periods, and add those up.

`--since` and `--until` divide an answer by the times of its lines, so consecutive periods add up to the whole. Include the files from just before `--since`, or an answer that was running then counts from its start.

## Versions

| `v` | Introduced by | A file that every later release must read |
|---|---|---|
| 1 | aa05cdcf | [`version-1.jsonl`](../crates/usage/tests/version-1.jsonl) |

A release may add fields to a version, so pass over those that you do not know. `baton usage` refuses a version that is later than its own.

## API keys

The file of `--api-keys` has one `TENANT KEY` a line. A tenant may have several keys, and a line that begins with `#` is a comment.
A tenant or a key that begins like another kind of comment, as `// keys` and `bob #revoked` do, is an error. Padded base64 of 16 bytes or more may begin with `//`.

```text
search   sk-1f0c  weight=3
search   sk-9a77  class=batch
interns  sk-52be  tokens-per-minute=200000
```

| A line may end with | Holds for | |
|---|---|---|
| `class=batch` | that key | All of its requests are [batch](../docs/batch.md) |
| `weight=N` | the tenant | 1 to 1,000, and 1 by default. Within a class, shares are in proportion to weights |
| `tokens-per-minute=N` | the tenant | [Its limit](../docs/token-limits.md), for the whole fleet |

A tenant's setting may be on any of its lines. One that is unknown, is given twice on a line or contradicts another line is an error, which names the line.

## Changing a file

A node reads `--api-keys`, its certificates and `--secret-file` again on SIGHUP, and within a second of any change. `baton up` passes SIGHUP on to its nodes, and a worker to its NIC. If a file is bad, the node keeps what it had, **so a key that it was meant to revoke stays valid**. Until it is mended, `baton status` gives the cause and `BatonNodeInTrouble` fires.
A revoked key's open streams go on. To revoke every key, leave only a comment: an empty file counts as bad.

**Write a new file, end it with a newline, and rename it into place.** That always works. The other rules are there so that half of a key never counts as a key:

| When | The file is taken |
|---|---|
| It changes | if it ends with a newline, or with a line that it had before, and nobody has it open for writing |
| SIGHUP | likewise, but also if it is open |
| `baton up` restarts a node | if a running node would take it, or it ends with a line that it had when `baton up` started, or is mounted as below, and a node that starts would take it too. Until then that node stays down, and `baton up` logs why |
| A node starts | if it ends with a newline. It needs none if Kubernetes has mounted it, or it is mounted read-only from memory. Nor does a `--secret-file` whose last secret has at least 20 characters, if nobody has it open and its size is not a multiple of 1 KiB, which is where a full disk cuts a file |

A node cannot see who has a file open if it is another user's, or on a network file system. Such a file needs its newline at a start too, and the node [may take its first lines](../docs/known-issues.md) for the whole until the rest comes.
The last line of a PEM block never needs a newline.

## A gateway's limits

A gateway counts the memory that each request takes against its tenant, also behind a proxy. These figures are for a [`--memory-mib`](../docs/settings.md) of 768, which is the least default, and grow with it. That serves
about 30,000 ordinary streams over HTTP/2, or 12,000 over HTTP/1.1, but only 600 with an agent's prompt of 100,000 tokens. The limits in the first three rows shrink as other tenants take their part.
But however much the others hold, each of *n* tenants is guaranteed 9.6 MiB / *n* of the first row, and 4 MiB / *n* of the second. Beside 15 others that is a prompt of 50,000 tokens.

| For each gateway | One tenant may have | Past that |
|---|---|---|
| Bodies being read or announced, and connections that carry those or answers | 144 MiB. All requests with no key have 4 | `busy`, or `REFUSED_STREAM` |
| Prompts and answers, until the client has read its ending or has gone. An answer that may have reasoning, calls, log-probabilities or several choices counts 8 bytes more for each byte of its text | 320 MiB | `busy`. After 24 MiB more its answers are paused, and finish a few at a time |
| Idle connections | what the first row leaves of 384 MiB, and of the limit on open files | the longest idle are closed, first of a tenant that has over 1/128 of them. So are those with no key once they are a quarter, and first any over 128 KiB |
| The tokens of earlier prompts, so that a long conversation's next turn is tokenized only where it is new. Only the same tenant and `cache_salt` can use them | what the first and third rows leave, up to 192 MiB for all together: about 37 million tokens | the tenant that has the most loses some, and its next prompts take more CPU |
| Replays of over 8,192 tokens | about four million tokens at once. A token that is fetched from another node counts 4 times, or with `stop` 8 times and 4 more for each string | `busy` |
| CPU for tokens | any, until tokens wait 150 ms. Then an equal share of the streams | tokens share events, and new requests get `busy` |
| CPU for new requests | any, until one of its own has waited 150 ms to be parsed, or it has its share of 2,048 waiting on a thread. While it is being refused, that falls to its share of 64. Tenants have shares of the bytes by weight. A tenant's resumes go before its new requests, and 8,192 may wait on a thread | `busy`, as does a new request that waits 750 ms. A resume that waits 4 s gets `unavailable`. Over HTTP/1.1, when many clients are refused at once, each `busy` also waits its turn, which may double the wait. Once 2,048 wait on a thread, further requests on kept connections are mostly refused at once |
| CPU for reading, whatever the route or frame | any, until a thread's connections want over 3 ms at once. Then a share by weight, however many connections it has. All connections that have shown no key have one share, and a tenant's cancels have their own | its connections take turns to be read. New ones and those that send little go first, and one that carries several tenants waits with the least busy |
| Requests with no valid key, such as `/health` | 5,000 a second, for all together | the reply waits up to 1 s. So give a health check 2 s, or probe the admin port |
| TLS handshakes | one thread, for all together | they wait. Client addresses take turns, each with its newest handshake, and those that have sent an API key go first |

However much memory it has, a gateway holds about half a million requests at most. Answers that have ended are kept in [the ID table](../docs/id-table.md#how-long-answers-are-kept), and not in gateways.

## Connections

An HTTP/2 connection may have 10,000 streams, and a request's head 16 KiB. Over HTTP/1.1 that may be 128 headers, and HTTP/2 counts 32 bytes more for each. A connection is closed after 60 s of silence, or of not reading.
A drain waits that long for an HTTP/2 client that is not reading, if its last answers had over 32 KiB.

A body may take 60 s, and pause for 10 s. If its request is refused first, the rest is read and thrown away within the same time, so that its client sees the status.

What HTTP/2 itself holds for a connection, such as its header table and its reset streams, is measured and charged with it. Requests that were refused or reset count only by the memory that they leave in use.
That memory stays as large as the connection's busiest moment made it. So once tenants are charged 48 MiB in all, a connection that has used under half of it for 2 s is sent a GOAWAY: its streams finish, and its client begins new ones on another.
Python's `h2`, which httpx uses, fails its open streams at any GOAWAY, and may fail requests that it is just sending. So it gets one only when it has no streams, and its tenant is near its limit or a draining gateway has begun to refuse.

A connection that carries answers is closed in only three more cases:

- It sends over 64 SETTINGS or GOAWAY frames at once, or then more than one a second.
- It makes HTTP/2 hold over 64 MiB beyond what its streams are charged.
- It is *overdrawn*, which means that every tenant with an answer on it is at its limit, and all such connections hold over half of what the first row leaves of 384 MiB. The tenant that holds most loses its largest first.
  Bodies on their way do not count. From 12 MiB on, an overdrawn connection is sent a GOAWAY when it is next used.
  From a quarter of the limit on, that GOAWAY waits for no client, and also turns away the requests that were on their way, cancels too: send those again. A flood on many hundreds of connections at once [can still reach the limit](../docs/known-issues.md).

## What is not defended

- **Floods** beyond [the tested ones](../docs/api.md#when-they-hold) are for a proxy. But an input that costs Baton a hundred times what it costs its sender, and is charged to no limit, is a bug.
- **A weak secret** can be guessed offline, from a record in etcd or from a node's call. Whoever knows [a retired secret's salt](../docs/keys.md) can aim requests at a node, and test guesses at prefixes.
- **`--insecure-plaintext-pages`** lets the network read and forge pages. Seals have no key, and catch only accidents.
- **`--transport rdma`** never encrypts pages, and demands that flag. Lanes are agreed over an encrypted connection, but whoever can see their packets can forge writes to an open ticket's pages.
- **The admin port and the live page** have no password. With `--faults`, whoever reaches them can stall a NIC or kill a node.
- **TLS** for clients is 1.2 or 1.3, with no client certificates. Handshakes have one thread. Half of its time is shared equally among client addresses. The other half is shared among tenants, where an address counts for the tenant whose key it has sent, and all unknown addresses count as one tenant. A lasting flood of handshakes delays new connections from its own address and, if it comes from very many, from addresses that are new to the gateway: end TLS in a proxy.
- **vLLM's own ports** are plain HTTP. A worker proves the secret to open its link to vLLM's engine, but that link is not encrypted. See [the connector](../docs/vllm.md#security) and [the gateway](../docs/real-models.md#a-vllm-that-you-start).
