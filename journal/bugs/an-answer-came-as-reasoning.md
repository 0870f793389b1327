# An answer came as reasoning, or as nothing

**How it showed.** An independent check of clients' SDKs got 200 and no content in three cases. With hidden reasoning, the client got nothing at all.

| Case | Cause | Now |
|---|---|---|
| Thinking off, a strict tool, and a template that always opens `<think>` | The parser began in reasoning, and the engine was told that it had ended, so the grammar forbade `</think>` | One function decides for both (`Parsers::reasoning`) |
| A continued message | Nothing told the parser that the prompt ends in content | It begins in content, unless that message has opened the reasoning |
| Thinking off, and an answer that begins with `<think>` | The tag always began reasoning | It is reasoning only if `</think>` follows |

Listing the cases showed a fourth: neither the prompt nor the model writes any tag. Plain vLLM calls all of that reasoning, and so did we. It now waits, and is content unless `</think>` follows.

The third fix at first stopped reasoning from being streamed in later turns, with Kimi's parser: vLLM took an earlier turn's `</think>` to mean that thinking was off.
It is now shown only the prompt's end (`test_an_earlier_turns_reasoning_does_not_turn_thinking_off`).

**Other options.** A 400 for the first two would refuse Anthropic's prefills. Streaming untagged text as content at once would leak the reasoning of a model that leaves out only the first tag.

**Test.** `test_text_is_reasoning_only_if_a_tag_says_so`, `a_start_tag_that_nothing_ends_is_content_if_thinking_is_off`, and `an_answer_is_content_whatever_bears_on_its_reasoning`, which takes every listed format.
We expected its namesake on real vLLM to fail before the fix. It passed, since the Hermes grammar does not forbid `</think>`, as that of Qwen3's XML does.

**Cost.** Text that may be either is not streamed until that is known. A model that never reasons, served with a reasoning parser, now gives its text at its end, where it used to stream it as reasoning.
