# The gateway's check passed invalid values, and failed valid ones

**How it showed.** On the JSON Schema Test Suite it ignored `minContains: 2.0`, failed 29 valid instances under `unevaluatedItems` or `unevaluatedProperties`, and passed 38 invalid names and URIs. An answer that failed it was a 400, which blames the request.

**Cause.** It had only backed up a grammar that refused those keywords, and its formats were sketches.

**Fix.** The formats follow their RFCs, with the `idna` crate for Punycode. What a part of a schema has evaluated counts for the whole. What cannot be checked is an error unless a grammar has held it, and each such error is a 500 with `invalid_answer`.

**Test.** `a_count_may_be_written_with_a_point`, `what_any_part_of_a_schema_has_evaluated_is_not_unevaluated`, `a_name_or_a_uri_keeps_to_all_of_its_syntax`, `content_succeeds_only_if_it_is_known_to_keep_to_the_rules_that_no_grammar_holds` and `test_an_answer_that_breaks_a_rule_which_no_grammar_holds_is_a_500`.
