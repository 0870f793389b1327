# A stream with a short prompt could not migrate

**Found by** a tester, on vLLM.

**How it showed.** Three moves failed with `gone`, and a prefill then computed the whole sequence again. The answer was right.

**The cause.** A job's `cache_salt` is the name of its first block, and is in every page's name. Under 16 tokens that block is short, so the next decode's job had another salt.

**The fix.** Such a stream's handle carries its salt, and the next decode fetches by that. Salting with the tenant's root would have changed every name, and no page could have moved between releases.

**The test** is `test_a_stream_moves_though_its_salt_named_a_block_that_it_has_since_filled`.
