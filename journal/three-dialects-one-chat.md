# Three dialects, one chat

Anthropic's SDK got a 404, and OpenAI's Agents SDK a 400, where one plain vLLM served both.

## Bodies

| Option | |
|---|---|
| Send each body to vLLM's own route for it | Tools, grammars and their trials would each be read in three shapes. Its route for responses leaves `reasoning_ended` unset, and drops all but the first part of an assistant's message. Not built |
| Rewrite the body as a chat, and then check that | An error would name `messages[7]` for a client's `input[12]`, and a tree would be built of a body that nobody had counted. Not built |
| **Check the body against its own lists, rewrite it, and check the chat** | Errors have the client's paths, and the rewrite meets only bounded, well-formed input. It reads a body twice more |

The rewrite follows vLLM's, with four differences. A last message of the assistant's is continued, as Anthropic's API does. `is_error` reaches the model. Text after a call stays in the
message that has the call, since nothing may come between that and its result. `thinking` sets the template's variables, where vLLM guesses at a `reasoning_effort`.

`budget_tokens` was first to get a 400, which would have refused most requests with thinking. vLLM's `thinking_token_budget` turned out to work through the connector. It is state, so such an
answer is drawn again after a fault. A budget that `max_tokens` makes unreachable, as Claude Code's usually is, is dropped.

## Answers

One writer cuts the parser's pieces into blocks, and each dialect only spells the events. An answer that is all text keeps the old path, which holds no text and lets tokens share an event.
A parsed response holds its text, because its closing events repeat it. `max_output_tokens` bounds that, but no lease counts it.

A whole message could give a call that was cut off an empty `input`. A client might run that, so the call is left out.

## Limits on the answer

vLLM lowers a limit to its context and to its operator's cap, and does not say which. The gateway took both for the context, and so refused with a figure that was false. It now knows the context.
A chat that would pass it is still refused, as in OpenAI's API. A wrong guess: that vLLM lowers any limit. It refuses one above its context, in words that no client knows, so it is told no more than that.

## The cost of long histories

Each of these was sent three times to an idle `baton up` on four cores of a busy machine. The times run until vLLM's refusal of the prompt as too long, which follows its template.

| Body | Seconds |
|---|---|
| a chat of 4,096 empty messages, the old limit | 0.09 to 0.13 |
| a chat of 16,384 | 0.43 to 0.54 |
| a response of 8,192 calls and results | 0.48 to 0.50 |
| 256 KiB of tools | 0.21 to 0.25 |
| 1 MiB of tools, refused before it was tokenized | 0.21 to 0.26 |

A tenant has four renders at a time, so the new limits alone would let it hold a renderer for 2 s, and others would get `busy`. A body now takes one of the four for each 4,096 objects or 256 KiB of tools.

## Changed tests

- The limits on objects went from 4,096 and 512 to 16,384 and 8,192, and the tests that pass each by one moved with them.
- A response with a function tool, or with an assistant's message of two parts, was refused and is now served. `as_chat_tests.rs` checks what vLLM is told of both, and a tool of another type is still refused.
- `parallel_tool_calls` is no longer among the fields that a response may leave unread.
