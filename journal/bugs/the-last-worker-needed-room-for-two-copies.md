# The last worker needed room for two copies

**Found by** an independent check of the fixes to roles and shares, and a review of what this journal had admitted.

**How it showed.** With one worker left, a request for over half of its pool got `unavailable`. A running stream of that length could not move there, and ended after a minute. That broke F10 and F1.

**The cause.** Every page went from the worker's sender to its own NIC, so the prompt and the stream each had a copy.

**The fix.** The gateway says that the source is the worker itself, and the ticket is then for the last page alone. When its last pass ends, the prompt shares its other pages with the stream, which reads and checks them as it does cached ones.
They are shared before the prompt lets go of them, so none can be evicted between. We had thought that this needed a second way for pages to arrive. It does not: the stream still begins when its ticket closes, and a cancel still releases its pins.
A stream that is short of a page by then fails its attempt, and is computed again.

**The cost.** `Reserve` has one more field. The last worker no longer loads a stream's prefix from host memory, which saved it no pass.

**The tests.** `the_last_worker_serves_a_request_that_its_pool_holds_only_once` and `the_last_worker_goes_on_with_streams_that_its_pool_holds_only_once`.

**Still open.** Every request's last page must cross under a ticket, so that one is held twice. `the_last_worker_serves_a_request_that_needs_the_last_page_of_its_pool` is expected to fail.
