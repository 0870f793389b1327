# A place in line makes no pages

**Found by** the outside check's scenario `full-pools`, the simulator, and a review of what this journal had admitted.

**How it showed.** In full pools, requests got `busy` and streams paused, in the three ways below.

**The cause.** A refused request holds nothing, and room that comes free goes to whoever asks next. Pages are not set aside for answers, and a prompt cannot be preempted.

The review proposed one rule for three bugs in full pools: give a refused request a place in line, and keep freed room for it. We worked through their tests, and did not build it. In none does room come free within the 2 s that a request may wait.

| Bug | Why a line does not help | Now |
|---|---|---|
| A newcomer is refused beside a prompt that fills the pool | That prompt keeps its pages for 5 s. If it were preempted, a long answer in its place would fail it | Narrowed, and open |
| A long prompt is refused while an overload's clients retry | Four pools hold eight such requests, and it is the ninth | Open |
| Streams pause while those clients retry | Three prompts fit a pool, and their answers do not. To refuse the third is the bug above | Open, and now has a test |

**The first.** Room was kept only for a tenant that had asked within a second. So one that asked every few seconds was refused again and again.
A prompt with 100,000 tokens to compute now leaves room for any that has asked within 9 s, which is inside F3's 10.

**The cost.** A prompt that needs nearly all of a pool has only [a turn every 30 s](an-empty-pool-starved-a-long-prompt.md) there, while another tenant asks that often. The test is `very_long_prompts_leave_room_for_a_tenant_that_asks_every_few_seconds`.

**Tried for the third.** Pages were set aside for each stream to grow into, as they are with vLLM. Four simulated pools of 500 pages had 1,019 requests at three rates, with answers of up to 420 tokens.

| Pages set aside for each stream | 0 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Streams that paused for over 0.5 s | 39 | 37 | 42 | 24 | 19 |
| Requests refused | 151 | 141 | 136 | 144 | 157 |

It was not kept. It only halves the pauses, at a size that suits these answers. To end them takes all of `max_tokens`, which by default is half of such a pool.

## Two ways to miscount a share

- **Five tenants with endless streams leave others only the slack**, said [an early entry](../fairness-in-the-worker.md#not-covered). That no longer happens: for a tenant within an equal share, all that are over one give way (`Shares::seen_by`).
  `five_tenants_with_endless_streams_give_up_a_share_and_not_just_the_slack` passed with no change.
- **A tenant with one stream in each pool and at each gateway is undercounted.** That is reproduced, and open: `a_hog_with_one_stream_at_each_gateway_gives_way`. To every worker and gateway it looks like a tenant with one long stream, which [must not be preempted](a-share-of-all-the-pools.md).
  So no local rule can mend it. It needs a sum of each tenant's pages over the gateways, which was not built.
