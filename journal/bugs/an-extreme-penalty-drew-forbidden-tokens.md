# An extreme penalty drew forbidden tokens

**How it showed.** In an independent check of the engine, `repetition_penalty: 1e-50` gave a 200 with none of its `allowed_token_ids`.

**Cause.** The penalty is 0 as a float, so logits became NaN.

**Fix.** It must be from 10⁻⁹ to 10⁹. Anything else gets a 400. Clamping would have changed a field silently.
Extreme values of `temperature`, `top_p`, `min_p` and `logit_bias` were tried too. Each kept to the list, or got a 400 from vLLM.

**Test.** `what_vllm_would_take_and_not_obey_is_refused`.

**Cost.** None that a useful request would meet.
