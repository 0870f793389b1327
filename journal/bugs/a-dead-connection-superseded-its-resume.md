# A dead connection superseded its own resume

**Found by** an independent check of resumes with `n` over 1.

**How it showed.** A client stopped reading, and resumed at another gateway. For half of the pairs of gateways, the resume ended `superseded` after 3 s.

**The cause.** [Between later choices, the leases decided](duplicates-fight-over-a-later-choice.md). That assumed that the first choice had ended, or that its failure had taken the others away. A connection that is not being read never gets that far.

**The fix.** The connection that came later wins, by its gateway's wall clock. All of its choices have the same time, so they agree however wrong the clocks are. A gateway of 0e5492c2 sends none, and then the leases decide.

**Another option.** Gateways could compare their clients' ages, with no clock. But choices would disagree on duplicates that came within a round trip, and both would lose some.

**The test.** `a_resumes_later_choice_is_not_superseded_by_the_connection_that_it_resumes`.

**The cost.** The resume still pauses once, for about a second.

**What is left.** Both connections can still fail if the later one loses the first choice and is not read. That takes simultaneous duplicates, or clocks that differ by more than the time between them. [A later fix](an-abandoned-connection-superseded-its-retry.md) ranks the first choice too.
