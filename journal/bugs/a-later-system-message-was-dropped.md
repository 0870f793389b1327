# Messages and Responses: a later system message was dropped, or got 400

**Found by** an independent check with the makers' own chat templates.

**How it showed.** With Qwen3-VL's template the model never saw a later system message, and the answer had 200. With Mistral Medium 3.5's, one after an assistant's turn got 400.

**The cause.** A renderer tries its template at its start, to learn whether such messages must join the first. It tried only one after a user's turn, and looked only for an exception.

**The fix.** It tries one after a user's turn, an assistant's and a tool's result, and looks for its text in the prompt. A trial counts only if the same chat renders without that message, since a template may fail for want of vLLM's variables.

**The cost.** With such a template, each new system message changes the prompt's start, and misses the prefix cache. An answer that began at a renderer of 0.2.0 had another prompt.

**The test.** `test_a_template_that_refuses_or_drops_a_later_system_message_is_known_to`.
