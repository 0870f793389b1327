# A GLM call with a nullable string never ended

**Found by** an independent check of clients with the makers' own chat templates.

**How it showed.** With `glm47`, a tool that is not strict had an argument of type `["string", "null"]`. The `>` of `</arg_value>` was masked for ever, and the answer ran to `max_tokens`. Plain vLLM gives the call.

**The cause.** vLLM spells such a tool's arguments out, with a choice between JSON and free text before the closing tag. That free text was a terminal by itself, so the lexer took the tag's start into it.

**The fix.** A fixed text moves into each way of a choice that ends in free text, for a client's own tags too. And a renderer turns those spelled arguments back into a schema, so that their values [end where the parser's do](grammar-cut-a-value-at-a-closing-tag.md).

**The cost.** A repeated argument is now masked, where it broke its call.

**The tests.** `test_a_loose_call_of_glms_ends_each_value_where_its_parser_does`, and a case of `test_a_format_allows_the_texts_that_xgrammar_allows`.
