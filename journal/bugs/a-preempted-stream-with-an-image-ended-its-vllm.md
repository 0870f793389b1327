# A preempted stream with an image ended its vLLM

**Found by** an independent check, which sent conversations with images to decodes of 48 blocks.

**How it showed.** Within 15 s a decode's engine died, with all of its streams: "Expected number of multimodal embeddings to match number of input items".

**The cause.** When vLLM first schedules a request, it sends the ranks no tensors of the images that its cached blocks cover. On a decode that is every image. The older model runner, which 0.32 and 0.33 still have, is never sent the request again. So a stream that was preempted, and whose blocks were then evicted, had its images encoded from nothing. The newer runner gets a resumed request as a new one.

**The fix.** With the older runner, the connector has vLLM leave nothing out. That costs a copy of the tensors where the ranks are other processes, which was not measured.

**Why no test saw it.** Those with images preempted nothing, and those that preempt had no images.

**The test.** `test_a_decode_encodes_an_image_again_once_a_preemption_has_lost_its_blocks`.
