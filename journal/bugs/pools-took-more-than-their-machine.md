# Pools took more than their machine had

**Found by** starting eight sidecars of the default size. They had 251 GiB of pools on a machine of 125.

**The cause.** Each vLLM took a quarter of the machine, whatever its container's limit. A pool takes memory only as it fills, so each also passed the check against free memory.
That check saw a limit only in cgroups v2, and only at the root of the mount.

**The options.**

| | |
|---|---|
| Fill each pool at its start, so that free memory tells the truth | Tens of seconds for each start and restart, and vLLMs that start together would still race |
| Divide by the machine's GPUs | Equal shares, also across containers. But no help on CPUs, or on a shared GPU |
| Files that list the pools | They outlive a crash, and need a folder that all may write |
| Names of abstract sockets, which `/proc/net/unix` lists | They go with their process. Seen only within a network namespace |

**The fix.** The second and the fourth, in `claims.rs`. The sidecar sizes its pool, and tells the connector. Eight on that machine, which has no GPU, now get 31.5, 21.0, 14.0, 9.3, 6.2, 4.1, 2.8 and 1.8 GiB.
Of eight that each ask for a quarter, the fifth is refused. Limits are read in both versions of cgroups, on every ancestor, for the fake model's pools and the gateway too.

**The tests.** `claims::tests`, and `a_limit_is_found_in_either_version_of_cgroups_and_on_any_ancestor`. GPUs are counted on the PCI bus, which has not run on a machine that has any.

**What stays.** vLLMs that share a GPU get unequal pools, since the first cannot know how many will follow. Containers with no limit and networks of their own are kept apart only by the count of GPUs.
