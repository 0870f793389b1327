# A paused stream was barred as harmful

**Found by** an independent check on real vLLM.

**How it showed.** With no fault, another tenant's requests paused a stream of 3,500 tokens four times. It ended with "Several engines have died or hung on this request", and its body was barred.

**The cause.** vLLM computes a paused stream again in one step, which took 7.5 s. The worker took that silence for a hang, and every stream there got a strike that nothing took back.

**The fix** has two parts. While a stream is paused, the worker's patience grows by the time to compute it, up to 30 s. And silence is no proof of harm: if vLLM speaks again, the worker clears all whom it blamed. That also covers a prefill that only looked hung because each of its prompts was cancelled in turn.
The first cap was 120 s, but an older test demands that a stream be given up within 40 s, and a stream that is given up only moves.

A lead said that strikes outlast an answer which a `stop` string ends. They do not: a match finishes the log before `Request::take` looks at it.

**The tests.** `vllm_has_time_to_compute_a_paused_stream_again` and `nobody_stays_blamed_once_vllm_has_spoken_again`.

**The cost.** A vLLM that really hangs while it has a stream paused is found up to 30 s later. A request that stalls engines, but lets each recover, is no longer barred.
