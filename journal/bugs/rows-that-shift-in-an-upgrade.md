# Rows that shift in an upgrade

**Found by** [upgrading](../the-target-on-one-worker.md#the-eighths) 675 workers on real machines. Every earlier test of an upgrade had a full mesh.

**How it showed.** Up to 4,800 streams migrated each second, where the drains needed about 700. Hundreds of copies of a cache ended after their source had gone.

**The cause.** A grid's rows are runs of the list, so each worker that comes or goes shifts them.

- The first workers of a row decode. A shift put full workers past that line, and idle ones before it.
- A successor was the worker with the newest link. After a shift, that was an old worker with a full cache.
- A successor that left the rows was hung up on, and its source waited for 30 s to hear of it.

**The fix.** In a grid, workers that have streams come first. A successor is the newest on the list, and its link is kept during the copy.

**The tests** are in `router/grid_tests.rs`, and each failed before.

**What that left.** A worker that moved from one gateway's rows to another's still tipped both lines. On machines, migrations fell by about a quarter, and as many copies ended early as before. That was not traced.

**The second fix** is [a stable hash, and a stage that the worker holds](../a-stable-grid.md). Its tests are in `tools/sim/src/shortages/grids.rs`.
