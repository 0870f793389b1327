# A prompt of one token ended two engines

**Seen.** With a Gated DeltaNet model on CPU, `/v1/completions` with a prompt of one token ended a vLLM, and then the one at which the gateway tried again. An independent check found it.

**Cause.** vLLM's convolution for CPU refuses the strides of a first step that has one token, and that error ends the engine. Baton's own probes and cuts had been changed to avoid such a step, but a client's prompt still reached it.

**Fix.** The engine rejects such a job before it is scheduled, and the client gets a 400. At first that was only behind the gateway. The check is now in vLLM's input processor, so it covers the connector alone too.

**Test.** `test_a_prompt_of_one_token_ends_no_engine`, in `python/tests/test_kinds.py`.
