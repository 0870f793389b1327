# A model's mistakes, and six more families

## The problem

Tried beside a plain vLLM, the gateway failed coding agents in three ways. Codex got a 400 for its first request, which has a `namespace` of tools and `web_search`.
[One unescaped quote](bugs/a-broken-call-ended-the-run.md) ended Claude Code's run. And six of today's families had no format, so a gpt-oss fleet passed `/health` and refused every chat.

## A call that cannot be read

Its start has usually gone out by the time that its mistake shows, and a stream cannot take that back.

| Option | Why not, or why |
|---|---|
| Hold every call until it is whole | A file that an agent writes would come all at once, minutes late |
| Give it as content, as vLLM does when it does not stream | An agent takes content for its model's last word, and stops. It is kept for a call with no name, and for a whole Anthropic message, whose `input` must be an object |
| Go on parsing after the broken call | The commonest mistake between tags is a value that quotes the format. What follows is then part of that value, and a call in it would be run |
| **The rest of the answer is that call's arguments, as it was written** | One rule for every format and dialect. The agent fails to parse them, and tells its model. A good call after a broken one is not run, and the model must make it again |

Arguments that were rewritten as JSON are the awkward case, since the client has had `{"line": ` and the model wrote `<parameter=line>`. With only the rest appended, a partial parser might close the object and run it.
A newline and the whole call follow instead. That is never JSON, in a string or outside one, and it has all that the model wrote.

Every error of the old parser now passes one place, `Body::give_up`, which asks only whether the tool is strict. These were errors too, and are now served as vLLM serves them:

| The answer | Now |
|---|---|
| has a second `</think>` | The first ends the reasoning. If that one was only quoted, the rest of the reasoning is content |
| has a call that `tool_choice` or `parallel_tool_calls` forbids | It is content. vLLM drops a second call |
| has a `regex`, `choice` or `grammar`, and `stop` ends it | It is cut short, as its client asked |
| reasons with no tag, past its budget | It is still an error. It was served for a while, as vLLM does, but a field must be honoured or refused. So is a forced call that is missing, where no grammar could force it |

Content that ends by itself and breaks its `regex` or `choice` is still an error. Its grammar was enforced, so that is Baton's fault and not the model's.

## The families

Each was learned from vLLM's parsers, in 0.32 and 0.36. No real model's answers were at hand.

| Family | What it needed beside its row |
|---|---|
| Llama's JSON, Mistral | Several starts for a call. Mistral's format depends on its vocabulary, and its template demands ids of nine characters |
| Gemma 4, Llama's Python | One reader for both: names with no quotes, and values that show their own types |
| Kimi K3 | Wrappers around content, and escapes in names |
| MiniMax M3 | A reader of nested elements, which follows the schema down. vLLM gives such a call only once it is whole |
| gpt-oss | A reader of its own. As a row it had no way to say that reasoning may follow content, or that a header's words come in any order |

Step 3's row came along, because a fleet with a parser that is not listed no longer starts.

## What the tests found

- The round trip lost a word that was put into a Harmony header, a Kimi index and a Mistral id. Each had been matched as "any word". A header with an unknown word is now content.
- **No strict or forced call of gpt-oss could pass its grammar.** Its optional messages had become one lexeme, and the lexer stayed in that for `<|channel|>commentary`, with which a call begins too. They are rules now. Only a run on a real vLLM showed it.
- Harmony's prompt has the date, from code and not from a template. A retry after midnight would have had another prompt, so it reads the render's clock too.

## Not done

- vLLM has no grammar for Gemma 4 or MiniMax M3, so nothing forces their calls.
- Mistral's own tokenizer has no table of bytes that the gateway can read, and makes a Lark grammar for every request. It is refused at the start.
- `allowed_tools` hides the other tools, which costs the prefix cache. vLLM shows them all, and then parses no call.
