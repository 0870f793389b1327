# A bounded number loses its exponent

**Found by** an independent check with Node's SDKs.

**How it showed.** Under `{"type": "number", "minimum": 0}`, the model's `2.5e-7` came as `2.5`, and `0.0000004` as `0.000000`. Both fit the schema. A plain vLLM does the same.

**The cause.** xgrammar spells a range out digit by digit, with six decimals and no exponent.

**Options.** To drop the bound from the grammar would turn all its steering into errors at the gateway, and leave the connector alone with no check at all.
The numbers of a range, with any exponent, are no regular language. The first attempt stopped there, and at finding a number's rules in the printed grammar, which has rounded its bounds.

**The fix.** With a mantissa of at most three whole digits, any range is regular: only its first and last exponent limit the mantissa. `ranges.py` writes those rules. To find their place, it first replaces the number by an `enum` of three integers, a mark and the bits of both bounds, which xgrammar prints unchanged in JSON and in every style of call.
An exclusive bound becomes the next double, so `1e-400` does not pass for a positive number. Ranges narrower than 0.000002 used to get a 400, and now work.

**The cost.** Under a maximum of 1, a model may now begin `85`, and must then go on to `85e-2` or the like. It used to be forced at the first digit. Such a mantissa ends after 17 decimals, or a greedy model could write zeros until `max_tokens`.

The first version computed with fractions, and twelve exclusive ranges took 0.5 s to convert, where a trial allows 0.2 s. With decimals, forty take 0.49 s, and took 1.34 s before the fix. Forty inclusive ones take 0.15 s, and took 0.41 s.

**What is left.** `1500e-9` and `0.05e3` still have no exponent to go on with. No grammar can mend that for every mantissa: under a maximum of 1, a 1 with n zeros needs an exponent of at most -n, and no context-free grammar can compare a count of letters with a number in decimal.
More places would only move the limit. Each costs about 0.7 ms for each range, of a trial's 200, and takes away steering: under a maximum of 2,000, a model that begins `5000` would be forced on to `5000e-1`.
To allow any exponent after such a mantissa, and leave the range to the gateway's check, would make the grammar wider than its schema, which `test_random_answers_to_random_schemas_satisfy_them` forbids.

**The tests.** All 68 cases of `test_ranges.py` failed before. They compare the grammar with a validator, in every spelling, at each bound and the doubles beside it. The check's own script was not run again.
