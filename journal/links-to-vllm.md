# Proving the secret on the links to vLLM

**The problem.** Three links had less than the rest of the fleet. On the engine link only the worker proved the secret. A renderer and its gateway proved nothing. Both carried prompts in plain text. And the connector alone dialled any address in `kv_transfer_params`. [A process with no secret](bugs/stranger-taken-for-a-vllm.md) read a prompt and forged its answer.

## The engine link

| Option | Verdict |
|---|---|
| A second challenge, so that the proof goes both ways | It stays a second handshake. A stranger could relay it, and then read and change every frame |
| A Unix socket | A worker and its vLLM may be in two containers, or on two hosts |
| The sidecar takes the connection, and passes it on | No cryptography in Python. But each step takes one more hop, and the link would end with each restart of a sidecar |
| Baton's runtime inside the wheel's compiled module | That module would build tokio and two libraries of cryptography, for 100 lines |
| **The nodes' own handshake and records, with a listener in Python** | Chosen. The worker's own handshake is deleted |

The listener uses `cryptography`, which vLLM installs by way of `mcp`. It takes all handshakes on one thread, 128 at most, each within 10 s in all. The engine's identity is the port that its description names.

## Renderers, and a worker's questions

A gateway knows only a renderer's HTTP port, and a fleet's firewall may open no other. That port's connections are uvicorn's.

| Option | Verdict |
|---|---|
| TLS on vLLM's port | It needs certificates, and changes the port for every other client |
| The handshake over two HTTP requests | Both must reach one process, which `--api-server-count` and proxies do not promise. Each probe would take two round trips |
| **Each call in an envelope**, under a key from the secret and a nonce | Chosen. It has no handshake and no state, and uses the same cipher |

A probe precedes every render, so a renderer has proved the secret before it is sent a body, which it could not read anyway. An answer with no proof becomes a 401 with Baton's own text.

It has two limits. A recorded call can be replayed, which costs a render and reveals nothing. And envelopes have no forward secrecy: whoever records them, and later learns the secret, can read them.
The three descriptions can still be read with no secret. They say nothing of any request, and a node takes them only in an envelope.

## Addresses

A vLLM signs its own sidecars' addresses in each handle, under a new key, which 0.2.0 drops unread. Any request but a worker's job loses an address that is not signed. A signature does not expire, so a client can still name a sidecar that has gone.

## Upgrades

`BATON_INSECURE_UNPROVEN_PEERS=true` is one setting for gateways, renderers and decodes. A gateway that has it still tries an envelope first, and so it can be taken off in any order. Taking a peer's word for its release would let any stranger claim to be old.
