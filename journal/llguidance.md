# Baton writes its own rules, and llguidance matches them

**The problem.** A grammar that forbids a valid value does not fail: the model writes another value, and the client cannot tell. Baton had nine files that mended xgrammar's rules, one for each way in which that had been seen.
On schemas that others wrote, they still blocked one valid instance in 24, and took 4.7 s to compile at p99.

## The measure

[MaskBench](https://github.com/guidance-ai/jsonschemabench) has 11,291 schemas under 256 KiB, with instances that its authors generated and labelled. The [JSON Schema Test Suite](https://github.com/json-schema-org/JSON-Schema-Test-Suite) has 437 groups for the 2020 draft. Neither is in this repository.
Each instance is fed to a matcher a byte at a time, as `json.dumps` writes it, and once more with `\u` escapes. Each is then given to the gateway's check (`examples/parse.rs`).
Instances are counted for the schemas that the old layer and plain llguidance both accept. Times are one thread's CPU time, on every 25th schema, with SmolLM2's 49,152 tokens.

| | Schemas accepted | Valid blocked, of 11,336 | With escapes, of 92 | Compile ms, p50/p99 | Mask µs |
|---|---|---|---|---|---|
| The layer on xgrammar 0.2.8 | 8,618 | 465 | 13 | 10/4,741 † | 5/128 † |
| xgrammar 0.2.9 alone † | 9,675 | 730 | 19 | 7/2,303 | 5/110 |
| xgrammar, with open objects in any order † | 11,254 | 101 | 9 | 352/5,696 | 12/66 |
| llguidance 1.7.6, which vLLM pins | 9,502 | 7 | 90 | 1/27 † | 15/241 † |
| llguidance 1.11's own JSON, lenient, with no bounds on numbers † | 11,142 | 7 | 7 | 1/23 | 14/205 |
| **Baton's rules on llguidance 1.11** | 11,234 | 6 | 0 | 6/90 | 17/360 |

† From a study before the work, on the 11,338 instances that all of its options accepted.

The six have required properties in another order than their schema's. The rest of the measure, for Baton's rules:

| | Schemas accepted | Valid blocked | Invalid that the grammar allows | Of those, a success |
|---|---|---|---|---|
| All of MaskBench | 11,234, with each that the old layer accepted | 212 of 13,904. Of those that were read, nearly all are by that order | 309 of 22,917 | 0 |
| The Test Suite | 368, where the old layer accepted 132 | 37 of 887, such as `1.0` for an integer, or a `format` as a mere annotation | 225 of 865 | 0 |
| Every third schema, as a call of Qwen's | 3,117 of 3,153, where it accepted 2,118 † | 50 of 4,094 | | |

The gateway fails six valid instances that the grammar allows. Three have an `if` that their draft ignores, and three a `$dynamicRef` within an `if`.
The times are from a machine with three runnable threads for each core. Over four runs p99 was 78 to 95 ms, and on every fourth schema it was 98 ms. Python takes about half of it, and llguidance's parser of Lark a quarter.

llguidance's authors keep MaskBench, and have put instances in the order that it wants, so that column flatters every option with an order.

## Why not llguidance's own JSON

That was the plan, and it compiles four times as fast. Its source showed four ways in which it changes a value, and none has an option:

| It allows | So |
|---|---|
| no exponent beside a bound | `1e-6` comes as `1`. Without the bound, a model that strays gets an error, where it used to be held |
| no `\u` escape under a pattern or in a listed string, but for control characters | `caf\u00e9` comes as `caf\u0009` |
| one order of properties | an optional one that comes late is lost |
| no `\/` | the model must choose another escape |

A call that is written as XML needed rules of ours for objects anyway. So `schemas.py` and its neighbours write Lark, by one rule: **allow every valid value, and leave what no grammar can hold to the gateway.**
The old layer had the opposite rule, and refused or narrowed whatever xgrammar could not hold exactly. Patterns and formats come from `crates/parser`, so the grammar and the check cannot read them differently.

| Part | What it gains by itself |
|---|---|
| Unlisted properties | Most of the old layer's 465 |
| Flags in a rule's parameter, for optional properties | Reversed instances that pass: 4,604 of 13,210, where one order let 380 of 13,169 † |
| A class's escapes (`matcher/src/patterns.rs`) | The last 7 of the 92 |
| Bands of a mantissa's place (`ranges.py`) | `1500e-9`, with the bounds still held |

**Required properties keep their order**, and unlisted names wait for them. With `response_format` a model may never see its schema, and in any order it could write names of its own until `max_tokens`. Clients also put a field for reasoning before the answer.
The model can write each in its turn. But one that begins a name early [can be led to another that begins alike](bugs/an-early-property-took-a-later-ones-name.md).

## Packaging

| Option | Verdict |
|---|---|
| Require the `llguidance` package | vLLM 0.32 to 0.36 pin it below 1.8, so `pip check` would fail |
| A member of the workspace | It turns on serde_json's `preserve_order` for the gateway, and `panic = "abort"` would end an engine |
| Its C interface through ctypes | Copies of its structs in Python, and no place for `patterns.rs` |
| A build backend of our own | `maturin build` would make a wheel without it |
| **A crate of its own, built by `crates/baton/build.rs`** | Chosen. It takes 29 s, beside the rest of the build, and adds 3 MB |

## What went wrong on the way

- **A client's own `grammar` stays with xgrammar.** llguidance's lexer never goes back, so `[a-z]+ "s"` in a recursive grammar could not end. Beside strict tools, the answer has one matcher of each kind.
- llguidance inlines a rule with one way, and loses its parameter. And it judges whether a rule may be empty before it applies `incr`. Both showed as `minProperties` that blocked valid objects.
- A pattern with a repeated group and a `maxLength` ran out of fuel at the third token, so that length is left to the gateway.
- The first ranges took 9 ms for each distinct pair of bounds, and 128 tools took 1.4 s. Sharing each band's shape made that 0.4 s.
- A string with a `maxLength` of 255 could not be followed by its next argument. llguidance ran out of fuel in proving that no text could follow its closing tag, until `without` banned any bytes there. Only the measure showed it.
- A led model wrote `\u003c` for `<` in a listed string, once that was allowed. Printable ASCII is now written as itself there.
- A random call showed that ` null ` between tags is a string to the parser, where a string is allowed. Padding is now exact there.
- An unlisted name could hide from `patternProperties` as `\u0061`.
- The gateway let content pass if it was too costly to check, since the grammar had been exact. It no longer is, so that is an error.

A request's `Answer` has all its state of reasoning and grammar, so the engine replaces one function where it wrapped six.
**The code did not shrink**, as it would have by 1,070 lines with llguidance's own JSON. The Python is as long as the layer that it replaces, and `python/matcher` adds 290 lines of Rust.
