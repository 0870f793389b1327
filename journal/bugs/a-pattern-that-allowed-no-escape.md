# A pattern in JSON allowed no escape

**Found by** an independent check of answers on a real vLLM.

**How it showed.** Under `"pattern": "^.*$"`, the model meant `a "b"`, and the client got a string with no quotes, with status 200. So did any backslash, tab or newline.

**The cause.** xgrammar matches a pattern against the string as it is written, and takes quotes, backslashes and control characters out of every class.

**Options.** [The first fix](a-pattern-with-no-anchor.md) put rules for escapes at an open end of the pattern, which left out the match itself, and patterns with anchors in only some branches.
To allow only the short escapes would have been a third of the states. But a model that may write `\` will write `\u00e9`, and would then be forced to a control character.

**The fix.** `escapes.py` replaces each class, dot or escaped letter by all the ways that JSON can write one of its letters, and has xgrammar make a plain automaton of that. A class that matches nothing with an escape gets none.
It takes each class's meaning from the code that respells a `regex`, so the second copy of JavaScript's spaces and line ends is deleted, with the rules for open ends.
Where xgrammar makes rules and no automaton, the text around a match is a mark, which becomes any JSON text, or any text between tags. Between tags it had lost its quotes too.

**The cost.** CPU seconds to compile with 49,000 tokens, one run each. A token's mask costs the same.

| Pattern | Before | After |
|---|---|---|
| `^[a-z]{1,100}$` | 0.15 | 0.13 |
| `^.*$` | 0.001 | 0.005 |
| `^\S+@\S+\.\S+$` | 0.011 | 0.115 |
| `^\S{1,64}$` | 0.16 | 0.71 |
| `^.{1,128}$` | 0.89 | 1.91 |
| `^(\s*\S+){1,50}$` | 5.2 | 22.3 |
| `^(.{1,30}\s){1,30}$` | 17.9 | a 400, since the automaton is too large |

**That cost was a regression**, which another independent check found. Three patterns such as `^\S{1,64}@\S{1,128}$` got a 400, and the one for fifty words timed out. Nearly all of it was the codes: for such a pattern the whole compile took 0.63 s with no escapes, 0.78 s with the short ones, and 6.15 s with codes too.
So a pattern with a counted repeat over 8 has only the short escapes, and the table's last rows no longer hold. A model that writes `\u00e9` there is forced to another escape, which is a known issue.

**The tests.** `test_a_pattern_in_json_may_match_what_needs_an_escape`, `test_the_text_around_a_match_between_tags_may_have_a_quote` and three new cases of `test_the_text_around_a_match_may_have_escapes` failed before.
`test_random_patterns_allow_only_what_they_match` now demands in JSON just what Python matches, and not a part of it. That failed before too.
