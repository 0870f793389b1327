# Secrets, certificates and keys: three open bugs in reloading files

**Found by** an independent check of the operator's tools, at 4f8149b0. Each showed in 2 runs of 2, and its control did not. The causes were read, and no fix has been tried.

**A node that restarts beside a rejected file of secrets never returns.** The file has only a new secret, and no `salt` line. Running nodes reject it. `baton up` restarts a dead gateway, which takes that secret for its salt, and then rejects the mended file.
`LastWhole::check` looks only at the last newline. A node should be restarted only with a text that running nodes have accepted. The test is `a_node_that_restarts_beside_a_bad_file_of_secrets_returns_once_that_is_mended`.

**A chain with a damaged intermediate replaces a good certificate.** `with_single_cert` parses only the leaf. Every new handshake fails, and `baton status` passes. Every block should be parsed, and its dates read. The test is `a_chain_with_a_damaged_certificate_is_rejected`.

**One new key in a large file stalls cancels.** `on_terms` posts every tenant to the gateway's main thread, and should post only what has changed. It has no test, since only a clock shows it.

| Tenants with limits | Slowest cancel, calm | At a change |
|---|---|---|
| 200,000 | 19 ms | 85 to 187 ms |
| 500,000 | 9 ms | 490 to 819 ms |
| 1,000,000 | 8 ms | 830 to 938 ms |

**Suspected, from reading only.** `baton ids init --discard` for one lost shard also erases the healthy ones. `baton ids trust` gives up a running replica that is only slow to read its disk.
After a clean stop of a lone `baton up`, late `gateway_lost` lines could bill twice if old logs are left out. A cancel that was dated during a long outage of the table may look new later.
