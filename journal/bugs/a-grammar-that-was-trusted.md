# The gateway trusted a grammar that had not held the answer

**Found by** an independent check with a scripted model on a real vLLM. Each came with status 200.

| How it showed | Cause |
|---|---|
| A strict tool's `date` was `next Tuesday` | The model left out `<tool_call>`, which is what sets the grammar off. With `seed_oss`, vLLM makes no grammar at all |
| Content had the date `2027-02-31` | It followed a call in reasoning that never ended |
| `tool_choice: required` delivered a tool that was not offered | A second call, with no `<tool_call>` |
| `"yes please" \| "no"` gave `yes` | `stop` cut it. The engine knows nothing of `stop`, and the gateway cannot read a `grammar`, a structural tag or a very large regex |
| `"yes" \| "no"` gave `.yes` | The vocabulary had no token for `</think>`, and `>.` completed it. The grammar begins after that token |

**The fix.** Two earlier fixes had each added a case in which `format` is checked. Now it always is, and the cases are deleted.
What the gateway cannot check succeeds only if the engine has held it from its start to its end, and is otherwise an error.

**Options.** A 400 for `stop` beside a `grammar` would refuse the many clients that always send a `stop` which never matches.

**The cost.** An answer under a `grammar` or a structural tag is an error if `stop` ends it, even where that grammar would have allowed it. So is a valid call with a lookahead in its `pattern`, if no grammar held it.
Formats take steps of the check's budget: 5,000 values of each kind still pass.

**The tests.** These failed before: `a_strict_call_is_not_trusted_to_keep_its_format`, `content_is_checked_for_its_formats`, `a_call_that_is_required_is_of_a_tool_that_is_offered`, `a_pattern_that_cannot_be_read…` and `what_only_the_engine_can_check…`. The first had asserted that a wrong date passes after `</think>`.
`content_in_the_token_that_ends_the_reasoning…` came with its fix. `test_the_gateway_accepts_what_the_grammar_of_a_format_allows` guards against new errors. The finder's scripts showed no wrong answer afterwards.
