# A mistyped model's name stayed

**Found by** an independent check of the operator's tools.

**How it showed.** A worker with `--served-model-name caht` ran for a second. From then on, requests that named no model got "There are several models", though `/v1/models` listed one. A worker with no name at all took those requests for good, and they got 503.

**The cause.** A gateway forgets no model, so that one which has lost its workers gets 503 and not 404. "The only one" was counted among all of those.

**The fix.** It is counted among those that are listed. A model that could never be served is retired as soon as it has no worker, so it is neither the default nor a trouble.
A default that has been served keeps its requests through an outage of an hour. To pass them to the other model at once would give a wrong model's answer with status 200 whenever the default's workers restart.

**A regression.** An independent check of the fix restarted a gateway while the default's decode was down, and then its prefill. That gateway had never seen it served, so another model answered its requests. A model that a starting gateway finds now counts as served (`a_default_model_that_was_half_down_at_a_gateways_start_gives_no_request_to_another`).

**The cost.** With two named models and no default, a request that names none is served by one while the other has no worker, as it always was at a new gateway.

**The test.** `requests_that_name_no_model_outlast_a_worker_whose_name_was_mistyped_or_forgotten`.
