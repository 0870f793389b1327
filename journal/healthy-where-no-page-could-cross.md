# Healthy where no page could cross

**How it showed.** An independent check restarted each decode worker with `--insecure-plaintext-pages`, or with a wrong `--nic-advertise`, and waited for its `/health`. Every check passed, and the fleet then served nothing.

**The cause.** Health was judged from the links to gateways. Pages take another path, which nothing tried before a request did.

**The fix.** A worker tells gateways whether it encrypts. They pair only workers that agree, and one with no partner is not ready. It is no part of the layout, or a stream could not move while the flag is rolled out.
A worker that takes pages dials its own NIC at the advertised
address, with a sender's handshake, and is not ready until that has succeeded or a page has arrived. The proof is asked for once: proxies act on `/health`, so held writes or a lost peer must not fail it.

**The tests.** `cargo test --test end_to_end health_fails_if`.

**The cost.** Where NAT does not let a machine dial itself, a worker is ready only after its first transfer. Gateways give it work meanwhile.

**What is left.** Only another worker can prove that a firewall lets pages through, and gateways are not told of a NIC that has not answered. That is a [known issue](../docs/known-issues.md#reports-that-are-not-true).
