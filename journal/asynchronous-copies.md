# Copies that no step waits for

**Problem.** [On an H200](the-first-run-on-a-gpu.md), a first token took 4 to 6 times as long as with NIXL, mostly in `copy_out`, which ran at 1.3 GB/s of the link's 55.
Copies ran on the model's thread, a layer at a time, through memory that was not pinned. So 60 streams had an ITL of 15.9 ms against 5.9. And decode checked and loaded nothing until a prompt's last page had come.

**These copies have run on a GPU [only once](#on-an-h200)**, after the sections before that one were written.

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

## On a CPU, beside NIXL

`tools/gpu/run.py speed`, with vLLM 0.32, 128 KiB of KV a token, and a test build. Each stage had three cores of **a very busy machine**, whose load was 65 to 190 on 32 cores. Runs took turns with NIXL's, and ratios are of medians.
Prefill ends when its scheduler finishes the request. Before, that was after the copy out, and now it is before.

| From the end of prefill to the first token, ms | NIXL | Through the gateway | The connector alone |
|---|---|---|---|
| 4,000 tokens, before (6509b537), at `nice -10` | 710; 661; 612 | 655; 600; 684 (0.99) | 929; 878; 853 (1.33) |
| Now | 650; 752; 547 | 322; 327; 376 (**0.50**) | 1,042; 644; 666 (1.03) |
| … at `nice -10` | 630; 589; 553 | 328; 243; 285 (**0.48**) | 990; 764; 942 (1.60) |
| … and with pools that had been filled once | 696; 859; 808 | 356; 296; 285 (**0.37**) | 1,193; 838; 819 (1.04) |
| 8,000 tokens, now | 1,168; 1,346; 1,097 | 347; 408; 345 (**0.30**) | 1,424; 1,758; 1,510 (1.29) |

| Four other streams' longest gap, ms, at 4,000 tokens and `nice -10` | Loading the prompt | With it cached | |
|---|---|---|---|
| Through the gateway, before | 185; 221; 254 | 99; 98; 115 | 2.23 |
| … now | 101; 106; 113 | 126; 104; 153 | 0.84 |
| … with pools that had been filled | 128; 164; 208 | 128; 168; 102 | **1.28** |
| The connector alone, before | 186; 192; 202 | 97; 93; 88 | 2.06 |
| … now | 93; 102; 126 | 95; 105; 124 | 0.97 |
| … with pools that had been filled | 85; 104; 102 | 86; 97; 104 | 1.06 |

At the usual priority, the gateway's gaps were 120; 97; 141 against 103; 102; 135, or 1.16. So the target of 1.1 was met in one set of three, and the noise is larger than the margin.

**The connector alone missed its target of 0.8**, as the old code does here, and pieces gained it nothing that this noise can show. Two guesses were wrong: that the sidecar's low priority was the cause, and that untouched memory was.
What is left is processor time. Each side spends about 1.7 s on a GB, to copy it twice, check it and encrypt it, and NIXL does none of that. That figure is from the processes' totals, not a profile.

**Through the gateway, a whole TTFT was 2.1 times NIXL's at 8,000 tokens**, and 0.8 to 1.3 at 4,000, where it was 1.3 before. That time was prefill's: [its chunks shrank to one block](bugs/prefill-chunks-shrank-to-one-block.md).
A second set at 8,000 tokens is void, since the machine ran out of memory. No gap was measured at that length, and no change was timed by itself.

## After that fix

These are of the same fleets, with a smaller cache and two cores for each stage. The machine's load was 90 to 390.

| ms | NIXL | Through the gateway | The connector alone |
|---|---|---|---|
| From the end of prefill to the first token, 4,000 tokens | 1,515; 1,260; 1,372 | 759; 865; 610 (0.55) | 4,177; 3,948; 2,579 (**2.88**) |
| … 8,000 | 2,772; 2,142; 2,140 | 883; 997; 1,067 (0.47) | |
| The whole TTFT, 4,000 | 16,738; 16,715; 15,886 | 21,566; 19,485; 20,702 (1.24) | 18,041; 17,536; 16,259 (1.05) |
| The others' longest gap at 4,000, and with the prompt cached | | 317; 303; 276 and 221; 370; 217 (**1.37**) | 291; 499; 270 and 265; 232; 212 (**1.25**) |
| … again | | 408; 216; 366 and 333; 265; 262 (**1.38**) | 211; 330; 313 and 218; 195; 381 (**1.44**) |

**The sidecar's low priority was suspected again, and again was not the cause.** By turns, the connector alone took 1,951; 2,264; 1,809 as it is, and 1,948; 1,616; 2,066 with those threads at the usual priority. NIXL took 1,336; 1,686; 1,114.

**Where its time goes.** A router asks decode only once prefill has ended, so every byte crosses after that. By `perf`, the two sidecars spend 2.3 s of processor time on a GB:
0.5 to encrypt, 0.2 to decrypt, 0.7 to seal and check, 0.3 to copy into the pool and 0.6 in sockets. The engines' copies add 0.8 each. And while a decode waits for pages, vLLM runs empty steps on 40 to 70% of a core.

| The engine's copy, ms of processor time for a GB | Save | Load | |
|---|---|---|---|
| As it is | 757; 760; 812 | 788; 806; 818 | |
| With a buffer of 4 MiB, to stay in the processor's cache | 934; 844; 963 | 1,257; 919; 1,047 | Worse |
| With no buffer, from each block straight to its page | 342; 534; 483 | 497; 365; 428 | Not taken: it helps only a CPU, and CI would no longer run a GPU's code |

## On an idle machine

The same, for 4,000 tokens, on 32 AMD EPYC cores with the quick profile and six cores for each stage. Two other sets ran meanwhile, on other cores.

| ms | NIXL | Through the gateway | The connector alone |
|---|---|---|---|
| From the end of prefill to the first token | 750; 751; 850 | 171; 175; 173 (0.23) | **1,391**; 319; 331 (0.44) |
| The whole TTFT | 15,259; 13,828; 15,271 | 15,467; 14,129; 14,448 (0.95) | 15,744; 13,907; 14,249 (0.93) |
| The others' longest gap, and with the prompt cached | | 88; 86; 101 and 104; 88; 99 (0.89) | 71; 90; 83 and 73; 77; 75 (**1.11**) |

So with cores to spare, the connector alone meets its 0.8 with no change: it spends more processor time than NIXL, but on several threads. Its first run was slow, and was not traced.
The machine, its load and the number of cores all differ from the sets above, and were not varied singly. The two other sets were to do that, with three cores a stage, and to time 8,000 tokens. The run's time limit cut them off, with no figures.

## Tests

[`late_streams.py`](../python/tests/late_streams.py) gives a CPU streams whose work runs only when it is waited for, after a random delay. With the wait taken out, answers are wrong on a machine of any speed.
The exhaustive check has [late copies](../tools/sim/tests/exhaustive/copies.rs) against the real sidecar, in 3,974 states, and finds each of three engines that do not wait. It covers pages. Blocks are covered only by the tests in Python.

## The tries on a GPU

One H200 was asked for, with `tools/gpu/run.py` packed beside vLLM 0.36 and rehearsed on a CPU. No machine started, and the try used up the time for another.
On 10 January 2027 one was asked for again at 12:38, 12:51, 13:03, 13:15, 13:27, 13:39, 14:03 and 14:31 UTC. None started. One at 14:44 did.
Rehearsing found a race in the script's own warm-up, which is mended, and it no longer needs a tokenizer.

## On an H200

`python tools/gpu/run.py copies answers` passed at its first try, in 163 s. It had vLLM 0.36 with random weights, today's connector, and b867a9ef's `baton`.

**200 of 200 answers were plain vLLM's with the connector alone, and 200 of 200 through the gateway**, with no error in any log-probability. One changed token of a prompt gives an error of at least 1.2. The 25 tests of copies passed on CUDA.

| GB/s, three runs | Out of the GPU | Into it | Of one contiguous copy, by medians |
|---|---|---|---|
| One contiguous pinned copy | 54.4; 54.4; 54.5 | 50.2; 51.3; 50.3 | |
| An 8B model's pages | 36.1; 38.3; 38.1 | 39.1; 39.5; 41.6 | 70% and 79% |
| One of a 70B model's eight ranks | 28.1; 29.0; 29.9 | 32.5; 36.6; 34.6 | 53% and 69% |
| MLA | 35.5; 37.4; 36.1 | 37.3; 40.8; 41.9 | 66% and 81% |

**That misses the goal of 80%** in five of six.
The script hung up on a random third of its requests, within a second, and asked again. It counted neither how many were still running then, nor aborts during a copy, and checked for no leak. It forced no preemption or late write.
One thing to look at there: a page's seal makes the pool's stride 16 bytes more than a multiple of 128, which may slow a DMA.

## Tries to run faults on a GPU

Nothing has run on a GPU since 4f8149b0. Aborts during a copy, preemptions and late writes are untested there with these copies, and so are sliding windows or FP8 in a test that can tell a wrong page from noise.
On 10 January 2027 an H200 was asked for at 18:18, 18:30, 18:42, 18:57 and 19:35 UTC, after eleven tries earlier that day. None started. Nor did one at 21:42, 21:54, 22:06, 22:18, 22:30 or 22:42.

`tools/gpu/run.py answers` now has the tests that are waiting for one. Its cases `serial` and `bytes` need no batch invariance, so they can tell a wrong page from noise with sliding windows and FP8.
On a CPU, whose streams do nothing, one run of each gave:

| Case | Right | With the connector broken on purpose |
|---|---|---|
| `small,alone` | 176 of 176 answers, beside 64 cancels. 18 errors, all once prefill was killed | |
| `sliding,gateway,bytes,control,notier` | 6,022 of 6,022 loaded blocks, with 18 streams moved | 2 wrong blocks of 1,134 |
