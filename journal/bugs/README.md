# Bugs that were mended

[One table](table.md) has each bug, how it was found, and the commit that mended it. These, from round 4, have entries of their own.

- [A proxy that took gateways out](a-proxy-that-took-gateways-out.md)
- [An overloaded shard kept losing its leader](an-overloaded-shard-kept-losing-its-leader.md)
- [A proxy that one address filled](a-proxy-that-one-address-filled.md)
- [A proxy that dropped cancels](a-proxy-that-dropped-cancels.md)
- [A proxy that restarted deadlines](a-proxy-that-restarted-deadlines.md)
- [A supervisor that ended its fleet](a-supervisor-that-ended-its-fleet.md)
- [A worker that died of its NIC](a-worker-that-died-of-its-nic.md)
- [A gateway that listened too soon](a-gateway-that-listened-too-soon.md)
- [A silent name server](a-silent-name-server.md)
- [An outage that looked idle](an-outage-that-looked-idle.md)
- [A layout that left things out](a-layout-that-left-things-out.md)
- [A grammar cache with no salt](a-grammar-cache-with-no-salt.md)
- [Work that vLLM cannot give back](work-that-vllm-cannot-give-back.md)
- [What h2 holds is measured](what-h2-holds.md)
- [Half a key was a key](half-a-key.md)
- [A large file of keys stalled every cancel](keys-on-a-thread-of-their-own.md)
- [TLS handshakes stopped a gateway](handshakes-have-a-thread.md)
- [SETTINGS cost 16,000 times what they cost their sender](settings-are-rationed.md)
- [Memory that was held before its charge, or after it](memory-with-no-payer.md)
- [A recalled log passed no admission](a-recalled-log-is-admitted.md)
- [One process to a name](one-process-to-a-name.md)
- [A way out for the operator](a-way-out-for-the-operator.md)
- [A request that changed on its way](a-request-that-changed-on-its-way.md)
- [What was passed on unread](what-was-passed-on-unread.md)
- [A request that was tried on every engine](a-request-that-was-tried-on-every-engine.md)
- [Half a character](half-a-character.md)
- [Fields that were neither ignored nor refused](fields-neither-ignored-nor-refused.md)
- [Streams that waited behind new prompts](streams-behind-new-prompts.md)
- [Admitted, and then failed](admitted-and-then-failed.md)
- [Logs that left with a drain](logs-that-left-with-a-drain.md)
- [A fleet with no gateway](a-fleet-with-no-gateway.md)
- [A file that was read once](a-file-that-was-read-once.md)
- [A name is not a model](a-name-is-not-a-model.md)
- [One ID, one sample](one-id-one-sample.md)
- [A move that nobody witnessed](a-move-that-nobody-witnessed.md)
- [A term has one successor](a-term-has-one-successor.md)
- [Witnesses that had gone](witnesses-that-had-gone.md)
- [A flood of votes](a-flood-of-votes.md)
- [Every witness was asked](every-witness-was-asked.md)
- [Votes from before an end](votes-from-before-an-end.md)
- [A request that went round the fleet](a-request-that-went-round-the-fleet.md)
- [An answer with state is drawn again](an-answer-with-state-is-drawn-again.md)
- [A duplicate that came first](a-duplicate-that-came-first.md)
- [Silence is not death](silence-is-not-death.md)
- [Catch up before voting](catch-up-before-voting.md)
- [A drain is not a death](a-drain-is-not-a-death.md)
- [A pair grants an ID once](a-pair-grants-once.md)
- [Gateways that nobody has heard of](gateways-nobody-has-heard-of.md)
- [A home that forgot, and granted](a-home-that-forgot.md)
- [A handover that stalled cancels](a-handover-that-stalled-cancels.md)
- [Any worker can introduce](any-worker-can-introduce.md)
- [A refusal that left a trace](a-refusal-that-left-a-trace.md)
- [An answer that outlasted its cancel](an-answer-that-outlasted-its-cancel.md)
- [A request that was deaf while it waited](a-request-that-was-deaf-while-it-waited.md)
- [A cancel that paid for others](a-cancel-that-paid-for-others.md)
- [A cancel behind a health check](a-cancel-behind-a-health-check.md)
- [An ID that went with its cancel](an-id-that-went-with-its-cancel.md)
- [Healthy where no page could cross](healthy-where-no-page-could-cross.md)
- [Trouble that was never forgotten](trouble-that-was-never-forgotten.md)
- [A fence that waited for nobody](a-fence-that-waited-for-nobody.md)
- [A share measured in connections](a-share-measured-in-connections.md)
- [Only one hog gave way](only-one-hog-gave-way.md)
- [Pages that prompts had](pages-that-prompts-had.md)
- [Shares that added up to six steps](shares-that-added-up.md)
- [A stream that was still there](a-stream-that-was-still-there.md)
- [A tag out of bounds](a-tag-out-of-bounds.md)
- [A grammar wider than its schema](a-grammar-wider-than-its-schema.md)
- [A floor for every tenant](a-floor-for-every-tenant.md)
- [An honest connection winds up](an-honest-connection-winds-up.md)
- [Logs that were still wanted](logs-that-were-still-wanted.md)
- [Old failures, tried again](old-failures-tried-again.md)
- [The last gateway's cancels](the-last-gateways-cancels.md)
- [A home that was asked too soon](a-home-that-was-asked-too-soon.md)
- [An answer from an earlier life](an-answer-from-an-earlier-life.md)
- [A clock that went back](a-clock-that-went-back.md)
- [Heirs that were lost during a drain](heirs-that-were-lost.md)
- [A cancel with no keeper](a-cancel-with-no-keeper.md)
- [A claim with no body](a-claim-with-no-body.md)
- [An address is not a process](an-address-is-not-a-process.md)
- [A cancel behind TLS hellos](a-cancel-behind-hellos.md)
- [Workers that starved their gateway](workers-that-starved-their-gateway.md)
- [An overfilled queue with no slack](an-overfilled-queue-with-no-slack.md)
- [New connections kept a thread from reading old ones](new-connections-before-old.md)
- [Prompts in the run queue](prompts-in-the-run-queue.md)
- [A crowd that came straight back](a-crowd-that-came-straight-back.md)
- [A pause that was not harmless](a-pause-that-was-not-harmless.md)
- [A token that a pause dropped](a-token-that-a-pause-dropped.md)
- [A paused stream that seemed lost](a-paused-stream-that-seemed-lost.md)
- [A pause that outlived its attempt](a-pause-that-outlived-its-attempt.md)
- [A worker that left the list](a-worker-that-left-the-list.md)
- [An event from before a move](an-event-from-before-a-move.md)
- [A minute that ignored tokens](a-minute-that-ignored-tokens.md)
- [A stream that gave way for ever](a-stream-that-gave-way-for-ever.md)
- [A share of all the pools](a-share-of-all-the-pools.md)
- [A throttle that kept itself going](a-throttle-that-kept-itself-going.md)
- [Formats that were half obeyed](formats-that-were-half-obeyed.md)
- [A name is no proof](a-name-is-no-proof.md)
- [A refusal that hid a cancel](a-refusal-that-hid-a-cancel.md)
- [A claim that a duplicate shared](a-claim-that-a-duplicate-shared.md)
- [A lock held at low priority](a-lock-held-at-low-priority.md)
- [An ID that nobody knows](an-id-that-nobody-knows.md)
- [A minute that began again](a-minute-that-began-again.md)
- [A minute that was only guessed](a-minute-that-was-only-guessed.md)
- [A maker that everyone forgot](a-maker-that-everyone-forgot.md)
- [A size made up by the dead](a-size-made-up-by-the-dead.md)
- [An old list that came back](an-old-list-that-came-back.md)
- [A file that changed hands](a-file-that-changed-hands.md)
- [A draft that was a link](a-draft-that-was-a-link.md)
- [Agents that nobody had tried](agents-that-nobody-had-tried.md)
- [A pool that was only reserved](a-pool-that-was-only-reserved.md)
- [Requests behind a GOAWAY](requests-behind-a-goaway.md)
- [A window of a stream that never began](a-window-of-a-stream-that-never-began.md)
- [One key at many addresses](one-key-at-many-addresses.md)
- [A long prompt among short ones](a-long-prompt-among-short-ones.md)
- [A late cancel in the first second](a-late-cancel-in-the-first-second.md)
- [An end that was written](an-end-that-was-written.md)
- [A grammar that waited for reasoning](a-grammar-that-waited-for-reasoning.md)
- [A text that was guessed](a-text-that-was-guessed.md)
- [An answer that was parsed without its prompt](parsed-without-its-prompt.md)
- [A character that the prompt began](a-character-that-the-prompt-began.md)
- [A turn that ended in its reasoning](a-turn-that-ended-in-its-reasoning.md)
- [Arguments that were written as XML](arguments-that-were-written-as-xml.md)
- [A call that nobody checked](a-call-that-nobody-checked.md)
- [A text that was spelled otherwise](a-text-that-was-spelled-otherwise.md)
- [Advice for another fault](advice-for-another-fault.md)
- [A wait for another's grammar](a-wait-for-anothers-grammar.md)
- [A stop that began in the prompt](a-stop-that-began-in-the-prompt.md)
- [Values that xgrammar reads otherwise](values-that-xgrammar-reads-otherwise.md)
- [Spaces outside ASCII](spaces-outside-ascii.md)
- [A branch with no type](a-branch-with-no-type.md)
- [A resume that asked one worker](a-resume-that-asked-one-worker.md)
- [A pool that spoke for all](a-pool-that-spoke-for-all.md)
- [A renderer that was stopping](a-renderer-that-was-stopping.md)
- [A suspect that was never cleared](a-suspect-that-was-never-cleared.md)
- [A proxy full of idle clients](a-proxy-full-of-idle-clients.md)
- [Cancels sent to the wrong gateway](cancels-sent-to-the-wrong-gateway.md)
- [Gateways that froze together](gateways-that-froze-together.md)
- [A deadline behind a slow connect](a-deadline-behind-a-slow-connect.md)
- [Idle clients that could not be told to go](idle-clients-that-could-not-be-told-to-go.md)
- [A cancel given up too soon](a-cancel-given-up-too-soon.md)
- [Connections that counted before they were let in](connections-that-counted-too-soon.md)
- [One address for two machines](one-address-for-two-machines.md)
- [Gateways left on the list](gateways-left-on-the-list.md)
- [A retirement given up too soon](a-retirement-given-up-too-soon.md)
- [A program that was replaced](a-program-that-was-replaced.md)
- [A status from another node](a-status-from-another-node.md)
- [A goodbye that came too soon](a-goodbye-that-came-too-soon.md)
- [A 200 that had waited](a-200-that-had-waited.md)
- [A worker that was asked once](a-worker-that-was-asked-once.md)
- [Cancels that only decodes kept](cancels-that-only-decodes-kept.md)
- [A keeper that left the list](a-keeper-that-left-the-list.md)
- [A probe that held up a drain](a-probe-that-held-up-a-drain.md)
- [Two retirements at once](two-retirements-at-once.md)
- [A lock that anyone could hold](a-lock-that-anyone-could-hold.md)
- [A close that waited](a-close-that-waited.md)
- [An answer that outlived its witnesses](an-answer-that-outlived-its-witnesses.md)
- [Two first streams](two-first-streams.md)
- [Each waited for the other](each-waited-for-the-other.md)
- [Trials that began cold](trials-that-began-cold.md)
- [Closed before its first word](closed-before-its-first-word.md)
- [A keeper with no receipt](a-keeper-with-no-receipt.md)
- [A holder that the quorum missed](a-holder-that-the-quorum-missed.md)
- [A turn that was never given back](a-turn-never-given-back.md)
- [A decode that came back](a-decode-that-came-back.md)
- [An answer that was taken for reasoning](an-answer-that-was-taken-for-reasoning.md)
- [A name that ended its tag](a-name-that-ended-its-tag.md)
- [A keeper that died first](a-keeper-that-died-first.md)
- [A sample that outlived its vLLM](a-sample-that-outlived-its-vllm.md)
- [A renderer that was starting](a-renderer-that-was-starting.md)
- [A sample behind a full batch](a-sample-behind-a-full-batch.md)
- [A port that opened too soon](a-port-that-opened-too-soon.md)
- [Reset as the port closed](reset-as-the-port-closed.md)
- [A dial that outlasted its cut](a-dial-that-outlasted-its-cut.md)
- [A turn that found nobody in](a-turn-that-found-nobody-in.md)
- [An ID that refusals kept alive](an-id-that-refusals-kept-alive.md)
- [A holder that outlived its log](a-holder-that-outlived-its-log.md)
- [Restarted before the proxy knew](restarted-before-the-proxy-knew.md)
- [A stall that was over](a-stall-that-was-over.md)
- [A stall at a few workers](a-stall-at-a-few-workers.md)
- [A proxy that stops looking](a-proxy-that-stops-looking.md)
- [nginx forgets who is silent](nginx-forgets-who-is-silent.md)
- [A file system that hung](a-file-system-that-hung.md)
- [A certificate whose key was away](a-certificate-whose-key-was-away.md)
- [A probe that had gone stale](a-probe-that-had-gone-stale.md)
- [A file that outlived its fleet](a-file-that-outlived-its-fleet.md)
- [A greeting that nobody read](a-greeting-that-nobody-read.md)
- [A life that came out lower](a-life-that-came-out-lower.md)
- [A grant that came late](a-grant-that-came-late.md)
- [A race that both lost](a-race-that-both-lost.md)
- [A minute that ends late](a-minute-that-ends-late.md)
- [Deaf until its last byte](deaf-until-its-last-byte.md)
- [Retired by one who could not see](retired-by-one-who-could-not-see.md)
- [A run of bytes that was spoiled](a-run-of-bytes.md)
- [An argument that was cut](an-argument-that-was-cut.md)
- [A tag that a grammar spelled](a-tag-that-a-grammar-spelled.md)
- [An error that came too soon](an-error-that-came-too-soon.md)
- [Blamed for its partner](blamed-for-its-partner.md)
- [A write without its 200](a-write-without-its-200.md)
- [A probe that waited for the disk](a-probe-that-waited-for-the-disk.md)
- [Last lines that were lost](last-lines-that-were-lost.md)
- [Progress that nobody read](progress-that-nobody-read.md)
- [No notice for cancels](no-notice-for-cancels.md)
- [A rival that was only young](a-rival-that-was-only-young.md)
- [An upload that held a twin's claim](an-upload-that-held-a-twins-claim.md)
- [Refused as its token came](refused-as-its-token-came.md)
- [A vLLM that outlived its keeper](a-vllm-that-outlived-its-keeper.md)
- [A spare that stayed cold](a-spare-that-stayed-cold.md)
- [A wait for each silent renderer](a-wait-for-each-silent-renderer.md)
- [Retired under another secret](retired-under-another-secret.md)
- [A dial to a life that was over](a-dial-to-a-life-that-was-over.md)
- [Claims that cost nothing](claims-that-cost-nothing.md)
- [A parse on the only thread](a-parse-on-the-only-thread.md)
- [A probe that waited for etcd](a-probe-that-waited-for-etcd.md)
- [A success that nobody read](a-success-that-nobody-read.md)
- [JSON that was split at a marker](json-that-was-split-at-a-marker.md)
- [A name that Gemma's parser misread](a-name-that-gemmas-parser-misread.md)
- [A parser without its prompt](a-parser-without-its-prompt.md)
- [A grammar with its own reasoning](a-grammar-with-its-own-reasoning.md)
- [Gemma calls that were whole](gemma-calls-that-were-whole.md)
- [A version that was not raised](a-version-that-was-not-raised.md)
- [A step of no streams](a-step-of-no-streams.md)
- [A timeout that others used up](a-timeout-that-others-used-up.md)
- [A value with no quotes](a-value-with-no-quotes.md)
- [A call that nobody would get](a-call-that-nobody-would-get.md)
- [A name that another hid](a-name-that-another-hid.md)
- [A string that was read as JSON](a-string-that-was-read-as-json.md)

These are from after 0e5492c2. An entry says so if its bug is still open.

- [A backup that was asked for once, and only where it should have been](a-backup-that-was-asked-for-once.md)
- [A cached log with no owner gave a resume a second ending](a-cached-log-with-no-owner.md)
- [A cancel failed those who shared its pass](a-cancel-failed-those-who-shared-its-pass.md)
- [A step of the clock freed a cancelled ID](a-clock-step-freed-a-cancelled-id.md)
- [A comment was a secret](a-comment-was-a-secret.md)
- [A continued response lost its calls from the prompt](a-continued-response-lost-its-calls.md)
- [A replica's copy never ended](a-copy-that-never-ended.md)
- [A dead decode took its prefill worker's pages out of use](a-dead-decode-took-its-prefill-with-it.md)
- [A call that was only drafted was delivered](a-drafted-call-was-delivered.md)
- [A draining gateway kept its HTTP/2 clients](a-draining-gateway-keeps-its-http2-clients.md)
- [A draining holder took its backups with it](a-draining-holder-took-its-backups-with-it.md)
- [A GOAWAY failed httpx's finished answers](a-goaway-fails-httpxs-finished-answers.md)
- [A grammar forbade a valid value, and the model wrote another](a-grammar-forbade-a-valid-value.md)
- [A late 200 lost its minute](a-late-200-lost-its-minute.md)
- [Two limits that ignored progress](a-limit-that-ignored-progress.md)
- [An ended answer's log expired before its ID did](a-log-that-expired-before-its-id.md)
- [A paused stream lost its log](a-paused-stream-lost-its-log.md)
- [A paused stream was barred as harmful](a-paused-stream-was-barred-as-harmful.md)
- [An admitted prompt failed behind another tenant's lost stream](a-prompt-failed-behind-a-lost-stream.md)
- [A request whose later choice is refused keeps its ID](a-refused-choice-keeps-its-id.md)
- [A refused retry let its ID expire](a-refused-retry-let-its-id-expire.md)
- [A tenant that was just removed lost its name in the usage log](a-removed-tenant-lost-its-name.md)
- [A replica with an old state voted](a-replica-with-an-old-state-voted.md)
- [A restarted decode hid that its streams were lost](a-restarted-decode-hid-a-lost-stream.md)
- [A resume failed after midnight](a-resume-after-midnight.md)
- [A resume that caught up aborted its gateway](a-resume-that-catches-up-aborts-its-gateway.md)
- [A running answer was treated as a new request](a-running-answer-was-treated-as-new.md)
- [A choice with the seed -1 could not be resumed](a-seed-of-minus-one.md)
- [A success broke its own pattern](a-success-broke-its-pattern.md)
- [A table was dropped though a majority was healthy](a-table-dropped-with-a-healthy-majority.md)
- [A usage log on standard output or a pipe lost lines](a-usage-log-that-is-not-a-file.md)
- [A version that still ran, in other rows of the grid](a-version-that-ran-in-other-rows.md)
- [A worker missed its vLLM's restart](a-worker-missed-its-vllms-restart.md)
- [An answer came as reasoning, or as nothing](an-answer-came-as-reasoning.md)
- [An answer expired while its client could not renew it](an-answer-expires-while-the-table-is-away.md)
- [An answer forgot how it began](an-answer-forgot-how-it-began.md)
- [An extreme penalty drew forbidden tokens](an-extreme-penalty-drew-forbidden-tokens.md)
- [Answers were billed and never sent](answers-billed-and-never-sent.md)
- [What the rule for the end of reasoning broke, or missed](calls-with-no-end-of-reasoning.md)
- [Answers succeeded though their grammar never began](a-grammar-that-never-began.md)
- [A pattern with no anchor cut its string short](a-pattern-with-no-anchor.md)
- [A pattern in JSON allowed no escape](a-pattern-that-allowed-no-escape.md)
- [Hidden reasoning with no tag came as content](hidden-reasoning-with-no-tag.md)
- [The gateway trusted a grammar that had not held the answer](a-grammar-that-was-trusted.md)
- [More valid values that a grammar forbade](more-values-that-a-grammar-forbade.md)
- [A budget for thinking wrote into the answer](a-budget-wrote-into-the-answer.md)
- [A paused vLLM barred innocent requests](a-paused-vllm-barred-innocent-requests.md)
- [The bill had other cached tokens than the answer](choices-were-billed-other-cached-tokens.md)
- [Log-probabilities let a client beat its limit of tokens](log-probabilities-beat-the-limit.md)
- [An idle last worker was busy for ever](an-idle-last-worker-was-busy.md)
- [Long streams that seemed to starve in an overload](long-streams-starve-in-an-overload.md)
- [What the outside check still finds](what-the-outside-check-still-finds.md)
- [`baton usage` was slow, brittle, and short after a kill](faults-of-the-usage-sum.md)
- [Fields that were silently ignored](fields-that-were-ignored.md)
- [Half a key in a new file, and comments that were keys](half-a-key-in-a-new-file.md)
- [HTTP/2 answers hung when they shared a small window](http2-answers-hang-on-a-shared-window.md)
- [Kept HTTP/2 connections used up a tenant's memory](kept-http2-connections-use-up-a-tenants-memory.md)
- [Logins that locked a fleet out of etcd](logins-that-locked-a-fleet-out-of-etcd.md)
- [Lost streams starved behind long ones that fitted nowhere](lost-streams-starved-behind-long-ones.md)
- [`baton up` hid that usage lines were lost](lost-usage-lines-and-status-0.md)
- [Retiring a gateway ended its namesake's lease](retire-ended-a-namesakes-lease.md)
- [Two stock clients failed](stock-clients-failed.md)
- [The load generator called streams on pace "unfinished"](streams-on-pace-were-called-unfinished.md)
- [Text after a call lost its log-probabilities](text-after-a-call-lost-its-logprobs.md)
- [The outside check had no engine that samples](the-check-had-no-engine-that-samples.md)
- [The judges had excuses that the promises do not](the-judges-had-excuses-that-the-promises-do-not.md)
- [The probes' judge crashed on a retry with no reply](the-probes-judge-crashed-on-a-retry-with-no-reply.md)
- [vllm-router doubles echoed log-probabilities](the-router-doubles-echoed-logprobs.md)
- [Two answers with one text](two-answers-with-one-text.md)
- [Two lists of replicas made two tables](two-lists-made-two-tables.md)
- [Valid calls got errors](valid-calls-got-errors.md)
- [What a check of the new bills found](what-a-check-of-the-new-bills-found.md)
- [What the connector alone shares](what-the-connector-alone-shares.md)
- [Whole answers counted against a limit too early](whole-answers-counted-too-early.md)
- [A bounded number loses its exponent](a-bounded-number-loses-its-exponent.md)
- [One worker's settings became its model's](one-workers-settings-became-its-models.md)
- [A mistyped model's name stayed](a-mistyped-models-name-stayed.md)
- [A gateway with `--ids` reversed](a-gateway-with-its-list-reversed.md)
- [Costly grammars slow a decode](costly-grammars-slow-a-decode.md)
- [`end-silent.sh` took its own pause for silence](end-silent-took-its-own-pause-for-silence.md)
- [An upgrade step that came too late](an-upgrade-step-that-came-too-late.md)
- [`baton status` missed a node that etcd had lost](status-missed-a-node-that-etcd-had-lost.md)
- [A gateway with another secret was retired](a-gateway-with-another-secret-was-retired.md)
- [Nodes that needed a name server](nodes-that-needed-a-name-server.md)
- [A chaos test that missed its aim](a-chaos-test-that-missed-its-aim.md)
- [A dead gateway's count was forgotten](a-dead-gateways-count-was-forgotten.md)
- [A drafted tag kept a turn from ending](a-drafted-tag-kept-a-turn-from-ending.md)
- [A joined chain lost its intermediate](a-joined-chain-lost-its-intermediate.md)
- [A large page never crossed a slow RDMA link](a-large-page-on-a-slow-rdma-link.md)
- [A late forecast refuses an idle tenant](a-late-forecast-refuses-an-idle-tenant.md)
- [A late pre-vote deposed a healthy leader](a-late-pre-vote-deposed-a-leader.md)
- [A late resume got a new name, and a second prompt on its bill](a-late-resume-got-a-new-name.md)
- [A late resume revived an abandoned first stream](a-late-resume-revived-a-first-stream.md)
- [A long batch prompt got interactive requests refused](a-long-batch-prompt-kept-its-deadline.md)
- [A new table outlasted every answer that waited for it](a-new-table-outlasted-every-answer.md)
- [A pattern cut a string at `<`](a-pattern-that-cut-a-string-at-a-less-than-sign.md)
- [A pause past the lease lost answers](a-pause-past-the-lease-loses-answers.md)
- [A paused stream kept its tenant's resumes out](a-paused-stream-kept-its-tenants-resumes-out.md)
- [A place in line makes no pages](a-place-in-line-makes-no-pages.md)
- [A proxy cannot tell a long answer from a dead gateway](a-proxy-cannot-tell-a-long-answer-from-a-dead-gateway.md)
- [A random key looked like a comment](a-random-key-looked-like-a-comment.md)
- [A resume beside a waiting duplicate was told that its answer was lost](a-resume-beside-a-waiting-duplicate.md)
- [A resume did not make good a first line that was lost](a-resume-did-not-make-good-a-lost-first-line.md)
- [A resume was refused for its tenant's limit](a-resume-was-refused-for-its-limit.md)
- [A replica that was rolled back behind a cut met the new rules](a-rollback-behind-a-cut-met-new-rules.md)
- [A sampled answer died with its zone, or had two endings](a-sampled-answer-died-with-its-zone.md)
- [A short cut lost unlisted workers for good](a-short-cut-lost-unlisted-workers.md)
- [A shorter list of replicas made two tables](a-shorter-list-made-two-tables.md)
- [With no table, a stream failed because its decode paused or filled](a-stream-that-left-home-with-no-table.md)
- [A stuck disk stopped `baton up` from restarting nodes](a-stuck-disk-stopped-restarts.md)
- [A swap that won against nobody](a-swap-that-won-against-nobody.md)
- [A backup under an old version](a-backup-under-an-old-version.md)
- [Grace that kept too much](grace-that-kept-too-much.md)
- [A record that outlasts its logs](a-record-that-outlasts-its-logs.md)
- [An answer that had been cancelled or replaced came back](an-ended-answer-came-back.md)
- [A dead gateway kept every answer past its minute](a-dead-gateway-kept-every-answer.md)
- [A rival that left no name gave an answer two endings](a-rival-that-left-no-name.md)
- [The last gateway to change its list met nobody](the-last-gateway-met-nobody.md)
- [A new table with the old rules lost answers](a-new-table-with-old-rules-lost-answers.md)
- [A drain took its IDs with it](a-drain-took-its-ids-with-it.md)
- [A request that had long been refused took an ID](a-late-open-took-an-id.md)
- [A rival that was on no roster](a-rival-that-was-on-no-roster.md)
- [A burst of cancels got 503, and a silent gateway's 503 came late](a-burst-of-cancels-and-the-wait-for-a-503.md)
- [A holder that nobody asked](a-holder-that-nobody-asked.md)
- [A cancel that missed later choices](a-cancel-that-missed-later-choices.md)
- [Changing the list of replicas gave one ID two samples](changing-the-list-gave-two-samples.md)
- [Retries that gave up first](retries-that-gave-up-first.md)
- [A move just as the table went](a-move-just-as-the-table-went.md)
- [Logs with one copy left](logs-with-one-copy-left.md)
- [Duplicates that were both refused](duplicates-that-were-both-refused.md)
- [Waits that other promises limit](waits-that-other-promises-limit.md)
- [A tenant's terms were copied into its requests](a-tenants-terms-were-copied.md)
- [A usage log held back a resume's status](a-usage-log-held-back-a-resumes-status.md)
- [A usage log on standard output failed under systemd](a-usage-log-on-a-socket.md)
- [A valid date got a 400](a-valid-date-that-got-a-400.md)
- [A vLLM that left its process group](a-vllm-that-left-its-process-group.md)
- [A waiting resume left its log behind](a-waiting-resume-left-its-log-behind.md)
- [Advice that `baton retire` refused](advice-that-retire-refused.md)
- [An ID outlives its minute](an-id-outlives-its-minute.md)
- [An idle worker admitted a prompt that it must fail](an-idle-worker-admitted-what-it-must-fail.md)
- [An old cancel ends a new request](an-old-cancel-ends-a-new-request.md)
- [An old kernel gives no proof of a dead NIC](an-old-kernel-gives-no-proof.md)
- [An RDMA worker kept a stale address](an-rdma-worker-kept-a-stale-address.md)
- [A cancel was dropped if its sender did not wait](a-cancel-whose-sender-did-not-wait.md)
- [A refusal was lost behind its upload, and other faults of HTTP](small-faults-of-http.md)
- [Trailers took a gateway past its limit of memory](trailers-passed-the-limit-of-memory.md)
- [An upload with no key held up a drain](an-upload-with-no-key-held-a-drain.md)
- [A new cancel was taken for an old one](a-new-cancel-was-taken-for-an-old-one.md)
- [An upload missed its cancel](an-upload-missed-its-cancel.md)
- [An upload with no ID was told to send no ID](an-upload-with-no-id-needed-the-table.md)
- [Answers were billed while they waited for an HTTP/2 window](answers-billed-behind-an-http2-window.md)
- [A slow reader's last tokens were not billed](a-receipt-that-came-out-of-turn.md)
- [Backups that went while their IDs were known](backups-that-went-within-their-minute.md)
- [Cancels and resumes waited behind new requests](cancels-waited-behind-new-requests.md)
- [The choices of a whole answer counted one by one](choices-counted-one-by-one.md)
- [A request got `conflict` with one that was refused](conflict-with-a-request-that-was-refused.md)
- [Duplicates fight over a later choice](duplicates-fight-over-a-later-choice.md)
- [Each drain trusted the other's copy](each-drain-trusted-the-others-copy.md)
- [`end-silent.sh` misread curl's errors](end-silent-misread-curls-errors.md)
- [Long prompts filled the queue to their deadlines](long-prompts-filled-the-queue-to-their-deadlines.md)
- [Lost packets to the leader caused 503s, and a lost table a late one](lost-packets-to-the-leader-caused-503s.md)
- [One line between the stages, for workers that differ](one-line-for-workers-that-differ.md)
- [The last worker served nothing](the-last-worker-served-nothing.md)
- [Pages crossed between small zones](pages-crossed-small-zones.md)
- [A worker turned to decode in the middle of a long prompt](a-worker-turned-to-decode-in-a-long-prompt.md)
- [A redrawn grid looked like a gateway's death](a-redrawn-grid-looked-like-a-death.md)
- [A stray worker answered during a pause](a-stray-worker-answered-during-a-pause.md)
- [The last worker lost a stream that it had paused](the-last-worker-lost-a-stream-that-it-paused.md)
- [An empty pool starved a long prompt](an-empty-pool-starved-a-long-prompt.md)
- [A worker's own dial hides a firewall](a-workers-own-dial-hides-a-firewall.md)
- [The last worker needed room for two copies](the-last-worker-needed-room-for-two-copies.md)
- [Too many workers counted as the last](which-worker-is-the-last.md)
- [Floods that no limit counted made every cancel late](floods-that-no-limit-counted.md)
- [Late cancels that stay, and why](late-cancels-that-stay.md)
- [A tenant's flood for one model got it refused by another](one-models-flood-refused-another.md)
- [Panics and bounds from a review](panics-and-bounds-from-a-review.md)
- [Proxies that forgot which gateways were silent, or filled up](proxies-that-forgot-or-filled.md)
- [Refusals that never reached the table let an ID expire](refusals-that-never-reached-the-table.md)
- [Refused retries kept the ID, and not the log](refused-retries-kept-the-id-and-not-the-log.md)
- [Batch work slowed streams, which then left no time for bursts](slowed-streams-took-the-time-for-bursts.md)
- [Speculation on CPU drew junk](speculation-on-cpu-drew-junk.md)
- [The tests of the bills were never seen to fail](the-bills-tests-were-never-seen-to-fail.md)
- [The limit and the bill are two counts](the-limit-and-the-bill-are-two-counts.md)
- [One count for the bill and the limit](one-count-for-the-bill-and-the-limit.md)
- [A retry under the answer's `id` was billed twice](a-retry-under-the-answers-id-was-billed-twice.md)
- [Pings on ever new connections made cancels late](pings-on-new-connections-made-cancels-late.md)
- [Half a key after a restart](half-a-key-after-a-restart.md)
- [curl hung after an early refusal over HTTP/2](curl-hung-after-an-early-refusal.md)
- [A tenant's uploads for one model kept out its requests for another](uploads-for-one-model-kept-out-another.md)
- [Limits of tokens loaded the ID table's leader](token-limits-loaded-the-leader.md)
- [Votes split again and again](votes-split-again-and-again.md)
- [A deadline that waited with its request](a-deadline-that-waited-with-its-request.md)
- [The tickets of a gateway that lost power](the-tickets-of-a-gateway-that-lost-power.md)
- [Dead replicas that looked like a table](dead-replicas-that-looked-like-a-table.md)
- [A rival that was back, and not yet listed](a-rival-that-was-back-and-not-yet-listed.md)
- [A backup that was dropped for two resets](a-backup-dropped-for-two-resets.md)
- [A resume that started with no token](a-resume-that-started-with-no-token.md)
- [A stream gave up on a worker that was restarting](a-stream-gave-up-on-a-restart.md)
- [A late resume was billed as another answer](a-late-resume-joined-another-answer.md)
- [A dead connection superseded its own resume](a-dead-connection-superseded-its-resume.md)
- [An abandoned connection superseded its retry](an-abandoned-connection-superseded-its-retry.md)
- [An outage after a short term was not counted](an-outage-after-a-short-term-was-not-counted.md)
- [An upgrade lost the last copy of a sampled answer](an-upgrade-lost-the-last-copy.md)
- [Faults that were admitted, with no row](faults-that-had-no-row.md)
- [A client that waited at a gateway with no lease](a-client-at-a-gateway-with-no-lease.md)
- [A request that was refused at its first commit kept its ID](a-request-refused-at-its-first-commit-kept-its-id.md)
- [A decode that had been paused was slow to drain](a-paused-decode-drained-slowly.md)
- [What fresh seeds still find](what-fresh-seeds-still-find.md)
- [A pause that counted as a lost gateway](a-pause-that-counted-as-a-lost-gateway.md)
- [A gateway flooded its decode with echoes](echoes-that-asked-for-echoes.md)
- [Long prompts ignored weights](long-prompts-ignored-weights.md)
- [A gateway that reached one replica showed no trouble](a-gateway-that-reached-one-replica.md)
- [A slow look-up was taken for a silent etcd](a-slow-look-up-of-etcd.md)
- [A prompt that nobody had sent was billed as cached](a-prompt-that-nobody-had-sent-billed-as-cached.md)
- [An answer with state was drawn again](an-answer-with-state-was-drawn-again.md)
- [A page was sealed before its step was known to have succeeded](a-page-sealed-before-its-step-succeeded.md)
- [Half a key was valid at a start](half-a-key-at-a-start.md)
- [A slow copy was taken for a hung engine](a-slow-copy-was-taken-for-a-hang.md)
- [Pools took more than their machine had](pools-took-more-than-their-machine.md)
- [The metrics vanished with two API servers](metrics-vanished-with-two-api-servers.md)
- [A decode walked every stream for each token](a-decode-walked-every-stream-for-each-token.md)
- [Grammars bent valid answers](a-grammar-bent-valid-answers.md)
- [A budget for thinking counted from a quoted tag, or not at all](a-budget-counted-from-a-quoted-tag.md)
- [The gateway's check passed invalid values, and failed valid ones](gaps-in-the-check-of-a-schema.md)
- [The schema check skipped large patterns, and failed valid trees, enums and numbers](schema-check-skipped-large-patterns.md)
- [`stop` cut an answer that then broke its `regex`, with 200](stop-cut-a-constrained-answer.md)
- [A long valid answer that `stop` cut got `invalid_answer`](a-long-cut-answer-ran-out-of-time.md)
- [The check of a cut answer held a render, and could kill every renderer](a-check-was-sent-to-every-renderer.md)
- [A string with a pattern, or one of Kimi K3's with a length, was changed at a tag](patterns-and-kimis-lengths-changed-strings.md)
- [A client's own structural tag could pass for one that the gateway checks](a-client-could-mark-its-tag-as-checked.md)
- [Tenants waited in each other's queues for parsers, listeners and renders](tenants-waited-in-each-others-queues.md)
- [A grammar cut an XML call's value at a closing tag](grammar-cut-a-value-at-a-closing-tag.md)
- [A required property that came early took an earlier one's name](a-value-under-an-earlier-name.md)
- [Constraints that were accepted, and then failed or never ended](constraints-that-failed-after-admission.md)
- [A token of `stop_token_ids` that a grammar had needed never stopped its answer again](a-needed-stop-token-never-stopped-again.md)
- [A lookahead in a tool's schema broke valid calls, or got a 400 where that tool could not be called](an-unreadable-rule-broke-a-call-that-was-not-strict.md)
- [Half of Gemma 4's reasoning tag freed an answer from its grammar](half-a-reasoning-tag-freed-an-answer-from-its-grammar.md)
- [`response_format` masked a forced call of Gemma 4's](a-response-format-masked-a-forced-call.md)
- [A GLM call with a nullable string never ended](glm-call-with-a-nullable-string-never-ended.md)
- [Mistral's JSON was taken for reasoning, and never ended](a-format-was-taken-for-tagged-reasoning.md)
- [A valid strict XML call was read with a wrong type, and got `invalid_answer`](strict-xml-arguments-had-the-wrong-type.md)
- [A restored replica that voted](a-restored-replica-that-voted.md)
- [One sick gateway took every request](one-sick-gateway-took-every-request.md)
- [The losses that went when the table got a disk](losses-that-went-with-the-disk.md)
- [Two followers raced for a stream again and again](followers-that-raced-for-ever.md)
- [Opens that waited for a slow table](opens-that-waited-for-a-slow-table.md)
- [One body's expired answer ended another body's request](an-expired-answer-ended-another-body.md)
- [A link that breaks refuses requests at once](a-link-that-breaks-refuses-at-once.md)
- [A table was opened under another secret](a-table-opened-under-another-secret.md)
- [Restarts kept old answers on the disks](restarts-kept-old-answers-on-disk.md)
- [A splice after two disks of five were trusted](a-splice-after-trusting-two-disks.md)
- [The oldest log filled the disks](the-oldest-log-filled-the-disks.md)
- [Rules that no grammar held](rules-that-no-grammar-held.md)
- [A heartbeat on a half-open link](a-heartbeat-on-a-half-open-link.md)
- [A flood on two cores refuses bystanders](a-flood-on-two-cores-refuses-bystanders.md)
- [A backlog filled a small disk](a-backlog-filled-a-small-disk.md)
- [A refused body that was sent again took its ID](a-refused-body-that-was-sent-again.md)
- [A killed `baton up` left a directory in /dev/shm](a-killed-up-left-a-directory.md)
- [A reader that is a minute behind its socket](a-reader-behind-its-socket.md)
- [One unescaped quote ended an agent's run](a-broken-call-ended-the-run.md)
- [An answer with no `max_tokens` stopped at 4,096 tokens](no-max-tokens-stopped-at-4096.md)
- [An early pull began again when its prompt was done](an-early-pull-that-began-again.md)
- [A prompt of one token ended two engines](a-prompt-of-one-token-ended-two-engines.md)
- [A kept `stop` ended a gateway](a-kept-stop-ended-a-gateway.md)
- [An early property took a later one's name](an-early-property-took-a-later-ones-name.md)
- [A broken call had arguments that parsed](a-broken-call-that-parsed.md)
- [A list of elements lost its names](a-list-of-elements-lost-its-names.md)
- [Valid Python was a broken call](valid-python-was-a-broken-call.md)
- [A gateway was ready before it was in service](a-gateway-was-ready-before-it-was-in-service.md)
- [An expected failure that passed on a fast machine](an-expected-failure-that-passed-on-a-fast-machine.md)
- [A budget that gpt-oss ignored](a-budget-that-gpt-oss-ignored.md)
- [A moved block kept an earlier request's bytes](a-moved-block-kept-earlier-bytes.md)
- [A starved gateway let an old cancel end a reused ID](a-starved-gateway-let-an-old-cancel-end-a-reused-id.md)
- [Commits were timed from the one before](commits-were-timed-from-the-one-before.md)
- [A new leader left its followers behind](a-new-leader-left-its-followers-behind.md)
- [A resume had no reservation](a-resume-had-no-reservation.md)
- [Links that flap put off a refusal](links-that-flap-put-off-a-refusal.md)
- [A first token before its pass](a-first-token-before-its-pass.md)
- [The base model got another request's adapter](the-base-model-got-another-requests-adapter.md)
- [A preempted stream with an image ended its vLLM](a-preempted-stream-with-an-image-ended-its-vllm.md)
- [Prefill chunks shrank to one block](prefill-chunks-shrank-to-one-block.md)
- [A link that was never welcomed](a-link-that-was-never-welcomed.md)
- [A voter split the next election](a-voter-split-the-next-election.md)
- [A slow open missed its cancel](a-slow-open-missed-its-cancel.md)
- [Pages that were owed twice](pages-that-were-owed-twice.md)
- [A queue that passed for a transfer](a-queue-that-passed-for-a-transfer.md)
- [An old outcome hid a cancel](an-old-outcome-hid-a-cancel.md)
- [A worker between two models](a-worker-between-two-models.md)
- [One decode kept every conversation](one-decode-kept-every-conversation.md)
- [A lost stream's resume got `busy`](a-lost-streams-resume-got-busy.md)
- [Rows that shift in an upgrade](rows-that-shift-in-an-upgrade.md)
- [A drain froze a worker whose host memory was full](a-drain-froze-its-worker.md)
- [A successor evicted the newest conversations first](a-successor-evicted-the-newest-first.md)
- [A gateway's restart cut a hand-over short](a-gateways-restart-cut-a-hand-over-short.md)
- [A hand-over broke a seal that nobody had touched](a-hand-over-broke-a-seal.md)
- [In a grid, caches went to old workers](caches-went-to-old-workers-in-a-grid.md)
- [A stream with a short prompt could not migrate](a-stream-with-a-short-prompt-could-not-migrate.md)
- [Gateway: a resume got `busy` or `unavailable`](gateway-resume-got-busy-or-unavailable.md)
- [ID table: a burst of resumes made a gateway lose a healthy table](id-table-burst-of-resumes-lost-a-healthy-table.md)
- [Gateway: its own pause gave uploads a 400](gateway-pause-gave-uploads-a-400.md)
- [Router: a stream that only one pool could hold failed when that worker restarted](router-stream-that-fits-one-pool-failed.md), which is open
- [Gateway: one that starts beside a shard's leader alone gets no lease](gateway-that-starts-beside-the-leader-alone-has-no-lease.md), which is open
- [Flipped bits refuse about as many requests as their test allows](flipped-bits-refuse-too-many.md)
- [A request that was paused for memory delivered uncommitted tokens](paused-request-delivers-uncommitted-tokens.md)
- [vLLM worker: every failure in an engine was called a broken transfer](engine-failures-were-called-broken-transfers.md)
- [ID table: a disk that returned after `baton ids trust` split, erased or stopped it](id-table-split-by-a-disk-that-returned-after-trust.md)
- [Gateway: one reused IP of `--ids` ended every lease ("a replica ... is in shard")](gateways-exit-when-one-replica-address-is-reused.md)
- [Tool calls: Anthropic's SDK and LangChain ran half of a broken call](sdks-ran-half-of-a-broken-call.md)
- [Connector: one request ended a vLLM, in five ways](one-request-ended-a-vllm-in-five-ways.md)
- [LoRA: an adapter whose files changed while a request waited ended its vLLM](an-adapter-that-changed-on-disk-ended-its-vllm.md)
- [Connector: its GPU memory was not set aside, and three more leads about GPUs](connector-gpu-memory-was-not-set-aside.md)
- [Connector: the queue of tokens for vLLM's metrics had no bound](vllm-metrics-queue-had-no-bound.md)
- [Sidecar: its four aborts on its connector's messages cannot be reached by a request](sidecar-aborts-on-its-connectors-messages.md)
- [Parser: gpt-oss's calls came as raw markup, and rare literals broke their calls](stray-headers-and-rare-literals.md)
- [ID table: restored from backups, or with three logs cut short, it served cancelled IDs in silence](id-table-restored-from-backups-served-cancelled-ids.md)
- [ID table disk: a torn sector shortened the log, a bad one gave SIGBUS, and a shared volume was counted twice](id-table-disk-torn-and-unreadable-sectors.md)
- [ID table: a replica panicked on a wrong Raft message, or an entry that it could not apply](id-table-replica-panics-on-raft-message-or-entry.md)
- [A body's choices came from two sets of weights, or were billed twice or in the wrong class](choices-of-one-body-began-separately.md)
- [Gateway: duplicates of a list of prompts got a false 503, "The model has changed"](duplicates-of-a-list-were-sent-back-to-the-losing-model.md)
- [A replay had today's prompt, parsers, model name, tier or limit, and could abort its gateway](replay-used-todays-settings.md)
- [A list of prompts that was only refused was billed, and used up its tenant's limit](refused-list-of-prompts-was-billed.md)
- [A refused body erased its ID's kept answer, which then got `expired`](refused-body-erased-a-kept-answer.md)
- [A finished answer got `model_not_found` once its adapter was unloaded](kept-answer-got-404-without-its-adapter.md)
- [ID table: its rules fell to 1 after a restart beside a lost replica](id-table-rules-fell-to-1-after-a-restart.md)
- [ID table: replicas of two releases disagreed after a setback, and a retry got a second text](id-table-releases-disagreed-after-a-setback.md)
- [ID table: an empty replica of 0.2.0 aborted with `UnknownRules(4)`](id-table-rolled-back-replica-aborted.md)
- [ID table: a second shard that had gone back was never shown it](id-table-second-shard-was-never-shown-its-setback.md)
- [ID table: a backup from before the upgrade took no waits after `baton ids trust`](id-table-old-backup-took-no-waits-after-a-trust.md)
- [ID table: a request that took over an ID got 503 if a replica was rolled back](id-table-rollback-failed-a-request-that-took-over-an-id.md)
- [Parser: a stop token in reasoning delivered a drafted call, and showed hidden reasoning](a-stop-token-delivered-a-draft.md)
- [Responses: `allowed_tools` let a namesake in a namespace be called](allowed-tools-allowed-a-namesake.md)
- [Messages and Responses: a later system message was dropped, or got 400](a-later-system-message-was-dropped.md)
- [Parser: quoted markup was taken for real, and a cut call came as raw markup](quoted-markup-was-taken-for-real.md)
- [vLLM worker: a request that stopped vLLM for over 10 s froze each one twice](a-request-froze-each-vllm-twice.md)
- [Equal tenants preempted each other in a chain](equal-tenants-preempt-each-other.md)
- [A rolling update of weights lost streams](rolling-update-of-weights-loses-streams.md)
- [ID table: a retry of scored prompts got `unavailable` for good, and its reply broke the link](id-table-read-of-scored-prompts-outgrew-its-frame.md)
- [Gateway: answers with log-probabilities grew past `--memory-mib`](gateway-logprobs-grew-past-its-memory-limit.md)
- [Usage log: a killed gateway's delivered tokens were never billed, in four ways](usage-log-lost-a-killed-gateways-bills.md)
- [Engine link and renderers: a process with no secret was taken for a vLLM](stranger-taken-for-a-vllm.md)
- [`baton keep`: a detached vLLM outlived a worker and a keeper that were killed together](a-detached-vllm-outlived-worker-and-keeper.md)
- [Renderer: one tenant's large images filled its memory, and got other tenants `busy`](one-tenants-images-filled-a-renderer.md)
- [API keys: a title row was a valid key, and with no keys a tenant's name got its answers](a-title-row-was-an-api-key.md)
- [HAProxy shut an address out after one burst](proxies-shut-an-address-out.md)
- [HTTP/2: a drain cut off a Node client that was behind](http2-drain-cuts-off-a-node-client.md)
- [Gateways disagree on roles after a burst](gateways-disagree-on-roles-after-a-burst.md)
- [Gateways that drained, or were idle, stranded their workers](gateways-that-drained-stranded-their-workers.md)
- [Usage log: an idle gateway kept a removed file open, so its disk stayed full](usage-log-idle-gateway-kept-a-full-disk-full.md)
- [Secrets, certificates and keys: three open bugs in reloading files](what-a-check-of-the-operators-tools-found.md)
- [Streams that waited for room shut out tenants under their share](waiting-streams-shut-out-modest-tenants.md)
- [The test of a prefill's slow copy needed a slow machine](slow-copy-test-needed-a-slow-machine.md)
- [The load generator miscounted, and balanced as no balancer does](the-load-generators-count-and-balancer.md)
- [Cancels: 503 from a leader that is 15 ms away](a-cancel-waited-for-three-commits.md)
- [Cancels: a request outlived its cancel's 200 by a second](a-request-outlived-its-cancel-on-slow-links.md)
- [Five more ways in which a gateway refused a resume](five-more-refusals-of-a-resume.md)
- [A healthy gateway stepped aside](a-healthy-gateway-stepped-aside.md)
- [A gateway's restart turned a quiet fleet to prefill](a-gateways-restart-released-idle-workers.md)
- [A gateway that exported traces crashed](a-gateway-that-exported-traces-crashed.md)
- [What the simulator found in the work on speed](what-the-simulator-found-in-the-work-on-speed.md)
