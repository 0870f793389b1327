# Pages crossed between small zones

**Found by** an independent check of pages and routing.

**How it showed.** In three zones of one prefill and one decode worker each, with no fault, 15 to 24% of page bytes crossed. Z1 allows 5%.

**The cause.** The load needed four workers to decode, so one zone had two and the others were full. A full zone's prefill worker may send elsewhere if that saves 0.4 s, and it nearly always did:
the other zone could only lend, and a long prompt pays as much again to leave its first choice, though nobody has its cache. Streams also crossed when their worker went back to prefill.

**The fix.** If a zone is merely full, a prompt with no cache crosses only when no other route is in time. No stream crosses for a change of roles. The same fleet now has 0.0%, and still serves all 225 requests.
A zone with no healthy decode worker is priced as before, or its prefill workers would idle while others lend.

**Wrong guesses.** The check proposed a line for each zone, with a worker for each stage. That leaves three to decode, for a load that needs four.
Its control seemed to show a second cause, but had its three further decode workers in three further zones, with no prefill worker.

**The cost.** Such a prompt's first token is later, though within its objective, and the lender's streams are slower meanwhile. [Goodput](../goodput-after-the-fixes-to-roles.md) has fleets with zones.

**The test.** `pages_stay_in_small_zones_while_their_roles_change`.

**Still open** for [a fleet at its limit](../goodput-after-the-fixes-to-roles.md), where 10% crossed. A prompt that has a cache may leave a full zone to save 0.4 s. Forbidding that would compute it again just when the fleet has no time to spare, and has not been tried. `cached_prompts_stay_in_their_zone_in_a_fleet_that_is_near_its_limit` is expected to fail.
