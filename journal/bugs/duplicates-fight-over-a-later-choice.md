# Duplicates fight over a later choice

**Found by** an independent check of clients' histories.

**How it showed.** With `n` of 2 and the first choice ended, a duplicate came to another gateway. Neither was superseded, and both paused for about a second at a time. Both got the right text.

**The cause.** Only a request's first choice gives way, so that two duplicates cannot each lose one. Once that has ended, nothing does.

**An option.** The lowest choice that still runs could give way, but two gateways need not agree on which that is.

**The fix.** If a later choice meets a delivering rival for the second time, the first choice has not decided. The gateway with the lower lease then gives way, which is the same one for every choice.

**The tests.** `a_later_choice_gives_way_to_a_duplicate_once_the_first_has_ended` and `one_of_two_duplicates_has_all_its_choices`.

**The cost.** The one that completes still pauses once or twice.
