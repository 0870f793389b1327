# A grammar cut an XML call's value at a closing tag

**Found by** an independent check of clients on real vLLM.

**How it showed.** With `qwen3_coder` and a strict tool, a model wrote an XML file with `</parameter>` in it. The client got 200, valid arguments, and the file cut at that tag. So did a tool that is not strict, if a call was forced. GLM's, MiniMax's and DeepSeek's styles had the same rule.

**The cause.** The grammar ended a value at its first closing tag. The parser ends it only where another argument or the call's end follows.

**The fix.** The grammar has the parser's rule. A string is one or more pieces that each end with the tag, and no later piece begins with that markup. llguidance's lexer never goes back, so a call's end is one terminal with whatever shows that it is one.

That alone would lose `required`. A model that ends its call too early has written the same bytes as one that quotes, up to the last:

| Option | Why not |
|---|---|
| Mask the last byte | The model writes something else, into the value, and gets 200 |
| Commit at a tag that stands as the template writes it | A fragment of XML is still cut, with 200 |
| Let the call end, and fail it | Models often leave out an argument that is required and nullable |
| **Let it write the markup, then force the argument** | Chosen. The parser passes over that markup in a strict call. So it does for the start of an argument too many, after which the call's end is forced |

The first try asked for a text that has the tag and keeps to a `maxLength`. llguidance looked for one by counting up to that limit, and refused 169 more of MaskBench's schemas. The limit is now lowered by the tag's length instead.

A renderer marks the tags that vLLM has made, since a client's own has no parser, and keeps its meaning.

**The cost.** A model that was led in this way has odd markup in its context, and no real weights were run to see how it goes on. A gateway of 0.2.0 fails such a call. After a quoted tag, a string's length and pattern are checked only at the end, and so is the `minLength` of one that could have quoted it.

**What stays.** A value that spells a whole new argument or the call's whole end is still read so. A string with a pattern can quote the tag only if its text up to there keeps to that pattern, since a grammar cannot say what merely begins a match. Kimi K3's grammar is vLLM's own, and keeps `<|` out of a string with a `maxLength`.

**The tests.** `test_a_grammar_and_its_parser_agree_on_where_a_value_ends` and `test_a_model_is_led_on_from_an_early_end_or_an_extra_argument`. They also cover GLM-4.5's newline after a name, which was masked.
