# The fake model as an engine

## The problem

Baton had two workers, and nearly every figure and fault test was of the one that ran only the fake model. That one is gone: `1958a289` is the last commit that has it.
The fake model now runs behind the worker and the sidecar that vLLM has. It still had to compute only from the bytes that a NIC wrote, and to be cheap enough for thousands of processes.
[Its streams](streams-on-any-engine.md) and [its faults](one-page-protocol.md) have entries of their own.

## Choices

These were decided by reading, and only the chosen option was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is its KV memory? | The sidecar's pool | A copy, as vLLM has. A late write would land after the copy, and a build with no fence would give right answers |
| How many processes? | One, with plain calls, and the NIC's | A sidecar's process, with JSON for each order |
| Who names an answer's pages? | The gateway, as before | The engine. It would need the prompt's last ids, and cannot name a prompt of under 16 tokens at all |
| Where do sidecars call? | The worker's own port, with a hello of their own | One more port in every manifest and firewall |
| How is a path proved? | A dial of the NIC, as before | vLLM's test page. Every decode would pull one from every new prefill, and each is a prefill step that no request pays for |
| What keeps staged pages until they are asked for? | A pin, for up to a second | Only the cache, which evicts spare pages at once |

A dial does not prove that a sidecar can call. So a firewall that lets only gateways reach a worker's port, or a wrong `--advertise`, can leave `/health` passing while transfers fail.

## What it costs

The old worker is 6509b537's and the new is eddfbed4's, both in the test profile. Each fleet and its client had four cores of a machine whose load was 70 to 100. Runs took turns.

| `baton bench --seed 7 --http2 …` | | Old | New |
|---|---|---|---|
| 1,024 streams on one decode | decode's CPU, µs a token | 0.64; 0.64; 0.56 | 1.04; 1.12; 1.04 |
| `--prefill 1 --decode 4 --load 1`, for 25 s | the workers' CPU, µs a token | 4.0; 4.7 | **6.7; 6.6** |
| | median TTFT, ms | 81; 81 | 87; 85 |
| 500 prompts of 1,600 tokens a second, `--profile instant`, 8 tokens out | the workers' CPU, µs a request | 440; 440 | **700; 660** |
| `--page-bytes 1048576 --pages 2000 --rate 4` | the workers' CPU, µs a token | 705 | 682 |

The first row is `--mix fixed --input-tokens 100 --output-tokens 2000 --concurrency 1024`, with fixed roles and an ITL objective of 200 ms.

So a worker takes about half as much CPU again for chat. The profile is flat. A request has more messages, and each wakes a process. The worker also has a tick of its own beside the engine's steps.
And it keeps its own table of what is cached, from the engine's reports, which adds 37 bytes a page. Fleets of thousands have not been run with it.

With 1,024 streams the first version took 1.7 µs a token, even with no allocation for a token. It now asks for the streams and their logs' ends before it reads a report. That was not measured apart from other changes.
The table of what is cached was first two hash maps, which took 12% of the workers' CPU in the row of short answers. It is now an array and a table of its slots, allocated at the start.

## What real processes found

- The worker announced the longest context as its own, which overrode a gateway's default.
- A prefill with a fixed role fetched prefixes, though nobody checks that its NIC can be reached.
- `baton_transfers_broken_total` missed a transfer that broke at its receiver.

Two scenarios of `baton chaos` could no longer show that their faults had hit.

- **`nic-crash`** looked for a stream that a gateway had moved. The sidecar now retries by itself, so it looks for a broken transfer.
- **`old-incarnation`** let tickets pile up at a frozen prefill. A frozen prefill gives no handle, and so gets no ticket. A ticket also ends with its sidecar's link.
  So a relay now holds the asks, and hides the link's end as a power cut would. The freeze begins 200 ms later.
