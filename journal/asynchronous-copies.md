# Copies that no step waits for

**Problem.** [On an H200](the-first-run-on-a-gpu.md), a first token took 4 to 6 times as long as with NIXL, mostly in `copy_out`, which ran at 1.3 GB/s of the link's 55.
Copies ran on the model's thread, a layer at a time, through memory that was not pinned. So 60 streams had an ITL of 15.9 ms against 5.9. And decode checked and loaded nothing until a prompt's last page had come.

**Nothing here has run on a GPU.** [The last section](#the-try-on-a-gpu) has the try.

## When may a block be read?

A save outlasts its step, and vLLM may by then have given the block to another request. These options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| Gather each step's blocks into a device buffer, on the model's stream | It must gather before the sidecar has said which pages it lacks, and a prefix hit or a new stream names a whole prompt: 4 GiB for 32,000 tokens of an 8B model. One chunk is 1 GiB, so any buffer that fits would make steps wait |
| Hold the blocks in vLLM's scheduler until they are saved | Admission counts blocks exactly, `/reset_prefix_cache` fails while any is held, and cascade attention reads the counts of references. States and partial blocks would still need a copy |
| Wait when a block is reused, as vLLM's offloading connector does | With no prefix cache, and with windows, blocks are reused at once |
| **Read blocks in place, and set one aside only if it is about to be written** | |

A state, a ring or a partial block is set aside at once, and any other when `get_new_blocks` hands it out. A copy that was reading it meanwhile is made again, so the step does not wait for that either.
A step waits only when 512 MiB have been set aside.

**A wrong guess:** that `handle_preemptions` comes before a step writes anything. In the new model runner up to 0.35, and on CPU in 0.36, it comes after new blocks have been zeroed. So the connector wraps `update_requests`.

## The copy

Two threads for each direction each have a stream and a buffer of 32 MiB. Layers that lie evenly in one allocation are one view, so a batch is one gather and one call that queues a DMA for each page.
Calls are kept few since each must win the GIL back from the engine. A kernel that writes host memory would need no buffer, but CI could not run it.

On a CPU each of the two passes moves about 4 GB for a second of processor time. A scatter by `index_put_` gave 3.3, by `index_copy_` 3.8, and by one copy for each block 4.1, so it stayed as it was.

## Loading while the rest is computed

| Option | Why not |
|---|---|
| Load pages before their ticket closes, and use them after its proof | The bytes that were checked need not be those that were loaded |
| Several tickets, a few at a time | Prefill admits prompts by the pages that its asks still need, and would see too few |
| **Up to 16 tickets, all at once** | |

That needed three things of the source. Pieces leave in their order, since transfers with one deadline take turns and would all end together. A waiting piece's lease is renewed while an earlier one advances, or while a slow copy does.
And each batch of a stage is sealed as its event ends (`Order::Part`).

At first only promised prompts had pieces. With the connector alone, the time from the end of prefill to the first token was then 1.64 of NIXL's, in one set of three runs, since the last chunk's copy had moved to after that end. So a decode now makes a promise up to mark its pieces.

## Tests

[`late_streams.py`](../python/tests/late_streams.py) gives a CPU streams whose work runs only when it is waited for, after a random delay. With the wait taken out, answers are wrong on a machine of any speed.
The exhaustive check has [late copies](../tools/sim/tests/exhaustive/copies.rs) against the real sidecar, in 3,974 states, and finds each of three engines that do not wait. It covers pages. Blocks are covered only by the tests in Python.

## The try on a GPU

One H200 was asked for, with `tools/gpu/run.py` packed beside vLLM 0.36 and rehearsed on a CPU. No machine started, and the try used up the time for another.
So pinning, streams, events, their rate, polling between steps and `baton up`'s sharing of a GPU are all untried. `tools/gpu/run.py` prints the rates first, and then whether copies and answers are right.
