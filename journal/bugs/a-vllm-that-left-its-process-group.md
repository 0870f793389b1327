# A vLLM that left its process group

**Found by** a tester of [the earlier fix](a-vllm-that-outlived-its-keeper.md).

**How it showed.** Behind a wrapper that calls `setsid`, vLLM outlived a killed `baton keep`, and kept its port from every later worker. Writing the test showed that it also outlived a keeper that ended in order.

**The cause.** Both the keeper and the kernel signalled a process group, which any process can leave.

**The fix.** The keeper and its worker are both subreapers, so whatever vLLM started becomes the child of the one that still runs. The keeper ends its children before it exits, and the worker does when it loses its keeper. That needs no descriptor, and holds from before vLLM starts.

**The tests.** `a_vllm_that_leaves_its_process_group_ends_when_its_keeper_is_killed`, and the same for its worker. At first they had lost their limit of a second, which hid that such a process was given a second grace of 5 s.

**What is left.** If both are killed at once, only the kernel's signal to the group is left. A cgroup or a PID namespace would hold the rest, and needs privileges. systemd and containers have one.
Having the next worker kill whatever has its port could kill a vLLM that is in use.

**The cost.** None is known.
