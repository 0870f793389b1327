# Details of the workload and the fault tests

Corner cases, reasons and measurements that [the manual](../docs/README.md) leaves out, as of 81d2413e. Where the two differ, the manual holds. [The glossary](../docs/glossary.md) has the terms.

## The objective

The job is to stream chat answers through prefill, transfer and decode at peak load, while 2% of requests
are cancelled or time out.

- A request is **good** if it is complete and correct, its first token comes within 1 s plus 25 ms for each
  1,000 prompt tokens (or 1.25 times its passes with nothing cached, if that is more), its later tokens come at most 50 ms apart on average, and no gap is over 500 ms. Time
  runs from when the request was *due* to be sent. `busy` is a miss, and so is an answer that is not logged.
- **Goodput** is good requests a second, at the highest load at which 99% of undisturbed requests are good: those
  with no cancel, deadline, retry or stall from their client. So must be 99% of those with prompts over 8,192 tokens and of those with answers over 4,096, each if there are at least 100.
  Streams pile up slowly, so a run lasts 300 s and is scored from 120 s. One wrong token voids it.
- It is quoted with its **cost**: the CPU time of all Baton's processes for each output token. Holding tokens
  back to save writes does not count. On the `quillmark` profile at most 10% of gaps may be under 5 ms,
  replayed and stalled streams aside.
- Every figure is of the path that a real engine takes: each token is committed to the ID table before it is delivered.
- **Load 1.0** is 20 requests a second for each decode machine, with one prefill machine to four decode.
- Batch requests are scored apart, by their tokens a second.
- The goal in overload is a **flat top**: whatever runs short (steps, passes, pages, links or CPU), good requests a second stay near their best as the load
  rises, and running streams do not pause. Like goodput, it is measured and not promised.
- **The target** is 500 prefill and 2,000 decode machines of 250,000 pages each, at 40,000 requests a second:
  about 400,000 open streams and 12 million tokens a second. [results.md](../docs/results.md) says what has
  been measured.

Peak traffic fills only about a tenth of a pool, so **95% full** is a scenario of its own, with long requests
or a small pool. Full counts pages that are receiving, live or quarantined, and not idle cache or room set
aside for tokens to come.

## The fake model

It is made so that one foreign byte in a page changes the answer, and anyone who knows the prompt can tell.
The code is in [`crates/model`](../crates/model), with [worked examples](../crates/model/tests/vectors.jsonl).
All arithmetic is on unsigned 64-bit integers, and wraps.

```text
mix(x):  x ^= x >> 30;  x *= 0xbf58476d1ce4e5b9;  x ^= x >> 27;  x *= 0x94d049bb133111eb;  x ^= x >> 31
```

**A token** is a run of characters between ASCII space, tab, LF, FF or CR. Its id is the 32-bit FNV-1a hash
of its UTF-8 bytes. A prompt is, for each message, the word `<|ROLE|>` and then its content, with text parts
joined by a space; and last the word `<|assistant|>`. A `/v1/completions` prompt is just its words, or its ids.

**A page** holds 16 tokens, in slots of `page_bytes / 16` bytes. Token `i` has the state
`s[i] = mix(s[i-1] + 0x9e3779b97f4a7c15 + id[i])`, where `s[-1]` is `--model-seed`, or 0. Its slot holds `s[i]`, then
`mix(s[i] + 1)`, `mix(s[i] + 2)` and so on, little-endian. `--page-bytes` is a multiple of 128, 256 by
default, and changes no answer.

**The next token**, with `n` tokens of prompt and answer so far:

```text
total = s[0] + … + s[n-1]
look  = XOR of the states in page (mix(total) mod ceil(n / 16))
h     = mix(total XOR mix(look))
word  = for k in 0, 6, 12:  "bdfghjklmnprstvz"[(h >> (k + 2)) & 15]  then  "aeio"[(h >> k) & 3]
```

The client gets the word and a space, and the word becomes token `n`. It is the last, with `finish_reason`
"stop", if `h >> 57 == 0` and `ignore_eos` is not set. Otherwise the answer ends at `max_tokens`, with
"length". As in a real model, only the sequence matters, so prefilling the prompt and the answer so far
continues the same answer.

**With `--sampled`**, decode draws `r` from 0 to 3 for each token, from no seed, and `h = mix(total XOR mix(look) XOR r)`. So a lost answer cannot be made again, as with a real model.
`baton bench --sampled` and `baton chaos --sampled` check that each token is one of its own four, and that all of a request's connections get one text.
A later turn of their conversations quotes the answer in which every `r` is 0, so it finds only the earlier prompts in a cache.

**These rules make a leak visible:**

1. Only a request's decode machine makes its tokens, the first one too, and only from the bytes in its pool. It is sent the prompt's text, ids and states in no other way.
2. It reads all of the request's pages for `total`, reads the `look` page at every step, and writes the answer's slots to pages.
3. Any machine may do either stage from its one pool, and send pages to any other under a ticket. But an attempt's passes and its steps never share a machine, unless that is its model's last worker, or the last that can go on with an answer that has begun. Its last page then still crosses under a ticket. A later attempt may use any two.
4. A pass after `c` tokens begins only when their pages are in that machine's pool, and checked. Every pass belongs to a request, and every request has a pass of at least its last token,
   whose page crosses under a ticket. Decode may reuse earlier pages that it holds, and nothing else of other requests.
5. Every request pays for its own model time. No answer is reused for another request ID.

**Time.** The model sleeps for as long as a real one would compute. With `--profile instant` that is no time,
and with `quillmark`:

| | Milliseconds | |
|---|---|---|
| a prefill pass | `2 + Σ (u/160 + u·(c + u/2)/10⁷)` | summed over its requests, for `u` new tokens after `c` earlier ones. A pass has at most 8,192 new tokens, and its pages exist when it ends. A machine holds at most `--pages`, cache included. |
| a decode step | `20 + 0.06·streams + 2.5·(their tokens / 10⁶)` | one token for each stream that was in the batch when the step began |
| a page's move to or from [host memory](../docs/settings.md#host-memory) | `0.02` | one at a time in each direction, beside passes and steps |

A machine runs one pass or one step at a time. At load 1.0 a token takes about 33 ms. Prefill is assumed to
be five times as fast as on DeepSeek's published machines, which a fleet of one to four needs.

## Traffic

`baton bench --trace FILE` replays a trace in Mooncake's format, scaling time to `--rate`, with new text on each lap. It has one JSON object a line:

```json
{"timestamp": 0, "input_length": 1200, "output_length": 80, "hash_ids": [1, 2, 3]}
```

`timestamp` is in milliseconds. There is one hash id for each 512 tokens of prompt, and equal leading ids
mean equal leading text. Blocks with no id are text of their own. A line may also have:

| | The client … |
|---|---|
| `tenant` | uses that tenant's key |
| `priority` | with `batch`, sends `service_tier: "flex"`, and tries again after `busy`: ten times, after pauses that double from 0.5 s to 8 |
| `timeout_ms` | sends that deadline |
| `cancel_after_ms`, `cancel_by` | cancels that long after sending, by `close` or by `api` |
| `retry_after_tokens` | hangs up after that many tokens, and resumes at any gateway |
| `duplicate_after_ms` | sends the request again while the first is open |
| `model` | asks for the model with that seed, which is below 16 |
| `read_stall_ms` | stops reading for that long after the first token |

The standard mix is **`peak`**, with a fresh seed for each run. LN(median, σ) is a lognormal.

- Arrivals are Poisson. There are 50 tenants, Zipf 1.0, each with a system prompt of 512 tokens and a gamma
  multiplier on its rate (CV 0.3, redrawn about every 5 s).
- The first message has LN(400, 1.2) tokens, at most 32,000. An answer has LN(200, 0.9), at most 4,096.
- With probability 0.4 another turn follows, LN(10 s, 1.0) after the answer, and adds LN(100, 1.2) tokens.
  It counts towards the load.
- 2% end early, equally by deadline, by closing and by the cancel route. Half of those end 1 to 100 ms after
  sending (log-uniform), and half in mid-stream.

That averages about 1,600 prompt tokens, 56% of them seen before, and 300 answer tokens. Decode's step time
caps its goodput near load 1.5.

## The ceiling

Workloads are compared on ten machines, started as 2 prefill + 8 decode with default settings, as a share of their **ceiling**. That is the highest rate at
which one ideal server accepts 99% of requests, and of long prompts too. It is as fast as all ten, preemptive, earliest deadline
first, and has one unlimited cache, which holds earlier answers too. A prompt's uncached work, in full passes, is due at its
first-token limit. Token `k` costs `(0.06 + 2.5·context/10⁶) / 0.6` ms, and is due `k` × 50 ms after that limit. An arrival that
would make anything late is refused. It is a yardstick, not a proof.

## The control

A late timing on a starved machine or link counts only if a trivial server in the gateway's place was on time. So such tests time one from the same client, and keep the load generator off the starved cores.
A second in which a machine's control took over 50 ms, or its generator was 50 ms behind, is **void** for that machine, and its timings are reported apart. A run with over 5% void is neither
a pass nor a failure, and after three such runs the claim is *unproven*. Any other late timing is Baton's: its own use of the CPU excuses nothing.

[The lab's manual](../tools/lab/README.md) has the commands for ceilings, searches, controls and plots.

## Faults

| What fails | How | Scenarios |
|---|---|---|
| A prefill or decode worker, a NIC, a gateway | killed, frozen, restarted or drained | `*-crash`, `*-freeze`, `prefill-loss`, `gateway-failover`, `gateway-silent`, `old-incarnation`, `decode-drain` |
| A worker | runs slowly, or corrupts its pages | `*-limp`, `stalled-moves`, `*-corrupt` |
| [A zone](../docs/zone-failures.md) | killed, cut off or slowed, and then back | `zone-*` |
| [The ID table](../docs/id-table.md) | every replica is killed at once, every sync takes 300 ms, or the leader's disk hangs | `table-crash`, `slow-disks`, `hung-disk` |
| Host memory | is corrupted, while conversations come back from it | `host-memory` |
| Writes | held, delayed, reordered, duplicated or torn, while clients cancel | `cancel-race`, `pause`, `bad-network` |
| Links | slow, or flipping bits | `slow-links`, `slow-links-2x`, `slower-links`, `two-slow-links`, `bit-flips` |
| Workers' capacity | full pools, one core, up to ten times the load | `pool-full`, `long-prompts`, `one-core`, `overload-3x`, `overload-10x` |
| A gateway's CPU | halved, or given twice its rated load | `gateway-starved`, `rated-load-2x` |
| Clients | hang up, resume, duplicate and stop reading | `retry-storm` |
| Several at once | at random | `random`, `soak`, `soak-bad-links` |

The two scenarios of a gateway's CPU start again at another rate until its core is 65 to 74% busy just before the fault, and only that run is judged. They give up after nine tries.

Partitions, lost machines and the loss of etcd are tried [at full size](results-before-the-one-worker.md#at-full-size) or by [the check from outside](../tools/check/README.md). This version has not met one-way partitions or wrong clocks on real machines.

## The tests can fail

cargo run --profile test --features sabotage -- chaos cancel-race --seed 1 --duration 10 --up-arg=--sabotage=no-fence,no-seals

finds wrong tokens. With `no-fence` alone, the seals catch them.
