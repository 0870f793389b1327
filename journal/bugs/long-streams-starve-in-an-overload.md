# Long streams that seemed to starve in an overload

**This was a bug in a test's client, and not in Baton.** It was a known issue for two rounds.

**How it showed.** One tenant had 20 streams with prompts of 30,000 tokens, and 20 short ones. Twenty others sent 1.7 times what the only prefill worker could do. One of two decode workers was killed.
Three to seven long streams were still paused when the run ended, 66 s later, and the others went on within 7 s.

**Wrong guesses.** That their passes made their tenant the heaviest, as in [an earlier bug](streams-behind-new-prompts.md), and that other tenants' refusals kept them from asking. But the simulator starved none, and a traced gateway was never refused for them.

**The cause.** The gateway counted four connections as `closed` in a run with four stuck streams. A stream that is silent for 4 to 8 s gets a `: ping` comment. The script's client took every event to have data, raised an exception that nobody read, and hung up.

**With a client that skips comments**, on b867a9ef, the longest pauses in three runs were 6.2, 6.5 and 7.2 s. With elastic roles it was 6.2 s, and with no overload 0.2 s. The script allows 14 s.
