# A string with a pattern, or one of Kimi K3's with a length, was changed at a tag

**Found by** a review of the known issues. [The first fix](grammar-cut-a-value-at-a-closing-tag.md) left both.

## A pattern

**How it showed.** With the pattern `;$`, a strict XML call could not have `a</parameter>b;`. The tag's `>` was masked, and the model wrote something else into the value, with 200.

**The cause.** The text up to a closing tag had to keep to the whole pattern, since llguidance cannot say what merely begins a match.

**The fix.** The pattern's tree can. `before` writes the expression for the starts of its matches that a `<` may follow, and a closing tag may come after any of those. The gateway checks the whole value. That replaces two rules and a guess at which patterns are costly.

| Option | Why not |
|---|---|
| Any start of a match | With `^abc`, a model could end at `ab` and get an error, where it is now led to a valid value |
| Starts that end with the whole tag | llguidance finds one only by counting up to each limit |

On 400 random patterns, the grammar allowed 883 of 883 valid values that quote the tag, against 370 before, and all 548 others. The same five patterns were refused, and compiling took the same time. The public set of schemas was not run again.

**The cost.** A model that really ends a value too early, where its pattern could take a `<`, gets `invalid_answer`. It used to get a value with most of the tag in it.

**The tests.** `test_a_string_may_quote_its_closing_tag_before_it_keeps_to_its_pattern`, and `test_a_closing_tag_that_its_pattern_has_no_place_for_does_not_end_a_string`.

## Kimi K3

**How it showed.** A string with a `maxLength` could not have `<|`, or end in `<`. And `<b` counted as one letter, so the model could pass the limit and get an error.

**The cause.** vLLM writes that rule for xgrammar, which has no negation.

**The fix.** Baton knows that rule by its text, and writes the one for a string with no limit, within the lengths.

**The test.** `test_a_bounded_string_of_kimi_k3_may_have_the_start_of_a_tag`.

## What was tried for the others

| Known issue | The attempt | Why it stays |
|---|---|---|
| `top` becomes `total` | Names have one turn if they share two letters, or one | Its test then passes. But `result` may come before `reasoning`, and `answer` before `analysis`, which is what the order is promised for. An error for an early name would fail each answer that is rightly led to the one that is due |
| A strict string that spells an argument which is not allowed | Read only | An argument too many has the same tokens, and is rightly passed over. Whitespace cannot tell them apart, since models vary it |
| A quoted call, `</think>`, argument or `null` | Read only | [Two valid answers have the same tokens and schema](quoted-markup-was-taken-for-real.md) |
