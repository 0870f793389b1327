# Chaos

`baton chaos` starts a fleet of real processes, puts it under load, breaks it, and judges what every
client sent and got against the five promises.

    baton chaos                                       # all but the soaks: about an hour
    baton chaos cancel-race --fence drain --seed 1    # one; `--help` describes them all
    baton chaos random --records DIR                  # keep every client's record
    baton chaos pool-full --page-bytes 65536          # with large pages, and pools of at most 2 GiB
    baton chaos decode-limp --baton OTHER_BATON       # on a fleet of another build

Besides P1 to P5, a scenario fails unless its fault provably hit something, no seal failed, no node died
by itself, no connection hung, quarantined pages were back within 2 s of healing (60 s under drain), and
nothing was left receiving, live, quarantined or pinned. No NIC may be replaced unless it was killed or frozen,
and no cancel may get 503 unless a gateway was. Except in `random`, the soaks and [`bit-flips`](#flipped-bits), no connection may fail, though
some may get busy. In `pause`, a request that meets the hold may
get `unavailable` before its first token. `cargo xtask test` runs the scenarios that suit a laptop for 4 s with `--untimed`, which judges
correctness and not speed. They are written in [scenario/](../tools/lab/src/chaos/scenario/mod.rs), and
judged in [judge/](../tools/lab/src/chaos/judge/mod.rs).

## Results

Every scenario but the soaks was run at full length under both `--roles`, with `--seed 11`, alone on a virtual machine of 8 cores. Eight were also run under the drain fence, and nine with
seeds 12 and 13. **All passed**, with no wrong token, gap, duplicate, late cancel or lost page. [Earlier passes had failures](#runs-that-went-worse). Where there are three figures, they are the three seeds with elastic roles.

| Scenario | Result |
|---|---|
| `cancel-race` | At least 905 cancels a second found writes outstanding |
| `pool-full` | Pools were 98% full |
| `pause` | The longest wait for a first token or a refusal was 1.82; 1.82; 1.82 s, and 2.88 s with fixed roles |
| `prefill-crash`, `prefill-freeze` | Longest pause 103 and 738 ms |
| `prefill-loss` | With every prefill node killed for good at load 0.5, no request failed, and 100; 100; 100% were good |
| `decode-crash`, `decode-freeze` | Longest pause 42 and 432 ms |
| `gateway-failover` | Longest pause 125; 130; 125 ms |
| `gateway-silent` | Every one of about 1,600 cancels a run got 200 |
| `decode-limp`, `decode-corrupt`, `cache-corrupt` | Every request that was due after the fault began was good |
| `prefill-limp` | 100; 99.99; 99.97% good |
| `decode-drain`, under Mooncake's conversations at 50 a second | Longest pause 138; 136; 142 ms |
| `long-prompts` | Longest pause 6.3 s, and 20.7 s with fixed roles. [Few long prompts get in](room-for-a-long-stream.md) |
| `overload-3x`, `overload-10x` | 295 and 291 good a second, and 272 and 274 with fixed roles |
| [The attacks](#attacks), but `hoard` | The bystander was at least 99.5% good, its slowest cancel took under 30 ms, and the gateway had at most 439 MiB. In [a later run](../docs/audit.md), on slower machines, it was 98.6% good in `huge-streams`, and a cancel took 189 ms in `unread-long-replays` |

With `--page-bytes 65536`, `cancel-race`, `pause`, `prefill-crash` and `prefill-freeze` passed on 8 cores. `pool-full` and `bad-network` took nearly all 8, and failed there:
2 and 1 cancels were late, at up to 234 ms, and 2 and 373 requests got `unavailable`. `pool-full` passed on 32 cores.

A pause is what a request waited beyond the model's time to prefill the moved streams again from nothing,
so the prefix cache can make it zero. It may be 200 ms after a kill and 1 s after a freeze; those scenarios
run at load 0.25 or 0.5. Nodes are sampled every 100 ms, so "pages back" is an upper bound.

**`overload-3x` passes its check of memory with little to spare.** No role may grow by over 10% in the surge's last third. The gateway had 184, 207 and 222 MiB
by thirds, and in an earlier run of much the same code failed with 171, 188 and 210. What grows is the minute of answers that it keeps for
retries, which [levels off during that third](memory-in-a-long-run.md#overload).

In `gateway-silent`, one of four gateways has no clients and is frozen for half the run, and every cancel must get 200. In three runs
of 40 s on a busy machine all 3,143 did, the slowest in 61 ms, and no request failed.

## Slow and faulty machines

These run `peak` at load 1.0 on 3 prefill + 8 decode, unless the table says otherwise. The last column is one run of
`baton chaos SCENARIO --seed 1 --baton FILE` on the fleet of a686986, on a busy machine. It shows that each can fail.

| Scenario | The fault | Must hold | a686986 |
|---|---|---|---|
| `gateway-failover` | One of 4 gateways is killed after 150 s, when some answers are nearly 5,000 tokens long. Its clients resume at once at the others | No stream pauses for over 1 s, and none that was cut off is refused | 115 s |
| `decode-limp` | For 90 s, one decode node is frozen for 120 ms of every 150 | 99% good, of the requests due meanwhile | 96.1% |
| `prefill-limp` | The same, for a prefill node and 350 ms of every 380 | The same | 84.1% |
| `decode-corrupt` | For 90 s, a bit is flipped in every page of one decode node, again and again with 50 ms between | The same | 7.7% |
| `cache-corrupt` | One bit is flipped in a cached copy of the busiest tenant's system prompt | At most 5 requests are not good | 739, with the bit flipped in the heap, where that version kept its cache |
| `decode-drain` | Three decode nodes of 6 + 4 are drained in turn, under `--trace FILE --rate N`, or at load 0.5 | No stream pauses for over 500 ms | 1.6 s, under Mooncake's conversations at 50 a second |
| `long-prompts` | Pools of 12,000 pages meet load 1.5, answers that outgrow them, and a prompt of 30,000 tokens each second | Pools stay 95% full. The longest pause and the long prompts admitted are reported | 23.6 s; 0 of 60 |
| `pause` | No write is applied for 10 s, on 2 + 8 | P5, and *every* request has a first token or a refusal within 5 s | 10.1 s |

Where pages are corrupted, a seal must fail after the fault and none before it, and an `integrity` error counts as not good.

## Short of links or cores

These run `peak` on 2 + 8 with pages of 16 KiB, and need four quiet cores and up to 20 GB (`--up-arg=--cache-pages=50000` halves that). They need no root: a relay before each NIC holds pages to the speed of their sender's link
and their receiver's. Only pages are slowed, and no packet is lost. [`tools/links/rig.sh`](../tools/links/rig.sh) does the same with the kernel's own queues.

| Scenario | The fault | Must be good, from 40 s to 100 s | With fixed roles |
|---|---|---|---|
| `slow-links` | Each worker has 400 Mbit/s, at load 1.0 | 98% | 115 a second |
| `slow-links-2x` | The same, at load 2.0 | 190 a second | 130 a second |
| `slower-links` | 200 Mbit/s, at load 1.0 | 96% | 58 a second |
| `two-slow-links` | One prefill node and one decode node have 40 Mbit/s, at load 0.7 | 98% | 98% |

In each, 98% of the admitted must be good, under 0.1% may fail, long prompts must be good at least half as often as the rest, and no stream may ever pause for over 1 s.

| Scenario | The fault | Must hold |
|---|---|---|
| `one-core` | All the workers and their NICs share one core, at load 1, 2 and 4 for a minute each | Goodput at 2 and 4 is within 10% of its best, and 98% of the admitted are good |
| `stalled-moves` | On 6 + 24 with small pages, three decode nodes limp for 3 s, just as every write is held for 10 s | No stream pauses for over 1 s |

## A gateway that is short of CPU

The first of three gateways has every client, one thread, and a core of its own. A few short runs first find its rated load, at which `peak` keeps that core 65% busy, unless
`--rated-load` gives it. The fleet is sized to match, and a tenth as many requests again end early. They need six quiet cores. Run each with and without `--http2`.

| Scenario | From 20 s to 40 s | Must hold |
|---|---|---|
| `gateway-starved` | A thread that spins takes half of the core | P2 and P5. No request fails, and 99% are good again from 10 s afterwards. The share that was good meanwhile is reported |
| `rated-load-2x` | The load is doubled | The same |

A trivial server on the same core is the control. A second in which it or the load generator was 50 ms late is void, and its timings are reported apart. A run with over 5% void is
neither a pass nor a failure of speed, and `baton chaos` then exits with 2.

## Attacks

An attacker in processes of its own goes at one gateway with `--api-keys`, while a bystander tenant sends `peak` at load 0.5, and
as many requests again that end early. During the attack every cancel and deadline of the bystander's must take at most 200 ms, 95%
of its new requests must be good, and the gateway must stay under 1 GiB. One that reaches 4 GiB is killed, to spare the machine.
The fleet is 1 + 1, 1 + 2 for `admin-idle` and `endless-streams`, and 1 + 4 for `hoard`.

| Scenario | The attacker | a686986: good, slowest cancel, memory |
|---|---|---|
| `health-flood` | keeps 10,000 requests for `/health` open on each of 32 connections, with no key | 63%, 2.8 s, 2.3 GiB |
| `unread-refusals` | does the same on 200 connections with a wrong key, behind a zero HTTP/2 window | 0%, 11 s, 3.1 GiB |
| `unread-replays` | does the same on 11 connections, with replays of a finished answer | 75%, 419 ms |
| `unread-long-replays` | … of 200,000 tokens, on the `instant` profile | 0%, 6.7 s, over 4 GiB |
| `admin-flood` | pipelines requests for `/metrics` on 256 connections | 5%, 1.4 s |
| `admin-idle` | holds 20,000 idle connections to the gateway's admin port, and then to a decode node's, whose NIC is killed and must be replaced | 77%, 18 s; the decode node died |
| `half-open` | connects, sends `P` and closes, 22,000 times | 87%, 56 s |
| `json-flood` | sends deeply nested bodies of 8 MiB and hangs up, and thirty of 256 KiB a second | 64%, 2.1 s |
| `giant-prompt` | sends one prompt of 250,000 tokens, which must be served | 16% |
| `endless-streams` | holds 969 streams that ask for the longest answer | 31% |
| `huge-streams` | holds 38 such streams, with prompts of 100,000 tokens | 76% |
| `hoard` | leaves 800 answers of 250,000 tokens unread, on the `instant` profile, and then adds 1,400 unfinished bodies from 50 tenants and 15,000 unfinished heads | not run |

## Flipped bits

    baton chaos bit-flips --gateways 5 --prefill 4 --decode 4 --duration 300s --seed 1

puts a TCP relay on every link, and restarts the gateways so that they dial through it. For half the run the relays flip
bits on the gateways' links, in both directions, and then on the connections that carry pages. At most 1% of requests may fail with
`unavailable`. Any may fail with `integrity` once pages are flipped, and none may wait 15 s for a token. A cancel may get 503 while the
links between gateways are flipped.

With pages encrypted, that command also gave no wrong, truncated or hung answer, and failed 4 requests of 52,842. Earlier, under each fence, it made over 12,000 flips on each of the gateways' three kinds of link, and over 5,000 between
prefill and NICs. None of 52,842 answers was wrong, truncated or hung. Pages were unencrypted in that run, as with
`--up-arg=--insecure-plaintext-pages`. Half of the flips in them ended a request with `integrity`, and no other flip failed one. [The journal](encrypted-links.md#what-the-flips-showed) has the figures.

## Runs that went worse

The first pass with elastic roles, at 33a263e, failed both overloads on memory under both `--roles`, since a worker's tables grew as its pool filled. They are now allocated at the start, which
also makes the 10% larger. In `overload-10x` two long prompts got `unavailable` (fixed in a7678fc). `pool-full` and `decode-drain` [missed their aim](#changes-to-the-tests).

At 14b6cbd, on machines like those above, `overload-3x` failed on memory under both fences, with 65, 83 and 97 MiB. The other
32 runs passed. The runs below shared a machine of 32 cores with other work.

- At 31414f9 with the fix 45b0b33, the fifteen scenarios other than overload passed, but cancels took up to 171 ms,
  and pages up to 1,044 ms.
- At 1024d17 `overload-10x` failed, at a load average of 42. 19 of 994 cancels and deadlines (20 of 951 under drain)
  took over 200 ms, the slowest 766, and its worst 10 s had 169 / 173 good requests a second. A later run had 2 of 914
  late, and [two of three on a quiet machine](the-first-benchmarks.md#overload) broke P2 as well. Since then a crowded gateway
  refuses requests while it lags (175fa72), and the test sends its surge from four threads (15361cd).
- At b474bf7 `overload-3x` failed on goodput, with 233 a second against a best of 295: see below.
- Before 45b0b33, overload collapsed to as little as one good request a second: see [bugs.md](../docs/bugs.md).
- Before f063c25, the gateway's one thread was saturated in overload. Both scenarios broke P2, by up to
  608 ms, and at 10× the worst 10 s had 119 / 31 good requests a second.
- In earlier sets, when other jobs took every core and the load generator itself ran up to 1 s late, the
  heavier scenarios broke P2, `cancel-race` fell short of its rate, and `overload-10x` broke P5.

## Changes to the tests

A test that was changed after it had failed was checked by someone who did not write the change.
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

## It can fail

    cargo run --release --features sabotage -- chaos cancel-race --seed 1 --duration 10 \
        --up-arg=--sabotage=no-fence,no-seals

found a wrong token in 1,630 streams. With `no-fence` alone it found none: 8,457 seals failed, and 1,455 requests got `integrity`.
That build replaces `target/release/baton`, so run `cargo build --release` afterwards.
