# One unescaped quote ended an agent's run

**Found by** trying Claude Code on the gateway and on a plain vLLM, with a scripted model.

**How it showed.** `{"command": "echo "a""}` got `invalid_answer`, and so did an answer that mentioned `</think>`. The agent gave up. On a plain vLLM it told the model, and went on.

**The cause.** The parser's rule was "what the model wrote, or an error". An error is right for a program that asked for a schema, and wrong for an agent, which can mend a mistake only if it sees it.

**The fix.** [From a mistake on, the answer comes as it was written](../mistakes-and-families.md), unless the tool is strict.

**The tests.** `a_call_that_is_not_strict_and_cannot_be_parsed_arrives_as_it_was_written`, `an_answer_may_mention_the_tag_that_ends_its_reasoning` and `python/tests/try_agents.py`.

`test_random_calls_satisfy_their_schemas_once_parsed` still expected the error, and failed once a random call had an unlisted name twice. It now expects a broken call, and checks its reason with a strict tool.
