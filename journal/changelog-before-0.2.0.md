# The changelog before 0.2.0

These releases were named by their commits. [The changelog](../CHANGELOG.md) goes on from here.

## 14b02db1

### Upgrading from 0e5492c2

Nodes of both releases work together, so restart them one at a time. With a real engine, upgrade the gateways first, and wait a minute before the first decode worker. To go back, do the reverse.
Otherwise an answer whose client is about to resume can be lost with two old nodes.

First check your files of keys and secrets. Each should end with a newline, and no word in a key or a secret may [look like a comment](../docs/keys.md), as a lone `-` does. Otherwise a new node may not start.

Remove `back-up-sampled-answers` from any `--config` file before you upgrade a node of any role that reads it. Old gateways can have it as a flag until their own upgrade.

### Models

- One worker's shorter `--max-model-len` or objective no longer becomes its model's, and no setting outlasts its worker. A vLLM gets no request that is longer than its own context.
- Requests that name no model are served again once a worker with a mistyped or forgotten name has left, and `baton status` passes.

### Answers and tool calls

- A real engine's answer no longer expires while its client cannot retry: in an outage of the ID table, behind a paused or cut-off gateway, or while retries are refused unread or time out. It has a grace period of up to 30 minutes, once every replica is upgraded. Until then, upgraded gateways keep it through the loss of the table.
- A sampled answer's backup is found though its holder has left the list of members, or its gateway's address is back in another zone. One that is still being read outlives its decode worker, and one model's flood no longer drops another's logs.
- A gateway that drains hands its sampled answers' IDs to the others, so they outlive a loss of the ID table just after its restart. This needs every replica and gateway upgraded.
- If a gateway dies with the ID table after taking a running answer over, the first connection gets the same ending or an error. So a sampled answer ends with an error if its gateway was paused as the table went, and both its decode worker and another gateway are lost too.
- With `n` over 1, a cancelled ID is free after its minute though it was retried, and duplicates no longer take turns once the first choice has ended.
- A call that the model only drafted in its reasoning is no longer delivered when a tool is strict. This needs the new gateway, and the new `baton_kv` in each decode's vLLM.
- An answer no longer comes as reasoning when thinking is off, when a message is continued, or when neither the prompt nor the model wrote `<think>`.
  In that last case its text waits until it ends, so remove `--reasoning-parser` from a model that never reasons.
- Content is checked against its schema, `regex` or `choice` before it succeeds. **If `stop` leaves it unfinished, that is now an error**: leave `stop` out. In a `regex`, `.` no longer matches a newline: write `[\s\S]`.
- These were silently ignored or misread, and now get a 400:
  - tools beside `response_format`, if none is strict. Make one strict, or set `tool_choice` to `none`;
  - a budget for thinking, if the model reasons and vLLM has no `--reasoning-parser`. Give it one;
  - a JSON format beside a continued message. Leave one out;
  - `continue_final_message` for a message with calls, an extreme `repetition_penalty`, and [a few patterns and references](../docs/grammars.md#what-gets-a-400).
- A gateway follows vLLM's `--max-model-len`, where it used to lower `max_tokens` silently after a change. It also takes a new template or new parsers, once every renderer has them.
- A string with `minLength` or `maxLength` can have escapes and `<`. Under a grammar, a tool that is not strict can have arguments with names such as `dry-run`. A listed string such as `année` keeps its letters.
- If `stop` ends the reasoning after a call in it, that call may be a draft, and the answer is an error.
- **On CPU, vLLM no longer starts with `--speculative-config`**, since it draws wrong tokens there. Leave that out.
- A `number` with a bound keeps its decimals, and an exponent in its usual forms: `2.5e-7` came as `2.5`.
- In XML calls, a `pattern` no longer cuts a string at `<`.
- A schema's `pattern` may match any part of its string: `^/` used to allow only `/`. **If it must match all of it, write `^` and `$`.**
- A string with a `pattern` keeps its quotes, backslashes and newlines.
- Grammars no longer change these valid values: a listed fraction such as `0.7`, an array or object whose schema names no parts, a URI such as `s3://a`, a host name with capitals, and a call of Qwen's with no arguments.
- The gateway always checks `format`. **An answer under a `grammar` or a structural tag is an error if `stop` ends it**, since nothing can check it: let the grammar end it.
- A budget for thinking no longer puts `</think>` into a call or the content. Where a quoted `<think>` would set it off, the answer is an error: leave the budget out.
- A vLLM that is paused for over 10 s leaves no request barred once it is back.
- With `n` over 1, the usage log has the same `cached_tokens` as the answer.
- An answer whose model never ends its reasoning can no longer succeed with text that breaks its `grammar`, an unknown tool for a forced call, a date that does not exist, or all of its text as reasoning.
- No free text follows a forced call beside `response_format`, and hidden reasoning stays hidden if it is cut off. If `stop` ends text that may be such reasoning and has no tag, the answer is an error.
- A continued response keeps its calls in the prompt, and text after a call has its own log-probabilities.
- OpenAI's `chat.completions.stream` works with `n` over 1, and Anthropic's tool runner with its defaults.
- Valid calls no longer get errors for a `pattern` with a long repeat, or for a schema behind a `$ref` or a union.

### Backups

- A real engine's answer outlives the loss of any one zone, and its ID has one ending whatever clients send. That holds for duplicates and unstreamed answers too.
- **`--back-up-sampled-answers` is gone**, since backups are always on. A sampled answer has a backup once its gateway and one in another zone are upgraded, and only upgraded gateways go on from it.
- **A sampled stream that has a backup pauses while its gateway reaches neither the holder nor the ID table.** An isolated gateway ends it with `unavailable`, so resume it at another.

### Roles and drains

- Workers no longer idle while requests get `busy`, where a model has two versions or some workers have `--roles fixed`.
- A model's last elastic worker serves requests by itself, once it and the gateway are upgraded. **A gateway now passes `/health` with that one worker.** Start it with `--roles fixed` if it should not.
- Pages stay in their zone in small fleets too, and a worker no longer turns to decode in the middle of a long prompt.
- In a rolling restart of a large fleet, an idle worker exits at once, and not after 30 s.

### Recovery of streams

- A deadline holds while its request waits behind other bodies with its ID, or for its tenant's limit.
- A sampled answer is kept for a client that waits at a gateway which is frozen past its lease.
- A stream waits for ten minutes, not one, while its workers are down.
- A sampled answer keeps its backup through resets of its gateway's links, and outlives a table that is lost just as a duplicate comes. A resume that waits for a backup gets a token or an error in time.
- A retry or a resume is no longer superseded by an earlier connection that was held up, or that has several choices and is not being read. A late resume is billed as its own answer, though its ID has been used afresh.
- An answer that the ID table never heard of is generated again by its own weights.
- A gateway that freezes or loses power keeps a full worker's pages for 2 s, not 20 s.
- A backup is used though its zone has restarted, its holder is late or draining, or the gateways have changed. **With zones, a gateway's drain can take 5 s longer, or 40 s just after another gateway's death.**
- A paused stream keeps its log and its backup, however long the pause. If its decode worker goes meanwhile, another is given the log.
- A resume whose answer must be generated again waits for that. It gets its 200 after 4 s, and then pings. It used to get `unavailable` every 5 s.
- A running answer is no longer treated as a new request after a duplicate, a gateway's drain or its decode's restart. Lost streams take turns, so long ones starve no short ones.
- With no ID table, a stream outlives a pause of its decode worker, or a full pool. This needs a new gateway and a new worker.
- A new ID table keeps an answer whose retries it refuses, so they no longer end in another text.
- A sampled answer gets no second ending from a gateway that was away for a minute after another took it over. Its first connection gets an error.
- A rolling restart loses no sampled answer within its minute. **With vLLM, a gateway's or a decode worker's drain can take a minute longer.**
- Retries that are refused keep their answer's log. A batch stream's resume is no longer refused because its tenant has paused ones.
- In a grid, a stream goes on wherever its weights still run.
- A decode worker's death no longer fails a long prompt or another tenant's, nor has pages computed again that its prefill worker still has.
- An ended answer's log is kept while its client reads, and for a minute after a replay. A resume no longer gets a second ending from a log whose ID the table has forgotten.
- The retry of a sampled answer that is known to be lost is told to use a new ID.

### The ID table

- A cancelled ID is barred for 60 s from its 200, however late that is written, once every replica is upgraded. If the gateway is lost just as it answers, the ID stays barred for up to a lease more.
- A table is no longer dropped while a majority of its voters are in touch, and a long `--election-timeout` no longer makes gateways exit.
- A request no longer gets `conflict` beside another body that is being refused, or just after its own 429, also with `n` over 1. A true `conflict` with a request that has had no token takes 70 ms, and is `unavailable` at a gateway that is not yet upgraded.
- While the table is behind, cancels and resumes go before new requests, and tenants take turns. A busy table no longer fails `/health/zone`. Lost packets, healed cuts and split votes cause fewer 503s.
- A slow upload with no ID no longer needs the table.
- A replica's copy ends on a slow link, and outlasts stalls. A replica that is restored from a snapshot starts over.
- **Replicas found no table beside others that have another `--ids`.** Stop them all to change the list. Running gateways restore their IDs to the new list's table, through any address that both lists have. Gateways that find two tables among them refuse clients' own IDs, even if one of those has stopped.
- **A `--members` file in which two workers have one name is rejected.** Remove the stale entry.
- **After SIGKILL or a reboot, or its first upgrade, a lone `baton up` may refuse clients' own IDs for 61 s from its start**, since it no longer trusts the wall clock. Remove `last-run` to forget them.
- **`baton retire` refuses a name that several silent gateways have.** Give the address of the one that is gone.

### Late messages

These need every replica and gateway upgraded.

- A cancel that is over a minute old no longer ends a new request with its ID, when a cut heals, a replica catches up, a gateway wakes or a table is restored.
- An ID is free after its minute, though the table had no leader for some of it.
- An idle tenant is no longer refused for its limit of tokens when a paused replica or gateway wakes.

### The usage log

- A refused retry keeps its ID known once its body has been read, so it no longer gets a second text. For refusals by a gateway alone, as while its renderer is down, that needs upgraded replicas. A late resume is not billed its prompt again, and a forgotten ID that is used afresh is billed.
- A retry keeps its answer's class, whatever its key, and the time that its chat template read, so a resume works after midnight. These need every replica upgraded, and the second also the new `baton_kv`.
- Event ids are about 35 bytes longer. Either release resumes from the other's.
- `baton usage` bills a retry under the answer's own `id` as the same answer, in old logs too.
- An unstreamed answer that is cut off is not billed, nor is anything that a gateway could not send for want of its lease.
- An unstreamed answer counts against a limit of tokens when it is sent, as in the bill, and may wait for room.
- **`baton usage` now counts the tokens before a resume whose line a kill has lost**, and counts no second prompt for a resume that got a new `answer`, in earlier logs too. If you sum logs yourself, add [rules 4 and 5](../docs/usage-log.md#the-rule-for-summing).
- `baton usage` is no longer slow for an ID with many retries, and passes over a line whose start a loss of power has zeroed.
- The log may be `/dev/stdout` under `baton up` or systemd, or a pipe that gateways share. A limit on the size of files counts as a full disk.
- A gateway that loses lines exits with status 74, and so does its `baton up`, which now also stops in order on SIGQUIT.

### Limits and weights

- Tokens that were never written, since their client had stopped reading, no longer count against its limit once it has gone. The limit and the bill read one count of what was written.
- A tenant that floods one model is no longer refused by the others.
- Running streams follow a change of `tokens-per-minute` at once. A raised limit used to stall them, and they ignored a new or lower one.
- A tenant whose `weight` changes has one share, by its new weight, once workers are upgraded. It used to have both.
- No resume is refused for a limit of tokens, nor is a retry of an answer that has begun, once replicas are upgraded. It gets its 200, and pauses.
- A dead gateway's tokens still count after the other nodes have restarted in turn, once replicas are upgraded.
- Tenants that each overload a prefill worker share it by weight, however long their prompts are, and whichever asks for more.
- Floods of long prompts leave time for a tenant under its share. A tenant that overloads a prefill worker gets `busy` sooner for them.
- A prompt of 100,000 tokens or more leaves room in a pool for tenants that have sent shorter ones in the last 9 s, and not just the last second. Once in 30 s it need not, so that it has a turn.
- Batch streams give way for 20 s after a burst of interactive prompts, so fewer of the next burst are refused. Batch work is much slower beside such traffic.
- A slow prefill worker refuses a prompt that it could not finish in time, which then goes to a quicker one. It used to get `unavailable`.
- A long batch prompt no longer gets interactive requests refused, once gateways and workers are upgraded. **It can then get `busy` itself, as late as its first token was due.** Its retry goes on from the cache.
- The choices of an unstreamed answer count against the limit together, when it is sent.

### HTTP

- Take the new files in `deploy/`. A reloaded HAProxy no longer sends requests to a frozen or draining gateway, and a full one lets cancels in. nginx, which now has two lists of gateways, keeps cancels from silent ones.
- A burst of a few thousand of one tenant's cancels is confirmed, and a cancel's 503 for a silent gateway comes up to 30 ms sooner.
- A flood of pings, pipelined requests or tiny frames on many connections no longer makes cancels late. Tenants share a gateway's time for reading.
- HTTP/2 answers no longer hang when together they pass their connection's window, as they did with Node's default client.
- Bursts on kept HTTP/2 connections no longer get a tenant refused for good. Such a connection [is sent a GOAWAY](../docs/gateway-limits.md#connections) when memory is in demand.
- A draining gateway sends its GOAWAY as `--drain-delay` begins. When that ends, it closes idle HTTP/1.1 connections, and httpx's. A client that uses Node's `http2` directly must open a new session after a GOAWAY, as before.
- An HTTP/2 connection that has been idle for 60 s gets a GOAWAY before it is closed.
- A cancel counts even if its sender closes without waiting for the reply. Behind nginx, HAProxy or Envoy, take the new configuration too.
- A new cancel over HTTP/2 is no longer taken for an old one after a gateway's long pause, unless it came before the gateway woke or just as it did. An httpx that stalls during a drain keeps the answers that were complete.
- An upload ends at its cancel, however many its tenant has, and is no longer closed as idle to make room.
- A client that is still uploading sees its 400, 401, 413 or 429. curl no longer hangs after one over HTTP/2. HTTP/2 answers `Expect: 100-continue`, and a half-close always stops a stream.
- A drain no longer waits for an upload that ended with a trailer, nor for an idle HTTP/2 client whose last answers were short.
- A quoted `Idempotency-Key`, up to 128 headers, an escape in `tool_choice`, and a cancel with an odd `X-Request-Id` of its own are accepted.

### Outages

- Nodes find each other again while DNS is down. Nodes and `baton status` wait for a second name server to find etcd.
- `baton status` and the alert `BatonNodeInTrouble` name a gateway that cannot reach one of its `--ids`.
- `baton status --etcd` fails for a node that runs and is not listed, even beside a gateway of the same name. `baton retire` needs `--force` if something with another secret answers at the gateway's address, or if that cannot be looked up.
- A short cut no longer loses the workers whose records in etcd have run out.
- An RDMA worker serves again after its address flaps, its MTU changes or its NIC is replaced, and a large page crosses a slow link.
- A worker fails `/health` while its RDMA port is down or has no address, and on any transport while its NIC has not started.
- If the kernel gives no proof within 30 s that a dead NIC's queue pairs are gone, as before Linux 5.6, the worker exits. It used to wait for ever.
- **Run [`deploy/end-silent.sh`](../docs/proxies.md#ending-a-silent-gateways-requests) beside nginx, or an HAProxy that you reload**, so that a dead gateway's clients wait 4.5 s and not hours. `deploy/nginx.conf` also sends TCP keepalives.
- A vLLM that leaves its process group ends with its worker or its `baton keep`.
- A gateway with much memory no longer panics at a million open requests, nor does a leader of the ID table that another process of its ordinal replaces.
- A model that has gone no longer takes a part of the others' guaranteed memory.
- Certificates that were joined with `cat` are all read, though one lacks its last newline or has a byte-order mark.
- `baton up` restarts nodes while the disk of its `--state-dir` is stuck.
- For silent gateways that share a name, `baton status` advises retiring one by its address.

### Checks and the load generator

- `baton bench` and `baton sim` count a request that is still getting tokens when the run ends as `streaming`. `unfinished` now has only the silent ones.
- [The outside check](../tools/check/README.md) has an engine that samples. It reports the cases of a known issue apart, and no longer as kept.

### Keys, etcd and vLLM's workers

- **A running node takes a file of keys or secrets only if it ends with a newline**, also on SIGHUP and when `baton up` restarts it, so that a copy which is cut short cannot make half a key valid. Have whatever writes yours add one, also in a Kubernetes secret.
- **A tenant, a key or a secret in a file that looks like a comment is an error.** That is `REM`, a word with no letter or digit, and one that begins with any of `# // /* * ; -- :: % ! ' " < ( [`, unless it is 16 bytes or more in base64. Each word of a passphrase counts. Before you upgrade, replace such a key or secret, and begin each comment among the keys with `#`.
- `baton status` and the alert `BatonNodeInTrouble` show a rejected file, and a node that cannot use etcd. Load the new alerts.
- A restart of an etcd with a login no longer locks a fleet out, and nodes with a login register with an etcd that comes back empty.
- A worker finds a vLLM that restarted while the worker was paused.
- The connector alone turns off xgrammar's cache, in which one tenant could time another's grammar. Each request compiles its own.
- A bad port in `--etcd` is an error. It used to mean 2379.
- With vLLM, a stream that is paused for room is no longer barred as harmful, a cancel no longer fails another request with the same body, and a choice whose seed comes to -1 can be resumed.

## 0e5492c2

### Upgrading from 1d4374e

Nodes of this release refuse those of 1d4374e, so this upgrade needs a second fleet. Later ones will not.

1. Read the three lists below for changes that affect you.
2. Remove `--min-gateways` from flags, the environment and `--config` files. Remove any entry with `"address": "retired"` from a file of members.
3. Start the new fleet beside the old one, with a secret of its own. It needs [the ID table](../docs/id-table.md): start five `baton ids`, and give `--ids` to every gateway and every `baton up --etcd`.
   On Kubernetes, apply the new manifests in a new namespace. Gateways are a Deployment, and etcd has no volume.
4. Run `baton ids confirm --none-lost`, or wait ten minutes before you send cancels.
5. Load the new alerts. `baton_gateway_awaited` and `baton_gateway_joining` are gone, as are `awaited` and `joining` in `baton status --json`. [The metrics](../docs/metrics.md) have their successors.
6. Move your clients to the new fleet, and drain the old one.
7. If the two shared an etcd, delete the old gateways' records under `baton/members/`. They have no lease, and would stay.

A lone `baton up` needs only the first two steps, and a restart.

#### For operators

- **A lone `baton up` lists three more nodes** in `fleet.json`, with the role `ids`. With `--base-port` it takes nine more ports.
- **A lone `baton up` that is started again within a minute of serving refuses clients' own IDs for the rest of that minute.** To start afresh, give it another `--state-dir`, or remove `last-run` there.
- **A gateway's `--memory-mib` is now a quarter of its machine's or container's memory,** since 768 MiB held only 600 agents' streams. If it shares its machine and has no limit, set `--memory-mib 768` as before.
- **Nodes speak gRPC to etcd**, on the same port, and no longer its JSON. A proxy in front of etcd must pass HTTP/2, as it must for `etcdctl`.
- **Stop retiring gateways.** `baton retire` is never needed now, and takes `--ids` in place of `--etcd` or `--members`. It fails for a gateway that has already left, unless given `--force`. `deploy/restart-gateways.sh` is gone: restart gateways like any other node.
- **An API key that looks like a setting, as `word=5` does, is refused.** Replace such a key first.
- **Workers now read `--served-model-name` and `--ttft-objective`**, also from a shared `--config` file or the environment, and `baton up` passes them on. Hosts with different names now serve different models.
  Once a worker has a name, a gateway's `baton_workers…` series gain the label `model_name`.
- **A byte-order mark is no longer part of the secret** in a `--secret-file`. Nodes with and without one now agree.

#### For clients

- **`Idempotency-Key` now comes before `X-Request-Id`.** A client that sends both must cancel by the first, which is the one that is echoed.
  To keep the old choice, give gateways `--id-header X-Request-Id`.
- **`x-api-key` names the tenant** of a request that has no `Authorization`. Without `--api-keys`, such requests used to share the tenant with no key. Send a cancel with the same header.
- **`service_tier` is no longer ignored.** `flex` makes a request batch, and a value that is neither OpenAI's nor Anthropic's gets a 400. To be served as before, leave it out.
- **A stream has a call in pieces**, as in OpenAI's API, where it had one event with the whole message. Join each call's `arguments` by its `index`.
- **Some answers that had text dropped are now errors**: one with a second call under `parallel_tool_calls: false`, a name twice in one call, or `</think>` twice.

#### With vLLM

- **Tools and reasoning are served only in [listed formats](../docs/tool-calls.md#formats).** With any other `--tool-call-parser`, such as `llama3_json`, `mistral`, `gemma4` or `openai`, a request with tools gets a 400.
  With any other `--reasoning-parser`, every chat does. Those could change or lose what the model wrote, with status 200. To serve such a model's plain chats, start vLLM without
  its `--reasoning-parser`. To keep vLLM's own parsers, put [the connector alone](../docs/vllm.md) behind vLLM's router. Upgrade each gateway's renderers with it.
- **The connector alone leaves grammars to vLLM.** It no longer narrows them, or turns off xgrammar's cache. To keep that, add `--middleware baton_kv.routes.Routes`.
- **The connector ignores `kv_transfer_params.prompt_token_ids`**, which let a client replace decode's prompt. A router must send decode the request's own messages.
  For the same reason it refuses `VLLM_USE_RUST_FRONTEND=1`, and a `VLLM_PLUGINS` without `baton`: unset them.
- **Behind a gateway, a vLLM that decodes now fills its connector's pool**, which by default is twice its blocks, in at most a quarter of the machine's memory. Allow for that, or lower `pages`, or set `second_tier` to `false`.

### Added

#### The API

- [Anthropic's `/v1/messages` and `/v1/messages/count_tokens`](../docs/agents.md), and function tools and reasoning in `/v1/responses`.
- Text, reasoning and calls are streamed as they are written, and a stream resumes in the middle of a call. `stop` works beside tools and reasoning.
- With a real model, [`n`, `logprobs` and `/tokenize`](../docs/request-fields.md#several-choices-and-log-probabilities).
- With a real model, a body may have 1 MiB of tools and 16,384 objects, or 8,192 in a response. A chat may have a `thinking_token_budget`.
- [`--max-model-len`](../docs/settings.md#long-contexts) allows contexts of up to 1,048,576 tokens, and bodies of up to 32 MiB.
- A stream with nothing to send gets the comment `: ping`, so it is never silent for over 10 s.
- `--id-header NAME` takes a request's ID from that header alone.

#### Sharing a fleet

- [Several models](../docs/models.md) behind the same gateways, each with its own workers, tokenizer, context and objectives. `--model-seed` gives the fake model other weights.
- [Batch work and weights](../docs/batch.md): `service_tier: "flex"`, and `class=batch` and `weight=N` in the keys' file. `baton bench` and `baton sim` take `--batch`.
- [A limit of tokens a minute](../docs/token-limits.md) for each tenant, kept across all gateways.
- [A usage log](../docs/usage-log.md) to bill from: `--usage-log FILE`, and `baton usage` to sum it.

#### Running a fleet

- [Zones](../docs/zones.md): `--zone NAME` on every node, and `baton up --zones N`. Pages stay in their zone, and `baton_page_bytes_total` counts those that cross.
- [A fleet outlives a zone](../docs/zone-failures.md). A real engine's answers all do only with `--back-up-sampled-answers`. Have your balancer check `/health/zone`. The shipped HAProxy file has a fourth list of servers for that.
- A fleet serves every request however many gateways are lost, with no operator.
- A gateway's [links](../docs/zones.md#links) no longer grow with the fleet, and it dials on a thread of its own.
- [Manifests for vLLM on Kubernetes](../docs/kubernetes.md). Every pod, etcd's too, now passes the `restricted` pod security level.
- [`--transport rdma`](../docs/rdma.md) moves pages by one-sided writes, unencrypted, and `baton probe-rdma` tests a device for it. It has run only on Soft-RoCE.
- vLLM 0.33.0 to 0.36.0 work, beside 0.32.0. Any other version is refused at the start.
- With vLLM, [the KV cache may be in FP8](../docs/vllm.md#what-the-two-sides-must-share).
- A trace has a `render` span, and begins with it.
- A configuration for [Envoy](../docs/proxies.md).

#### Measuring and checking

- `baton bench` and `baton sim` take `--copies` and `--skip` with a `--trace`, score answers over 4,096 tokens apart, and count misses by their cause.
- [`baton sim --modelled-page-bytes`](../tools/sim/README.md#pages-of-a-real-size) simulates a real model's pages.
- [`tools/check/run`](../tools/check/README.md) checks the promises from outside. It replaces `tools/audit/run`, whose parts are now its `probes`, `timings` and `known-issues`.

#### Speed

- A large transfer is [striped over several connections](striped-transfers.md).
- [A build with profile-guided optimization](../docs/deploying.md#building), by `deploy/build-with-profile.sh`.
- A long conversation's next turn goes to the worker that has its pages, through any gateway, and only one worker keeps them. In a large fleet, prefill nodes that can be spared decode, and near its limit short conversations keep to their workers too.
- With vLLM, a prefix that has been evicted is [loaded from host memory](../docs/real-models.md#conversations-in-host-memory), on the same machine or on the decode's, with the last answer.
- [`--host-pages`](../docs/settings.md#host-memory) keeps evicted prefixes in host memory, and loads them for a conversation's next turn.
- A gateway [remembers the tokens of long prompts](../docs/gateway-limits.md), in up to a quarter of `--memory-mib` that nothing else wants.

### Fixed

- [Files](../docs/settings.md) with a byte-order mark, or in UTF-16, are read like any other.
- A long prompt that was admitted could get `unavailable` with no fault, because it gave way to other tenants' prompts or to streams.
- Near its limit, a large fleet refused requests while some workers had room, and computed conversations again whose worker was full for a moment.
- `cached_tokens` no longer counts what a request's own failed attempt had computed.
- In a large fleet, a worker whose gateways have died is taken over by others, even while the dead are listed.
- A prefix of large pages is fetched whenever the link is quicker than a pass. A request is no longer refused during its fetch or after it, nor for its tenant's other fetches.
- These are served: a limit above vLLM's `max_new_tokens`, a history with a `refusal`, a limit written as `100.0`, an empty `model`, a byte-order mark, and text that was cut inside a surrogate pair.
- With vLLM, a cached prompt is no longer sliced from its first token, or refused as if it were not cached.
- The refusal of a prompt that is too long has the words that clients look for, and a call's id has at most 40 characters.
- With vLLM, a stream [reserves what it is likely to need](../docs/real-models.md#admission), so a large `max_tokens` keeps no other out. Upgrade a decode's worker and connector together.
- Nodes that listen on `0.0.0.0` and advertise an IPv6 address, as the manifests' do in an IPv6 cluster, can be reached.
- With vLLM, the live page and `baton status` show vLLM's own pool. The page shows a burst of refusals for 10 s, and calls no real model a fake.
- A NIC that is slow to start, on a starved machine, is no longer replaced again and again.
- `baton_workers_short` counts a worker that has refused work in the last 10 s.
- A call's string arguments arrive as the model wrote them, a call that cannot be parsed is an error, text after a call is kept, and a Kimi call keeps its id.
