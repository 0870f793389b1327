# Engine link and renderers: a process with no secret was taken for a vLLM

**Found by** an independent check of the worker and its guards.

**How it showed.** A decode's vLLM was killed, and a process with no secret took its port. It was sent a client's prompt, and the client got its text with status 200. A renderer's port was as open. And 2,000 silent connections to the engine link added 2,000 threads to the engine.

**The cause.** The engine's only proof was one byte, a renderer had none, and the engine started a thread before any proof.

**The fix.** [Both links prove the secret both ways, and are encrypted](../links-to-vllm.md). The connector alone [dialled any address](what-the-connector-alone-shares.md), and now dials only those that a vLLM has signed.

**The tests.** `python/tests/test_secret.py`, `an_engine_that_only_says_yes_gets_no_link`, `a_renderer_that_proves_nothing_gets_a_prompt_only_by_the_operators_setting` and `test_the_connector_alone_dials_no_address_that_a_client_made_up`.

**The cost.** A renderer needs the secret, and an upgrade from 0.2.0 needs a setting, and a second restart to take it off. Each step's frame is encrypted once, in about 3 µs for 256 streams, on the link's own thread. A gateway holds an encrypted copy of each body that is being rendered, of which there are 16 at most.

**What failed.** The first listener cancelled its oldest handshake and left it in the list until it had ended. In a burst it cancelled that one again and again, and held 406 files where 128 were meant.
