# What the connector alone shares

**Found by** an independent reading of the manual and the journal. It gave three leads.

**xgrammar's cache** knows no `cache_salt`, so a tenant could time whether another had used a schema. b791d814 had moved the wrapper that turns it off to the gateway's side. It is now one of the connector's own.
`test_the_connector_alone_shares_no_compiled_grammar` shows it. The cost is a compile for every request with a grammar, as behind the gateway.

**A guess at a prompt can be confirmed** by a client that sends no `cache_salt`, or another's. The connector cannot mend that: vLLM tells it of no tenant but the salt, and vLLM's own prefix cache confirms the same guess with any connector. Under different salts nothing is shared.

**Decode dials the address in `kv_transfer_params`.** This is still open, with an expected failure. Two fixes were weighed, and neither was built.

| Option | |
|---|---|
| Prefill signs its address, and decode demands that | Sound, but every request from a prefill of 0e5492c2 then fails at a new decode. It needs either one release that only signs, or an upgrade of all prefills first |
| Dial an unsigned address only if it has proved the secret before | A decode that has just been upgraded knows none |
