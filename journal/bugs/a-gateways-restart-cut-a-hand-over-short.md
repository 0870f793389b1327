# A gateway's restart cut a hand-over short

**Found by** a tester.

**How it showed.** The worker left a second after the restart, with a third of its pages handed on. Beside a frozen gateway it waited for 30 s, and handed on nothing.

**The cause.** A hang-up counted as a refusal. The successor refused each new offer, since it was copying that very cache, and all eight were used up at once.

**The fix.** The worker is told who is copying. If its gateway hangs up or is quiet for 2 s, it asks the next to watch that copy, which the successor allows.

**The test** is `a_hand_over_outlasts_the_gateway_that_arranged_it`.
