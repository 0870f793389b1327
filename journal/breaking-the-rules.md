# Breaking the rules on purpose

## The problem

A test that passes says little until it has been seen to fail. So we broke each of the first five
[rules](../ARCHITECTURE.md#rules) in a scratch copy, one break at a time, and ran the tests.

## What caught each break

The test programs ran at commit 77b7bff (all but the OpenAI client's test and the doctests), and
`baton sim --seeds 1000 --threads 3` at 61bfcdb. Both passed without a break. Each cell has the number of
tests that failed, and the time of the whole test program on a busy 32-core machine. For the simulator it
has the first seed that failed, and the time of the sweep, which stops after about 20 failures. A dash
means that nothing failed.

| Rule | The break | Unit tests | Scripted races | Exhaustive check | Simulator | Short chaos runs | End to end |
|---|---|---|---|---|---|---|---|
| 1 | Decode frees pages after 30 s in quarantine | – | 2, 0.1 s | – | – | – | – |
| 1 | The NIC says `Closed` without waiting for copies | 3, under 0.1 s | 4, 0.1 s | 2, 0.1 s | seed 5, 0.3 s | – | 2, 64 s |
| 2 | Tickets repeat: the key comes from the page, and generations stand still | 2, under 0.1 s | 13, 0.1 s | 4, 0.1 s | seed 0, 0.1 s | 4, 20 s | 3, 64 s |
| 2 | The gateway takes a token at any position | – | 2, 0.2 s | – | – | – | – |
| 3 | The NIC counts arrivals | 1, under 0.1 s | 1, 0.2 s | 2, 0.1 s | seed 172, 1.6 s | 1, 20 s | 1, 30 s |
| 3 | The NIC reports a complete ticket, and leaves it open | 2, under 0.1 s | 1, 0.1 s | 2, 0.1 s | seed 5, 0.5 s | 1, 20 s | 1, 29 s |
| 4 | Prefill unpins pages when they are computed | – | 2, 0.2 s | – | seed 7, 0.4 s | – | – |
| 5 | Decode ignores the prompt's digest | – | 1, 0.2 s | – | – | – | – |
| 5 | Decode skips the check of all pages before the last token | – | 1, 0.1 s | – | – | – | – |

Repeating tickets also failed the random scripts, in 0.2 s. The exhaustive check caught that break by a
panic (`a key was bound twice`), and not by one of its properties.

## What we learnt

Every break was caught, so no test had to be added. But four of the nine were caught by the scripted races
alone:

| The break | The tests that stand against it | Why, we think, the others miss it |
|---|---|---|
| the 30 s timer | `a_nic_that_does_not_answer_is_killed_and_its_pages_wait_for_its_exit`, `a_jump_of_the_clock_frees_nothing` | No random fault holds a proof back for that long. |
| any position | `a_step_that_skips_a_position_adds_nothing`, `everything_said_about_an_earlier_attempt_may_be_said_again` | A link neither loses nor repeats a frame, so only a bug in decode would send a wrong position. |
| no digest | `a_strangers_well_sealed_page_gives_no_token_and_is_sent_again` | While the fence and the pins hold, no stranger's page arrives. |
| no last check | `a_live_page_that_changes_gives_no_wrong_token_and_is_computed_again` | In a long answer, some step reads the altered page anyway. |

A second line of defence does nothing while the first holds, so random faults cannot test it. The test has
to step over the first line by hand.

Load on real processes was the weakest detector, and the slowest. The short chaos runs caught three breaks
of the nine, and passed with a NIC that does not wait for its copies. No test on real processes noticed
that the source was unpinned, presumably because loopback takes pages as soon as they exist.
