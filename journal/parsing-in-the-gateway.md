# Parsing calls and reasoning in the gateway

**The problem.** At 1d4374e a renderer ran vLLM's parser over the finished answer, and 563 lines of Python set its result beside the tokens. Each review found one more parser that changed a value
with status 200: `step3` trimmed indentation, FunctionGemma made `1.10` a number, Kimi's dropped a call, and Hermes's dropped the text after one. And nothing with tools or reasoning was streamed.

**The rule now.** A format is served only if it is listed, and is listed only if it passes `crates/parser/tests/round_trip.rs`. One parser reads them all, from a table of their markup.

## Options

| | Verdict |
|---|---|
| vLLM's parsers, with more checks | A check for each parser had not converged. Its streaming derender also resends the prompt with each chunk |
| `dynamo-parsers-v2` 0.11.10 | Right on ordinary answers, and silently wrong on those that quote a tag |
| Our own | Chosen |

Both parsers had the test's own answers, 1,500 seeds for each format. Dynamo's got them four bytes at a time with its default settings, and was judged leniently: whitespace in prose, ids, order and the spelling of numbers did not count.
Both read all 7,500 ordinary answers exactly. Of those that quote their format's tags or repeat a name:

| Format | Dynamo: right | error | **wrong** | of those, in a call | Ours: right | error | **wrong** | Twins |
|---|---|---|---|---|---|---|---|---|
| Hermes | 878 | 0 | 548 | 143 | 1,201 | 225 | 0 | 74 |
| Qwen3's XML | 874 | 66 | 542 | 303 | 1,130 | 352 | 0 | 18 |
| GLM 4.7 | 794 | 105 | 592 | 257 | 1,128 | 362 | 0 | 10 |
| Kimi K2 | 877 | 3 | 603 | 203 | 1,215 | 268 | 0 | 17 |
| DeepSeek V4 | 838 | 0 | 653 | 402 | 1,130 | 361 | 0 | 9 |

A twin is an answer whose text is also that of another answer, such as content that quotes a whole call. It is held against neither parser. Dynamo's aims are to recover and to show no markup, so it drops what it takes for
markup, even in reasoning. To find those losses would have needed a second parser that accounts for each byte, and that one can simply be the first. Ours has no regular expression and no case for a model outside its table.

## Decisions

- **A closing tag ends a value only if the rest of a call could follow it.** So XML with `</parameter>` in it arrives whole. If a value quotes the call's whole ending, its real tag is left over, which is an error.
  That comes after the false ending, so such a call ends only when the next starts or the answer does.
- **The last brace waits for the check.** A chat has no event that closes a call, and some clients run one as soon as its arguments parse.
- **A call that opens in the reasoning waits.** vLLM takes it for the reasoning's end, which runs a draft. To take it for reasoning would lose the calls of models that forget `</think>`. What follows tells which.
- **A second `</think>` is an error.** vLLM drops it. It could be given as content, but that is a guess. The price is that a model cannot quote that tag in prose after reasoning.
- **`null` is null where the schema allows both that and a string.** It has two readings, but it is how every optional argument is left out, and an error would refuse ordinary calls.
- **Events are a function of the tokens.** Tokens are parsed one at a time, and a resume reads them again with the output off. So no parser's state is stored or moved, and a dialect has no code for resuming.
  An id is the token's, with `.2` and so on for its later events. It cannot name the place before that token: the id's digest would not cover what the client had seen, and two samples could be spliced.
- **The strict check is ours too.** It used to run in a process that could be killed after a second. On a gateway's thread it needs a budget, and the `jsonschema` crate has none.
  That crate took 0.7 s over a valid list of 20,000 numbers, whose schema of 152 KB had 9,000 branches.
  On 200,000 random pairs of a schema and a value, of which 128,827 were valid, ours and that crate never disagreed. Running out of a million steps takes 20 ms.

## The first delta

Medians of requests sent in turn to `baton up` on four cores of a busy machine, with the small model. Its template leaves tools out, so the prompts are equally long.

| Parser | Requests of each | No tools | Tools | Strict tools |
|---|---|---|---|---|
| `hermes` | 40 | 181 ms | 175 ms | |
| `glm47`, which has a grammar for any tools | 20 | 162 ms | 216 ms | 211 ms |
| The same, once a renderer remembers a grammar that has passed its trial | 20 | 179 ms | 197 ms | 194 ms |

The first request with a new set of tools still pays for its trial.

## Wrong guesses

- That the round trip could excuse any answer whose text is also another's. With the check for a left-over closing tag removed it still passed, since the rest of a cut value can be read as content. A twin must now have a call or an argument more.
  That at once found a real loss: after a call, the start of a section with no call in it was dropped. It is now an error, so the table above may count a few errors as twins.
- That `jsonschema` would take exponential time over a chain of `anyOf`s that each name the next twice. It remembers verdicts, and did 28 levels in 0.3 ms, where ours gives up.
- That Seed-OSS wraps values in newlines, as vLLM's parser assumes. Its template writes none, so a value that began with a newline lost it in the test's second seed. It is now read exactly.

## Tests that changed

| Test | Why | What has the same faults now |
|---|---|---|
| `test_parsing.py`, deleted | It ran vLLM's parsers through the deleted checks | `round_trip.rs` and `readings.rs`, for listed formats. The rest get a 400 |
| `test_slow_parses.py`, deleted | No renderer parses | `long_runs_of_near_markup_are_read_once`, `a_schema_that_would_take_for_ever_is_an_error` |
| `objection` and its three tests in `test_renders.py`, deleted | The strict check moved | `a_strict_call_ends_only_if_it_keeps_to_its_schema` |
| The trial before Cohere's parser, in `test_renders.py` | That parser is not listed, so it is sent no tools | `a_parser_that_is_not_listed_is_refused_with_the_list` |
| FunctionGemma's expected failure, deleted | That format is not listed | The same |
| `test_arguments.py` | It reads the grammars' random calls with our parser, for 13 formats where it had 7 | Itself |
| `test_a_strict_call_is_checked_unless_it_was_cut_off` | It demanded an error for a valid call, on which Python's `re` backtracked. That call is now served | The strict check's test above, and `a_call_that_is_cut_off_finishes_with_length` |
| `test_an_answer_that_is_taken_for_reasoning_is_an_error` | It demanded an error where the right answer is now given | `test_a_grammar_of_a_clients_own_is_not_taken_for_reasoning` |
| `Stream` and the judge in `gateway.py` | A stream joins a call's pieces, and orders ids by their events too. The judge respaces both sides' JSON, since vLLM rewrites it and Baton no longer does | Themselves |
