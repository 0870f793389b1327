# An early property took a later one's name

**Found by** a reading of the rules for objects.

**How it showed.** A schema lists `total`, `tax` and `tax_rate`, and requires the first two. A model that began with `"tax` could not close that name, since `total` was due. It could finish only `tax_rate`.

**The cause.** Required properties keep their order, and optional ones could come anywhere. With one order for all, as in plain vLLM, `tax_rate` could not have come there.

**The fix.** An optional property waits for the turn of each earlier required one that begins with the same three letters.

| Other options | Why not |
|---|---|
| No order | It alone bends nothing. But 14b02db1 promises the order, and clients put a field for reasoning before the answer |
| Let the required one come early | It breaks that order wherever an optional `answer_unit` is beside `answer` |
| Wait for later required ones too | It forbids an answer that is in its schema's own order |

**What stays.** If `tax_rate` is listed first, it must be allowed first, and `tax` must not. Any grammar that keeps the order then bends it, and plain vLLM's does. That is a known issue with no fix.

**The test.** `test_a_property_that_comes_early_is_not_bent_into_a_later_one`. Its first case was an expected failure before.

**The cost.** Such an optional property cannot come before an earlier required one's turn. The public set of schemas was not run again.
