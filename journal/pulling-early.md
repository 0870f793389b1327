# Pulling pages before they exist, and from a running stream

## The problem

With vLLM, decode asked for a prompt's pages only after prefill had computed the last of them, so the whole transfer was added to the TTFT. A drain computed each stream's prompt again, and no stream left a slow worker.
Sidecars sent in no order, and their workers knew nothing of their links. The fake model had all of this, by a protocol that pushes. The aim was to have it by pulling alone.

## What lets an ask wait

| Option | Verdict |
|---|---|
| The connector lists the names that it will stage | An ask can overtake that list, and then looks like an ask for evicted pages. It also ties the sidecar to how each kind of cache is named |
| Any ask waits until its sender gives up | A full pool or a restarted sidecar would cost a timeout, and a stock router's client could park tickets |
| Decode's sidecar prefetches, and vLLM gets the request later | No early hold on vLLM's blocks, but a second order must join a fetch under way, and the last page waits for the gateway |
| **A promise: a number in the handle, which the connector ends** | Chosen. Numbers rise, so the sidecar can tell one that is on its way from one that has ended. It needs no names |

A promise also carries its transfer's deadline, and is how the sidecar tells the worker what is left to send.

## When decode opens its ticket

The plan said when prefill accepts. But an accepted prompt may wait in the queue for as long as its objective allows, and no page can leave meanwhile. Its ticket would hold decode's pool, in front of prompts that are ready.
So the ticket opens when prefill's engine first schedules the prompt. On an idle prefill that is the same moment.

An early pull first looked like an ordinary one that starts sooner. Reading the worker showed five ways in which it is not:

- Its `Progress` would hide a prefill that has hung, and its silence would look like a decode that has.
- When prefill's engine dies, decode's failure could reach the gateway before `Harmed`, and the request that killed it would go to another engine.
- A stream that it pauses would stand still for its whole prefill. One that has been given its room would wait for that long.
- A suspect must begin alone.
- A reset of the cache changes the handle.

One rule covers them: **an early pull is only a head start.** It says nothing, and whatever is in its way calls it off. The stream then starts as before, when its pages are staged.
That also made a heartbeat for long waits needless. After 20 s without a page the ask ends, and only the head start is lost.

## Moves

The fake model's move has two rounds, each with a cut that the gateway chooses. A recurrent state cannot be wound back, so here the engine chooses, and the worker answers once the stream has a token past that cut.
A second hand-off for the catch-up was not needed. Both rounds pull the first one, and the new decode computes the few tokens since, as one chunk. So a large state is never copied during the pause.

The pre-copy is an ordinary request for one token, which is dropped. It leaves the pages in the new engine's prefix cache, so a worker without one does not offer moves.

Moves made something new possible: a stream could change workers with no fault, and so draw other numbers from its client's seed. Such a stream now moves only for a drain.

## Links

`Backlog` moved to `baton-policy`, and hands out deadlines where it used to call the sender. A vLLM's worker reads its first sidecar's measurements every 100 ms while pages may be waiting.
Pages that have left count until the next look. Deadlines go through the engine, so a new one can be a step late. A slow path to one decode is not refused, since prefill's worker does not know that decode's NIC.
