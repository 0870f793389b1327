# A gateway with another secret was retired

**Found by** an independent check of the operator's tools.

**How it showed.** One gateway missed a change of the secret. `baton retire` took it, a cancel got 200, and 855 more tokens came.

**The cause.** A failed handshake counted as proof that the gateway was absent.

**The fix.** It now needs `--force`, as a paused process does.

**The cost.** So does any other program that answers on that port.

**The test.** `a_node_with_another_secret_is_not_taken_for_absent`.

**The same mistake with names.** A later check retired a running gateway from a machine that could not look its name up, and 616 tokens followed a cancel's 200. Nothing had been dialled, and that counted as absent too.
It now needs `--force`, which costs that flag where a dead gateway's name has left DNS. The test is `a_name_that_cannot_be_looked_up_is_not_taken_for_absent`.
