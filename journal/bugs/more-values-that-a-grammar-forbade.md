# More valid values that a grammar forbade

**Found by** an independent check with a scripted model on a real vLLM. As [before](a-grammar-forbade-a-valid-value.md), the model then wrote another value, which came with status 200.

| The model meant | The client got | Cause | Now |
|---|---|---|---|
| `0.7` of `[0.5, 0.7, 0.75]` | `0.75` | xgrammar prints a listed double with 17 digits | A mark, as for bounds, becomes its usual spellings. Within a listed array or object it gets a 400 |
| `[1, 2]` or `{"k": 1}` | `[]` or `{}` | It takes a missing `items` or `additionalProperties` for false | They are filled in if the schema names no parts |
| `s3://bucket/k` | `s://bucket/k` | Its schemes have no digits | Our own rules, from RFC 3986 |
| A `uri-reference` with a scheme | No colon | It allows only relative ones | Likewise |
| `API.Example.com` | `xample.com` | Our own rules had only small letters | They have capitals |
| Qwen's call with no arguments | An invented argument, or `length` | Its tags need a blank line between them | One newline will do |

**Wrong guess.** A listed number as a range of one value needs no new code. But a model that began `7` would be forced on to `7e-1`, and thirty such values would pass a trial's limit.

**Two mistakes of the fix**, which another independent check found. Only numbers under 0.01 had an exponent, so `1e-2` was forced on to a neighbour's `1e-03`: now all of a list have one, or none. And the keywords were filled in before the schema was judged, so an argument that is a string or an object got a 400 for rules that its client had not written.

**The cost.** A tool whose parameters are `{"type": "object", "properties": {}}` may now be given arguments, as its schema says. `additionalProperties: false` forbids them.

**Still open.**

- A property that comes out of order is lost. Any order needs a rule for each subset of the properties. We tried xgrammar's `any_order`: its rules allow a property twice, and forget `required`.
- Qwen's `None`, `True` and `False` are masked in a strict call. They are right only at the top of an argument, and xgrammar shares those rules with the JSON inside one.

**The tests.** All of `test_values.py` failed before. The finder's script afterwards showed only what is still open.
