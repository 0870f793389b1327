# `end-silent.sh` took its own pause for silence

**Found by** an independent check of the operator's tools.

**How it showed.** The script was paused for 5 s, as a proxy's machine may be. It then reset every connection to the healthy gateways that it had been checking.

**The cause.** A `curl` that wakes past its limit times out, and one time-out was enough.

**The fix.** A new check of 250 ms must fail too.

**The cost.** A silent gateway's connections end that much later.

**The test.** `the_script_does_not_take_its_own_pause_for_a_gateways_silence`.
