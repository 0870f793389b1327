# A required property that came early took an earlier one's name

**Found by** a reading of the rules for objects. [The first fix](an-early-property-took-a-later-ones-name.md) left it as a known issue.

**How it showed.** A schema lists `tax_rate`, `total` and `tax`, and requires the last two. A model that began with `"tax` could finish only `tax_rate`.

**The cause.** Two names that begin alike could be allowed at different times.

**The fix.** Names that begin alike have one turn, which is that of the first of them. So whichever a model can begin, it can finish. That replaces the rule for optional names, and the separate rules for calls in XML.

**The cost.** Required properties that share three letters, such as `answer_reasoning` and `answer`, no longer keep their order among themselves. No grammar can keep it and bend neither.

**What stays.** Only 32 required properties of one object can leave their order. A model that wants a name which is unlike the one that is due is led to that one from its first letters, and then writes its value.

**The tests.** `test_a_property_that_comes_early_is_not_bent_into_an_earlier_one`, and `test_a_name_that_can_be_begun_can_be_finished`, on random schemas.
