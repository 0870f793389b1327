# `baton up` hid that usage lines were lost

**Found by** an independent check of the usage log. A later one added SIGQUIT.

**How it showed.** With a full disk, `baton up` stopped with status 0, and 20 requests had no line. SIGQUIT to it lost every open stream's end.

**The cause.** It dropped its gateways' statuses, and had no handler for SIGQUIT. The manual's time before SIGKILL also left out the wait for the log.

**The fix.** A gateway that gives up on lines exits with 74, whatever made it stop, the loss of its lease too. `baton up` remembers that across restarts, and exits likewise. Passing on any failure would have blamed the log for other exits.

**The test.** `baton_up_fails_if_a_gateway_has_lost_lines` and `sigquit_to_baton_up_ends_each_open_connection_in_the_log`.

**The cost.** None.
