# Grammars bent valid answers

**How it showed.** Of 11,336 valid instances in a public set, 465 were blocked, so a model would have written something else. Five known issues were of this kind: `1500e-9` came as `1500`, `\u00e9` as another letter, and `None` as `North`. A late property was lost, and so was an item after `prefixItems`.

**Cause.** Baton mended the rules that xgrammar had written, one case at a time, and could not add what they lacked.

**Fix.** [Baton writes the rules itself](../llguidance.md), and llguidance matches them.

**Test.** `test_a_number_with_a_bound_may_have_an_exponent_after_any_mantissa`, `test_a_pattern_with_a_counted_repeat_may_match_a_letter_by_its_code`, `test_an_objects_properties_may_come_in_any_order`, `test_a_strict_call_of_qwens_may_have_pythons_words` and `test_a_grammar_allows_items_after_a_prefix_and_dots_in_a_uris_ipv6`.
