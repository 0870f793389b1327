# One line between the stages, for workers that differ

**Found by** an independent check of pages and routing.

**How it showed.** Six workers had a model's old weights, and two the new. After a burst of 3 s, all six did nothing for a minute, and 164 of 450 requests got `busy`.
Beside a prefill worker with `--roles fixed`, one of two elastic decode workers never had a stream, and 19 of 90 requests got `busy`.

**The cause.** Which workers can work together had three answers. Readiness compared descriptions of pages, routing compared three fields, and roles took all elastic workers for alike.
So the one worker that was left to decode could be of the new version, and a fixed worker did not count for its stage.

**The fix.** A worker joins a [`Group`](../../crates/gateway/src/router/groups.rs) at its welcome. Each group has its own line, which counts its fixed workers too. Readiness and routing compare groups, and nothing else.

The same mistake was in four more places.

| | Now |
|---|---|
| A version whose workers were all started for one stage got no request | Its own line gives it both |
| In a grid, a version's two workers could be in different columns, and never be paired | A group that has only one stage in some column ignores columns |
| A request stayed with a full version, while another had room | Such a route comes after any other that is in time |
| One lender was priced for the whole model, and might have nobody to send to | One is priced in each zone of each group |

**Not built.** A line for each zone as well. Smaller sets round worse, and [pages stay in their zones without it](pages-crossed-small-zones.md).
Nor is the line's shift a share of the workers, as a review proposed. After a loss, workers are recruited at the next review and released within 300 ms, so only the return to the first split is slow, and that waits for a fleet with no queue.

**The cost.** A version of two workers keeps one for each stage, whatever its load. While weights roll out, a prefill node may write to all of its zone's decode nodes of its version, and not only a column's.
[Goodput](../goodput-after-the-fixes-to-roles.md) has the figures for fleets of one version.

**The tests.** `a_burst_leaves_no_version_without_a_stage` in the simulator, and the first four in `router/groups_tests.rs`.
