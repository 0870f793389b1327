# Rules that no grammar held

**Found by** an independent check of the move to llguidance.

**How it showed.** In a client's own structural tag, a host name of any length or a leap second at noon succeeded. And a value whose rules contradict, such as `^a$` with a `minLength` of 2, was accepted, and its answer ended with `unavailable`.

**The causes.** An own tag is refused for whatever is in `Rules.left_out`, but formats were never put there. And llguidance finds that an intersection is empty only when an answer has come to it.

**The fixes.** A format is left out unless its pattern is known to be all of its check, so a new one is refused by default. The intersection of a string's rules, or of a range and `multipleOf`, is first matched alone. An empty one is then no value: an optional property is never begun, and a required one gets a 400.

**The cost.** Each distinct intersection takes about 2 ms more to compile, in schemas of 100 such strings with a token for each byte. An own tag cannot have `date-time`. Banning every leap second there would allow it, but would bend a valid value.

**What stays.** Counted repeats within each other meet llguidance's limit only after 30 to 140 letters in the four patterns that were tried, so a trial's first mask does not show it.

**The tests.** `test_a_format_that_only_the_gateway_holds_whole_is_refused_in_an_own_tag` and `test_no_answer_is_led_to_a_value_whose_rules_contradict`.
