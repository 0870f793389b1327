# LoRA: an adapter whose files changed while a request waited ended its vLLM

**Found by** reading, when adapters were first named by their files. It was a known issue of 0.2.0.

**How it showed.** vLLM keeps only a few adapters in memory. A request for an evicted one waited behind another adapter's stream, and an operator overwrote the files meanwhile. The engine ended, with all its requests.

**The cause.** vLLM loads an evicted adapter inside the step that needs it, where any error ends the engine. Baton looked at the files only when a request arrived, which left the whole of its wait open.

**The fix.** No step loads an adapter. Just before the scheduler gives a request its tokens, it has the ranks load the adapter, if they lack it, by a call whose error is only a reply ([`Loaded`](../../python/baton_kv/adapters.py)). The step's other adapters are touched first, so that the load evicts none of them. If it fails, the adapter is no longer announced, and the request is tried elsewhere, since another engine may still have the weights. If none has, it gets `unavailable`.
That replaces the look at every adapter's files for each request, which ran on the engine's thread.

**What was rejected.**
- *A private copy of the files.* Nothing could then fail, but thousands of adapters would fill a container's disk.
- *Computing without the adapter, and dropping the answer.* Its wrong blocks would already be cached under the adapter's name.
- *Calling it a failure of the engine.* That was the first version. Four tries in 0.2 s closed a sound prefill's window to everyone, and the request still got `busy`. So a lost adapter is a cause of its own, which blames nobody.

**The cost.** One call to the ranks for each load, during which steps do not overlap.

**The tests.** `test_an_adapter_whose_files_change_while_its_request_waits_fails_only_that` and `test_a_request_for_an_adapter_with_corrupt_files_is_not_told_to_come_back`.
