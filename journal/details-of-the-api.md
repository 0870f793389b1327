# Details of the API

Corner cases, reasons and measurements that [the manual](../docs/README.md) leaves out, as of 81d2413e. Where the two differ, the manual holds. [The glossary](../docs/glossary.md) has the terms.

## Routes, fields and headers

| | |
|---|---|
| `POST /v1/chat/completions` | An answer, streamed or whole |
| `POST /v1/completions` | The same for a `prompt`: a string, with no chat template, or a list of token ids, or a list of up to 128 of those, each with its own choice. `max_tokens` is 16 by default. `suffix` and `best_of` over 1 get a 400 |
| `POST /v1/responses` | The same as [a response](../docs/agents.md#responses), with nothing stored. A string `input` is a user message, `instructions` is a system message, and the limit is `max_output_tokens`. `previous_response_id`, `conversation` and `background` get a 400 |
| `POST /v1/messages`, `POST /v1/messages/count_tokens` | The same as [Anthropic's message](../docs/agents.md#messages), and the length of its prompt |
| `POST /tokenize`, `POST /detokenize` | With a real model, [the tokens of a text or a chat, and the text of tokens](../docs/request-fields.md#prompts-and-token-ids) |
| `POST /v1/requests/{id}/cancel` | [Ends that request](../docs/api.md#cancels), through any gateway |
| `GET /v1/models`, `GET /v1/models/{name}` | [Every model](../docs/models.md#what-clients-see) that workers serve, by default only `baton-fake`. Each comes with its context as `max_model_len`. OpenAI's and Anthropic's clients can both read it |
| `GET /health` | 200 if a request could be served now. With a real engine, that needs a renderer that answers |
| `GET /health/zone` | As `/health`, but 503 too while this gateway cannot reach the ID table in time, or [another can serve more models](../docs/proxies.md#a-sick-gateway). A balancer's first choice |
| `GET /in-service` | 200 from this gateway's first `/health` until its drain, unless [another is fitter](../docs/proxies.md#a-sick-gateway). A balancer's last choice, or its only check. The admin port has it too |
| `GET /health/cancels` | 200 if a cancel should be sent here: from when this gateway has its lease, until 150 ms before it gives that up at the end of a drain. [For a proxy](../docs/proxies.md) |

| Field | |
|---|---|
| `messages`, `stream`, `stream_options.include_usage` | As OpenAI's |
| `max_completion_tokens`, or else `max_tokens` | At least 1. By default a real model's answer may use the rest of the context, as in vLLM, and the fake model's up to 4,096 tokens of it |
| `stop` | A string, or up to 16 with 2,048 bytes in all. The text ends just before the first match, with `finish_reason` "stop". A token that may begin a match is held until that is settled |
| `ignore_eos` | Go on to the limit |
| `service_tier` | `flex` makes the request [batch](../docs/batch.md), on every route. OpenAI's and Anthropic's other tiers change nothing, and any other value gets a 400 |
| `cache_salt` | Prompts share cached prefixes only under the same salt |

Unknown fields, at any depth, change nothing, and nor do sampling fields with the fake model. What would change the answer and is not built gets a 400: audio, and without [a real model](../docs/request-fields.md) also [images](../docs/model-support.md#images), `n` over 1,
`logprobs`, `echo`, tools and response formats. So does a bad role or header, or a prompt and answer of over 262,144 tokens. A body over 8 MiB gets a 413. [`--max-model-len`](../docs/settings.md#long-contexts) raises both.
The 400 for a context that is too short has the words "maximum context length". A byte-order mark is skipped, an escaped surrogate with no partner is read as U+FFFD, and a compressed body gets a 400.
[A real model](../docs/request-fields.md) has its own context, and honours sampling fields, tools and response formats.

| Header | |
|---|---|
| `Authorization: Bearer KEY`, or else `x-api-key: KEY` | Names the tenant. Request IDs and cached prefixes are private to it. Without `--api-keys`, every key is a tenant, and all requests with no key are one more |
| `Idempotency-Key`, or else `X-Request-Id` | The request's ID: 1 to 128 of `A-Za-z0-9._:+/=-`. `Idempotency-Key` may have the quotes of its standard. Made up if absent, and always returned in `X-Request-Id`. With [`--id-header NAME`](../docs/settings.md#gateways), only that header counts |
| `X-Request-Timeout-Ms` | This connection's deadline for the whole answer |
| `Last-Event-ID` | On a retry, the id of the last event that you received |

## Streams

The status line waits for the first token, so an early failure has a true status code. A stream has `X-Accel-Buffering: no`. Each token is written
as soon as [the ID table](../docs/id-table.md) has committed it, and several that are ready together may share an event. The first delta has the `role`.
A stream that has begun is never silent for over 10 s: it gets the comment `: ping`. With a real model, [reasoning and calls](../docs/tool-calls.md#streams) are streamed too.

Every event with content has an opaque id. It is an SSE `id:` line if `Accept` names `text/event-stream`. Otherwise it is the JSON's top-level `event_id`,
since OpenAI's clients hide `id:` lines, and the benchmarks of vLLM and SGLang cannot read them.

- **A success** ends with a `finish_reason`, then the usage if you asked for it (with `prompt_tokens_details.cached_tokens`), and then `data: [DONE]`.
  If a gateway had the prompt prefilled more than once, `cached_tokens` is the least that any of those attempts found.
- **A failure** ends with `event: error` and `data: {"error": …}`, and has no `finish_reason` and no `[DONE]`.
- **A connection that just ends** is neither. Resume it.

A `/v1/responses` stream ends with `response.completed`, `response.incomplete` or `error`, and no `[DONE]`. Its closing events repeat the whole text. If a cancel or a deadline
comes while a long one is being sent, the HTTP response is cut off. So is an answer that is not streamed, if its status 200 has already been sent. After a resume, `sequence_number` may skip.
A `/v1/messages` stream ends with `message_stop` or `error`.

You may stop reading for 30 s and keep your stream. Closing the connection, or only your half of it, stops the work. A close or a
deadline ends only that connection, and the ID can still be retried.

## Cancels

```sh
curl -X POST http://127.0.0.1:8000/v1/requests/my-request/cancel    # with the request's own key
```

Give the request ID, percent-encoded if you like, or the `id` in the answer's JSON: the two name the same request everywhere. The route answers within 200 ms. A cancel counts even if you close its connection without waiting, but only its 200 proves that.

**A 200** means that the stream has ended within that time too, at every gateway that is running. A paused gateway begins no further write of it once its lease has run out. It is 200 also if the request has ended or has not yet arrived.
For 60 s afterwards, whichever nodes are lost, a request with that ID is never served: it ends as `cancelled`, also under overload, or is refused. The 60 s count from the 200, however late that was. If its gateway falls silent before it has reported the write, the ID stays barred for up to a lease more.

**A 503** means that the cancel could not be proved in time. The streams within reach have ended all the same. Send it again. It happens only when:

- [the ID table](../docs/id-table.md#when-replicas-are-lost) does not answer in time, as when the gateway that you asked is itself held up, or the table [is new](../docs/id-table.md#when-a-majority-of-disks-is-lost);
- a gateway that has this very request is silent. That lasts [until its lease ends](../docs/id-table.md#when-a-gateway-is-lost).

[The known issues](../docs/known-issues.md) list the exceptions.
A tenant gets `busy` for a cancel of an unknown ID while 100,000 of its cancels are remembered, or fewer once [the ID table's room](../docs/id-table.md#room) for cancels runs short.

### When nodes are lost

Every request, with or without an ID, is served however many other gateways are lost. While a gateway cannot reach a majority of [the ID table](../docs/id-table.md):

| | |
|---|---|
| A request that brings an ID, or a resume | gets `unavailable` within 150 ms, and may be tried at another gateway |
| A running stream | waits for 30 s, with pings. Then it ends with `unavailable`, and can be resumed. You may resume it elsewhere at any time |
| A request that brings no ID | is served *unlogged*, with the header `X-Baton-Resumable: false`. A retry under the ID that it is given gets `expired`. Its cancel gets 200 only on its own gateway's word, or once that one's lease has ended |

A gateway that has just started fails `/health` until it has a lease, has read the list of members and has met its workers. A request with an ID waits 1.5 s for a worker to come back.

## Fields on each route

With [vLLM behind the gateway](../docs/real-models.md), a request and its answer have vLLM's own fields, but for [these differences](../docs/request-fields.md#differences-from-vllm). [Grammars and schemas](../docs/grammars.md) have a page of their own.

| | Every route | Also in a chat | In a completion | In a response | In a message |
|---|---|---|---|---|---|
| Sampling | `temperature`, `top_p`, `top_k`, `min_p`, `seed`, the three penalties, `logit_bias`, `ignore_eos`, `min_tokens`, `stop`, `stop_token_ids`, `watermarking` | `allowed_token_ids`, `bad_words`, `thinking_token_budget` | the same, but for the budget | `thinking_token_budget` | `stop_sequences` in place of `stop` |
| [Choices](../docs/request-fields.md#several-choices-and-log-probabilities) | | `n`, `logprobs`, `top_logprobs` | `n`, `logprobs` | `top_logprobs`, with `message.output_text.logprobs` in `include` | |
| [What is shown](../docs/request-fields.md#prompts-and-token-ids) | `skip_special_tokens`, `include_stop_str_in_output` | `echo`, `prompt_logprobs`, `return_token_ids`, `return_tokens_as_token_ids`, `return_prompt_text` | the same, but for the last | | |
| Structure | `structured_outputs` | `response_format`, `tools`, `tool_choice`, `parallel_tool_calls` | `response_format` | `text.format`, `tools`, `tool_choice`, `parallel_tool_calls` | `output_config.format`, `tools`, `tool_choice` |
| The prompt | | `chat_template_kwargs`, `add_generation_prompt`, `continue_final_message`, `documents`, `reasoning_effort`, `add_special_tokens`, `truncate_prompt_tokens`, `truncation_side` | the last three, and a list of prompts | `chat_template_kwargs`, `instructions`, `truncation`, `reasoning.effort` | `chat_template_kwargs`, `system`, `thinking`, `output_config.effort` |

The gateway reads a body against [these lists](../crates/openai/src/vllm/allowed.rs), at every depth, and vLLM is sent nothing else. Schemas keep their order.
A field that vLLM does not know is ignored, and so is one that does nothing to an answer, like `user`, `request_id`, `session_id` or `stream_interval`. **These get a 400 that names the field:**

- [a few of vLLM's fields](../docs/request-fields.md#differences-from-vllm), and one that it ignores on that route, such as `best_of`, `functions`, or `bad_words` in a response;
- a `stop` that could begin in a character that the prompt leaves unfinished, two grammars at once, a grammar or a forced call together with `min_tokens`, `ignore_eos`, `bad_words` or `allowed_token_ids`, `allowed_token_ids` that are all forbidden, and whatever vLLM itself refuses;
- `continue_final_message` if that message has `tool_calls`, and a budget for thinking if the chat template has tags for reasoning and vLLM has no `--reasoning-parser`;
- a `repetition_penalty` outside 10⁻⁹ to 10⁹;
- `tools`, if vLLM has no [parser](../docs/tool-calls.md#formats) for them;
- in `chat_template_kwargs`, an argument of the tokenizer's, like `padding` or `eos_token`. Only the template's own variables are passed on;
- over 16,384 objects (messages, parts, calls, tools and documents), or 8,192 in a response or a message, or over 1 MiB of tools, or 256 KiB of other schemas and options, or one nested over 64 deep;
- over 1,024 ids in `allowed_token_ids` or `logit_bias`, or over about 64 `bad_words`, or 512 tokens of them, or over 100 `stop_token_ids`.

An answer ends with `length` at its own limit, or at vLLM's `max_new_tokens` if that is lower. A limit that would pass the context gets a 400, except in [a message](../docs/agents.md#messages) or beside a prompt that is to be truncated.
A chat's `reasoning_tokens` counts to the end of its reasoning's text, so it includes an opening tag that the model wrote.

With `include_usage`, `stream_options.continuous_usage_stats` puts the counts so far in every event of a chat or a completion, as in vLLM.

Each tenant, and each of its `cache_salt`s, has a prefix cache of its own.

## Several choices, and log-probabilities

`n`, times the number of prompts in a list, may be up to 128. Each choice is admitted, charged, moved and counted in metrics as a request of its own, and if one is refused, all are. So a small fleet may never have room for a large `n`. Those that meet at a prefill share one pass. They share the request's ID, cancel and deadline.
A stream begins once each has a token, and an event's id resumes them all. A chat's first chunks give each choice its `role`, in order. Choice *i* has the seed `seed` + *i*, as in vLLM.

Log-probabilities are vLLM's, with up to 20 for each token. They are part of an answer's log, so a retry gets the same ones. With *k* for each token, `max_tokens` may be 1,048,576 / (1 + 2*k*), which for 20 is 25,575. The default gives way to that.

| | |
|---|---|
| A chat or a completion | Every token has them, also one of reasoning, of a call or of a `stop` string. They come with the next event once the token's text has been parsed |
| A completion | The token that was drawn is listed beside the `logprobs` likeliest, up to 20 in all |
| A response | Only the tokens of its text have them |
| `include_reasoning: false` | They get a 400, since they would show the reasoning |

## Prompts and token ids

`prompt_logprobs`, and `echo` with `logprobs` or in a chat, have prefill compute the whole prompt, with no prefix cache. The scores are committed with the first token, so a retry gets the same ones.
With *k* alternatives for each token, the prompt may have 131,072 / (1 + *k*) tokens. A completion with `echo` may have a `max_tokens` of 0.

No token is shown that would break a format: not the one that stops an answer with a grammar or tools, and none of gpt-oss's special tokens in a chat.
`return_token_ids` gives the very tokens that were drawn, with the one that stopped the answer. It gets a 400 if it would show reasoning that is hidden.

`POST /tokenize` and `POST /detokenize` are vLLM's. They take up to 32 bytes for each token of the context, as does a request that is to be truncated, and more gets a 413.

## How tokens become text

The gateway writes plain text itself, from each token's bytes. If a vLLM's tokenizer would give different text for any token, no gateway can use that vLLM, and its log says so.
A tokenizer like Llama 2's drops the first space of an answer whose prompt has no text. A `stop` string that begins with a space then gets a 400.
With such a tokenizer, an invalid byte and the byte tokens straight after it are each written as U+FFFD, as in vLLM. Those before it are kept.

## Why Baton differs from vLLM

[A test](../python/tests/parity.py) sends the same requests to a gateway and to one plain vLLM. It fails on any other difference, and on a field or a route of vLLM's that it lacks. A field that would be null may be left out.
[Calls](../docs/tool-calls.md) and [grammars](../docs/grammars.md) have their own pages.

| In a request, gets a 400 | Why |
|---|---|
| `use_beam_search` | P4: a token is final once it is committed, and a beam may take it back |
| `priority` | A tenant's share does not depend on what others ask for. Use [`service_tier`](../docs/batch.md) |
| `kv_transfer_params`, `ec_transfer_params`, `vllm_xargs` | P1: each reaches the connector, where it could name another prompt's pages |
| A `max_tokens` that the prompt leaves no room for, which vLLM lowers | [A6](../docs/promises.md) promises a 400, with the words that agents look for |
| `prompt_embeds` | P1: a page is checked against its prompt's tokens |
| `previous_response_id`, `previous_input_messages`, `enable_response_messages`, `background` | No conversation is stored |
| `chat_template`, even if vLLM trusts it | A template is code, and would run in a renderer that tenants share |
| An [image](../docs/model-support.md#images) that is not in a `data:` URL, or is in a system's or an assistant's message | No URL is fetched, and OpenAI's API has no such image |
| Audio, video, files, `media_io_kwargs`, `mm_processor_kwargs`, `logprob_token_ids`, `repetition_detection`, `return_weight_versions`, `suffix`, a completion's `thinking_token_budget` | Not built yet |

| In an answer | Baton | Why |
|---|---|---|
| `id`, `event_id` | The first is made from the request's ID, and `request_id` has no part in it. The second is added | Cancels and resumes use them |
| An error's `code`, `type` and `param` | [Baton's](../docs/api.md#errors). Its status is vLLM's, and its message has vLLM's words, such as "maximum context length" | Every model has the same codes |
| `cached_tokens`, `cache_write_tokens` | The first is always given, for the tenant's own cache. The second is 0 | No tenant learns of another's prompts |
| `system_fingerprint`, and a model's `owned_by`, `root` and `permission` | Left out, or "baton" | They describe one server, and an answer may have several |
| A response's `store` and `service_tier` | What was done, and not what was asked | Nothing is stored, and a key may make a request batch |
| Its `tools`, `tool_choice` and `parallel_tool_calls` | What the model could call, by name alone. Other settings are repeated up to 16 KiB in all | Bounded memory: three events repeat them |
| Its `status`, when it is cut off | `incomplete` in its message too, and the last event is `response.incomplete`. With no text it still has a message | As in OpenAI's API |
| `tool_output_tokens`, and the `context_management` of a count | Left out | No tool is run, and no history is edited |
| A call that is broken, or is one too many | It [reaches the client](../docs/tool-calls.md#a-models-mistakes) as the model wrote it | No call is mended or dropped |
| The prompt under `allowed_tools` | Has only those tools | vLLM shows them all, and then reads no call |
| The token of a completion whose `max_tokens` is 0, and the count of a prompt that is too long | It is counted, and the count gets a 400 | As in vLLM 0.32. 0.36 has changed both |

| Routes that get a 404 | Why |
|---|---|
| `/metrics`, `/load`, `/version`, `/ping`, `/health_generate`, `/kv_event_sources`, `/scale_elastic_ep`, `/is_scaling_elastic_ep` | They are an operator's, and tenants reach this port. Use `/health` and [the admin port](../docs/metrics.md) |
| `/v1/responses/{response_id}`, `/v1/responses/{response_id}/cancel` | Nothing is stored. Use [a retry or a cancel](../docs/api.md#cancels) |
| `/v1/chat/completions/batch`, `/generative_scoring`, `/v1/systemone`, `/v1/decisions`, `/invocations` | Not built yet |
| A browser's `OPTIONS`, for CORS | Without keys, any web page could then use the fleet. Add the headers at [a proxy](../docs/proxies.md) |

## Pointing an SDK at Baton

Chats, OpenAI's responses and Anthropic's messages have the same [promises, IDs, cancels and resumes](../docs/api.md). Tools and reasoning need [a real model with its parsers](../docs/tool-calls.md).
The fake model serves only text. Name the model as `/v1/models` does, in each of a client's settings for one.

```python
import anthropic, agents, openai

messages = anthropic.Anthropic(base_url="http://127.0.0.1:8000", api_key="KEY").messages

agents.set_tracing_disabled(True)
agents.set_default_openai_client(openai.AsyncOpenAI(base_url="http://127.0.0.1:8000/v1", api_key="KEY"))
```

Nothing is stored, so send the whole history in each turn. Tools that a provider would run get a 400, as do files. [Images](../docs/model-support.md#images) work, also in a tool's result. Those that Codex offers by default, such as `web_search`, are left out, as in vLLM.
[The other limits](../docs/request-fields.md) are the same as for a chat.

**No event closes a call until it has passed its checks, or is known to be [broken](../docs/tool-calls.md#a-models-mistakes).** So a client may parse it and run it at `content_block_stop` or `response.output_item.done`.
A strict call that fails ends the stream with an error, and a call that the answer's limit cuts off is never closed. In a whole response that one has the status `incomplete`.
In a whole message it is a block of text, such as `{"name": "edit", "input": {"path": "sr`, because a `tool_use` cannot say that it is unfinished.

[`try_agents.py`](../python/tests/try_agents.py) has the settings for Codex, Claude Code and OpenCode, and takes each through a task with a broken call, a screenshot and a killed decode.

## Messages

| In a request | |
|---|---|
| `max_tokens` | Required. With a real model, it is lowered to what is left of the context, if that is less |
| `system` | A system message. As in vLLM, Claude Code's line `x-anthropic-billing-header: …` is left out: it differs in every request, and would spoil the prefix cache |
| a later system message | It stays in place. If the template refuses one there, it is added to the first, as in vLLM. This holds for a response too |
| a last message of the assistant's | With a real model, the answer goes on from it |
| `tool_result` | A tool's message. With `is_error`, its text begins with "Error: ". As in vLLM, its images follow it in a user's message |
| `thinking` | Sets the template's `enable_thinking` and `thinking`. vLLM ends the reasoning at `budget_tokens`. `display: "omitted"` hides it |
| `cache_control`, `metadata`, `redacted_thinking`, signatures | Ignored. Prefixes are always cached |
| `thread` | Gets a 400, after which the SDK's tool runner goes on without one |
| `context_management` | Only an edit that keeps all thinking |

`input_tokens` leaves out `cache_read_input_tokens`, except in `message_start`, which counts the whole prompt.
`count_tokens` refuses what a message would, a prompt that is too long included. That error says "prompt is too long", which Anthropic's clients look for.

Errors have Anthropic's shape on these routes, and wherever a request has `anthropic-version`. They have [Baton's statuses](../docs/api.md#errors), and its `code` beside their `type`.

## Responses

`input` may have messages, `reasoning`, `function_call` and `custom_tool_call` items, and their outputs. A last message of the assistant's whose `status` is not `completed` is continued.
A function is strict only with `strict: true`. A response lists its tools by name alone.

| In a request | The model sees |
|---|---|
| a `namespace` | each of its tools as `NAMESPACE__NAME`. A call has the two apart |
| a `custom` tool | a function with one string, `input`. A `format` with a grammar gets a 400 |
| `tool_choice` with `allowed_tools` | only those tools, so a change to the list misses the prefix cache |

Reasoning comes whole, as `reasoning_text`, with no summary and no `encrypted_content`. With `truncation: "auto"`, vLLM cuts a prompt that does not fit.

[The results](results-before-the-one-worker.md#each-route-beside-one-plain-vllm) time each route beside one plain vLLM.

## Other clients

In another terminal:

```sh
curl -N http://127.0.0.1:8000/v1/chat/completions \
  -d '{"stream": true, "max_tokens": 5, "messages": [{"role": "user", "content": "Hello there"}]}'
```

Or, after `pip install openai`:

```python
import openai

client = openai.OpenAI(base_url="http://127.0.0.1:8000/v1", api_key="any")
messages = [{"role": "user", "content": "Hello there"}]
for chunk in client.chat.completions.create(model="baton-fake", messages=messages, stream=True):
    print(chunk.choices[0].delta.content or "", end="", flush=True)
```

OpenAI's clients for Python and Node raise an error when a stream ends with one. They do not resume it, but [a short loop does](../docs/api.md#retries).
Vercel's AI SDK expects answers to be stored, so give it `providerOptions: { openai: { store: false } }`, or use `openai.chat("baton-fake")`.
[The benchmarks of vLLM and SGLang, aiperf and guidellm](../tools/lab/README.md#other-load-generators) work too.

## The promises in full

| | |
|---|---|
| P1 | Every token that you receive comes from your own prompt alone. If Baton cannot be sure of that, you get an error and never a success. |
| P2 | A cancel or a timeout reaches you within 200 ms of the cancel being sent, or of the deadline, even while a transfer is stuck. |
| P3 | Within 60 s after faults heal, every quarantined page is back in its pool. |
| P4 | A stream arrives in order, with no gaps and no duplicates, also across retries with the same request ID. |
| P5 | An overloaded fleet refuses new requests as `busy`, and does not queue them without limit. At p99, `busy` comes within 2 s, and an admitted request's first token within 5 s. |

- P1 holds when bits change on a link between nodes and, with the fake model, in any pool. A real engine's pages are checked only before their first use, which is [a known issue](../docs/known-issues.md).
- P5 covers retries and faults. Within 5 s, or its [first-token objective](../docs/settings.md#latency-objectives) if that is longer, a request has a first token, committed and ready to deliver, or
  gets `busy` or `unavailable`. With a real engine or larger pages, that limit may be extended while the request's own prefill or transfer makes progress.
- A tenant that asks for less than an equal share is served, however much another asks for. A tenant over its share first has new requests refused, and then its
  streams slowed. They are paused only if their pages or the gateway's memory are needed, and never failed. Without `--api-keys`, anyone can be many tenants.
  A pause for pages lasts until another stream ends, so size pools for the longest answers, or lower `max_tokens`.
- Shares are by weight, within a class. [Batch requests](../docs/batch.md) get only what interactive ones leave: they are refused, slowed and paused first, and never failed. An admitted one has P5's first token like any other.
- No tenant can learn or confirm the text of another's prompts, by timing or `cached_tokens` either. Load and lengths are not hidden.
- An admitted request never fails because a pool has filled up.
- An answer outlives every process, since each token is on disk before it is delivered. [What faults cost](../docs/promises.md#what-faults-cost) has the rest.

### When they hold

P1, P3, P4, privacy and bounded memory hold whatever clients send. P2, P5 and a tenant's share are measured at the client, on new connections and busy ones, and behind [our proxy configurations](../docs/proxies.md) too. They are tested:

- through [these failures of nodes and links](../docs/chaos.md#faults), and however overloaded the workers are;
- at up to ten times a gateway's *rated load* over HTTP/2, and four times over HTTP/1.1. That load keeps its cores 65% busy;
- as a gateway restarts under a flood, and when a gateway at its rated load loses half of its CPU;
- beside the attacks of [`baton chaos`](../docs/chaos.md#attacks) and [the check from outside](../tools/check/README.md), at their sizes.

Beyond that, a valid request that has been read still gets an answer or `busy`, and Baton stays up, and recovers within 10 s of the load's end. Connections may be refused,
and other floods are for [a proxy in front](../docs/proxies.md). A late answer is a bug at any load: [the known issues](../docs/known-issues.md) are where Baton still falls short.

P2 and P5 need a running gateway, and a client that can reach it and is reading. A client that has fallen behind must first read what was already sent, which can take seconds.
A request that the network loses waits for the client's own TCP to send it again, which takes 200 ms, or 1 s on a new connection.
