# Values that xgrammar reads otherwise

**Found by** a tester.

**How it showed.** Three more schemas passed [their trial](a-grammar-wider-than-its-schema.md), and their answers broke them, with status 200.

| What happened | The cause | The fix |
|---|---|---|
| A `const` of 20 digits came back as another number | An integer beyond 64 bits becomes a double. So does any limit of a `number`, which is exact only up to 2⁵³ | Both get a 400 |
| `\S` matched a no-break space | Only ASCII's spaces count. Likewise `.` matched U+2028 | Each such class is narrowed to ECMA-262's |
| An answer matched both branches of a `oneOf` | A branch with `properties` and no `type` was taken to allow only objects | Branches differ in type only if they state it |

**The tests.** `test_a_schema_that_xgrammar_would_half_obey_fails` and `test_a_pattern_knows_the_spaces…`.

**The cost.** Those schemas get a 400. Give the branch a `type`, or write the number as a string.
