# The gateway keeps its own validator, and matches patterns with no automaton

**The problem.** The gateway's check skipped a pattern whose automaton passed 1 MiB, and took exponential time on a tagged tree. It runs on a thread that serves other clients, and again for each replay. So it must be exact, and it must stop when it has cost too much.

## Libraries that were tried

`jsonschema` 0.68 was built without its default features, so it could fetch no `$ref`. `derivre` 0.3.13 is llguidance's own matcher. Each time is one run at `opt-level = 1`, on a busy machine.

| Input | `jsonschema` | `derivre` |
|---|---|---|
| 26 definitions that each name the next twice | 62 µs | |
| `^[\p{L} ]{1,100}$` | 0.2 ms | 0.9 ms |
| `^[^<>]{1,5000}$`, 4,000 letters | 0.1 ms | 1.8 ms, 1 MB |
| `^([a-z]{1,100} ?){1,100}$`, 720 letters | 13 ms | 12 ms, 1 MB |
| `^((a{1,50}){1,50}){1,50}$`, 300 letters | **1.1 s** | **4.5 s, 128 MB** |
| 20,000 branches under a `not`, 10,000 numbers | **1.8 s** | |
| `\b` | read | refused |
| `nullable`, and an older draft's `items` or bounds with no `$schema` | fails the value, or refuses the schema | |
| `1e999` | serde_json refuses it, unless the whole workspace has `arbitrary_precision` | |

`jsonschema` is good: it remembers verdicts, and is fast on everyday patterns. But it has no way to stop a check, and a request of 100 bytes could hold a gateway's thread for a second at each replay. It would also refuse schemas that are served today. `derivre` counts its cost, but cannot be stopped within a letter.
`boon` and `regress` were not run.

## What was built

| Part | What it gains by itself |
|---|---|
| A verdict is remembered for each `$ref`'s target and value | A check is polynomial. A tree of eight kinds can be 450 deep, where six was too many |
| A long `enum`, `anyOf` or `oneOf` is looked up by its tags (`lists.rs`) | 5,000 values from a list of 5,000 take linear time |
| A pattern maps sets of places to sets of places (`regex.rs`), on `regex-syntax`'s tree | No class or count is unrolled, so no pattern is too large |
| A tree of our own (`value.rs`) | Numbers of any size, and 1,000 levels where there were 100 or 128 |
| A survey of the schema, before the answer starts | A rule that cannot be read gets a 400. The check no longer asks whether a grammar held the value |

A lazy DFA over a compressed alphabet would have kept `regex-automata`. But it still unrolls nested counts, whose states then have thousands of members.

**The cost.** A letter of a string with a pattern or a `format` takes several steps, where a warm DFA took one lookup. An answer may have four times the steps that it had, and twice as many for each byte. The source grew by about 450 lines.

**What stays.** The product of a schema and an answer can still pass the budget, as with 500 rules for each of 500 values. That is now the request's error, and a known issue. To refuse such a schema at once would refuse its short answers, which are served. To have no budget needs a check that runs on another thread.

## The public sets

`python/tests/measure_schemas.py` ran on all of MaskBench at 9a94995b, and on the Test Suite's groups for 2020-12 at 8f7e745e, without its optional ones. [The manual](../docs/grammars.md) has the counts. The first run as calls failed [87 valid instances](bugs/strict-xml-arguments-had-the-wrong-type.md).

The survey first refused one of MaskBench's schemas, for a definition that names itself under a `then`. Its other values were served before, so a loop there is an error only for an answer that enters it. The survey refuses two of the Test Suite's, which have a `$dynamicRef` within an `if`.
Names that begin alike unblocked only one instance. The other blocked ones were not read again, nor were the calls that arrive as other values.
