# The schema check skipped large patterns, and failed valid trees, enums and numbers

**Found by** an independent check of clients on real vLLM.

**How it showed.** `x; DROP TABLE 1` got 200 under `^[\p{L} ]{1,100}$`, wherever the grammar left that pattern out. And valid answers got `invalid_answer`: a tree of 236 bytes, 200 codes from a list of 1,000, ten names made of letters, `0.9999999999999999` under an `exclusiveMaximum` of 1, and `1e999`.

**The cause.** The gateway took a pattern that it could not compile as matched, and trusted the grammar. It checked a node's children once for each branch before it read the tag, searched lists in order, and read numbers with serde_json, which rounds carelessly by default. It also obeyed an `if` in a draft that has none.

**The fix.** A check that is skipped has not passed. [The design](../checking-schemas.md) has the libraries that were tried, the parts and the cost. A rule that cannot be read gets a 400 before the answer starts. Such a request was served before if its answer happened not to meet that rule.

**The tests.** `a_large_pattern_is_checked_wherever_it_stands`, `everyday_schemas_are_not_too_costly_for_long_answers`, `a_deep_tree_is_checked_however_its_kinds_differ`, `a_number_is_checked_at_any_size`, `a_rule_that_cannot_be_read_is_refused_and_never_passes`, and `test_the_gateway_agrees_with_an_independent_validator`, which draws 13,060 schemas and values.
