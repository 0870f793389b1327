# A long valid answer that `stop` cut got `invalid_answer`

**Found by** a review of [the check of such answers](stop-cut-a-constrained-answer.md), before its release.

**How it showed.** A renderer refused 200,000 valid bytes under `root ::= [a-z ]* "."`. On busy cores xgrammar followed three ordinary grammars at 11 µs a byte, so the limit lay near 90,000 bytes, and moved with the machine.

**The cause.** Following an answer had only what its compile had left of one second of CPU. And every refusal of a trial was blamed on the answer, even one that had reached no verdict.

**The fix.** Following has its own second, and 100 µs for each byte, up to 20 s, since a gateway waits for 30. Only "its grammar cannot end there" blames the answer. Any other refusal is a 422, and the client gets `invalid_request`, as for a schema that is too costly to check. That includes a grammar that names tokens.

| Other options | Why not |
|---|---|
| No limit | `root ::= root root \| "a"` took 6 s for 500 bytes |
| Serve what could not be checked | It may be invalid |
| `unavailable` | Each retry would spend that CPU again, and fail alike |

**The cost.** A costly grammar with a long answer holds one of its tenant's two trials for up to 20 s, where it held it for one.

**What stays.** The limit is still CPU time, so an answer that is near it may be served at one try and get `invalid_request` at another.

**The tests.** `test_a_long_answer_that_stop_cuts_is_followed_to_its_end`, `test_an_answer_that_is_too_costly_to_follow_is_neither_passed_nor_blamed`, and the 422 in `a_verdict_outlasts_a_busy_or_lost_renderer_and_only_its_200_passes_an_answer`.
