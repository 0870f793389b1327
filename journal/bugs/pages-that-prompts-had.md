# Pages that prompts had

**How it showed.** An independent check killed a decode worker with twenty streams of 60,000 tokens. For 11 s, while those took turns at a small prefill pool, 95% of another tenant's tiny requests were refused.
And while one tenant's prompts filled the pools, a tenant that had not asked for 3 s was often refused.

**The cause.** The first came of [saving room for streams](streams-behind-new-prompts.md): all of it was saved, from everyone. In the second, the pages were the newcomer's due, and were being kept for it.
But a prompt cannot be preempted without failing an admitted request, and the gateway gave up after 0.6 s.

**The fix.** Prefill saves only what the longest waiting stream needs (`prefill/pages.rs`). A tenant within an equal share may have the rest, and a turn of 200 ms after each stream of over half the pool.
Further streams must leave room for such a tenant, as new requests do. The first need not, so streams always advance.

A worker that owes pages which prompts still have says so, with `NoRoomYet`. That request waits for as long as `busy` is still prompt, 1.8 s, and its deadline at prefill counts from the end of the wait.
So room need not be kept for as long for a tenant that may ask again. That is now 1 s: at 3 s, the simulator's seeds found empty pools that refused a long prompt.

**The tests.** `cargo test -p baton-sim -- prefills_pages for_a_newcomer for_a_long_newcomer an_idle_pool_is_not_kept`.

**The cost.** One more refusal in the protocol, and a `busy` that can take 1.8 s. A stream of over half a pool may wait 200 ms more for each such stream before it.
The four runs of [the fix before](only-one-hog-gave-way.md) had the same goodput and pauses, to the last digit. With room kept for 1 s, and other changes of that hour, the one with small pools has 174.5 good requests a second, for 175.8.
An independent check killed a decode worker in about 50 overloads of prefill, with and without the new rule for prefill's pages. No admitted request failed, and every stream went on, but its pause was up to half as long again: 9.5 s for 6.3.

**What is left.** One prompt of over 130,000 tokens takes longer than that wait. If it all but fills a pool too, a newcomer can still be refused, which is a [known issue](../../docs/known-issues.md).
Each way out costs another promise. To wait longer makes `busy` late, to preempt the prompt fails it after its own `busy` was due, and to keep pages back refuses a prompt that fits.

**A later attempt, undone.** A request that was owed pages went on waiting past 1.8 s, if prefill's forecast said that they would come within its 5 s. The test's newcomers that were served rose from one in four to three.
But the longest prompts take all of those 5 s, so one that came early in such a prompt was still refused. And a forecast is not a reservation: of 30 requests that came together, one waited 4.8 s and then got `unavailable`, with no fault.
A cure must take pages from the prompt, or reserve them only as its passes reach them, and a ticket now binds them all at the start.
