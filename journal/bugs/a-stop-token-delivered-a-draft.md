# Parser: a stop token in reasoning delivered a drafted call, and showed hidden reasoning

**Found by** an independent check with Qwen3's own template on real vLLM.

**How it showed.** The model thought "I could write CALL but no, SECRET is in there!", and `stop_token_ids` had `!`. The client got a real call, and the rest as content, under `include_reasoning: false`. With a `stop` string, reasoning that had quoted `<tool_call>{...}` came as content from there on.

**The cause.** A model may call a tool and never end its reasoning, so a call in reasoning is real if the turn ends after it. A client's stop token was taken for the end of the turn. And the guard for a stop string looked for a call's end among the pieces, which a call with no name does not have.

**The fix.** One rule: text that follows reasoning, or that may be hidden reasoning, stays reasoning after any cut, and is not parsed. A client's stop token is such a cut, unless it is a special token that is no markup. Clients often list `<|im_end|>`, and that is still the end of the turn.

**What would not do.** Treating a stop token as a stop string in every way. The engine lets a token end an answer only where its grammar may end, so that answer is whole, where a string's is an error.

**The cost.** None.

**The tests.** `a_stop_token_does_not_make_a_call_of_a_draft_unless_it_is_an_end_of_the_turn` and `reasoning_that_is_cut_off_stays_reasoning_whatever_it_has_drafted`.
