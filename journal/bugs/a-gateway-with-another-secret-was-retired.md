# A gateway with another secret was retired

**Found by** an independent check of the operator's tools.

**How it showed.** One gateway missed a change of the secret. `baton retire` took it, a cancel got 200, and 855 more tokens came.

**The cause.** A failed handshake counted as proof that the gateway was absent.

**The fix.** It now needs `--force`, as a paused process does.

**The cost.** So does any other program that answers on that port.

**The test.** `a_node_with_another_secret_is_not_taken_for_absent`.
