# A rival that was on no roster gave an answer two endings

**Found by** an independent check of [the roster](a-swap-that-won-against-nobody.md).

**How it showed.** While a gateway was paused for 7 s, another started, took its answers over, and died with the table. All 6 answers got two endings. So they did with one replica of 0e5492c2, whose renewals list nobody.

**The cause.** A gateway knew only the leases in its last renewal, and not knowing counted as "none was lost".

**The fix.** A roster that is missing, or over 3 s old when a new table is joined, counts as a loss. And a stream that its decode gave to a rival is always taken back with the rival's log, whatever the roster says.

**A wrong guess.** The roster's age alone missed a rival that came and went quickly.

**The test.** `a_stream_has_one_ending_though_its_lost_rival_was_never_on_the_roster`.

**The cost.** An answer whose log a rival copied just before the table was lost now ends with an error if the new table takes over 3 s, even if that rival lives and never won.

**What is left.** All of it can happen within those 3 s: `a_stream_has_one_ending_though_a_rival_and_the_table_came_and_went_in_three_seconds`. Never to trust the roster would end every answer whose rival lost. An exact rule needs the rival's lease in each word of a takeover.

That was [taken further later](a-rival-that-left-no-name.md).
