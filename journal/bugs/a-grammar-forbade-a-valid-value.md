# A grammar forbade a valid value, and the model wrote another

An independent check gave a scripted model valid calls to write, in five formats. These came with 200, changed.

| The model meant | The client got | Cause | Now |
|---|---|---|---|
| The argument `-i`, of a tool that is not strict | `i` | xgrammar allows only identifiers where no schema lists names | Any name that its tag can hold |
| `"b:\n x"`, with `minLength` | `"b,n x"` | xgrammar's strings with a length have no escapes | They have |
| `if a < b`, with `minLength`, between tags | `if a ` | We forbade `<`, which the model could still write as the start of the closing tag | Only the closing tag is forbidden |

**Wrong guess.** Adding an escape to the repeated class is one line, and right. But a token then cost 45 to 187 ms, from 0.1: xgrammar is fast only for a repeat of one class.
`lengths.py` has a rule for each letter instead, up to 128 in JSON and 8 between tags. A longer string is counted until its first escape or `<`, and the gateway's check does the rest.

**Test.** `test_an_escape_counts_as_one_letter_of_a_string`, `test_a_string_with_a_length_may_have_any_tag_but_its_last` and `test_a_loose_tools_argument_may_have_any_name_that_its_tag_can_hold`.

**Cost.** With the small model's vocabulary on one core, `maxLength: 100` compiles in 2.2 s, from 1.8, and a token's mask takes 0.3 ms, from 0.1. Each is one run. A long string that passes its length after an escape is an error.

**Still open.** A `pattern` between tags has no `<`. Allowing it lets the closing tag pass for part of the string, after which the grammar holds nothing.
It needs the product of the pattern's automaton and the tag's, which we have not built. A string of at most one letter is as it was.

The same check saw vllm-router 0.2.0 give echoed log-probabilities twice. With no router they are right, so that is not Baton's code.
