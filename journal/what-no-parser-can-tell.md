# Four known issues that no parser can fix

They were listed as open bugs. Each was read again for a fix, and is now a documented rule. `a_text_that_two_answers_share_is_read_as_documented` and `a_stop_string_fails_an_answer_that_nothing_can_vouch_for` held them.
The last has [since become no error](mistakes-and-families.md). The others were later [fixed, or listed as bugs again](bugs/quoted-markup-was-taken-for-real.md).

| The text | Its two meanings | Options |
|---|---|---|
| `null` between Qwen's tags, for a string or null | The chat template writes the string `"null"` and null as the same bytes | An error would fail every optional argument that is left null, to save a string that is almost never meant. Reading it as a string would make null impossible. Plain vLLM also reads null |
| A whole call in the content | The model writes a quoted call and a real one with the same tokens | Models put text before real calls, and real calls in fences, so no context tells. An error would fail those |
| Untagged text and then a call, cut off by `max_tokens` | Content and a call, or reasoning with a draft whose end had yet to come | As a call, a draft of `delete` would be run. So every byte comes as content, and `length` says that the answer is not whole |
| An answer that `stop` ends, under a `grammar` or where it may be hidden reasoning | A whole answer, or part of one | It is an explicit error. To check a `grammar`, the gateway would have to compile it, which can crash the process that does |
