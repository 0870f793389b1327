# Releases built with a profile, and seals in vector instructions

**The problem.** A token cost 1.19 at 4f8149b0 of what it had at 14b02db1. The fixes since then had never been timed, and an earlier first token was to cost up to 13% more.

**The choice.** The images are now built by [the script](../deploy/build-with-profile.sh), and so is the wheel in them. A full page's checksums are summed at once.

## How it was measured

Each row's fleets ran at once, on five cores of an EPYC virtual machine, beside a compiler. Its host took 20 to 40% of the time. So a token cost about twice what it does on a quiet machine,
chat and Azure were only 59 to 99% good in every build, and **only figures of one run can be compared**. No token was wrong. Semicolons part seeds.

    BATON_THREADS=2 baton bench --threads 1 --drain 0 …
    chat     --http2 --prefill 2 --decode 8 --rate 140 --pages 40000 --duration 36 --warmup 16    # some for 28 or 30, after 14
    Azure    --prefill 1 --decode 4 --rate 50 --pages 40000 --trace azure-conv.jsonl --duration 24 --warmup 10
    turns    --http2 --profile instant --prefill 1 --decode 2 --page-bytes 128 --pages 120000 --host-pages 500000 --duration 30 --warmup 10

The turns are those of 30 recorded conversations of a coding agent: ten a second, of 83,000 tokens on average, with answers cut to 30. The profile was trained on chat's mix with another seed, and on neither trace.

| The fleet's CPU | 4f8149b0, `quick` | With the fixes, `quick` | With the seals and a profile, fat link | … thin link |
|---|---|---|---|---|
| Chat, µs a token | 21.3; 20.3 | 21.3; 18.1 | 17.7; 15.1 | |
| … other runs | 24.3; 24.4; 25.4 | | 18.4; 18.4; 22.8 | **19.4; 18.7; 20.8** |
| Azure, over HTTP/1.1, µs a token | 47.2; 47.6; 50.2 | 46.5; 44.8; 50.0 | | **40.9; 41.5; 45.3** |
| Turns, ms each | 26.0; 29.8; 31.6 | 31.0; 32.4; 32.2 | | **26.3; 26.5; 27.4** |

So the shipped build costs 0.77 to 0.82 of 4f8149b0's `quick` in chat, 0.87 to 0.90 over HTTP/1.1, and 0.87 to 1.01 for a long turn.
**The profile by itself** gives 0.84; 0.92; 0.93 in chat: 17.3; 21.6; 21.7 µs, against 20.6; 23.5; 23.4 for `cargo build --release` of the same source. The rest is the seals, and what [any release build](link-time-optimization.md) gains over `quick`.

**The fixes cost nothing that we could find.** In chat, 24,590 samples stood against 24,200, and no function had grown but by what was inlined into it. The turns above looked worse, so a fourth pair was sampled: 34.1 ms with the fixes, and 35.5 without.
In these runs the NICs' time varied fivefold, so we believe that turns differed by where they were sent.

## The build

| | |
|---|---|
| **A thin link** | With a profile, the program and its link took 13 minutes with a fat one, nearly all on one core, and 4 with a thin one. The thin one's token cost 1.06; 1.02; 0.91 of the other's |
| **Code that never ran has no counts** | Zeros would mark TLS, RDMA and the calls to a vLLM as cold, where little is inlined. Those paths were not timed. The load generator is not in the profile either, and cost about the same as in `quick` |
| **More training** | Sampled answers, two shards, three zones, pages of 128 bytes and host memory were added. The simulator, which no fleet runs, was taken out |
| *Failed:* `-C lto=thin` in `RUSTFLAGS` | The wheel's Python module inherits those, and could not be built with it |
| *Not built:* `pip install ./python` with a profile | It would need `llvm-tools`, build twice, and start servers during an install |
| *Not built:* a profile in CI | Its fleets would run beside tests that keep time. So CI tests the plain wheel, and nothing there runs the script |

Neither image has been built, since [no container could be started](the-image.md). The script was run by hand.

## Seals

A page's sums were made slot by slot, with a call and a branch on the slot's size for each. Now a full page's 16 hashes are made first, and mixed together in vector instructions. The sums are the same, and the hash is still the library's.

| A page's bytes | 128 | 256 | 512 | 1,024 | 4,096 | 32,768 |
|---|---|---|---|---|---|---|
| Slot by slot, ns | 222 | 216 | 233 | 249 | 527 | 1,255 |
| At once | 32 | 53 | 90 | 119 | 384 | 1,073 |

Those are medians of three runs in a loop, with AVX-512. Larger pages are read in pieces, and are summed as before. The old sums had 2.5 to 3% of the samples in the turns, and 0.6% in chat.

## What lost, or was not built

- **Trimming the heap a tenth as often.** `madvise` was 0.9% of chat. One pair of test builds gave 27.7 µs against 28.3, but no fewer samples in the kernel, and 4% more memory for a stream.
- **One name in eight in the worker's copy of the index.** A prototype saved about 3% of a turn's CPU, which is under 1 ms, and added 2% to the passes in the simulator. The model's time is worth more.
- **Saving no spare copy to host memory.** A decode learns that its copy is spare only when the stream ends, and has saved it by then. To tell it sooner needs a field on the wire and in the engine's link. This was not tried.
- **A log of fixed length for the ID table.** `fdatasync` was 5.8% of a small fleet's chat, and two fifths of that wrote the file's new length. Room that is written ahead would spare it, but changes how a torn end is found on stored data.

What is left is flat: the kernel has 30% of chat, the C library 12%, and no function of ours has 2%.
