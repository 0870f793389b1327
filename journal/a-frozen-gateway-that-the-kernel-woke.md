# A frozen gateway that the kernel woke

`a_gateway_that_was_paused_past_its_lease_writes_no_more_of_a_cancelled_answer` failed once: the cancel got 200 after 4 s of a lease of 10 s. That looked like a false 200.

It then failed in 4 of 72 runs, and all four gateways woke within 6 ms of each other. Both times, that was the second in which the shell that had started the tests in the background exited.
When a process group is orphaned and has a stopped member, Linux sends it SIGCONT. So the gateway really had ended the stream.

Run tests that freeze a node in the foreground, or under `setsid`.
