# ID table: a disk that returned after `baton ids trust` split, erased or stopped it

**Found by** an independent check of the operator's tools, on real processes.

**Symptom.** All three lost what was confirmed *after* the trust.

- A repaired machine took over from its empty stand-in. All five replicas passed `/health` with different tables, retries got a second text, and a cancelled ID was served.
- If that disk had a higher term, it won the election, and nothing committed again.
- Two disks that a second trust had given up returned, and the trusted ones dropped their tables.

**Cause.** A history was named by a count and a set of ordinals. The set included the stand-ins, and any disk of such an ordinal joined on hearsay, with entries that the others had replaced. Two trusts could have the same count, and their bits then decided which was later.

**Fix.** [A history has a unique name and ancestors, and a log enters it only by a directive that names its life](../id-table-histories.md).

**Cost.** Every replica that is trusted begins a new life, so all of them must answer before the table goes on. After a trust, each message between replicas and each frame of the log is about 50 bytes longer.

**Tests.** `crates/ids/src/replica/simulation/trusts.rs`. Its first four stories failed before, and so did 39 of 40 seeds of `no_commit_after_a_trust_is_undone_by_any_disks_that_return`.
