# A vLLM that outlived its keeper

**Found by** a tester.

**How it showed.** After SIGKILL to `baton keep` alone, its worker exited, and all of its vLLM ran on with the model's memory and the port.
Each new worker attached to that orphan, and exited about 20 s later, when its own vLLM could not bind. That never healed.

**The cause.** Only [the keeper](a-keeper-that-died-first.md) knew vLLM's process group, and it had to be running to kill it.

**The fix.** [The kernel kills the group](../../crates/transport/src/tether.rs). vLLM inherits the reader of a pipe, which is set to send SIGKILL to that group when the only writer closes. The keeper holds the writer.
So it needs no other process, and holds when the worker is killed too. A parent-death signal would reach only vLLM's first process, and not those that hold the model.
Another tester found that a wrapper's `exec 9>lock` closed that reader, so its number is now 100 or more.

**The test.** `cargo test --test end_to_end all_of_a_vllm_ends`, with a script in vLLM's place that ignores gentler signals. It kills the keeper alone, and with its worker.

**The cost.** A vLLM that ends this way cannot remove its files in `/dev/shm`. SIGKILL to the worker alone still lets it.

**What is left.** The keeper must live through the instant in which it starts vLLM. And if vLLM's first process has already died, no reader is left, so the rest rely on the keeper for their last 5 s.
A wrapper that closes every descriptor, or leaves the group, escapes too. Those are [a known issue](../../docs/known-issues.md).
