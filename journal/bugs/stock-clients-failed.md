# Two stock clients failed

An independent check of clients' SDKs found both, on a healthy fleet.

**OpenAI's `chat.completions.stream(n=3)` raised `IndexError`**, in 10 of 10 streams. It needs choices to begin in order, and each began with its first text. It also counted the log-probabilities in a later choice's first chunk twice.
A new stream of several choices now begins with an empty chunk for each. Ordering the choices' turns would not do, since with hidden reasoning any may have text first.
Those chunks have no ids, so events are numbered as before. They cost about 200 bytes each. The test is `test_openais_sdk_reads_a_stream_of_several_choices`.

**Anthropic's tool runner got a 400**, since it asks for a `thread`. That error now has the details by which the SDK knows to go on without one. Had we ignored the field, the SDK would have sent only each new turn.
The test is `the_refusal_of_a_thread_tells_anthropics_sdk_to_go_on_without_one`.
