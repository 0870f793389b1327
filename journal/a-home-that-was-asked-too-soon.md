# A home that was asked too soon

**Found by** an independent check.

**How it showed.** Among five gateways, one cancel of 24,000 got a 503, 0.7 s after another gateway's cut had healed. That gateway had never had the ID. The run was not kept, but the simulator gives the same 503 at the same moment.

**The cause.** Homes speak for a gateway that is cut off, until it says hello again. From then until its delegation, a round trip later, they name it as one to be asked. The canceller's own dial to it was still waiting for TCP to send its SYN again, which takes a second.
So the cancel waited for that gateway, while the homes could have spoken for it a moment later. The simulator's judge excused every 503 after such a cut.

**The fix.** A cancel asks again, every tick, each home that has named a gateway which is down, or has been silent for half of the cancel's time. The latest answer counts. That replaces the rule for a home that had not yet heard a goodbye.

**The test.** `cargo test -p baton-sim greeting_the_homes_again`. The judge no longer excuses it.

**An answer from an earlier life.** One walk of the model check in 47,000 found a false 200. A gateway answered a cancel, restarted, and was granted the ID before the cancel had reached any home. The homes then named it, but it counted as having answered. The first fix asked it again if its link had been down since. An independent check saw that a link is no proof: after a loss of power it stays half open, and a plot of the model check then gave the same false 200.
Now a home names each gateway with the life that last said hello to it, and an answer from an earlier life does not count. The tests are the two `an_answer_from_a_holders_earlier_life…`. If the new life is not reached in time, that cancel gets 503. A home's answer grows by up to seven bytes for each gateway that it names.
That rested on lives that grow, and [a clock can go back](a-clock-that-went-back.md).

**The cost.** A cancel that is going to fail makes up to seven more calls to each home.
