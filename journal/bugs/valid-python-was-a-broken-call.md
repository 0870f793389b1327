# Valid Python was a broken call

**Seen.** With `pythonic`, a trailing comma, triple quotes, `'\d+'`, a tuple and `.5` each broke a call that vLLM reads. An independent check found it.

**Cause.** The reader knew only what Python prints, which is all that a template writes. A model writes source.

**Fix.** It reads those five, and Gemma's trailing commas. Values between tags are read as before. Rarer literals are [a known issue](../../docs/known-issues.md).

**Test.** `a_literal_is_read_as_python_reads_it`.
