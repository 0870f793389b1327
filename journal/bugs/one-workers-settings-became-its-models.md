# One worker's settings became its model's

**Found by** independent checks of pages and of the operator's tools.

**How it showed.** One decode with `--max-model-len 4096` joined a fleet that had the default, and every longer request got a 400, retries too. That lasted after it had drained and gone.

**The cause.** The longest setting was taken among the workers that gave one. And a worker's welcome was dropped only when the list changed, which a draining worker leaves before its link ends.

**The fix.** A worker that gives no setting counts with the gateway's, for the context and both objectives. Welcomes are reviewed four times a second.

**The same mistake with vLLM** was read, and had another form. A short-context prefill that came first among a gateway's renderers held every request to its context, and a request could go to a pair that must refuse it. A vLLM worker now reports its engine's context, and the router treats it like the size of a pool.
Renderers are preferred by the longest context that both stages have. The longest of all would be wrong: a new prefill with no decode yet would raise every default limit past what any pair can hold.

**A regression.** At first the router held fake workers to their own context too. An independent check gave only the decodes a short one, and a chat of two words got 413 for its default limit. A fake worker is limited only by its pool again (`the_longest_context_is_served_though_only_one_stage_has_set_it`).

**The cost.** A lower `--ttft-objective` on only some of a model's workers no longer counts. A gateway's own `--vllm` list is still asked in its given order.

**The tests.** `one_workers_settings_never_narrow_its_models_and_leave_with_it`, and `test_workers_with_a_short_context_take_nothing_from_the_others` on real vLLM.
