# The check of a cut answer held a render, and could kill every renderer

**Found by** a review of [that check](stop-cut-a-constrained-answer.md), before its release.

**How it showed,** in unit tests. A check under which its renderer died was sent 151 times in a minute, and held one of the gateway's renders meanwhile.

**The cause.** It had a loop of its own, outside the rule that bars a body once two renderers have died under it.

**The fix.** Each try of a check or a render now goes through `in_turn`, which takes the permits, refuses a barred body, and counts a death. A check is known by its own body, the grammar and the text. By the request's, each resume's render would clear it.

**The cost.** A check that meets two deaths by chance gets `unavailable` from that gateway for ten minutes, as a render does.

**The tests.** `an_answers_check_kills_no_more_than_two_renderers` and `a_check_holds_no_render_between_its_tries`.
