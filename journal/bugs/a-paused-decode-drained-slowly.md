# A decode that had been paused was slow to drain

**Found by** an independent check of operations. It is open.

**How it showed.** An idle decode worker took 27 s to drain after a pause, though all its gateways ran. D1 says that an idle node exits.

**The cause.** The pause broke its links. A worker keeps its logs for 30 s after a gateway that used one hangs up with no goodbye (`Gateways::hang_up`), since that one's clients may resume elsewhere. It keeps one time for all gateways, and does not take it back when the gateway returns.

**Why it stays.** A fix must tell the same process from its successor, and know that it still has each log. A mistake there loses sampled answers, where this costs only time.

**The test.** `an_idle_decode_whose_link_broke_and_was_mended_drains_at_once`, which is expected to fail.
