# A resume had no reservation

**Found by** seed 4,000,088,083,732 of the simulator, with disks of 256 KiB.

**How it showed.** A resumed stream paused for 42 s at its 2,561st token, though a new answer is promised room for 4,096.

**The cause.** An answer gives its reservation back when its last connection ends, and a resume took none.

**The fix.** From the table's third rules on, a resume reserves again if there is room. That stream now reaches 4,096 tokens.

**Not chosen.** Keeping the reservation for the answer's minute would never fail. But each request whose client hangs up would then hold 16 KiB for a minute, and 2,000 a second would fill a default table's half.

**The seed still fails**, later. The stream pauses past its reservation, as it may, and its next resume gets `unavailable` after 4.8 s. [P5 demands that](waits-that-other-promises-limit.md), and the simulator's judge knows no cause for it. Seed 4,000,088,066,714 failed in the same way.

**The test.** `a_resumed_answer_has_its_reservation_again_before_other_logs_fill_the_table`.
