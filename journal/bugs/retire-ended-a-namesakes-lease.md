# Retiring a gateway ended its namesake's lease

**Found by** an independent check of the operator's tools.

**How it showed.** Of two gateways with the default name, one was dead and one cut off. `baton retire` ended both leases, and a cancel got 200 while its stream went on.

**The cause.** It took every silent lease of that name.

**The fix.** It refuses if they have several addresses, and takes an address in place of a name.

**The test.** `of_two_silent_namesakes_only_the_one_whose_address_is_given_is_retired`.

**The cost.** Dead namesakes are retired one at a time.
