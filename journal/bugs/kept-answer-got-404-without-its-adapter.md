# A finished answer got `model_not_found` once its adapter was unloaded

**Found by** an independent check of engines, on real vLLM.

**How it showed.** Three seconds after a complete answer, its ID and body got 404. A vLLM that restarts also drops the adapters that were loaded at run time.

**The cause.** A body's model was looked up before its ID.

**The fix.** A body that brings an ID and names no known model asks the table whether it has an answer, and of which model. If so it is parsed for that model, with an adapter that no worker has, and the beginning supplies the real one.
The adapter's name is in the prompt's digest, so no other name matches. An unfinished answer still needs a worker with its adapter.

**Its cost.** Such a 404, and a 400 where there are several models, waits for one replica's reply: 120 ms at most. If none replies, the error stands.

**The test.** `test_a_kept_answer_outlives_its_adapter`.
