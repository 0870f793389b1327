# Advice that `baton retire` refused

**Found by** an independent check of the operator's tools.

**How it showed.** For two silent gateways with one name, `baton status` advised `baton retire NAME`, which refuses such a name.

**The cause.** The advice was not changed when that guard was added.

**The fix.** A gateway whose namesake has also missed a renewal is advised by its address.

**The test.** `a_gateway_that_has_a_namesake_is_to_be_retired_by_its_address`.

**The cost.** None is known.
