# HTTP/2 grew past its limits within one poll

**Problem.** `requests_on_their_way_close_no_connection_of_a_tenant_at_its_limit` failed once in CI. Run 24 at a time on 12 cores, it and its sibling failed 6 times in 192, and 11 times in 384 at 1d4374e. So the bug was old.

**Wrong guess.** That a slow ID table had refused the test's first requests, so that their connections counted as idle. The metrics showed eight running streams, overdrafts of 2.1 to 2.6 MB, and one eviction.

**Cause.** What h2 holds is charged between polls, and a poll was bounded only in time, at 250 µs. On a fast core, eight connections could begin enough streams in a poll or two to go from the level at which
they take no more to the level at which one is closed. With `--memory-mib 16` those are 2 MB apart.

**Fix.** A poll also ends once h2 has grown by 1/256 of the memory. That is 32 KiB there, and 1.5 MiB by default, where the time almost always comes first. The same runs then failed 0 times in 768, with the tests unchanged.
Its cost was not measured apart.

Those runs also showed two tests that drew the same random loopback address. Addresses are now counted from a random start.

The next run of CI failed two other tests, both of which freeze a process. That was how it had been started: in the background of a shell that then exited, so the kernel sent SIGHUP and SIGCONT to an orphaned process group
that had stopped members. Doing that on purpose failed both tests six times in six. A node that a test starts by itself now prints its log when the test fails, which showed the dead etcd.
