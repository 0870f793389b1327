# The load generator called streams on pace "unfinished"

**Who found it.** An independent check of zones, at 0e5492c2.

**How it showed.** With no fault and `--drain 15`, `baton bench` reported unfinished requests at about the rate of [the 46,174 that were never traced](../the-new-target.md). So that count could not show a hang.

**Cause.** Every request that was open when the run ended was counted, also a long answer that was getting its tokens on time.

**Fix.** One that had a token in the last 500 ms is now counted apart, as `streaming`. The score of good requests already drew that line. The old run kept no such detail, so its number is still not explained for certain.

**Test.** `only_a_silent_request_is_unfinished_when_the_run_ends`.

**Cost.** A program that adds up the report's fates must add `streaming`.
