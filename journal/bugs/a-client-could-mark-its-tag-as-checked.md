# A client's own structural tag could pass for one that the gateway checks

**Found by** a reading of the renderer.

**How it showed.** A renderer puts the key `baton_checked` in the tags that vLLM has made. A client's tag with that key reached the engine as it was. With the pattern `((a{1,50}){1,50}){1,50}`, its matcher took a `z` after 300 of `a`, and let the answer end. Without the key it fails.

**The cause.** The matcher of a checked tag goes on by a looser grammar when it meets a limit, and nothing checks the answer to a client's own. It could harm only that client's answer.

**The fix.** The trial of a client's tag refuses the key, however it is spelled, with a 400. A renderer of 0.2.0 does not, so an upgrade has the hole until its renderers are done.

**The test.** `test_an_own_tag_cannot_say_that_the_gateway_checks_it`.
