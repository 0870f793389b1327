# A text that was guessed

**Found by** a tester, who gave the test model other tokenizers.

**How it showed.** Three answers had status 200, and not plain vLLM's text.

| What happened | The cause | The fix | The test |
|---|---|---|---|
| With a `Metaspace` decoder, every space was `▁` | Each token's bytes come from xgrammar, which guesses the kind of tokenizer | A vLLM compares every token's text with the tokenizer's own, and serves no gateway or worker if one differs | `test_a_tokenizer_whose_texts…` |
| An answer that might call a tool lost its first space | It was parsed without its prompt | The prompt goes with it | `test_a_parsed_answer_goes_on…` |
| A completion of token ids that end inside a character began with U+FFFD | The gateway began its text from nothing | It begins with the prompt's last bytes | `an_answer_finishes_the_character…` in `baton-openai` |

**The cost.** Such a tokenizer can be used only with the connector alone. A vLLM decodes its vocabulary once more at its start. A parsed answer holds its prompt, which is charged to its tenant, and sends it to the renderer again.
