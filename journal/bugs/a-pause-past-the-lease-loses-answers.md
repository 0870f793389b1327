# A pause past the lease lost answers

**Found by** the simulator, with seed 12000000036, once its judge had lost an excuse.

**How it showed.** A gateway was paused for over a minute and past its lease, and its clients went on waiting. It woke, ended their streams and exited. Their resumes were told that the answers were lost.

**A second way.** An independent check cut a zone off for 40 s, with its clients outside. Its gateway ended their streams within seconds, as it must once they have backups. But TCP delivered that error only after the cut, and the answers' minute was over.

**The cause.** Its decodes dropped the logs after 65 s, and the table its IDs a minute after the lease or the close. Neither knew that the clients had yet to hear.

**The fix.** [A grace period](an-answer-expires-while-the-table-is-away.md). The gateway could instead hand its logs on as it exits, but their IDs may have been used again by then.

**The tests.** `an_answer_outlives_a_gateway_that_is_paused_past_its_lease` and `an_answer_waits_for_a_client_that_hears_of_a_cut_long_after_its_end`.

**The cost** is the grace period's.
