# The base model got another request's adapter

**Found by** an independent check, which mixed requests for the base model and for four adapters.

**How it showed.** 26 of 164 answers were wrong, with status 200. All were the base model's.

**The cause** is in vLLM 0.32's LoRA kernels for CPU. A token with no adapter has the slot -1, which they use as an index, and so it gets the last slot's weights. Only a batch with no adapter at all skips them. A plain vLLM does so too, and 0.33 mends it, but has no build for CPU. Baton also keeps the wrong pages under the base model's names, and hands them on.

**The fix.** On a CPU, the connector zeroes those tokens' inputs to the adapter's second matrix.

**Why no test saw it.** None had the base model and an adapter in one batch. A plain vLLM is a judge here only while it gets one request at a time.

**The test.** `test_the_base_model_gets_no_adapter_from_another_request_in_its_batch`.
