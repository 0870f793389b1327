# Two limits that ignored progress

**Found by** independent checks of clients' histories and of long contexts.

**How it showed.** An answer of 2,700 tokens lost its gateway and its decode, and all ten resumes got `unavailable` on an idle fleet. A stream of a million tokens failed at a second kill, 60.5 s into being computed again.

**The cause.** A resume was held to a first token's 4.8 s, though its stream was catching up at full speed, and the error ended that stream. And the minute for which a stream may go from fault to fault ran on through healthy passes, and through pauses for memory or a limit.

**The fix.** A resume whose stream is catching up gets its 200 after 4 s, and from then on waits as a running stream does, with pings. The minute leaves out the time in which an attempt reported progress, and begins again after a pause.

**Other options.** To put off the limit alone would leave the connection silent, and the manual's loop gives up after 10 s of that. To let the stream run on between tries would keep work going for a client that may have gone.

**The simulator's judge demanded the bug.** It timed each resume as a first token, so the error at 4.8 s passed, and a catch-up of 6 s failed 7 of 4,200 seeds. It now times the 200 in that error's place, demands the same cause for it, and also bounds the catch-up at 50 ms a token.

**The same with a real engine.** A later independent check saw an answer with a penalty being drawn again in silence, so a client's own timeout ended every try. That resume has its 200 after 4 s too. `a_resume_has_its_status_while_a_long_answer_is_drawn_again` failed before.

**The test.** `cargo test -p baton-sim being_generated_again` and `cargo test -p baton-gateway is_no_trouble`. Both failed before.

**The cost.** Such a resume can have its next token over 5 s after it was sent. If its event proves to be of another answer, `conflict` comes as an event, and not as a status.
