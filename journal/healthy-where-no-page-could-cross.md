
A worker that takes pages tells each gateway that its NIC has not been reached. The gateway has other workers dial that address in turn, with a sender's handshake, until the NIC itself tells its worker that one has.
Till then that worker is not ready, nor is a gateway that has no other to decode. The proof is asked for once: proxies act on `/health`, so held writes or a lost peer must not fail it.

At first a worker dialled its own NIC. That passed behind a firewall, and with another worker's address, and failed behind NAT. Gateways never heard of it.

**The tests.** `cargo test --test end_to_end health_fails_if`.

**The cost.** A call and two replies more in the protocol, and a handshake at each worker's start. Gateways give an unproved worker work meanwhile.

**What is left.** With vLLM, pages go between agents that no gateway knows of, and nothing tries that path before a request does. That is a [known issue](../docs/known-issues.md#with-no-test).
