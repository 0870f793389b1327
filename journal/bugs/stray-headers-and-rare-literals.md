# Parser: gpt-oss's calls came as raw markup, and rare literals broke their calls

**Found by** an independent check beside a plain vLLM. The literals were a known issue.

**How it showed.** With a channel `comment`, `<|constrain|>JSON` or a newline after the recipient, a whole call came as content, with its special tokens. `final to=assistant` became a call of a tool named `assistant`.
With `pythonic`, `{1: 2}`, `5.`, `'\101'` and `'a' 'b'` each broke their call. Plain vLLM reads all of them.

**The cause.** Both readers had a list of what models usually write. A header had to be made of listed words, and Python's source was rewritten a character at a time, with one more case for each literal that had been met.

**The fix.** Each reads its language by that language's rule.
- A header's special tokens say which word is its role and which its channel. Of the others, only a recipient counts: `to=NAME`, `functions.NAME`, or the name of a tool that is offered. `assistant` is none, and on the final channel neither is a name that is not offered.
- Python's literals have a lexer and a stack: every escape, prefix and base, strings that join, comments, signs, sets, brackets, and keys that are no strings.
- Of the same kind: a value between tags that cannot be a string may be `+5.`, `007`, `TRUE`, or `1` for a boolean, and Gemma's strings may lack their quotes.

Of 100,000 random calls, 53,000 were valid to vLLM's own reader. All but those with two equal keys had the same value here. Two equal keys still break a call, and `1` and `True` are two keys. About 500 more are read only here, with a key such as `null` or `f'a'`.

**Where it still differs from vLLM.** vLLM drops a message on an unknown channel, and here it is content. It takes `to=python` for reasoning, and here that is a call, so that an agent can say that it has no such tool. It cuts Gemma's `x:a, b` at the comma, and here that breaks the call.

**What would not do.** Streaming a dictionary or a tuple from its bracket, as before. `{'a'` may begin a set, and `(1` a number. Holding every value but a string was simpler, but a file in a list came all at once.

**The cost.** In a Python call, a dictionary, a set or a tuple waits for the end of its first item, unless the schema rules a set out. `\N{BULLET}` needs Unicode's names, which are 500 KB from `unicode_names2`.

At first any two stray words in a header counted as markup, and the test that no word vanishes was given an exception. An independent check refused that, since `<|channel|>final Do not<|message|>delete it` arrived as `delete it`. Now such words are content, and that test is as it was.

**The tests.** `a_stray_header_of_harmony_is_read_by_its_channel_and_its_recipient`, `a_literal_is_read_as_python_reads_it`, `gemmas_value_with_no_quotes_is_read_unless_its_end_or_its_type_is_in_doubt` and `a_value_has_the_type_that_its_schema_gives_it`.
