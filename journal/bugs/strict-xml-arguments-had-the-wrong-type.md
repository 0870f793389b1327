# A valid strict XML call was read with a wrong type, and got `invalid_answer`

**Found by** all of MaskBench as calls of Qwen's, with `python/tests/measure_schemas.py --calls`. It failed 87 valid instances that the grammar allows.

**The cause and the fix.** Between tags, only the schema gives a value its type.

| The schema | Was read as | Now |
|---|---|---|
| lists whole objects of arguments, in an `enum` | a string | the types that those have |
| has `properties` or `items`, and no `type` | only a container | a string too, if the tool is strict |
| has only `propertyNames` or `patternProperties` | a string | an object too, if the tool is strict |
| has a `then` for each of several tags | what all of them allow | without those whose `if` the earlier arguments break |
| requires a name with `<`, and does not list it | a broken call | 400, as for a listed one |

**The cost.** In a strict call, a container with no `type` goes out only at its end.

**The test.** `a_strict_argument_is_read_with_a_type_that_its_schema_allows`.
