# Valid calls got errors

Independent checks of the parser found both, and they stood among the known issues.

**A `pattern` with a long repeat was too costly to check.** `regex-lite` does not say how much work it did, so each character was charged the worst. Patterns now run on the lazy DFA of `regex-automata`,
and only a transition that it has to compute is charged. Raising the budget would have let one schema hold a thread. It costs a larger dependency, and a translation from JavaScript's syntax.
The test is `a_strict_pattern_with_a_long_repeat_can_be_checked`.

**A loose call that broke its schema elsewhere was blamed for a value with two readings**, if the schema's root had a `$ref` or a union. `schema/readings.rs` now follows those, and passes over branches whose tags the call lacks.
A value is blamed only if a remaining part allows its other reading, and not the one that went out. The test is `a_loose_call_may_break_a_schema_that_is_behind_a_reference`.
