# A resume that started with no token

**Found by** the simulator's seed 810000006648.

**How it showed.** A resume had neither a token nor an error for 64 s.

**The cause.** It became a reader once the log had its next token, though that token still waited for the holder. A reader has no limit on its first token, and the holder was lost with the table.

**The fix.** A client starts only with a token that may be delivered.

**The test.** `a_resume_whose_first_token_waits_for_a_holder_is_answered_within_five_seconds`.

**The cost.** None.
