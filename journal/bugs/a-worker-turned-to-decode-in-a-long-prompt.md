# A worker turned to decode in the middle of a long prompt

**Found by** an independent check of long contexts.

**How it showed.** One of two prefill workers had a prompt of 800,000 tokens, and was the one that turned to decode. 14 to 21 of 54 streams had a mean gap of over 100 ms, and the worst 275. The objective is 50.

**The cause.** Workers turn in a fixed order, and a worker admitted streams by its steps alone. A prompt that needs over half of a machine then gets passes of 250 ms, so as not to be failed.

**The fix.** A worker refuses new streams while it has such a prompt. A gateway puts a worker last in its order once that has refused a stream with few streams and a long queue, and until the queue is short.
The worst mean gap is now 47 ms.

Two simpler rules were not tried. An order by queues would change all the time in a busy fleet, and each change moves streams. And a lender that refuses streams for any of its prompts [has cost four points of goodput](../elastic-roles.md#wrong-guesses).

At first each column's first worker kept its place. If it had lent itself to such a prompt, streams could be packed onto the one worker that refused them. Now it gives way too.

With a batch prompt, the same check showed another fault: no worker turned at all, and 11 of 60 interactive requests got `busy`. The pages that a batch prompt has reserved are reported as free, though they cannot be taken back yet.
Now a worker's batch work counts for the interactive line while it refuses interactive streams. All 60 were then served, with 21 changes of role, in a build where long batch prompts give way too.

**The cost.** The order changes up to 100 ms after the first refusal, and changes back when the prompt is done, which moves one worker's streams. A stream that has lost its worker is still taken, since slow tokens are better than none.

**The tests.** `a_worker_does_not_turn_to_decode_in_the_middle_of_a_long_prompt`, `streams_are_not_packed_onto_a_worker_that_has_a_long_prompt` and
`another_worker_decodes_when_one_that_is_full_of_batch_work_refuses_interactive_streams`.
