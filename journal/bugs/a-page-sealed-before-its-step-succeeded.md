# A page was sealed before its step was known to have succeeded

**Found by** reading vLLM 0.36. It was not reproduced, since it takes expert parallelism on several GPUs.

**The cause.** The connector copies and seals pages as a step ends. vLLM hears of a fault in expert parallelism only later. That usually ends the engine and its pool. With `--enable-fault-tolerance`
vLLM drops the step's blocks and goes on, and the pool would keep their garbage under a good seal, for the retry to find.

**The fix.** vLLM does not start with that flag and the connector. To publish a page only after its step's result is in would allow the flag, and belongs with copies that do not wait.

**The test.** `test_the_connector_refuses_what_no_layout_covers`.
