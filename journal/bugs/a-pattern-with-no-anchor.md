# A pattern with no anchor cut its string short

**Found by** an independent check of answers on a real vLLM.

**How it showed.** A strict tool had `"pattern": "^/"`. The model meant `/tmp/build/old`, and the client got `/` with status 200. No model could have written another value.

**The cause.** JSON Schema looks for a pattern in any part of a string, and xgrammar matches it against all of it. The gateway's check passed, since `/` is valid.

**The fix.** Each branch gets any text at an end that has no anchor, in `pattern` and in `patternProperties`. A 400 would have been simpler, but would refuse schemas such as `[a-z]+` that work today.
Where xgrammar makes no automaton, that text leaves out what JSON must escape, or it could run past its quote.
The first fix still kept a quote or a newline out of a JSON string with `\S`, since xgrammar's patterns match no escape. So rules of their own allowed those at an open end of an automaton, until [a later fix](a-pattern-that-allowed-no-escape.md) replaced them.

In XML, the text before and after a match can together spell the closing tag, and so take the next argument for more of the string. Only the grammar held `format`, so the gateway now checks that too if such a tool has a pattern. It [now always does](a-grammar-that-was-trusted.md).

**The cost.** A client that left out its anchors by mistake now gets what its schema says. In XML, an open end takes 0.2 s of CPU to compile with 49,000 tokens, as `.*` does, so a tool with many may be refused as too complex. In JSON it mostly takes 0.01 s.

**The tests.** `test_a_schemas_pattern_may_match_any_part_of_its_string`, `test_the_text_around_a_match_may_have_escapes` and `a_format_beside_a_pattern_is_checked_between_tags`.
