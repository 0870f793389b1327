# A moved block kept an earlier request's bytes

**Seen.** By reading. A stream that is handed off sends its last block partly filled, and the unused slots held whatever the block's last owner had left. No model reads them, but another tenant's KV crossed the network.

**Cause.** Only a prefill cleared such blocks and rings. Where the unused slots lie depends on the attention kernel, so they cannot be cleared at the hand-off.

**Fix.** Behind the gateway, every stream's block is cleared in the step that begins to fill it, and its ring when it is admitted. That is one kernel a step for each group.

**Test.** `test_nor_does_one_of_a_stream_that_is_handed_off`, in `python/tests/test_cuts.py`.
