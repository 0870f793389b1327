# Fields that were silently ignored

An independent check of clients' SDKs saw the first, and read the second. A review of the code read the others.

| What happened | Cause | Now | Test |
|---|---|---|---|
| Tools beside `response_format` were never called, unless one was strict | vLLM then makes a grammar for the content alone | 400 | `tools_that_a_grammar_would_keep_from_being_called_are_refused` |
| A budget for thinking did nothing with no reasoning parser | It was dropped, as if no such model reasoned | 400, if the template has tags for reasoning | `a_budget_is_refused_if_the_model_reasons_and_nothing_would_end_that` |
| After vLLM's context went from 100 to 50, a `max_tokens` of 70 became 49 | The gateway had copied the context once, and took the lower limit for the operator's | The probe before each render returns the context | `a_limit_is_held_against_the_context_that_vllm_has_now` |
| A gateway kept the first template and parsers that it met | Likewise. It gave no wrong answer, but `unavailable` until it was restarted | It takes the new ones once every renderer says that it lacks the old | `a_new_template_is_taken_once_every_renderer_has_it` |

**Other options.** Marking a tool strict for the client would enforce a schema that it did not ask for. Refusing every budget with no parser would fail Claude Code on models that do not reason, and which so keep any budget.

**Cost.** Programs that sent loose tools beside a format must change. Each gateway probes one renderer of each model every 5 s.

A new vocabulary under an old name still needs a restart, and gets `unavailable` until then: a prompt that is under way must not reach a worker with other tokens.
