# A lookahead in a tool's schema broke valid calls, or got a 400 where that tool could not be called

**Found by** an independent check of clients on real vLLM. No release had either.

**How it showed.** With an XML-like format, a valid call of a tool that was not strict arrived as broken if its schema had a lookahead, as zod's `email` and Pydantic's `Decimal` do, or a `$ref` that cannot be followed. And a request got 400 for such a rule in a strict tool, though `tool_choice` named another.

**The cause.** A rule that cannot be read had become an error in every walk of a schema. That is right for a check, which a survey has vouched for. But the parser also walks any tool's schema to find an argument's type.

**The fix.** A walk for types skips that one rule, and still reads the rest. The survey leaves out tools that `tool_choice` rules out.

**Another way** was to give such a walk up. It would then have missed a union's tag beside the pattern, and given an argument the wrong type.

**The cost.** None is known.

**The tests.** `a_rule_that_cannot_be_read_breaks_no_call_of_a_tool_that_is_not_strict` and `a_rule_that_cannot_be_read_is_not_refused_in_a_tool_that_cannot_be_called`.
