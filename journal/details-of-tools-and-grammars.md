# Details of tool calls and grammars

Corner cases, reasons and measurements that [the manual](../docs/README.md) leaves out, as of 81d2413e. Where the two differ, the manual holds. [The glossary](../docs/glossary.md) has the terms.

## Try it

`cargo xtask up-vllm` [serves a tiny model](../docs/real-models.md#try-it) with the Hermes format. That model's chat template leaves tools out of the prompt, so this request names the one to call:

```sh
curl http://127.0.0.1:8000/v1/chat/completions -d '{
  "messages": [{"role": "user", "content": "What is the weather in Paris?"}], "max_tokens": 100, "temperature": 0,
  "tools": [{"type": "function", "function": {"name": "weather", "strict": true, "parameters":
    {"type": "object", "properties": {"city": {"enum": ["Paris", "Tokyo"]}}, "required": ["city"], "additionalProperties": false}}}],
  "tool_choice": {"type": "function", "function": {"name": "weather"}}}'
```

## Formats

| Calls | `--tool-call-parser` |
|---|---|
| Hermes | `hermes`, `qwen3_json`, `longcat` |
| Qwen3's XML | `qwen3_coder`, `qwen3_xml`, `step3p5`, `seed_oss`, `mimo` |
| GLM | `glm45`, `glm47`, `ling3` |
| Kimi | `kimi_k2`, `kimi_k3` |
| DeepSeek | `deepseek_v3`, `deepseek_v31`, `deepseek_v32`, `deepseek_v4`, `deepseek_v41` |
| MiniMax | `minimax_m2`, `minimax_m3` |
| gpt-oss (Harmony) | `openai` |
| Llama | `llama3_json`, `llama4_json`, `llama4_pythonic`, `pythonic` |
| Mistral | `mistral`, with `--tokenizer-mode hf` |
| Gemma 4 | `gemma4` |
| Step 3 | `step3` |

| Reasoning | `--reasoning-parser` |
|---|---|
| `<think>` | `deepseek_r1`, `deepseek_v3`, `deepseek_v4`, `deepseek_v41`, `glm45`, `glm47`, `holo2`, `kimi_k2`, `ling3`, `mimo`, `minimax_m2`, `nemotron_v3`, `qwen3`, `step3`, `step3p5` |
| `<seed:think>` | `seed_oss` |
| Always tagged | `gemma4`, `kimi_k3`, `minimax_m3`, `mistral`, `openai_gptoss` |

With any other parser the gateway does not start, and names these. [The connector alone](../docs/vllm.md) works with all of vLLM's.

A format is listed only if it passes [a seeded test of the round trip](../crates/parser/tests/round_trip.rs), on random answers that are written as its model's template writes them.
Formats have been tried only with scripted answers, and with no model's own vocabulary but gpt-oss's. `cargo xtask test-vllm -k families --all-families` compares six families with vLLM's parsers.
To add one, give it a row in [`formats.rs`](../crates/parser/src/formats.rs) and a template in [`tests/models`](../crates/parser/tests/models/mod.rs).
[An example program](../crates/parser/examples/parse.rs) parses any text with no fleet.

## Where reasoning ends

At the first tag that ends it, such as `</think>`. A later one is content. The gateway tells the engine that tag, so [a grammar](../docs/grammars.md#with-reasoning) begins at the same place. The first row that applies says how an answer begins:

| The prompt | The answer begins |
|---|---|
| has opened the reasoning, even with thinking off | in its reasoning |
| has closed the reasoning, or ends in the text of a message that is continued, or thinking is off | in its content. If it begins with `<think>` it waits, and is reasoning only if `</think>` follows |
| leaves it to the model | in its reasoning if it begins with `<think>`, and has none if it begins with a call. Other text waits, and is reasoning only if `</think>` follows |

Where reasoning is always tagged, nothing waits: text that does not begin with the tag is content. Otherwise give no `--reasoning-parser` to a model that never reasons, or its text comes only when it ends.
If `max_tokens` cuts waiting text off, it comes as content with `length`, and any call in it as raw markup, since that might have been a draft. Raise `max_tokens`, or turn thinking off.
With `include_reasoning: false` it stays hidden, also if `stop` ends it.

A budget for thinking counts from the answer's start, or from its own `<think>` where the prompt leaves that to the model. A quoted tag counts for nothing. When the budget is spent, the engine writes the tag that ends the reasoning. With gpt-oss, all messages of analysis share it.
Text that waits cannot be ended so, since it may be content. It is an error if it proves to be reasoning that has passed its budget.

## Streams

`reasoning`, `content` and each call's `arguments` come in deltas, as they are written. A stream can be [resumed](../docs/api.md#streams) after any of them.

- **A call's arguments are not whole JSON until it has passed its checks.** Its last brace comes only then, so a client may run a call as soon as it parses.
- A call that is cut off by `max_tokens` stays unfinished, and the answer ends with `length`. Any text that the parser was still holding back, unsure what it was, then comes as content.
- A call whose values have no escapes, as between tags, is finished when the next call starts or the answer ends. Text after it waits until then.
- If a call opens within the reasoning, the rest of the reasoning waits. If the tag that ends the reasoning comes later, that call was only a draft, and is part of the reasoning. If the answer ends first, it is a real call. If `stop` ends it after that call, it could be either, and stays reasoning.
- `stop` ends an answer at its first match, in reasoning or in a call too. A call that it cuts short is broken.

## Values

A call that is written as JSON arrives byte for byte. Where each argument is written between tags, it has no quotes, and the tool's schema gives its type:

| The schema allows | The value is |
|---|---|
| only a string, or does not say | the text, exactly. Qwen3's newline before and after it is markup |
| no string | the text as JSON, with its digits as written. What Python would print, such as `True` or `['a']`, is read too. Other text breaks the call. Only a strict tool's is held to its type |
| listed strings and other types | a string if it is listed, or is of none of those types |
| any string and other types | of another type if the text is just how a chat template would write a value of that type: `null`, `12`, `1.5`, or any JSON object or array. That includes `None` and `True` in Qwen3's XML, and `['a']` with `seed_oss`. Otherwise it is a string, as `1.10` and `007` are |

A union's branch counts only if it allows the earlier arguments, such as its tag. Python's names for types, such as `Optional[list[int]]`, are read too.
DeepSeek's `string` and Kimi K3's `type` decide wherever the schema leaves the choice. A call keeps an id that the model wrote, as Kimi's do. Any other gets one that is the same on a retry.
Gemma's and Llama's Python-like values show their own types, and a tuple is an array. Gemma's strings need their quotes. MiniMax M3's nested elements are objects or arrays, as the schema says.
Whitespace alone, before or after a call, is markup. Text leaves out special tokens, and a call's values keep them.

## A model's mistakes

A call of a tool that is not strict is never mended or dropped. From its mistake on, nothing is parsed, since the rest may be quoted in a value.

| The call | Arrives as |
|---|---|
| has a name, and arguments in JSON | a call whose arguments are the model's own text, such as `{"command": "echo "a""}`. If that is blank or would parse, a newline and the whole call follow it |
| has a name, and arguments in another form | a call whose arguments are the JSON so far, a newline, and the whole call as it was written |
| has no name that is a tool's or is plain. Or `tool_choice` or `parallel_tool_calls: false` forbids it | content |

Such arguments are never JSON, so an agent fails to parse them, and tells its model. A client that repairs JSON or reads only its start may still run the call. In an unstreamed Anthropic message a broken call is a block of text, because a `tool_use` must have an object.
Where vLLM has no grammar for a format, as with Gemma 4 and MiniMax M3, `tool_choice` and a strict schema are checked only at the end.

Beside one that breaks its format or is unfinished, a call is broken if it has:

| | Why |
|---|---|
| a value between tags that quotes the tag that starts an argument, or its call's whole ending. Or a closing tag in the text after it | it has two readings. Other tags in a value are fine, and so is any text in JSON |
| an argument between tags whose type is behind a `$ref` that is no JSON pointer into its schema, or that could be JSON and has a `type` with an unknown name | its type would be a guess |
| an argument between tags that could be a string or another type, if it breaks its own schema as the type that it was given, or if its call breaks a union | it may have gone out as the wrong type, as when a union's tag comes after it |
| two values with one name | a client would keep one |
| an array of MiniMax M3's whose elements have different names | those would be lost |

## What a format cannot say

Where a model writes two different answers as the same text, no parser can tell which it meant.

| The text | Is read as | What to do |
|---|---|---|
| `null`, `None` or `12` between tags with no type, as in Qwen3's XML, GLM and MiniMax, if the schema allows both a string and that type | [that type](../docs/tool-calls.md#values) | Give the argument one type, and leave it out of `required` to make it optional |
| a whole call in the model's own format that its content only quotes | a call | Set `tool_choice` to `none` when you ask about the format |
| the tag that ends reasoning, where the reasoning only quotes it | its end | Turn thinking off when you ask about that tag |
| a value that ends its argument and writes a whole new one | two arguments | Pass such text in a format with JSON |

## What enforces a grammar

With [a real model](../docs/real-models.md), a request can constrain its answer by `response_format`, `structured_outputs`, a strict tool or a forced call. **An answer that succeeds keeps to its constraint.** One that cannot be enforced gets a 400.

Two things enforce it:

1. **The engine holds each token to a grammar.** Baton [writes its rules](../python/baton_kv/schemas.py) so that they allow every valid value as a model would write it, and [llguidance](https://github.com/guidance-ai/llguidance) matches them. Baton's wheel has its own copy of that.
2. **The gateway checks the finished answer:** content against its schema, `regex` or `choice`, and a strict call against its schema. One that fails is a 500 with the code [`invalid_answer`](../docs/tool-calls.md#errors). One that `max_tokens` cuts off ends with `length`.

Only the engine enforces a `grammar`, a structural tag of your own, and a `regex` that is too costly to check. It knows nothing of `stop`, which cuts an answer short as it does in vLLM. JSON that `stop` ends must still pass the gateway's check.

Patterns are as in JavaScript: `\d` and `\w` are ASCII, and `.` matches no end of a line. A `regex` must match all of the content. A schema's `pattern` may match any part of its string, unless it has `^` and `$`.
A `grammar` is in xgrammar's EBNF or Lark, and xgrammar matches it, as in plain vLLM.

## An object's properties

| Property | Where it may come |
|---|---|
| Required | In the order of its schema, so a model can be made to reason before it answers. Arguments that a model writes as XML have no order, unless over 32 are required |
| Optional | Anywhere, once. In JSON it waits for the turn of an earlier required property whose name has the same first three letters |
| Unlisted | After the required ones. Set `additionalProperties` to `false` to allow none |

A model that would write them in another order is led to this one, which [can put a value under another name](../docs/known-issues.md).

## Where an answer is narrower than its schema

- An `integer` has no point and no exponent, as typed clients need. Nor has a listed one.
- In [a `number` with a bound](../python/baton_kv/ranges.py), a mantissa's first digit is within 18 places of its point. A smaller number than 10⁻³⁶ needs an exponent.
- Where a string can only have an ASCII letter, a digit, a space or one of `_.:-`, that is written as itself and not by its code. So is all printable ASCII in a listed string, and in a name beside `properties` or `patternProperties`.
- A schema with `properties` at its root and no `type` gets an object. Keywords beside a `$ref` count, whatever `$schema` says, and a `format` is a rule.
- Beside a constraint on the content, an answer with calls has no other text. Beside a `grammar` or a structural tag, tools that are not strict can be called only if it spells out their calls. A `grammar` that names none of them gets a 400.
- The name of a special token is spelled out in ordinary tokens.

## With reasoning

A grammar begins [where the reasoning ends](../docs/tool-calls.md#where-reasoning-ends), whatever vLLM's `enable_in_reasoning` says.
A chat with a grammar or a forced call cannot stop while it reasons, unless it has written a whole call. If the model never ends its reasoning, the answer ends with `length`, so set `max_tokens`.
An answer that stops after such a call may have only what the gateway can check: calls of the tools that were offered, and content that keeps to any schema, `regex` or `choice`.
Beside a `grammar` or a structural tag it may have no content, and can stop there only if a tool is strict.

With `include_reasoning: false`, thinking off, a continued message, or a prompt that has ended the reasoning, a grammar holds from the first token, so the model does not reason.
A `grammar` or a structural tag may then spell out reasoning of its own. Otherwise an answer's content is all the text that its grammar covered, with any `</think>` or other tag in it.

## What a grammar costs

The [renderer](../docs/real-models.md#a-vllm-that-you-start) first tries each grammar in [a separate process](../python/baton_kv/trials.py), which takes about 50 ms. It remembers for each tenant and `cache_salt` that the grammar passed.
One that crashes there, or needs over a second of CPU or 512 MB, gets a 400. One that passes [can still be costly](../docs/known-issues.md).
A tenant has two trials at a time at each renderer, and a request that waits too long for one gets `busy`.

No compiled grammar is cached, since a hit could be timed by another tenant. For schemas that others wrote, compiling takes 6 ms at the median and 90 ms at p99, and a mask 17 µs and 360 µs. [The journal](llguidance.md) has the method.

llguidance limits the work for one mask. A pattern with large counted repeats within each other can meet that limit in the middle of an answer, which then [ends with `unavailable`](../docs/known-issues.md).
