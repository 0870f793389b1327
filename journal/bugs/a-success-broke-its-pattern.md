# A success broke its own pattern

**How it showed.** In an independent check of the engine, `[1-9][\^*/+][1-9]` gave `1.1`, `.{6}` gave newlines, and `[1-9]\x20days` gave U+20DA, each with 200 and `stop`.

**Cause.** xgrammar's translation was trusted. It negates a class that begins with an escaped caret, lets `\x` swallow any number of hex digits, and does not unescape a `$ref`.

**Fix.** The gateway checks finished content against its schema, `regex` or `choice` (`constraint.rs`), so the next mistranslation is an error. `baton_kv/patterns.py` respells the known ones wherever a pattern can stand:
a `regex`, a schema, a call's arguments, a structural tag and Lark. A `$ref` with an escape gets a 400, as do repeats in a row, octal escapes and a lone NUL.

**Wrong guesses.** Writing `\^` as `\u005e` does not help: that class is negated too, so the caret moves to its end. Schemas were thought to be spared, and were not in calls that are written as XML.

Random patterns then found a fault of our own. To narrow a grammar we print it and read it again, and xgrammar prints `é` as `\xe9`. So the constant `année` became `annພ` in any schema that was narrowed.

**Test.** `test_patterns.py`, `test_an_answer_keeps_to_its_pattern_or_is_an_error` and `content_that_breaks_its_constraint_is_an_error_unless_its_limit_cut_it_off`.

**Cost.** The gateway reads a constrained answer once more at its end. We first sent each through the parser, but that numbers events differently, so a resume at a gateway of the last release could have repeated text.
 One that `stop` leaves unfinished is now an error. A stream gets its error after its text.
A `grammar` or a structural tag has no meaning apart from xgrammar, and is not checked. Nor is content whose check would pass the budget: an error there would fail valid answers with large enums.
