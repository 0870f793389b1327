# A dead decode took its prefill worker's pages out of use

**Found by** an independent check of long contexts.

**How it showed.** A prompt of 250,000 tokens had had 2.9 of its 4.7 s of passes when its decode was killed. It began again elsewhere, and failed. And running streams paused for 5 to 60 s, though their prefill workers had all their pages.

**The cause.** Both ends of a failed transfer were blamed, also when one was known to be lost. And a request's own note of where its prompt was named only the dead decode, which had been chosen to keep it.

**The fix.** Only the lost end is blamed. A request remembers both ends of its route, and turns to the one that is left.

**A wrong guess.** That passed in the simulator, and failed three times of three on real processes. We think that the prefill worker reports the broken transfer before the gateway sees its own link close, and killing only the NIC showed it in the simulator. So when nobody knows which end broke it, a prompt of 65,536 tokens or more first changes only its decode.

**The test.** `cargo test -p baton-sim -- only_its_decode_dies computed_its_prompt`. Both failed before.

**The cost.** If such a prompt's source was at fault, one more transfer fails. The directory still names the dead worker until the stream's next attempt is recorded, so a conversation that was between turns is computed again.
