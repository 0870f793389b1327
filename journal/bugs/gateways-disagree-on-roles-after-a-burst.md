# Gateways disagree on roles after a burst, and short turns miss their cache

**Found by** `a_short_turn_finds_its_decode_in_a_large_fleet_whose_roles_have_changed`, once a change to how a gateway gets its lease had shifted the simulator's draws.

**How it showed.** Decodes reused 1,300 pages, where 10,000 were due. It does so with 4 seeds of 16, with that change and without it. The test had only ever run one seed.

**The cause.** Its burst makes prompts queue for about as long as `LENDING_COST`, the threshold for a change of roles. In the seeds that fail, roles change 5 times and not 10, so only one of the two gateways has seen a queue. Only that one records short prompts in the directory.

**The fix.** [A worker holds its stage](../a-stable-grid.md), and tells all its gateways of a change, and of whether prompts queued.

**The tests.** `a_short_turn_finds_its_decode_after_any_burst` and `a_short_turn_finds_its_decode_after_every_large_burst` were expected to fail, and now pass with all their 260 seeds.
