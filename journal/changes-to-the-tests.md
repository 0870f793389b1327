# Changes to the tests

## Rounds 1 and 2

A test that was changed after it had failed was given an independent check.
[The journal](overload.md) has the story of overload's.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `old-incarnation` is aimed better | Yes. It hit nothing, as the old writes died with their connection. | Not at first. Since b474bf7 only writes refused *for their incarnation* count. |
| Overload lasts 180 s, and not 60 (d9d469a) | Yes. A 30 s surge ends before prefill's cache is full. | Not at first. Since b474bf7 memory is judged role by role, and goodput against the run's own best, or 240 a second if that is more. |
| Those two tightenings (b474bf7) | Yes, too lenient. | Stricter in every respect. Judged in total, `overload-3x`'s memory would pass above. |
| The best 10 s are looked for only after the surge's first 30 s, and not 10 s (06017a6) | Yes. The simulator, where no processor is ever short, fails the old test too: its worst 10 s are 65% and 67% of its best, as an empty batch takes in 350 requests a second. | Not quite. From 20 s on, the simulator has 85% and 85%, and from 15 s on, 78%. So only 20 s are now left out (d55366a). The worst 10 s have always been looked for in the whole surge. |
| Only 20 s are left out (d55366a) | Yes, too lenient: 30 s is more than the batch takes to fill. | An independent check found it stricter at the scenario's own length, and got the simulator's figures again, but for 79% in place of 78% on seed 2. With a `--duration` under 120 s it leaves out more than before, though never over 20 s. |
| The surge is sent from four threads (15361cd) | Yes. It timed its own queue. | Yes: the same requests at the same times, and the same limits. |
| A NIC may be replaced only once for each kill or freeze of it | Yes, too lenient: a NIC that was killed from outside during `bad-network` passed. | Stricter: it only adds a verdict (6c8472f). It is judged only in timed runs, as a stalled machine also has a NIC replaced. |
| A cancel's status must be 200, 429 or 503, or P2 counts it as late. In timed runs of chaos, a 503 or a broken connection needs a gateway that was down, then or in the last second | Yes, too lenient: a cancel that got a quick 500 and was ignored passed. | Stricter: every cancel that was timed still is (0f49707). As before, a 429 is allowed even for a request that is open, and `bench` allows any 503. |
| Any connection that is still open at the end has hung | Yes, too lenient: a duplicate that finished hid it. | Stricter: whatever counted as hung still does (dad1861). |
| Any connection that fails is a failure, unless it broke and was resumed | Yes, too lenient: another that finished or got busy hid it. | Stricter: whatever counted as failed still does (cde3126). `bench` still gives each request one fate. |
| "No leak" needs samples in every third, and "quick reuse" needs a reuse | Yes, too lenient: both held with nothing observed. | Stricter, with the same limits (d25c991). |
| "Flat memory" in a surge needs samples of every role in the last third | Yes, too lenient: it held with nothing observed. | Stricter, with the same limits (5ce4f73). |
| Withdrawn (09ea641): the soak's "no leak" leaves out a gateway's samples for 90 s after another is killed (9f0a6ba) | Yes: see the next row. | **No**, though it was for a steady leak. Nothing bounded a gateway in those 90 s, a takeover could last to the end of the run, and a leak that takeovers cause had to be up to 1.6 times as large to fail. |
| The soak repeats each kill of a gateway in its middle third in the last, and the other way round (c491821) | Yes. It failed on seed 41 (memory +18%, files +20%) and would have on 1559126310 (files +11%), whose kills fall mostly in the last third, where the survivor serves the dead one's clients. That passes: on seed 41 the live heap came back, though resident memory was still 15% up at the end. After one kill in a run of 300 s, files rose to 1,170 and were back at the usual 900 in two minutes. | **For leaks, yes, but not in every respect.** The judge, its limits and every old blow are the same. In a model of a flat 21.6 MiB on three seeds' kills, the least steady leak that fails is unchanged, and the least for each kill falls from 0.8–2.7 MiB to 0.6–0.8. But both thirds now pay for takeovers, so they no longer use up part of the 10%, which is also of a larger mean, and nothing bounds what a takeover costs if it is given back. A single step at the first takeover must be 7.9 MiB to fail on seed 41, and not 3.3. So read the means too. |
| The simulator excuses a failed cancel only if a gateway could not be told | Yes, too lenient: a fault at a decode node excused it. | Stricter: each excuse is part of an old one (922d34b). |
| The simulator times each quarantined page from the healing | Yes, too lenient: it began only once the last request was due. | Stricter: it takes the longer of the old time and the new (6aa8f49). |
| `pause` is judged on P5, and every request must have a first token or a refusal within 5 s. One that meets the hold may get `unavailable` before its first token | Yes, too lenient: it let requests wait for the whole 10 s. | Stricter on time. On failures it allows that one refusal, which P5 asks for and the old test forbade. Its traffic, timing and seeds are the same. |
| A fault of every NIC reaches prefill nodes' too, and their quarantines and lost NICs are judged | No, but they had no NIC. | Stricter: it only adds nodes. |
| P5 times a retry's first token too, in chaos and in the audit. The simulator wants a cause for each `busy` and for each missed cancel: `may_be_strangers` is gone. Its quarantines are every worker's | Yes, too lenient. | Stricter: they only add checks or remove excuses. |
| One failed check is healed. The interleavings, `a_byte_changed_from_outside…`, `without_the_fence_the_seals…`, the sabotaged demo and the audit's `sabotage-no-fence` no longer expect `integrity` for it | Obsolete: P1 allows a right answer. | Yes, but for that error. Each needs a failed seal and no wrong token. `a_second_failed_check…` and the audit's `tamper` need the error. |
| `bit-flips` allows `unavailable`, a cancel's 503 while gateways' links are flipped, and `integrity` and two failed seals for each flip of a page | It is new. No other scenario has these allowances. | Not at first: it missed a seal that failed too early and was healed, and did not bound `unavailable`. It now reads the workers' counters too, and allows `unavailable` for 1% of requests. |
| The simulator's seeds that flip bits allow `integrity` and two failed seals for each flip of a page. Under drain they do not assert who owns a page | They are new. Drain checks no address, so a flip can misdirect a write. | Yes for the old seeds, which flip nothing. In the new ones the asserts are off for the whole run, and only seals and tokens are judged. |
| `bad-network` also sends requests that end early, at load 0.2 (b4656dc) | Yes. In a run of 4 s no cancel met a write, so "fault hit" failed. | Yes: the old traffic, faults and limits, and more races. |
| Withdrawn: with elastic roles `pool-full` sends requests that end early at load 3, and not 2 (12d2f77) | No. "Quick reuse" failed because bb55e99 had narrowed its metric to the time from a quarantine's end to the next ticket. It runs from any free to any take again. A page that stays cached is not free, and a free and a take in one event cancel out. | **It was not**, as more load makes "quick reuse" and "pools full" easier. The load and the limit are the old ones again. The median is not quite the old one: it leaves out pages that go to the cache, and takes in prefill nodes' pools. On seed 11, on a busy machine, the median was at most 5 ms with elastic roles, and at most 10 ms, which is the limit, with fixed ones. |
| `decode-drain` drains the worker with the most streams if its victim has none, and counts streams in place of live pages (12d2f77) | Yes. It once drained a worker that was prefilling, and moved nothing. | Not at first: "no crash" excused the victim's restart, whichever worker was drained. It now excuses only that worker's, and the proof of a hit is stricter. |
| On `instant`, an attack's bystander ends longer answers sooner (9322bc5). Idle and half-open connections come from four addresses (26f609f) | Yes. They were new. An answer could end before its cancel, and one address is slow to find so many ports. | Yes, with the same limits. |
| "Every page is back" counts free and cached pages. Prefill's `pinned` is `live`, and its NIC is counted among the ports and processes | Obsolete: every worker has one pool, a cache and a NIC. | Yes: no page may be receiving, live or quarantined. |
| `an_idle_gateway_notices…` has `--roles fixed` | Obsolete: with elastic roles another worker stands in. | Yes: it is the same test, and a new one has elastic roles. |
| An adopted stream fails as `Adopted`, and a parked log is kept for a minute. `nonsense.rs` speaks the new protocol. Two fleets that share event ids share a secret. `stop` is refused only when it is bad | Obsolete. | Yes: as exact as before, and the minute is stricter. |
| In `security.rs` the write that has the secret is encrypted | Obsolete: pages are encrypted. | Not at first: the stranger's write was plain, so the secret was not all that it lacked. The encrypted write is now also tried with a wrong secret, and must be refused at the handshake. |
| The audit's forger speaks Noise, forges unencrypted pages, and stops when its fault ends (8c95b03). What a stranger may hear is sized for the new handshake | Yes. It went on spoiling pages while the fleet had to be healed. The rest was obsolete. | Yes, with the same forgeries. No forgery is tried on an encrypted link. |
| The audit's `silent_gateway` wants 200, and not 503 | Obsolete: two homes now vouch for a silent gateway. | Stricter, with the same 200 ms. |
| [The second audit's other changes](the-second-audit.md#changes-to-the-checks): `saturated`, `bad-links`, `keyless`, `rules` and the model's time | Yes, as it says. | Not at first for the model's time of a request that is sent by hand, which counted from before it was sent. It now counts from the write of its last bytes. |
| The simulator excuses a request that is sent after its cancel only if the gateway that took the cancel has died since, and so has another, unless no other was running. A restart of the gateway that the request reaches is no longer an excuse | Yes. It assumed that every gateway remembers a cancel. At 33a263e `baton sim --seed 2000010569` broke P2 when both that remembered one had died, which [the API](../docs/api.md) allows. | **Not in every respect.** It is stricter for one death, which excuses nothing while another gateway runs. But two deaths now excuse a request at any gateway, even at a third that lived and should remember, and the judge does not know whether the second had remembered the cancel. 10,000 seeds from 0 and 10,000 from 2000005000 pass. |

The simulator's figures are from `baton sim --load 3 --duration 100 --warmup 1 --drain 100 --json`, with seeds 1 and 2.

An independent check read the changes since a686986, up to 44a712d, and ran nothing. The repairs that it led to, in `pool-full`,
`decode-drain`, `bit-flips`, `security.rs`, the storm with no fence, the model's time and the simulator's forgotten cancels, came after it.
Another independent check read those, up to d4efe12, against what they replace and against a686986. The rows above have what it found.

## Round 3

Three independent checks read the changes from `e54d9a3` to `514a7e0`. The last column is their verdict.

| Change | Why | As strict? |
|---|---|---|
| The bad day gets a script and a control (11118cb, 2ce4066) | Two parts could not tell Baton's delay from their own | **Not at first.** The slowed gateways had 2.5 cores, against about 2.0 before, and a whole fault could be void and still pass. 9667eca mended both |
| The control voids a second only for the machine whose echo was late (defce1d) | One slow echo voided a client's timings at every machine | Yes: it sets aside a subset of what it did. But one machine in 20 or more can be void throughout and stay under 5%, so read the slow machine's own report |
| The simulator excuses `superseded` beside another connection (d686f18) | A stream that was taken over had hung | **No**: it also excused a client's only live connection. Tightened, it failed seed 601121. The system was mended (cb58e91), and the excuse removed (ed3c507) |
| The simulator fails a pause of 2 s with no cause (d686f18). `overload-3x` allows none over 500 ms (8c75dea). The registry's model check excuses less (9a50788) | Too lenient | Stricter |
| `stages` checks each attempt, and not each request (f21f584) | A later attempt may now use any two machines | Yes |
| A starting gateway has two round trips longer to be introduced, behind a link with a delay (bf36950) | The new slow-link seeds failed 1 in 60 on the judge's assumption of a fast link | No older seed is judged differently |
| A chaos test's three fleets run one after another (ce80da7) | [Four cores](tests-on-four-cores.md) | Less contention, with the same seeds, sizes and limits |
| A stalled move is called off, and not adopted back (d3362fe) | That path is gone | Stricter |
| A heavy hitter's streams are slowed, and not paused (d96718b) | The promise changed | Stricter: a token in any 7 steps |
| `stalled-moves` proves its hit by late writes and moved streams (c8c1496) | It had failed under drain, which refuses no write in a short hold | Yes. Its limits, workload and seed are the same |
| The throttling relay finds its dialler with one query (6bd0df8) | `slow-links` missed its fault in 2 of 150 short runs | Yes. No limit, load or seed changed |
| 21 unit tests of the scheduler and the door, and two tests of the links' thread, went with them (d379248, f99f3e4) | [A plainer gateway](a-plainer-gateway.md) | **They were not listed at first.** The unchanged attacks and the audit's parts stand in for them, and passed. A cancel behind its tenant's new connections has no unit test |
| Slow start's assertions went with it (3544e6c). The NIC's acknowledgements are read in tests (577bb44) | [The window](links-are-a-resource.md) replaced it | The check asked for a test of the window. 5e8827e also removed a unit test of `delivery.rs`, and the check did not look for its replacement |
| Tests keep the drain's old times, as settings (200cd92) | The defaults changed | Yes. But no chaos scenario runs the new defaults |
| The forger reads the handshake's new identity (132b125) | The wire changed | Yes |
| Four tests of vLLM behind the gateway were loosened (30b3773): a silent retry, either of two trials, one stream for two, and 120 s for 20 | None had failed. It was for fear of a busy machine | **No, and it was not listed.** d45750e put all four back. A run with over 5% void is now skipped after its other assertions, which means unproven |
| vLLM's tests add a crowded pause, pause twice, and wait for more answers (f1c3942, 2f3e0ec) | With the checks off they saw too few wrong texts | They only add load |
| A pause is filed 50 ms after its last token, and a row's share of good requests is by cause (f576cb0, a4250b7) | Pauses were charged to the wrong fault | No verdict changes, but rows do not compare exactly with older tables |
| The lab's and the simulator's files moved (24ead39, 6ab455c, a6f19d0, 475e324) | Layout | Yes: no limit, seed or assertion differs, and 200 seeds kept their fingerprints |
| The audit's new part `unnamed` excuses a cancel at a frozen gateway (d4f33ae) | Its first run failed on 19 late cancels. 18 went to a frozen gateway, which P2 does not bind, and the checker itself had stalled for the other | No older test is weakened. But it excuses that gateway until the stream ends, and not until its 200, which should be narrowed |
| vLLM's two judges ask the plain vLLM through one function, and its two loads share their threads' harness | Each was written twice | Yes: no assertion, limit, timing or workload differs |
| The simulator's tests share one memory and one worker, attacks are listed once, and the live page's test uses `admin`'s client (3ec3ca2, 2676474, d2fd900) | [Each was written twice](modules-in-layers.md#one-harness-one-client-one-judge) | No assertion, limit, timing, workload or seed differs. An independent check confirmed it |
| `gateway-starved` and `rated-load-2x` judge the very run in which they find the rated load (0d8eb58) | [The same rate cost 65 to 86% of a core](finding-the-rated-load.md), so three runs of eight proved nothing | Yes. The judge, faults, traffic and seeds are the same. A run now begins at 65 to 74% busy, where 58.5% was enough |

### The last changes

An independent check read every change to a test from `666dc1b` to `28a413f`.

| Change | As strict? |
|---|---|
| One memory and one worker (3ec3ca2) | Yes. It counts every stray copy that the rig's memory did, and a page is now live from the worker's first use, not only its first read |
| Attacks are listed once (2676474). The live page's client (d2fd900) | Yes: the same targets, sizes, times and expected statuses |
| The search for the rated load (0d8eb58) | Yes. A run is chosen before any fault, and not by its outcome. One that is abandoned must still have no wrong answer |
| The rig's racks, and its generator's cores (f29fd60, e8e44bf) | Yes: they are options, and the defaults are the same |
| A forgotten cancel is excused after one death (df69746) | **No.** It stays within "unless the gateway that remembers it dies", but the old rule held the stronger promise of the API page, which was weakened too. And a freeze or a cut that healed up to 6 s before still counts as out of reach, which should be narrowed. It was reverted, and [the system was mended](a-gateway-that-nobody-knows.md#a-cancel-that-is-forgotten) |
| The simulator's sender resets a connection (330e353) | It mirrors the real one: only the sender's own buffer is lost. A deep queue in a switch, which no reset empties, is not modelled |

It also added the audit's part `brief-freezes`, for streams on standby. Two runs at `28a413f`, one with the drain fence and fixed roles, broke no promise. In them, 244 and 370 pauses
ended while writes were held, so on the stream's own worker. At `e54d9a3` none does, and the part fails for that.

### After 28a413f

An independent check read every change to a test from `28a413f` to `82a5931`. It also took each new rule out, to see whether its test fails.

| Change | As strict? |
|---|---|
| A forgotten cancel is held to the old rule again (73d0b60) | Yes, stricter. `excuses.rs` is as it was before df69746. The one test that went was of the looser rule |
| The test of a silent home has other times (2e31871) | Yes, stricter. The old times pass with its rule taken out, and the new ones fail |
| The test of a start with half a list is renamed for another mend (3746dec, 19df46d) | Its body is the same, and it fails without the mend. But it was too weak to show that the new mend was slower: a cancel that reaches the holder makes it dial at once. 43d997c adds one that fails without its own mend |
| `nor_at_one_that_starts_with_half_a_list` (49146bc) | **Not after 19df46d**, whose mend hid its rule, so that it passed without it. 43d997c adds a case after a minute's death, which fails without it |
| A worker that talks but cannot hear (b85f5be). Room for the next token (1106bed) | New, and each fails without its mend |
| A cancel waits for a starting gateway (297bc26) | New, and it fails without the wait. But no test failed if the cancel did not begin again. 82a5931 adds one |
| A forgotten gateway is found through a prefill node (82a5931) | New, and it fails without its mend |
| The audit's part `brief-freezes` (e07f683) | New. No other part changed |

### The last check

Another independent check read the tests of 297bc26, 43d997c, 1106bed, 82a5931 and 2a2ef5a. It did not take their rules out again.

| Change | As strict? |
|---|---|
| Up to 82a5931, six new tests, and one that moved with its body unchanged | Yes. No limit, timing, workload or seed of an older test differs. None of the new ones has a gateway whose own list is stale, or names only workers, and [there cancels were still late](the-fourth-audit.md#what-the-mends-leave) |
| A dead process is dialled ten times a second (2a2ef5a) | New. The tests of the two rules that it replaces are unchanged. It tests the rule alone, so no test has a stale list yet |
| [On four machines](the-fourth-audit.md#on-four-machines), the client now reaches the gateway that is cut off | For P2 and P5, stricter: that gateway must now answer in time, and the judge excuses no timing for a cut. The old layout was wrong for them, since they bind only a client that can reach its gateway. But it also had clients lose a gateway that was still running, so that only a resume elsewhere could go on. The new one has that only for a pause and a loss of power |

## Round 4

### The simulator, for gateways that leave only on proof

Seeds below 6,000,000,000 keep their requests and faults. Their gateways are now given `--min-gateways`, and one that drains exits only after its goodbye, as a real one does.

| Change | As strict? |
|---|---|
| `a_gateway_that_restarts_cut_off…` demanded that it serve alone after 61 s | Reversed, since the other's streams outlast any wait. It must refuse at 63 s, and serve once they have met. Its demand on the cancelled IDs is the same |
| The rig's second gateway was silent, and the first served alone. Now it grants every claim and names itself as a holder | Yes. Without that, the fuzz target's requests would be refused before they reached a worker. `a_recalled_log…` now also asserts that the log was asked for |
| P5 was not judged within 6 s of a fault | Stricter: it is, as the contract says |
| Two bodies under one ID were looked for only in runs with no fault | Stricter: in all, until the ID's gateway dies. A drain is no death. It found that a refused rival could erase an ID, and that drains lost IDs |
| `may_miss` excused a forgotten cancel once those told before the 200 had died or drained | Stricter: those that were handed it later count too, and a drain excuses nothing. It is looser in two places, both the contract's: the cancel lasts 60 s, counted to when a frozen gateway reads the request; and a gateway that has met no other is alone. Its two tests moved to `history.rs`, with the same cases and three more |
| Any connection that met a frozen gateway was not timed, and a short answer could be served within a cancel's 200 ms | Stricter: an ending is timed from the thaw, and after a 200 no new connection gets a token |
| Any fault within 6 s excused `busy`, `unavailable` and any pause, however long | Stricter: other gateways' faults excuse no pause and no refusal of a request with no ID, and one lost gateway excuses only a pair's new IDs. A fault excuses only its own part of a pause |
| Any gateway's fault excused any cancel's 503 | Stricter: not one lost gateway of three or more that never had the ID. A cancel loses its connection only if its gateway is down. New, and the contract's: a 503 while the list may have lost a retirement |
| Two endings are newly excused, which only streams and faults of minutes can reach | The resume of a long answer of which nothing need survive, as the contract allows. And `unavailable` after a minute with no workers |
| Under the drain fence, no page's owner was checked in a run that flips bits | Stricter: each pool is, until a flipped bit reaches its own NIC |
| `--failure gateway-loss` took the gateway off the list after 3 s | It stays, since its record has no lease |
| A starting gateway's 503 was excused for 120 ms, and for longer behind a slow link (`slow_introduction`) | Stricter: only while a fault keeps it from the list. What is left is a gateway with no `--min-gateways` above one, which waits for a worker. That is a known issue |
| A gateway that has said goodbye may answer a cancel with 503 | New. It is no member in its last 250 ms, and the others do not answer it |

### The verdicts of an independent check on those, and on the registry's tests

| Change | As strict? |
|---|---|
| The judge, `registry_tests.rs`, `regressions.rs` and `nonsense.rs`, as above | Yes, or as the contract demands. A cancel's minute is counted from its sending, and so ends up to 200 ms early |
| The new excuses for a 503: after a goodbye, and while a gateway is kept from the list | Yes: in both it cannot reach those that must hear. Any other 503 of a starting gateway is no longer excused |
| A 503 while the list may have lost a retirement | **Wider than it need be.** It does not ask whether that gateway had already read the retirement. No older seed retires a gateway, and it hides no false 200 |
| An error for a long resume, and `unavailable` after a minute with no workers | The first is the contract's. The second looks for a fault only at the two ends of that minute. Neither hides a wrong token |
| `…only_a_wiped_list_confirms_no_cancel` waits 110 ms for its 503, which used to come at once | Yes. It still demands that the first answer is an error, within the 200 ms |
| The model check's two masked mistakes became written orders | Yes: each must break the promise with its mistake, and none without. A search no longer finds them |
| Its searches deliver handovers and a newcomer's first round at once | **Not at first**: only the walks, which sample, had a slow handover. `nor_does_a_slow_handover` searches those orders again, in five fleets. Four gateways with a newcomer have too many for a test. A latecomer has fewer excuses than it had |
| `Leave` became a kill and a retirement, or a drain | Yes. To leave the list no longer removes a gateway |
| `a_goodbye_does_not_make_a_gateway_forgotten_while_it_is_calling` is gone | Obsolete: a goodbye is now proof, and is said only when no stream is left. `a_retired_gateway_that_calls…` has the demand for anyone else's word |
| `clients_of_a_gateway_that_goes_silent…` has three gateways | Yes, with the same load and assertions, and `one_of_a_pair_resumes_every_stream…` beside it. A pair no longer serves new IDs, as the contract allows |
| `hosts_that_each_run…` gives `--min-gateways 1`. The manifests' test runs three gateways, and waits for `baton status` | Yes. Nothing else changed |

That check made these changes itself, when a pair stopped granting new IDs alone. A second independent check gave the verdicts.

| Change | Why | As strict? |
|---|---|---|
| `a_pair_that_is_parted…` demands that neither side serves a new ID, and not exactly one | That is the new rule | Yes. It still forbids two bodies. It no longer demands that one side serves, and the contract does not |
| Taking a refused dial for a death needs two faults to give two bodies, and not one | Both sides must now make the mistake | Yes. It tests the model check and not the system, and the search that must find nothing has two faults in that fleet too |
| The model check lets a rival claim an ID whose maker it has never heard of | Stricter: it was excused | Stricter. It also searches one more fleet |
| `old-incarnation` has a third gateway, with no clients | The second must go on filling a pool while the first is frozen. The traffic and faults are the same | Yes. Clients reach the same two gateways, and it still demands outdated writes and no failure |
| `a_gateway_starts_under_a_name…` starts that gateway again if it exits | It needed a peer to answer within 500 ms. With no census it would exit every time, and the test would fail | **Not quite**: a census that worked only now and then would pass. It still demands the exact life, and the exit has a test of its own |

### Limits, keys, proxies and late cancels

An independent check read these changes.

| Change | As strict? |
|---|---|
| The simulator's clients, and the rig's, close after an error too | Yes. A real client does, and is now charged until then. No judge changed, and a client that does not close has a test of its own |
| `retries.rs` closes its secret's file before the fleet starts | Yes. A file that is open and has no last newline is now refused on purpose, and no assertion changed |
| `fleet_under_load.rs` makes its last secret with `Secret::of_file` | Yes: the same text, and the same two demands of each NIC |
| `bodies_do_not_pile_up…` uses shared helpers | Yes: the same frames, sizes and limit. It also asserts that the connection stays open |
| `proxies.rs` scales HAProxy's limit for an address with its limit for all | Yes. No older test comes near it. But it is a half of the whole there, and a quarter in the file, so nothing tests the file's own numbers |
| The trial of a cancel at its tenant's limit became a test in `endings.rs` | Stricter: the cancel must end a stream, and not only be taken. It no longer asserts that the limit was reached, but 3,000 streams need several times the 3 MiB that the tenant has |
| So did the trial of a cancel behind a health check | It judges by the order of two replies, and one success is enough, where the trial timed 30 cancels. But the trial could only report, and the test can fail CI |

### Requests and pages with vLLM

An independent check read these against the old tests and vLLM's source.

| Change | As strict? |
|---|---|
| The expected text in `answer/tests.rs` follows vLLM's rule for half a character | Yes. It is still one exact text, worked out without the detokenizer. The old one demanded a U+FFFD that vLLM does not send. A fixed case and a comparison with a real vLLM are new |
| The two unit tests of `vllm/fields.rs` were rewritten | Stricter. Each old case is there, and a refusal must now name its path, on two routes. `request_id` was dropped and is now refused, which the test against vLLM's own models covers |
| `conftest.py`, `fleet.py` and `gateway.py` gained a second model, several prefills, and a client that hangs up | Yes. With their defaults, the old tests get the same fleets and clients |
| `test_a_schema_is_never_spliced…` counts a stream that moved as interrupted, and not only one that failed | Yes. Such an answer is now drawn again. The count only shows that the kills hit something, and every text is still judged |
| `test_answers_resume_after_their_gateway_is_killed` restarts the gateway before the replays, and not after | Not quite, as no replay was judged while the gateway was dead. Now one is again: it must be the same text, or be refused, as the contract allows |

### One ID, one sample

An independent check read these against the contract. It agrees with the last two rows above.

| Change | As strict? |
|---|---|
| `a_body_under_which_one_renderer_dies…` expects `DIED`, and not `NO_ANSWER` | Yes. Both are `unavailable`, it is still one exact error, and it still counts one body |
| `a_resume_never_takes_what_a_worker_made…` expected an error once the gateway was dead, and now the very answer | The check made this change itself. A mark tells the two logs apart, so it demands the resume that is promised, and still fails on a wrong token |
| That change, as a second independent check found it | Stricter for that case, as it allows no error. But the old test also showed that two logs which differ give an error. `nor_either_of_two_logs…` demands that again, where no mark is left |

### Equal shares

| Change | As strict? |
|---|---|
| `a_popular_tenant_is_refused_first_and_is_not_slowed` passed only because two tenants at half an equal share were refused | Replaced by two tests with the same requests. One keeps both assertions, up to the second refusal. The other demands what the contract does: nobody under an equal share is refused, only the popular tenant is slowed, and every answer is whole |
| The bursts after an overload and a fault came 19 s later | Stricter: 10 s |

An independent check read those two, and these others. It did not take their fixes out again.

| Change | As strict? |
|---|---|
| The popular tenant's two tests | As the contract demands. The old one forbade any slowing to the end, which the contract asks for once refusals are not enough. The second cannot pass idly, as it needs a slowed stream |
| The bursts come 10 s after the trouble | Stricter. The trouble, the 400 requests, their 3 s, the control and the demand for all of them are the same |
| The two expected failures of `/health` became direct tests | Stricter for encryption: all three nodes must fail, each with its reason, where any one would have done. For the NIC its worker must fail and two sound ones pass. The old control and its real request live on in the gateway's expected failure |
| `Proxy::start` gives HAProxy 220 connections, of which clients have 200 | Yes. Clients had 200 before, so 300 strangers still fill it. The checks have 20 to spare, and 100 in the file, whose own numbers nothing tests |
| The test in `limits/mod.rs` uses shared helpers | Yes: the same tenants, sizes and assertions. Its listener now closes early, which cannot cause an eviction |
| `a_cancel_ends_a_request_that_waits_to_be_parsed` queues 16 bodies, knows that they are queued from a later reply, and tries for 60 s, not five times | In each try, yes: a request that waits its turn leaves at most three unanswered, however many were ahead. **The number of tries is looser.** That matters only if the request can get ahead of the bodies, and it is now sent a whole round trip after their last bytes |

### A test that hung now and then

`faults_reach_large_pages` hung in 32 of 886 runs on crowded cores. Its harness looked only at the last of each batch of the sender's events, and missed a transfer's end when another event came after it.
It now looks at all of them, and hung in none of 700. Its faults, limits and assertions are the same.

### A fault that missed now and then

`a_frozen_prefill_fails_no_request` and `a_prefill_that_dies_mid_transfer…` failed in 3 of 96 runs, because their fault hit nothing. Each waited for a long prompt at the first prefill node, and a gateway can send all six to the other.
The fault now hits whichever gets the next one. The traffic, the timing and the verdicts are the same, and only a node that was killed is left out of the count of what is held.

That change had two side effects.

| Change | As strict? |
|---|---|
| A long `prefill-freeze` no longer took its victims in turn | **It was not**: one node could be frozen all three times. Now only the script's own victim is hit for the first second, as before, and another only if that one has had no long prompt by then |
| `prefill-crash` starts every prefill node with `--no-restart` | Yes. One that died by itself is no longer counted as a restart, but the last count of pages needs an answer from every node that was not killed, so the run still fails |

### The excuses of the audit and the chaos runs

These went, since the contract does not give them. Five new lies in `proof.py` passed the old judge, and the new one catches each.

| It excused | Now |
|---|---|
| A cancelled ID that was served, after any gateway's kill or drain | Only if the gateway that gave the 200 was killed, and so was another if there is one. A drain excuses nothing |
| All that followed a 200 from a gateway that had been frozen, in `unnamed` too | The 200 binds. A cancel, a deadline or a first token that met a frozen gateway is timed from the thaw |
| A cancel's 503, for 3 s after any gateway's fault | For 1 s, and only if that gateway was the one asked, had the ID, or was one of a pair or of two that were away. Another's drain excuses nothing. In `bad-links` it found [gateways that never greeted each other](bugs/an-address-is-not-a-process.md) |
| `unavailable` for a cancelled ID, always | Only if the gateway that was asked was away, or the other of a pair, or two. Then `busy` passes too. Like a 503, `unavailable` is set apart if the checker itself stalled |
| `busy` or `unavailable` in mid-stream, beside any fault | Only `unavailable`, in its own gateway's drain |
| `unavailable` before a token, beside any fault, and `busy` always | Another gateway's fault counts only if that one was needed. `busy` needs a cause too, in the nine parts that have capacity to spare |
| Any wait for a first token in `large-pages` | P5 is judged there too |
| In `intruder`, any 503 and any failed seal | Nothing |
| In `bit-flips`, 15 s for a first token, `unavailable` in mid-stream, and any number of `integrity` | 5 s, none, and one for every two failed seals |
| No run had the drain's default times | The part `default-drains` has |

These stay.

| It excuses | Why that is right |
|---|---|
| A hang at a gateway that has lost power, if nothing was overdue by then | The promises bind a running gateway. The hang is [a known issue](../docs/known-issues.md), with a test |
| `busy` before a token, in parts that overload their fleet | P5 asks for it. The parts on shares demand that a modest tenant is served |
| In `replays`, a retry from the start is generated again | It must be the same answer. Only a resume is promised not to be made again, and that is checked |
| In `pause`, `unavailable` before a token | P5 asks for it within 5 s, and the writes are held for 10 |
| In `bit-flips`, `unavailable` for 1% of requests, and a pause of 15 s | A gateway whose links keep dropping must refuse a client's own ID. The contract limits neither, so these only catch a collapse or a hang |
| The pause in `long-prompts` | The contract allows one when a stream's pages are needed. A stream that never goes on still fails the run |
| In the soak, one step of memory at the first takeover | Memory is promised to be bounded, and a single step is. A leak at each kill is caught sooner than before |
| The first 20 s of a surge, for the best goodput | That is a goal of speed, and no empty batch can be sustained. Every promise is judged from the start |
| Nine tries to find the rated load | A run is chosen before its fault, and giving up is an error |
| `cargo xtask test` times neither P2 nor P5, and runs its fleets in turn | It has neither quiet cores nor a control, so a timing there proves nothing. The simulator times both, and so does the audit in CI. [Fleets that are starved](bugs/old-failures-tried-again.md) do refuse more |

An independent check read those changes (605b367, 92e098c, 70dd423 and e53471b), and ran the parts that it doubted.

| Change | As strict? |
|---|---|
| `busy` for a cancelled ID, which had always failed, passed if a gateway that had had the ID was away, or the checker stalled | **It was not.** The old rule was wrong only where too few gateways can answer, and one lost of three is not that. A stall could also have hidden a request that was shed. Both excuses are gone, the first for `unavailable` too, and a new lie shows it. `gateways`, `unnamed` and `full-revoke` pass |
| `intruder` had failed, and its seven gateways were given one name | **It was not**: the fleet then lost one gateway, and not seven. The old workload passed seven runs of seven, the last three at 76d9caa and with no excuses, so it is back. Why it had failed was not found again. Frames of each of the six later gateways must now have been spoilt |
| The audit's other excuses that went | Stricter. Each new excuse is part of an old one, and what was not timed at a frozen gateway now is |
| `bit-flips` | Stricter in each of its three limits, and otherwise the same |
| A prefill fault waits a second for its named victim | Yes. The traffic and the verdicts are the same, and a fault that misses still fails the run |
| The restored unit tests, and the new expected failures | They only add. Each expected failure names its own assertion |

### The unit tests that were deleted

| Of the 24 | Now |
|---|---|
| Two of the door's, and one of the parsers' | They live on in `limits/memory.rs` and `parsers.rs` |
| One of `delivery.rs` | It was never deleted: it moved with its file |
| One tenant's answers cannot take every connection | Only its bytes were tested. `one_tenants_streams_cannot_take_every_file` is new |
| Workers are not given up while our end of their links is stalled | `workers_are_not_given_up_for_a_silence_that_was_the_gateways_own` is new |
| h2 reads little before the streams run, a reader sleeps, and a lagging gateway refuses | `read_budget.rs`, `mailboxes.rs` and `crowds.rs` test what replaced them |
| A cancel does not wait behind its tenant's new connections | `a_cancel_behind_a_crowd_of_new_connections…` and `a_cancel_of_eight_rounds…` are new |
| The rest, of the scheduler's lanes, the cork and unparsed heads | Their code is gone. What they were for is tested by the attacks and by `saturated-own` |

### The simulator's last excuses

| Change | As strict? |
|---|---|
| A 503 while the list may have lost a retirement | Stricter: only if that gateway's process has not read it. With a file, which knows no lives, only if it is missing from some gateway's latest reading |
| `unavailable` after a minute with no workers | Stricter: the stream has had no token in that minute, and no moment of it was calm |
| `unavailable` at a draining gateway | Stricter: only as its time runs out |
| A 503 after a lost gateway's return, for an ID that it never had | Excused only if it came back from one fault into another, and so could not hand over. The wider excuse hid [a bug](bugs/a-home-that-was-asked-too-soon.md) |
| A lone gateway's drain was a death | Stricter: only where workers have faults too |
| A gateway that has drained knew its IDs and cancels until its exit, and now until its goodbye | **Looser by 250 ms.** One seed killed its only heir in between, and served another body before the exit. What it knew had died with that heir, as it would have a moment later. [An independent check](#a-goodbye-and-an-exit) has read this |
| `…cut_off_ends_in_time_for_its_cancel` | Stricter: it also demands each refusal within 130 ms |
| The expected failure of a fleet that drains as a stranger starts has a new name | The same order of events. The model check has no workers, which is now the case that is left |

These stay, and why.

| Excuse | Why it is right |
|---|---|
| No first token was timed within 6 s of a fault | It is gone. Only a frozen gateway's connections are not timed, and P5 binds only a running one |
| What `may_miss` became: a cancel is forgotten once all that were told of it have died | The contract's own words. Handovers count, and so does a worker's keeping where no worker has a fault |
| What `slow_introduction` became: a 503 while faults keep a starting gateway from the list | It cannot reach gateways that it cannot know of. For a lone one that waits for workers, the contract does not give it: that is a known issue, with its test |
| Under the drain fence, a pool's pages have no checked owner once a flipped bit has reached its NIC | The contract promises P1 when bits change, and every token is still checked. That fence does not look at a write's address, so a changed one lands on another page without being stale. At most two seals may fail for each bit, and every other pool is checked |
| `unavailable` after a minute | The other choice is to hang, which is forbidden |

An independent check gave these verdicts on two tests that try again.

| Test | As strict? |
|---|---|
| `a_cancel_ends_a_request_that_waits_to_be_parsed` | Yes. With the early claim taken out it fails, as its request is not cancelled. It would pass a fix that worked only now and then, but the simulator's tests of that claim have no such slack |
| `a_gateway_starts_under_a_name…` | Yes for a census that is missing or wrong: with its answers dropped, it fails. A second start is what the gateway's own error asks for, and the life that it ends with must still be exact |

### Pools, and a gateway's health

| Change | Why |
|---|---|
| `streams_that_outgrow_a_pool_are_slowed_and_not_stopped`, an expected failure, is replaced | It forbade a pause that the promise allows. The new test has the same pool and streams, of one tenant and of two. All must end whole, and a modest tenant's streams beside them must not pause |
| `a_hogs_stream_makes_a_token_before_it_is_preempted_for_another` expects `NoRoomYet` for `NoRoom` | That refusal has a name of its own now |
| `a_gateways_health_fails_if_no_nic_can_be_reached` became a direct test | It waits for the gateway's reason, which must not pass meanwhile, with fixed and elastic roles. Its control is a sound worker that joins, and a real request |
| `a_thawed_decodes_tokens_add_nothing` waits for two words or more, and not for exactly two | The stream is now taken back, with several tokens at once. The old link's frames still come after that, and the answer must be right |
| The chaos runs' relays stand at each NIC's address from the fleet's start | Those fleets advertised addresses where nothing listened yet, and a gateway now rightly fails `/health` for that. Their faults and verdicts are the same |

An independent check gave these verdicts on those, and on the tests of keys, TLS and a gateway's load that changed beside them.

| Test | As strict? |
|---|---|
| `streams_that_outgrow_a_pool…` | **No, but the old one was wrong.** It forbade a pause of 10 s, and the new one bounds a hog's pause only by the end of the run. The promise allows a pause for pages. What it does demand is now tested, and was not |
| `a_hogs_stream_makes_a_token…` | Yes: still one exact refusal, at the same moment |
| `a_gateways_health_fails_if_no_nic…` | Stricter: both kinds of role, and the reason. Any pass before that reason fails it |
| `a_thawed_decodes_tokens_add_nothing` | Not quite: it would have passed had the answer ended before the old frames came. They come at six words of eight, and it now demands that the answer is open |
| `pools_that_prompts_have_filled…` and `streams_that_wait_for_prefills_pages…` lost their marks | Stricter: the same traffic and limits, and no hog's request may fail in the first, while the second adds eight hogs |
| The chaos runs' relays | Yes. The plain relays end before any fault |
| `a_file_whose_writer_cannot_be_seen…` keeps only its whole line | Yes. Its half line is in an ordinary test, for every byte, at a start and on request |
| `a_handshake_waits_neither_for_the_backlog…` became the tests of `fair_queue.rs` | Stricter for the queue: two turns, where it allowed four. No unit test now shows that a handshake holds no turn while it waits, but the queue has no way to hold one |
| Two counts of turns in `crowds.rs` went from 12 to 49 | Yes. A turn is a quarter as long, the backlog is the same, and the count is still exact |
| The † trial at four and eight times the rated load was split | Eight times has the same traffic. Four times has two more kinds, and fails if a cancel is late. **But CI ran the trial, and does not run `--timings`**, which needs quiet cores |

### Terms

An independent check gave these verdicts.

| Change | As strict? |
|---|---|
| `nor_either_of_two_logs_that_no_mark_tells_apart` became `nor_if_only_the_workers_can_tell_the_two_logs_apart` | Stricter: the same faults, and it demands the very answer that the client had, where an error would do before. It fails if the earlier term's log is preferred |
| `a_decode_forgets_…` became `an_old_resume_is_refused_when_its_stream_has_left_a_draining_decode` | Yes: the same faults, and still `unavailable`, in other words. The decode keeps the log now, and the test fails if that may be used without an election |
| `streaming()`, of the vLLM worker's tests, records a term | Yes: a gateway does so at every first token, and no assertion changed. `a_stream_that_its_gateway_has_not_recorded_cannot_be_adopted` now covers the state that it used to leave |

That check renamed `a_log_stays_lent_…`, since nothing is lent now, and moved the body of `whatever_fails_…` into a function. Another gave these verdicts on that (38c35c9).

| Change | As strict? |
|---|---|
| `a_log_stays_lent_…` became `gateways_do_not_both_go_on_however_long_a_prefill_takes` | Yes: only its name changed, and the new one says what it asserts |
| The body of `whatever_fails_an_id_has_one_answer` became a function | Yes: the same seeds, fleets, faults and assertion. Its one new line calls a hook, which is empty for this test and cannot draw from its random numbers |

### Grammars, suspects and pauses with vLLM

An independent check gave these verdicts.

| Change | As strict? |
|---|---|
| `a_tenant_that_fills_the_batch_leaves_room_for_another` expects 4 and 6, and not 3 and 0 | Yes: the counts are still exact, and the old ones were the bug, since they refused tenants within their share. It no longer bounds a step at 1.4 times its objective. Here 18 streams share a step for 8, which is [that fix's cost](bugs/work-that-vllm-cannot-give-back.md) |
| `a_request_that_begins_beside_a_harmful_one_is_not_barred` has one decode, and four kinds of harm | Stricter. The old case is its first, and with a second decode the bystander could have begun elsewhere |
| `test_a_string_of_limited_length_is_strict_json` and `test_a_property_keeps_its_type_however_its_name_is_written` moved | Stricter: a refusal no longer passes, a right answer must be allowed, and each is tried within a tag too. They call the narrowing themselves. That a decode does is shown by `test_a_string_keeps_to_its_schema_whatever_the_model_would_write` |
| The expected failure `a_pool_that_one_sequence_has_filled…` is now `a_pool_that_is_reserved_for_one_prompt…` | The same body, whose stream never had a token, so the new name is the true one. The old name is on a new test, in which it has one. That case is mended, and this one is not |
| `test_gateway_full_pool.py` gives its decode 32 tokens for each step | Stricter: a paused stream is computed again in parts, which [ended the engine](bugs/a-pause-that-was-not-harmless.md). The check made this change itself |

### A gateway's memory

An independent check gave these verdicts.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Withdrawn: `flat memory` leaves out `baton_retry_cache_bytes` (6ab5be0) | No. It failed, with 95 to 105 MiB, because the gateway kept a minute of answers that it could generate again. The contract asks that an ID be known for a minute, and that a retry be right or an error | **No.** It took the gateway's own word, and would have passed a cache that never let go. The judge is as it was, and [the gateway was mended](bugs/logs-that-were-still-wanted.md) |
| `answers_are_kept_for_a_minute…` is of sampled answers | It asked for more than is promised of the others, whose retry gets the same answer without a log | Yes for sampled answers, with the same rate and sizes |
| `only_overdrafts_call_in_an_overdraft…` has a pool of 200, and not 800 | The limit on overdrafts was changed | Yes: it is 100 bytes in both, with the same overdrafts |
| `a_connection_is_closed_with_its_answers_only_if…` closes at a quarter of the pool, and not a seventh | Likewise | Not at first: it passed any limit from a tenth to a quarter. The connection must now outlast a fifth |
| `a_retry_whose_log_was_dropped_early…` pushes the log out with 20 others | Its log was no longer dropped | Yes. Its last retries must fail at that gateway, which they would not if the log had stayed |
| `exchange` takes a GOAWAY for a close | Too lenient, where a connection must stay open | There it is stricter. But `a_connection_that_keeps_changing_its_settings_is_closed` would have passed a GOAWAY alone, and a flood could be measured before it had been read. It now waits for its own ping's answer, and that test needs a real close |
| `bodies_on_their_way_close_no_connection…` has 8 connections, and not 36 | A GOAWAY comes sooner than a close did | Yes: with bodies charged at once it failed three runs of three. It now pings twice, since a GOAWAY can follow the first answer |
| `two_tenants_that_take_all…` became `any_number_of_tenants…` | No | Stricter: at least as many bytes, beside up to 3,000 hogs. It proves only a floor, and a whole share is still an expected failure |

A short log is again copied to its final size, [as it once was](overload.md#memory-that-crept). With that alone, the gateway's peaks under the old judge were 91 to 100 MiB, 89 to 100, which failed, and 93 to 101.
With the limit of 16 MiB too, they were 90 to 96, and 91 to 94. These runs had three shared cores, seed 1 and no control, so their timings are unproven: every one, before these changes and after, had a pause of over 500 ms, and four of six missed on goodput.

### A goodbye and an exit

An independent check gave these verdicts on [the simulator's last excuses](#the-simulators-last-excuses).

| Change | As strict? |
|---|---|
| A drained gateway knows its IDs and cancels until its goodbye | Looser, and right. The contract binds "while any gateway that knew of it lives". A goodbye must come before the exit, and a process can be paused between them for any time, so nobody else can tell the two apart. To demand it until the exit is to demand it of a gateway that has gone, which the contract does not. After its goodbye a gateway serves nothing and confirms nothing. The excuse still needs a death after the drain began, for a cancel that of the last gateway to know it. A drain alone excuses nothing more than it did |
| A retirement that the list may have lost, a minute with no workers, a draining gateway's `unavailable`, and a lone gateway's drain | Stricter, as their rows say |
| A 503 after a lost gateway's return | Stricter: it needs a second fault, or a reset |

One excuse is older, and wider than it need be: once an ID's gateway has drained, any gateway's death excuses its loss, and not only its heirs'.

That check made these changes itself.

| Change | Why |
|---|---|
| `a_cancel_ends_a_request_that_waits_to_be_parsed` tries again if its request gets `busy`, and lets a body ahead be refused | On a stalled machine the limits on waiting rightly do both. Such a try does not pass: one must still end `cancelled`, ahead of the queue |
| A tick in the model check comes 80 ms late | So that a cancel asks again the homes that name a gateway whose link is up. It asked only if that was down |
| `a_worker_keeps_only_so_many_cancels…` gives each cancel a key of its own | They all had one, which is now kept once. Its counts and times are the same |

### The checks' own changes

Another independent check read the changes that those above had made themselves.

| Change | As strict? |
|---|---|
| `a_thawed_decodes_tokens_add_nothing` demands an open answer | Stricter: one more assertion, which stops it passing with nothing tested |
| The overdraft test's connection must outlast a fifth of the pool, and not a tenth | Stricter: the limit must lie between a fifth and a quarter |
| `frames.rs` reads on to its own ping's answer, and has `is_closed_by` | Stricter: a GOAWAY still fails `exchange`, and no longer passes for a close. As before, a read that times out does. `first_answered` now passes over a GOAWAY, but its callers ask only which stream is answered, or that one is |
| `bodies_on_their_way_close_no_connection…` pings twice | Stricter: the old demand, and the same again |
| `answers_are_kept_for_a_minute…` is of sampled answers | Narrower, and right. With the fake model, a gateway drops ended answers early from about 180 a second, and no promise rests on them. The registry knows the ID and its body for the minute. A retry is generated again, the same, and checked against its `Last-Event-ID`. A lost gateway's streams resume from their workers. Such a retry costs a prefill, and may get `busy`, as any may |
| `test_gateway_full_pool.py` gives its decode 32 tokens for each step | The same assertions, on the harder case. But no test there now computes a paused stream again in one step |
| `test_layout.py` tries a second missing function, and a stream that begins again | Stricter: every old case and assertion is kept |

A later independent check gave these verdicts on the three changes under [A goodbye and an exit](#a-goodbye-and-an-exit).

| Change | As strict? |
|---|---|
| Trying again on `busy` | A little looser, and right: a tenant that is behind may be refused before it waits. A request that is served still fails the test at once, and a body that was refused does not count as one still ahead. But a cancel that only sometimes missed its request would pass, if that request then got `busy` |
| The late tick | Yes. It comes before any claim's or cancel's 110 ms are over, so nothing times out that did not, and it asks every home that it asked before. As before, the clock stands still, so a cancel asks again only once |
| A key for each cancel | Yes. It still offers one and a half times the limit, and demands exactly the limit, with the same times |

### Two cancels at the edge of an excuse

Two seeds of 300,000 had a 503 for a cancel that the judge would have excused a few milliseconds later. **Both changes widen the judge.**
The contract gives 503 "only when a gateway that must hear of it cannot be reached in time".

| Change | Why | Test |
|---|---|---|
| A cancel that was answered is judged by the usual rules, even if it was sent in the very instant in which its gateway started | The judge took that gateway for one that was not running, and so allowed no answer but 200. It knew two of its three gateways, and the third had drained. A list that says so may be an old copy, and the contract has `--min-gateways` give "the fleet's size, since a list of members may be lost" | `a_cancel_that_is_sent_just_as_its_gateway_starts…` |
| A file that has lost a retirement also excuses a cancel if it is read while that cancel waits, and not only before it is sent | An old file was put back, which listed a gateway that had been killed with no goodbye. "A gateway that was killed is such a one until it is back or retired", and this one was retired no more. A file knows no lives, so that is just how an operator would add it again, and it could be serving | `a_file_that_takes_a_retirement_back…` |

An independent check read both against the contract, and kept them.

| Change | Was the old check wrong, and is the new one as strict as the contract? |
|---|---|
| A cancel in the instant of its gateway's start | Yes, and yes. The old check refused such a cancel every 503, even across a partition, and the contract makes no such exception. The new one adds no excuse: that cancel gets those of one sent an instant later, or fewer, and one with no answer is judged as before. The seed's own excuse is an older one, that a gateway which `--min-gateways` still counts is away. The contract gives it only through that flag, and [the API's page](../docs/api.md) states it |
| A file that is read while the cancel waits | Yes, and yes. A killed gateway must hear "until it is back or retired", and nothing fixes that at the moment of sending. The excuse still needs a gateway that was removed, a fault of the list at that time, and a reader whose latest file lacks the retirement. As before, it does not ask whether that gateway had said goodbye, or whether two homes could have spoken for it, so in those cases it is looser than the contract |

### Two excuses narrowed, and a reader at a frozen gateway

| Change | Why | Test |
|---|---|---|
| **Wider.** A reader that joins a stream which has long had no token is given its log, and may end with that stream. The judge now times that from when the gateway could read the request, and not from its sending | Seed 7900038186 sent a resume to a frozen gateway, which gave it three old tokens at the thaw. The stream had been cut off from its decode for 125 s when it ended with `unavailable`, 57 s later. The same resume, sent just after the thaw, was excused. The contract asks for an error and not a hang, and the judge already takes a request to arrive at the thaw for cancels and deadlines | `a_reader_that_joins_a_starving_stream…` |
| Stricter. A drained gateway's ID may be forgotten only once every gateway that was told of it has died, and not after any death | "An ID stays known for 60 s after its request ends, unless its gateway dies", and a drain makes its heirs its gateways. This showed that [an only heir could take IDs with it](bugs/the-last-gateways-cancels.md) | `only_the_deaths_of_all_who_were_told…` |
| Stricter. A list that has lost a retirement excuses no 503 while a gateway runs that heard the retired one's goodbye. A file that only lacks a gateway, once its retirement has been read, excuses a 503 only for IDs that it had | Only "a gateway that was killed" must hear until it is retired. That is also why the excuse still does not ask whether two homes could have spoken for it | `a_file_excuses_a_cancel_only_if…` |
| `an_id_dies_with_the_only_heir_that_had_it` is gone | It asserted the bug. `an_id_outlives_an_only_heir_too` demands the opposite of like faults. That an ID can be lost between a goodbye and an exit is now a line of the judge's own test | |

### The audit's measure of a busy gateway

`saturated` must show that its flood kept the gateway 90% busy, or it proves nothing. It read the CPU time of the busiest thread, which leaves out what a hypervisor takes while that thread runs, and `saturated-own` failed at 81%.
It now samples whether the main thread is runnable, and subtracts its waits for a core. The 90%, the flood and every limit of time are the same.

### Lives that follow one another by blocks

| Change | Why |
|---|---|
| `a_gateway_starts_under_a_name_whose_last_life_is_ahead_of_its_clock` demands a life two blocks after the file's, and not two numbers | [The next number is no identity](bugs/a-clock-that-went-back.md). It still demands exactly two steps, with the same faults |

### Enough broken seals

`flipped_bits_on_any_link…` demands that its seeds break over 75 seals, or it would prove too little. It was written when 400 seeds broke 110. At 2a5fd2f four such blocks broke 88, 71, 88 and 97, so any change to the order of messages could fail it,
and one did, with 64. The next three blocks then broke 71, 105 and 104. It now judges the same 400 seeds and the next 400, and demands the same 75.

### A fleet that is never ready

`test_a_gateways_health_fails_if_no_page_can_cross_between_agents` began by waiting for every `/health` to pass, so no fix could have passed it. It now waits until a gateway has judged the decode.
The fault, the request and the demands are the same, and it also demands that both workers fail `/health`, and that all three say why.

### A refusal that was the bug

| Test | Change | Why |
|---|---|---|
| `a_stream_that_would_wait_for_blocks_is_refused_at_once` | The second tenant asks for 51% of the pool, as a new request and as a lost stream, in place of 23% | It demanded that a tenant under its share be refused, which is [the bug](bugs/a-pool-that-was-only-reserved.md) |
| `test_a_stream_waits_for_as_long_as_one_that_pauses_it_lasts` | Its requests have a token | The worker named only such streams then. A new test has those with none |
| `test_a_pause_keeps_the_token_that_is_on_its_way` | It calls `schedule`, and not `add_request` | The pause has moved there |

### The last gateway's keepers

| Change | Why |
|---|---|
| `a_cancel_outlives_the_last_gateway_though_no_worker_keeps_it` is gone from the model check | That model runs only the protocol between gateways, and the wait for a keeper is above it, so it could never pass. `the_last_gateway_waits_for_a_worker_to_take_its_cancels` and `the_last_gateway_stays_until…` demand the same where the wait is. What is still open has an expected failure in the simulator |
| `a_worker_keeps_only_so_many_cancels…` also demands that a full worker says so | Stricter |

### Verdicts on those

An independent check read every change to an existing test from 2a5fd2f to 910af61, against the contract.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| A reader at a frozen gateway | Yes. It is looser, and right: the promises bind a running gateway. The stream must still have had no token and no calm moment for a minute |
| A drained gateway's ID, and a lost retirement | They were too lenient, and are stricter. A drain with no heir or worker now loses its IDs at its goodbye, and not its exit, as [it does its cancels](#a-goodbye-and-an-exit) |
| `an_id_outlives_an_only_heir_too` | Yes: it asserted the bug. But the faults are only alike: the new one has etcd, and asks 9 s after the heir is back, and not 70 ms. The old script gives `conflict`, and is back as `an_id_outlives_an_only_heir_that_is_back_at_once` |
| A busy gateway | Yes, and yes. A thread that a hypervisor holds up is not idle. Time asleep or waiting for a core still does not count, and it judges no promise |
| Twice the seeds | Yes: it failed one block of four on unchanged code. The promise is judged on twice as many, with as many broken seals. But it would be slower to notice flips that hit less, and the fall from 110 to 86 in 400 seeds is not explained |
| `expect_one_answer_whatever_fails` stops asking afresh once its hook has changed a gateway's life | It is the rule that its own restarts have. No earlier test's hook does that, so their seeds play as before |
| The sampling fleet's nodes restart in place, and `…workers_were_replaced_while_they_ran` uses `swap` | Yes: two live processes cannot have one seat. It has the old order of events, in three fleets. No passing test became an expected failure or had its faults changed. The three new expected failures are [that fix's cost](bugs/a-name-is-no-proof.md) |
| The model check's clock that goes back | Yes. 9092a9f changed the plot's fault, and ba3cf23 put it back, so it is the old plot with no mark. The walks only add |
| The last gateway's keepers | Yes: that model has no wait for a keeper. The new tests demand the wait, and what is left is an expected failure |
| Lives by blocks, a fleet that is never ready, and a refusal that was the bug | Yes, and yes. Each is as exact as it was, and the cases that moved have tests of their own |
| `test_a_string_keeps_to_its_format` forbids a quoted mailbox, which it had demanded | No: that address is valid. Every wrong string is still forbidden, with more. That a right one can no longer be written is [a stated cost](bugs/formats-that-were-half-obeyed.md) |
| The other expected failures that lost their marks, and the setups that became functions | Yes: the same faults and demands, or more |
| Earlier: `busy` for a cancelled ID, and each intruder's spoilt frames (fd9c4cf) | Stricter, both. The old excuse was wider than the contract |
| Earlier: `leave_40_mib_of_logs` (98eb170) | Yes: the same lines, in the same order. The expected failure beside it is now a passing test of a whole fleet, under its name |

It also read two claims that a check of the promises was itself wrong.

| Claim | Verdict |
|---|---|
| [The cancel of 443 ms](bugs/a-late-cancel-in-the-first-second.md) | Upheld, as most likely. The client does copy the body for each frame, on the thread that times cancels, and its control starts late. The runs tell the two apart. That one record is lost, so it is not proved |
| [F3 in pools of 500 pages](bugs/a-throttle-that-kept-itself-going.md) | **Upheld only in part.** The check takes every refusal for needless, whatever room there is, and its later clients send no prompt near 145 pages, so those are left from the overload. But 2 of the 19 that were traced are not explained, and an average does not show that the one of 192 pages had no room. Nor is 76 to 86% an overload by itself. F3 is unproven there |

### An answer that had never begun

| Test | Change | Why |
|---|---|---|
| `the_loss_of_one_node_costs_no_answer` | If its first request is refused because the ID's homes are slow, it asks once more. It then demands ten tokens before the fault, and always runs seed 7102081 too | In that seed the lag held a link for all of a claim's 110 ms, so the first request got `busy` before any fault. The "resume" had no event, and so was a new ID in a pair with one gateway killed, which is refused. There was no answer to lose. Other seeds run as before |

### A port that stays open

| Test | Change | Why |
|---|---|---|
| `a_slow_reader_gets_all_of_the_answer_of_a_gateway_that_has_drained` | Its reader pauses twice: once while the gateway drains, and again once the gateway has written its last byte and has closed its port. In between it reads only what the gateway still has to write. HAProxy gets a large buffer towards the gateway, so that it has bytes left to read by then | It waited for the port to close while the gateway still had the answer, which is [the bug](bugs/a-goodbye-that-came-too-soon.md). It still demands the whole answer, and still fails if HAProxy takes a closed port for a freeze |

### A worker that stays listed

`a_draining_worker_waits_for_a_dead_gateways_streams…` no longer asks `has_orphans`, which [is gone](bugs/a-keeper-that-left-the-list.md). A worker now stays listed for as long as it has not drained, which the line before still demands.

### Sockets that HAProxy inherited

| Test | Change | Why |
|---|---|---|
| `stranger`, in `end_to_end/proxies.rs` | Its socket is closed on `exec`, as the standard library's are. No limit, timing or workload changes | An HAProxy that started while another test held 300 of them inherited them all. The tests' HAProxy has room for about 500 descriptors, so it ran out ("not enough free sockets"), failed its own health checks, and cut streams. `many_addresses_that_fill_haproxy_end_no_stream` and `open_requests_leave_haproxy_room_for_cancels` failed so in CI, and both fail in the same words if HAProxy is handed 300 descriptors |

### Verdicts on the last of them

An independent check read these, and had written none of them.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The sampling fleet no longer counts retired gateways in a new gateway's `--min-gateways` (35a6022) | Yes. The minimum is the size of the fleet, which [an operator lowers after a retirement](../docs/deploying.md). With the retired ones, a new gateway waited for more than there were. A lower minimum only lets it act sooner, and a fleet with no retirement starts as before |
| `whichever_names_have_two_processes_…` also runs seed 105003 (cd99312) | It missed a bug, and is stricter: the same seeds, and one more. A seed stops showing its bug when messages change, so `a_retry_does_not_speak_for_its_gateways_last_life` has a script of the like |
| A worker that stays listed (a39e6a6) | The line asked a function that is gone. It is as strict: `retire` now leaves the list only once `is_drained` holds or its time is up, and the test still demands that this is false at 29 s and true at 30 s. A new test of real processes demands that a draining worker can be found |
| Sockets that HAProxy inherited (49bf943) | Yes: one test's sockets leaked into another's proxy. Only the flag changes. `silent_machine` is the old setup as a function, and keeps both sockets open for as long. The two new tests only add |

A tester upheld [an answer that had never begun](#an-answer-that-had-never-begun) (e815b16) by reading, and [a port that stays open](#a-port-that-stays-open) (9cafb43) by replaying it by hand.

### A tag within a string

| Test | Change | An independent check's verdict |
|---|---|---|
| `test_a_tag_within_a_string_does_not_end_its_argument`, an expected failure | [Replaced](bugs/a-call-that-nobody-checked.md) by `test_a_call_that_a_tag_within_a_string_has_broken_is_an_error` | **Upheld only in part.** The parser, schema and text are the same. The old test could not see a fix that comes after the parser, and the new one demands an error for the wrong value and none for the right one. But the old one demanded that no argument is cut, and one still is: the same text, for an argument with no type, gives `["` and passes the check, and so does the string `a</parameter >b`, which gives `a`. So the known issue should not have gone. It is back, with `test_an_argument_that_was_cut_at_a_tag_does_not_pass_its_check` |

### Verdicts on four more

An independent check read these, and had written none of them.

| Change | Was the old test wrong, and is the new one as strict? |
|---|---|
| The proxies' harness takes any number of gateways, and scales two new limits down with `maxconn` (f1b5843) | It was not wrong, but held only two. **Not at first:** it dropped the shipped lines for the second gateway, and copied the first's, so a mistake in them passed. It now uses both. The new limits keep their order, and every old limit, timing and workload is the same |
| `status.rs` (8c251dc) and `lost_gateways.rs` (a2c2f48) | No old test changed. Each only gains tests, and their imports |
| The body of `requests_on_their_way_close_no_connection…` is a function, which a new test shares (4ec0182) | It missed [a bug](bugs/a-window-of-a-stream-that-never-began.md). It is as strict: the same frames, connections, memory and demands |

### Tests that had not been seen to fail

The same check undid each of these fixes for a moment.

| The fix | What its tests did |
|---|---|
| The three siblings of [a clock that went back](bugs/a-clock-that-went-back.md) | Each failed. The first's test fails with either of its halves undone |
| [The check of a strict call](bugs/a-call-that-nobody-checked.md), [a tokenizer's spelling](bugs/a-text-that-was-spelled-otherwise.md), and [the reason for its refusal](bugs/advice-for-another-fault.md) | Each failed, the two with a real vLLM too |
| [A worker that stays listed](bugs/a-keeper-that-left-the-list.md) | It failed three times of three, with a 200 for the cancelled ID |
| [A link that made no call](bugs/a-probe-that-held-up-a-drain.md) | It failed |
| [Receipts for cancels](bugs/a-keeper-with-no-receipt.md) | It failed. But it has no gateway and no worker, and the test of real processes passed though the gateway sent no receipt. Two tests named `a_draining_worker_stays_until…` now fail if none is sent, counted or awaited |
| [The limit on the wait for a lock](bugs/a-lock-that-anyone-could-hold.md) | Its test called the new function, and so could not see whether `retire` did. It now rewrites the file as `retire` does, and failed |

Another independent check read the two changes to old tests that came of that, and upheld both as stricter: `listing` (a21534b) now gives each shipped line to a gateway, with the same number of servers in each backend and no other change; and `a_lock_that_is_never_let_go…` (531643f) demands the same error of the same lock, but through `replace`, and within a limit where it had none.

### A resume beside a body that lost

| Test | Change | Why |
|---|---|---|
| The simulator's judge | A resume may get `busy` within a second of another body's request for its ID. It may no longer get `conflict` before any fault, if every other body was refused so too | The judge took any other body as cause for a resume's `conflict`, and so passed [that bug](bugs/a-race-that-both-lost.md). A retry may be refused as `busy`, which is now the answer there. Seeds 8812004792 and 8812005844 reach it |

An independent check **did not uphold** that change. It was stricter for `conflict`, but looser for `busy`: it excused a whole second beside any other body, even one that was being served, and so hid [a breach of R3](bugs/a-rival-that-was-only-young.md).
The judge is again exactly as it was before. Its stricter rule for `conflict` went with the fix that it needed, and the two seeds, which stay, now guard nothing of this.
`a_resume_is_told_to_try_again…`, which came with that fix, demanded the wrong `busy`. Two tests with its setup replace it: one demands `conflict` beside a claim that stays open, and an expected failure demands an answer beside one that is closed.

### An argument that was cut

| Test | Change | An independent check's verdict |
|---|---|---|
| `test_an_argument_that_was_cut_at_a_tag_does_not_pass_its_check`, an expected failure | [Replaced](bugs/an-argument-that-was-cut.md) under the same name. It gave `calls.check` only the parsed call, in which no fix could see the loss. It now gives the same text, schema and parser to a derender, strict and not, and still demands the whole value or an error | The old one was wrong, and this is stricter. It fails with the fix undone, and an honest call gets 200 |
| `objection` in `test_renders.py` | Its calls have no tokens, so it skips the new check of those. Its assertions are the same | As strict |

That check also read the three expected failures that became ordinary tests with their fixes, and `writers_at_once_lose_none…`, which now repeats a call that asks to be repeated. Each is as strict as before, or stricter.

### Two changes that were not upheld

An independent check read every other change to a test since 21f92dc. It upheld the judge's return and the tests that came with it, and all the rest but these.

| Test | What was wrong | Now |
|---|---|---|
| The model check | When claims began to say whether their gateway has tokens, nearly all said no. So no search covered a refused retry that renews its ID | They say yes, as that check proposed, which is the old model. One more test has them say no |
| `wire_version.rs` | A hash was overwritten, where the test demands [a new version](bugs/a-version-that-was-not-raised.md) | The line is back, and version 10 has its own |

Another upheld both of those, and found two more stricter than before: the expected failure of an upload, and `all_of_a_vllm_ends…`, each of which gained a case.
Another upheld the new prompt and tokens of `test_parsing.py`'s fixture. With the checks removed, the same number of old cases fail under either fixture, 51 of 77.
