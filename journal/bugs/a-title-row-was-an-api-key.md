# API keys: a title row was a valid key, and with no keys a tenant's name got its answers

**Found by** independent checks of the operator's tools.

**How it showed.** A file from a spreadsheet began with `tenant key`, and anybody was served with the key `key`. So would they be with `alice REVOKED`. And a gateway with no `--api-keys` replayed the tenant `alice`'s answers for the key `alice`, given the ID and body.

**The causes.** Any second word was a key. And a tenant is the same hash of its name in a file, or of its key with no file.

**The fix.** [A placeholder](../../crates/openai/src/keys/placeholders.rs) is no key. Its file is still taken, since refusing `alice REVOKED` would leave her old key valid. A least length would be a better rule, but 0.2.0's manual shows keys of seven characters.
An answer's beginning now says whether its key was in a file, and a gateway with no file gives `conflict` for it.

**What is left.** The two are still one tenant for cancels and for cached prefixes, and for answers that 0.2.0 began. Hashing either kind another way would hide its stored answers from its own retries during an upgrade, which would get a second text and a second bill.

A file whose last line had lost its newline was also taken by a running gateway, and refused by one that started. It is now a trouble at once. The restart still fails until the newline is there, since a gateway that starts cannot tell that line from half a key.

**The tests.** `a_title_or_a_placeholder_is_no_key_and_its_lines_settings_still_hold`, and `with_no_keys_a_tenants_name_gets_no_answer_that_began_under_its_key`.

**The cost.** A real key such as `secret` or `changeme` stops working. A beginning has one more field.
