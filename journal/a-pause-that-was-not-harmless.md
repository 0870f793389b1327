# A pause that was not harmless

**How it showed.** An independent check read what vLLM does with a stream that [is paused for another tenant](work-that-vllm-cannot-give-back.md), and found four faults.

| What happened | The cause | The fix |
|---|---|---|
| On a CPU, a sampled stream with a seed **ended its engine** when it went on. Baton gives a seed to each that has state or a client's ID | vLLM computes a long sequence in several steps, draws after each, and winds the seed back. A CPU's generator cannot be wound back. vLLM's own pauses did the same | The connector keeps the seed out of those draws |
| Where steps overlap, as on a GPU, a stream with a seed could go on with other tokens | The token that was on its way was dropped, and drawn again with the next numbers | It is kept, as in vLLM's own pauses |
| A paused stream was taken for lost once other streams had ended | The worker vouched for it only in a crowded pool, but the pause lasts as long as the newcomer | It vouches while any stream that pauses others makes tokens |
| That stream's next attempt was paused from its start, and two could pause each other for good | A pause named a stream, which each attempt shares | A request pauses only those that vLLM had before it |

No page of the connector's is involved: a stream loads its pages once, before its first token, and only one that has a token is paused.

**The tests.** `cargo xtask test-vllm tests/test_gateway_full_pool.py tests/test_layout.py -k pause`, and `cargo test -p baton-vllm a_paused_stream_is_kept`. The second fault has been shown only in vLLM's scheduler, since steps do not overlap on a CPU.

**The cost.** On a CPU, the connector wraps one function in vLLM's workers.
