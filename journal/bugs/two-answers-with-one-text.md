# Two answers with one text

A review of the promises noted two faults that the docs admitted, and the known issues did not list. Neither can be fixed in a parser.

**A string `null`, `None` or `12` changes its type** where the schema allows both. A template that writes values between tags writes the string and the other value as the same tokens.

**A whole call that content quotes is a call.** "Write", followed by a quoted call, is the same tokens as "Write", followed by a real one. The round trip's `is_twin` finds such pairs.

Any parser gives both of a pair one result, so it is wrong for one, or an error for both.

| Option | Verdict |
|---|---|
| Always a string | Every null for an optional string is wrong, and that is far the commoner of the pair |
| An error for both | No optional string could be null, and no call could follow text |
| A call inside a Markdown fence is a quotation | It only moves the pair: a real call after a fence that was left open is lost, and the round trip has such answers |
| A spelled-out tag is a quotation, and its token is a call | Tokenizers give the token for the quoted tag too, so that is what models learn to write |

Both now have a row in the known issues, and tests that are expected to fail: `a_string_that_spells_another_allowed_type_stays_a_string` and `a_whole_call_that_content_quotes_stays_content`.
