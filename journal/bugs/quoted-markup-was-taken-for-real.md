# Parser: quoted markup was taken for real, and a cut call came as raw markup

**Found by** a review of the known issues. Five wrong answers [had become rules of the manual](../what-no-parser-can-tell.md), with no fix.

**The cause.** The parser knew only an answer's bytes, but for the token that ends reasoning. Each case was read again for what its tokens or its schema could tell.

| How it showed | The fix | What is left |
|---|---|---|
| A quoted call was run | An opener that has a token counts only as that token, as in vLLM's newer parsers. After a spelled one, Qwen's bare `<function=` does not count either | A quotation with the same token |
| A string that spelled an argument came as two | If the schema forbids that argument, the call is broken | An argument that the schema allows |
| Calls came as raw markup if a limit cut untagged text | The text is content, and the first call is a broken one with the rest. A draft is not run, and an agent asks for a real call again | Nothing |
| A quoted `</think>` ended reasoning | None. Its token was already the test | A quotation with the same token |
| The string `null` came as null | None. The schema already decides where it can | A schema that allows both |

**Why the rest cannot be fixed.** In each, two answers have the same tokens and keep to the same schema, so any parser gives both one reading, or an error. The other answer is an everyday one: text and then a call, a call with two arguments, an answer that mentions the tag, an optional argument that is null.
A valid answer must not get `invalid_answer`. A second `</think>` was such an error once, and [it ended agents' runs](a-broken-call-ended-the-run.md). Each is a known issue again, with a test that is expected to fail.

**What would not do.**
- Taking a call in a code fence for a quotation. Models write real calls in fences, and leave fences open before them.
- Demanding the token under a forced call or a format. A grammar allows any tokens with the right bytes.

**The cost.** A model that spells the opener of a real call now gets content. vLLM's `hermes` parser, which reads only text, would give the call. A call between tags with an argument that is made up and forbidden is now broken. An answer that 0.2.0 began is read by the new rule when it is resumed.

**The tests.** `a_call_whose_opener_is_spelled_though_it_has_a_token_is_only_quoted`, `only_a_call_that_is_the_models_own_choice_needs_its_openers_token`, `a_string_that_spells_an_argument_which_its_schema_forbids_breaks_its_call` and `a_call_in_untagged_text_that_is_cut_off_is_no_content_and_cannot_be_run`.
