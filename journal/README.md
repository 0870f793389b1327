# The journal

Each entry is one decision: the problem, the options with their numbers, and the guesses that were wrong. An entry is true of the commits that it names.
[docs/](../docs/README.md) says what is true now. The first version is `a686986`, where round 1 ended. Round 2 ended at `e54d9a3`, round 3 at `1073c16`, and round 4 at `1d4374e`.

## Ten decisions that last

1. **[One event is the proof](who-closes-a-ticket.md).** The NIC's `Closed` ends a success and a cancel alike. No timer frees a page, and nor does `Drop`.
2. **[Revoke one ticket at the receiver](revoke-or-drain.md).** It waits for no sender. Draining a connection is as safe, but took a hundred times as long, and broke bystanders' transfers.
3. **[A seal is bound to the prompt](seals.md)**, and made when the page is computed. So it catches a stranger's intact page, and a cache can still share it.
4. **[One kind of worker](one-worker.md)**, with one pool, in which a page without a pin is a weak reference. The prefix cache, resumes and [elastic roles](elastic-roles.md) all rest on that.
5. **[The simulator runs the real nodes](simulator.md)**, which have no I/O and no clock. A test is trusted once it has been [seen to fail](breaking-the-rules.md).
6. **[The answer lives in the table](answers-in-the-table.md).** A token is delivered only once it is on disk. That replaced [backups](sampled-answer-backups.md) and [takeovers](answer-takeover.md), and made [the worker's copy](streams-that-outlive-their-gateway.md) a cache.
7. **[Request IDs live in one replicated table](id-table.md).** It replaced [three homes for each ID](one-owner-for-each-id.md), which needed an operator after every lost gateway.
8. **[Admit only against measured room](links-are-a-resource.md)**, links included. Refuse first, slow second, and [never stop a stream to move it](a-stream-keeps-stepping.md).
9. **[Only tokens wait](a-plainer-gateway.md).** That one rule on plain tokio replaced an executor of our own, with its case for each attack.
10. **[Decode names pages from its own prompt](a-connector-for-vllm.md)**, and copies them into vLLM only after the proof. So stale or forged parameters can only make a fetch fail.

## Every other entry

### Pages and transfers

- [A page path for large pages](the-page-path.md)
- [Striped transfers, and the copies around the cipher](striped-transfers.md)
- [An independent check of striping, and a reading of the RDMA fence](a-check-of-striping.md)
- [Pages over RDMA](pages-over-rdma.md)
- [QEMU 7.2 corrupts a guest's flags](qemu-corrupts-a-guests-flags.md)
- [Hand-offs that wake nobody](hand-offs-that-wake-nobody.md)
- [Should decode keep a prefix cache too?](a-cache-on-decode.md)
- [One cache for the fleet](one-cache-for-the-fleet.md)
- [A second tier in host memory](host-memory.md)
- [Pages of a real size](pages-of-a-real-size.md)
- [What a worker costs](what-a-worker-costs.md)
- [A worker's wake-ups, packets and page index](a-workers-wake-ups.md)
- [What a worker keeps for a resume](what-a-worker-keeps-for-a-resume.md)

### Routing, admission and roles

- [Several models in one fleet](several-models.md)
- [Finding a cached prefix from any gateway](prefix-routing.md)
- [Whom prefill serves first, and who gets the busy replies](prefill-order-and-fairness.md)
- [Fairness moves into the worker](fairness-in-the-worker.md)
- [Batch work and weights](batch-work.md)
- [One set of policies for every engine](one-set-of-policies.md)
- [Long prompts in full pools](long-prompts-in-full-pools.md)
- [Overload that does not collapse](overload-that-does-not-collapse.md)
- [Room for a long stream in a full pool](room-for-a-long-stream.md)
- [The objectives become settings](objectives-as-settings.md)
- [Workers that are short of CPU](workers-short-of-cpu.md)
- [Workers that limp](workers-that-limp.md)
- [How long a request waits](patience.md)
- [A request is new or begun, and one function ends it](new-or-begun.md)
- [A silent worker is not a dead one](a-silent-worker-is-not-a-dead-one.md)
- [A link buried by retries](a-link-buried-by-retries.md)
- [Room for one token](room-for-one-token.md)
- [Roles in a grid](roles-in-a-grid.md)
- [Goodput after the fixes to roles](goodput-after-the-fixes-to-roles.md)
- [Finding a conversation, and keeping one copy of it](conversation-directory.md)
- [Using all of host memory](all-of-host-memory.md)
- [What a cache is worth, and which step a stream joins](the-price-of-a-cache.md)
- [Where agents' cache hits go](where-agents-hits-go.md)
- [Quicker roles, and which prompt is refused](roles-and-refusals.md)
- [Brief queues, cache hits, and a small model's decodes](brief-queues-and-cache-hits.md)
- [An admitted long prompt was failed for other tenants' prompts](long-prompts-that-give-way.md)
- [Why a large fleet did worse than ten small ones](large-fleets-near-their-limit.md)
- [Where the machines go when `peak` fills 100 of them](peak-on-100-machines.md)
- [Mesh, cells or grid](topology.md)
- [A grid in each zone](a-grid-in-each-zone.md)
- [A stable grid, and a stage that the worker holds](a-stable-grid.md)
- [Links on demand](links-on-demand.md)
- [What grows with the fleet](what-grows-with-the-fleet.md)

### Requests, retries and cancels

- [The ID table, and a gateway's client for it](id-table.md)
- [An answer lives in the ID table](answers-in-the-table.md)
- [Who gets the ID table's room](room-in-the-table.md)
- [Shards, and what a token costs one](id-table-shards.md)
- [Snapshots that stop nobody, and what one shard carries](id-table-snapshots.md)
- [A busy shard](a-busy-shard.md)
- [A request's parts, and one word for each thing](a-requests-parts.md)
- [The ID table's replicas](id-table-replicas.md)
- [The ID table's disk](id-table-disk.md)
- [How a replica rejoins](id-table-rejoining.md)
- [Rolling a replica back after the table's rules have risen](rolling-back-the-tables-rules.md)
- [The ID table's histories: which disks go on after `baton ids trust`](id-table-histories.md)
- [What the ID table left open: unheard streams, lost swaps, and a new table's first minute](id-table-gaps.md)
- [Needless waits and errors in takeovers: what was mended, and what no gateway can know](needless-errors-in-takeovers.md)
- [One limit of tokens a minute, through many gateways](token-limits.md)
- [Manifests for a real model, and a real API server to check them](kubernetes-manifests.md)
- [A usage log to bill from](usage-log.md)
- [Usage log: a bill stays in the ID table until its line is on disk](bills-in-the-table.md)
- [A wire format that releases can share](wire-format.md)
- [HTTP/2 grew past its limits within one poll](http2-growth-in-one-poll.md)
- [A gateway of parts, and a protocol with no model in it](a-gateway-of-parts.md)
- [Retries and cancels across gateways](retries-and-cancels-across-gateways.md)
- [An ID that names its gateway](an-id-that-names-its-gateway.md)
- [A gateway that nobody knows](a-gateway-that-nobody-knows.md)
- [A smaller registry](a-smaller-registry.md)
- [One answer for each ID, by compare-and-swap](answer-takeover.md)
- [A request follows its answer's log, or writes it](following-and-writing.md)
- [One beginning for each ID and body](one-beginning-for-each-body.md)
- [A request forgets its machines](a-request-forgets-its-machines.md)
- [One door for retries, and a cause for busy](one-door-and-a-cause-for-busy.md)
- [Where an answer stops, and how a response repeats it](where-an-answer-stops.md)
- [A lost packet and the 200 ms](a-lost-packet.md)

### The gateway

- [A gateway that stalls steps aside](a-gateway-that-stalls.md)
- [The token path, and how many threads a gateway has](the-token-path.md)
- [Writing a step's tokens in one loop](one-loop-for-tokens.md)
- [A cheaper token: layout, placement and a profile](a-cheaper-token.md)
- [Releases built with a profile, and seals in vector instructions](releases-built-with-a-profile.md)
- [A gateway's main thread: cache misses, naps and batches](a-gateways-main-thread.md)
- [How many long prompts a gateway takes](long-prompts-a-second.md)
- [Floods over HTTP/1.1](floods-over-http1.md)
- [Keeping a crowded gateway quick to cancel](a-crowded-gateway.md)
- [The gateway's threads](the-gateways-threads.md)
- [A payer for everything that a client can make us hold](the-http-door.md)
- [Parsing a hostile body](parsing-a-hostile-body.md)
- [Several attacks at once](several-attacks-at-once.md)
- [A gateway that is short of cores](a-gateway-short-of-cores.md)
- [Refusing a request at its head](refusing-at-the-head.md)
- [A cancel behind its own tenant's flood](a-tenants-own-flood.md)
- [A cancel behind its own tenant's refusals](a-flood-of-refusals.md)
- [A gateway that did not recover](a-gateway-that-did-not-recover.md)
- [A turn costs what is new in it](a-turn-costs-what-is-new.md)

### vLLM

- [Tokenizing only a new turn](tokenizing-only-a-new-turn.md)
- [Three dialects, one chat](three-dialects-one-chat.md)
- [Every field, as plain vLLM has it](every-field-of-vllm.md)
- [Log-probabilities, several choices, and held text](logprobs-and-choices.md)
- [Types that a schema shows indirectly, and calls that are cut off](schemas-and-cut-off-calls.md)
- [Each route beside one plain vLLM](routes-beside-vllm.md)
- [Reports that were false with vLLM](reports-with-vllm.md)
- [Testing the connector, and setting it beside NIXL](testing-the-connector.md)
- [An FP8 KV cache](fp8-kv-cache.md)
- [`cached_tokens` after a second attempt](cached-tokens-after-a-retry.md)
- [Reserving a likely answer](reserving-a-likely-answer.md)
- [A real model behind the gateway](a-real-model-behind-the-gateway.md)
- [The engine link](the-engine-link.md)
- [Connector: one guard for every hook that runs for a request](one-guard-for-every-hook.md)
- [Pricing a cached prompt](pricing-a-cached-prompt.md)
- [A second tier with vLLM](a-second-tier-with-vllm.md)
- [Pulling pages before they exist, and from a running stream](pulling-early.md)
- [Five versions of vLLM](five-versions-of-vllm.md)
- [One rule for every kind of cache](one-rule-for-every-cache.md)
- [Images and adapters, named by their bytes](images-and-adapters.md)
- [Parsing calls and reasoning in the gateway](parsing-in-the-gateway.md)
- [Baton writes its own rules, and llguidance matches them](llguidance.md)
- [The gateway keeps its own validator, and matches patterns with no automaton](checking-schemas.md)
- [Four known issues that no parser can fix](what-no-parser-can-tell.md)
- [A model's mistakes, and six more families](mistakes-and-families.md)
- [Every format, tried again](every-format-tried-again.md)

### Operating

- [Membership on etcd](membership.md)
- [Encrypting a gateway's links](encrypted-links.md)
- [Proving the secret on the links to vLLM](links-to-vllm.md)
- [Changing the secret under load](changing-the-secret.md)
- [Files as users save them](files-as-users-save-them.md)
- [Behind a proxy, and on the second day](behind-a-proxy.md)
- [Trouble that looked like health](trouble-that-looked-like-health.md)
- [The gateway tells each request's story](the-gateway-tells-the-story.md)
- [The image is still unbuilt](the-image.md)

### Details that the manual leaves out

- [Details of the API](details-of-the-api.md)
- [Details of tool calls and grammars](details-of-tools-and-grammars.md)
- [Details of batch work, limits, bills and keys](details-of-tenants.md)
- [Details of proxies, models and zones](details-of-operating.md)
- [Details of the workload and the fault tests](details-of-the-workload.md)
- [Details of real models](details-of-real-models.md)
- [Details of settings](details-of-settings.md)
- [Details of deploying](details-of-deploying.md)
- [Details of metrics](details-of-metrics.md)
- [Details of RDMA](details-of-rdma.md)
- [Details of other engines](details-of-integrating.md)
- [Details of testing](details-of-testing.md)
- [Details of model support](details-of-model-support.md)
- [Details of safety](details-of-safety.md)
- [Details of the ID table](details-of-id-table.md)
- [Details of the connector](details-of-vllm.md)
- [Details of the known issues](details-of-known-issues.md)

### Tests and tools

- [The ID table: what changed in the tests on real processes](id-table-tests-on-processes.md)
- [CI in lanes](ci-in-lanes.md)
- [Disks in the simulator](disks-in-the-simulator.md)
- [A sweep of the durable table](a-sweep-of-the-durable-table.md)
- [A sweep of the one worker](a-sweep-of-the-one-worker.md)
- [`baton up` keeps its table](up-keeps-its-table.md)
- [The simulator and the ID table](id-table-in-the-simulator.md)
- [The ID table: what changed in the simulator's tests](id-table-tests-in-the-simulator.md)
- [A verdict on the tests that the ID table and the parser changed](a-verdict-on-the-changed-tests.md)
- [A verdict on the last changes to tests](a-verdict-on-the-last-changes-to-tests.md)
- [A verdict on the tests that changed with the first fixes after 0e5492c2](a-verdict-on-the-tests-of-the-first-fixes.md)
- [A verdict on the tests of the second fixes](a-verdict-on-the-tests-of-the-second-fixes.md)
- [A verdict on the tests of the work on speed](a-verdict-on-the-tests-of-the-work-on-speed.md)
- [A zone lost among 300 workers](a-zone-lost-among-300-workers.md)
- [The age of a message](the-age-of-a-message.md)
- [A frozen gateway that the kernel woke](a-frozen-gateway-that-the-kernel-woke.md)
- [A guest's kernel crashed in the races](a-guests-kernel-that-crashed-in-the-races.md)
- [Changes to the tests](changes-to-the-tests.md)
- [The exhaustive check, and fuzzing](the-exhaustive-check.md)
- [What the load generator costs](the-load-generator.md)
- [A fake model that samples](a-fake-model-that-samples.md)
- [What the fixes after 0e5492c2 cost on the main job](what-the-fixes-cost-on-the-main-job.md)
- [What a commit costs](what-a-commit-costs.md)
- [A first token's commit](a-first-tokens-commit.md)
- [Speed beside 0.2.0](speed-beside-0.2.0.md)
- [Measuring a shortage](measuring-a-shortage.md)
- [Finding the rated load](finding-the-rated-load.md)
- [Overload, and how it is judged](overload.md)
- [Memory in a long run](memory-in-a-long-run.md)
- [Tests on four cores](tests-on-four-cores.md)
- [Tests that pass every time, and in less of it](steady-tests.md)
- [Link-time optimization, and the first build](link-time-optimization.md)
- [Modules in layers](modules-in-layers.md)
- [A smaller source](a-smaller-source.md)
- [Docs for users](docs-for-users.md)
- [One outside checker](one-outside-checker.md)
- [Earlier reproductions, run again](earlier-reproductions-run-again.md)

### Runs, the worse ones too

- [The first benchmarks](the-first-benchmarks.md)
- [The second benchmarks](the-second-benchmarks.md)
- [The first runs at full size](the-first-full-size-runs.md)
- [Full size, every time](full-size-every-time.md)
- [The third benchmarks](the-third-benchmarks.md)
- [The last measurements of round 3](the-last-measurements.md)
- [The bad day again](the-bad-day-again.md)
- [The new target, on real machines](the-new-target.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The target, on the worker that real engines use](the-target-on-one-worker.md)
- [An eighth of the target, with a stable grid](an-eighth-with-a-stable-grid.md)
- [The first run on a GPU](the-first-run-on-a-gpu.md)
- [Copies that no step waits for](asynchronous-copies.md)
- [A table that stayed down](a-table-that-stayed-down.md)
- [The main job in three versions](the-main-job-in-three-versions.md)
- [Results before the one worker](results-before-the-one-worker.md)
- [Results of earlier versions](results-of-earlier-versions.md)
- [Release 0.2.0: its packaging and its figures](release-0.2.0.md)
- [The changelog before 0.2.0](changelog-before-0.2.0.md)
- [A zone is lost](a-zone-is-lost.md)
- [Why resumes failed or paused after a zone's loss](resumes-after-a-zone-is-lost.md)
- [Backups of sampled answers](sampled-answer-backups.md)
- [The whole fleet](the-whole-fleet.md)
- [The runs of `baton chaos`](chaos-runs.md)
- [Faults on separate machines](faults-on-separate-machines.md)
- [Restarts, drains and a lost etcd, under load](restarts-under-load.md)
- [The first audit](the-first-audit.md)
- [The second audit](the-second-audit.md)
- [The third audit](the-third-audit.md)
- [The fourth audit](the-fourth-audit.md)
- [Past verdicts](past-verdicts.md)
- [Checking the ID table from outside](checking-the-id-table.md)
- [Checking the parser, choices and the second tier from outside](checking-choices-and-the-second-tier.md)
- [Checking long conversations from outside](checking-long-conversations.md)
- [Checking zones, models, batch work and bills from outside](checking-zones-models-and-bills.md)
- [The last check of round 5](the-last-check-of-round-5.md)
- [A burst may wait](a-burst-may-wait.md)
- [Elastic roles with vLLM](elastic-roles-with-vllm.md)
- [Streams on any engine](streams-on-any-engine.md)
- [The fake model as an engine](the-fake-model-as-an-engine.md)
- [Prompts on any engine](prompts-on-any-engine.md)
- [One page protocol, under faults](one-page-protocol.md)
- [Data-parallel ranks, MLA and drafters](ranks-and-drafters.md)
- [A draining worker hands its cache on](a-draining-worker-hands-its-cache-on.md)
- [A hand-over in pieces](a-hand-over-in-pieces.md)

## Bugs

[The bugs that were mended](bugs/README.md) have a folder of their own.
