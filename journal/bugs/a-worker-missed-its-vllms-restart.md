# A worker missed its vLLM's restart

**Found by** an independent check on real vLLM.

**How it showed.** A worker was paused while its vLLM restarted with another layout. Every request then failed, for good. With the same layout it kept the old sidecars' addresses, by reading.

**The cause.** It learned of a restart only from a failed `/health`, or from a new layout at the sidecar's old port, whose silence it ignored.

**The fix.** When that port is silent, or another process answers there, the worker asks vLLM to describe itself again. If anything differs, it meets that engine anew. No request is blamed, since the worker does not know which were in the old one.

**The test.** `a_restart_of_vllm_that_no_health_check_saw_is_noticed`.

**The cost.** One more call to vLLM at each poll while its sidecar is silent. A sidecar that is replaced keeps its ports, and so is no new engine.
