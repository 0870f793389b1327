# Connector: its GPU memory was not set aside, and three more leads about GPUs

**Found by** reading vLLM 0.36 and the connector. **None of this has run on a GPU.** The tests run the same code on a CPU.

## The connector's memory

**How it would show.** From 0.34 on, vLLM sizes its cache from all the memory that is free after its warm-up, caps torch's allocator, and only then makes its connector. Baton took 128 MiB then, and up to 512 MiB more under load, for blocks that are set aside. A failed allocation inside a step ends the engine.

**The fix.** Each rank takes 640 MiB as soon as it has its device, so both of vLLM's ways of sizing count it as used. The copier cuts its buffers from that, and allocates nothing later: blocks are set aside in the first free run of rows. A shortage stops the start, and says which flags to lower.

**What was rejected.** A lower default for `--gpu-memory-utilization` in `baton up` and the chart. It would not reach a vLLM that is started by hand.

**The cost.** A cache that vLLM sizes is 640 MiB smaller. One that was sized by hand, and left less than that free, no longer starts.

**The tests.** `test_a_copier_takes_what_was_reserved_and_no_memory_after_its_start`, `test_a_shortage_of_memory_says_what_to_do`.

## A vLLM with a sized cache could not restart on a shared GPU

Given `--kv-cache-memory-bytes`, `baton up` also left out `--gpu-memory-utilization`, and vLLM starts only if that share is free: 92% by default. Now it is added unless the user has given it. The test is a row of `workers_get_visible_gpus_by_their_ranks_and_share_those_that_are_too_few`.

## A replaced sidecar was of no use until its pool was pinned

Pinning a quarter of a machine's memory takes seconds, and transfers failed meanwhile. Now the new sidecar serves at once, with slower copies until a thread has pinned its pool (`test_a_new_sidecar_serves_while_its_pool_is_being_pinned`). The old pool was unpinned by whichever thread dropped it last, which could be the model's. That has a thread of its own too, and no test, since a CPU pins nothing.

## A kernel that is compiled at its first use

It was feared that the first grammar, penalty or top-k would stall a step for 2 s, so that the worker took vLLM for hung. Nothing was changed. On a GPU, vLLM's default model runner runs `warmup_kernels` before it serves, with penalties, top-k, top-p, log-probabilities and a grammar's mask (read in 0.32 and 0.36).
With that turned off, or on the older runner of 0.32 and 0.33, it can still happen once. The streams then move, and the blame is taken back at vLLM's next word.
