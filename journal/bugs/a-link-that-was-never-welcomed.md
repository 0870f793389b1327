# A link that was never welcomed

**Found by** seeds 7700106258, 7700310562, 7700315159 and 7700813073 of the simulator, at b867a9ef.

**How it showed.** Every fault had healed, and every request still got `busy`. Prefill staged its pages, and decode never asked for them.

**The cause.** Decode's sidecar had dialled prefill's, and its greeting had arrived. Then that machine was lost or cut off, and the welcome with it. A sidecar sends nothing more until it is welcomed,
so TCP had nothing to send again, and only its keepalive would have noticed: after 60 s on real sockets. Until then, every fetch between those two workers waited for that link.
The seeds' flipped bits and small segments had no part in it.

**The fix.** A fetch that finds a link with no welcome after 4 s hangs up and dials again. A dial that fails takes at most 3 s, so it still says why.

**Not chosen.** A ping for each new fetch would find the dead link sooner, but would fail the fetches that wait for it, and a lone one would send none.
To hang up when the last fetch is given up would never help a busy pair, and with many cancels a far link would never be made.

**The tests.** `a_source_that_does_not_answer_its_greeting_is_dialled_again`, and `a_prefill_that_is_lost_before_it_has_welcomed_a_decode_is_used_again`.
