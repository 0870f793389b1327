# `baton keep`: a detached vLLM outlived a worker and a keeper that were killed together

**Found by** an independent check of [the earlier fix](a-vllm-that-left-its-process-group.md), which left it open.

**How it showed.** Behind `setsid`, vLLM kept its port and its model's memory after SIGKILL to both.

**The cause.** Every means of ending it was outside it: two processes, and the kernel's signal to a group that it had left.

**The fix.** Each of vLLM's processes loads Baton's plugin, or is forked from one that has. There [a thread](../../python/baton_kv/keeper.py) looks for the keeper four times a second, and kills its own process once that has gone. One that starts late finds it gone at once.

**Not chosen.** A namespace of process ids needs privileges, and changes the ids that a worker reports. Each process could open the keeper's pipe again, for a signal of its own from the kernel. But older kernels signal every reader when any reader closes, so one helper's exit might kill the whole vLLM.

**The test.** `python/tests/test_keeper.py`. It replaces one whose engine was `sleep`: a process that is no part of vLLM, and that a wrapper detaches, is still left alone when both are killed.

**The cost.** A thread in each process.
