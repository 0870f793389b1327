# Images and adapters, named by their bytes

A page's name covered only tokens. Every image of one size has the same tokens, and an adapter has none. So the connector gave such a prompt no pages, and decode computed it again.
The gateway answered 400 and 404. Merely lifting that would have given one user the pages of another's image.

## What names an image

| Option | Why not, or why |
|---|---|
| vLLM's `identifier` | It is the client's `uuid` if there is one. Otherwise it hashes the model's path, so two instances with other paths would share nothing. With both caches off it is a counter |
| A hash of the tensors, in the engine | It needs no trust in the API server. But the tensors are many times the file, and a resize that rounds otherwise on another CPU would fail every transfer. vLLM's processor cache would still go by `uuid` |
| **A hash of the bytes, which replaces vLLM's own in the API server** | One name then serves the processor's cache, the encoder's, vLLM's blocks and the pages. A `uuid` is hashed in, so it can only keep equal images apart |

`/inference/v1/generate` takes tensors and their hashes from a client. Those are renamed by the tensors that came, or a client could store any pages under an honest image's name.
An EC connector finds embeddings by the client's name in a store that Baton cannot see, so it is refused.

## How an image gets to two engines

vLLM's render route can return the tensors, but a screenshot's are tens of megabytes, where a frame has 8 MiB. A store of images by reference would be one more thing that can lose data.
So the file travels in `Reserve` and in `Prefill`, as text that neither the gateway nor the worker reads. A resume needs nothing new, since a retry brings the body.

- Decode needs the image too: for M-RoPE's positions, and after a preemption.
- An engine cannot give vLLM's processor the prompt, whose placeholders have been expanded already. It renders a chat of that image alone, and finds the same placeholders at the renderer's offset. If their number differs, the request is rejected.
- That runs on a thread of its own, or one image would hold up every other order on the link, cancels included.
- The renderer names each image with its tenant and salt. vLLM's caches of images know no `cache_salt`, so a hit could have been timed.
- The gateway's names for blocks only guide a request to a cache. So one word of the image's hash stands for its first token there, and nothing else about them changes.

The cost is that an image is unpacked three times, where plain vLLM does so once. Nothing here has been timed on a quiet machine.

SmolVLM's encoder takes about 2 s on a core, which the worker took for a hang: both images of the first run through a gateway got 503. The tiny model had hidden that.
Work with images now has 30 s more, and its first token may be late while the engine is at it.

Two more faults were found by reading, where the worker cuts a prompt into chunks. A chunk could end inside an image whose tokens attend to each other, as Gemma 3's do.
And a prompt that waits for its next chunk holds its image in the encoder's cache, which the next prompt may need. It now gives way, as it does for blocks.

## What names an adapter

vLLM reads an adapter's path again whenever it has evicted the weights, which by default it does at every change of adapter. After `load_inplace` it reads it at every step, and keeps the old blocks.

| Option | Why not, or why |
|---|---|
| Refuse `load_inplace`, and never rebind a path | Files can change without vLLM being told, and training loops use both |
| A private copy of the files | It is the only option under which nothing can fail. But a fleet may have thousands of adapters, and a container little disk |
| **The engine renames each request's adapter to `NAME@HASH`, and a rank checks the files whenever it reads them** | Two versions are then two adapters to all of vLLM: its batches, its LRU and its prefix cache |

A rank that refuses to load ends the engine. So the engine first fails the requests of an adapter whose files have changed and which would have to be read. A change after that check still ends it.

vLLM asserts that a step has at most `--max-loras` adapters, but counts only the requests that the step advances. Two prompts that took turns could each get in, and their next chunks together ended the engine.
A request now joins the batch only if all that are in it leave a slot, and a worker refuses one that would wait for another adapter's streams.

The gateway chooses a version when it parses a request, and the ID table keeps that with the answer's beginning. A first design put the version in the prompt's digest.
A resume at a gateway that preferred the newer one would then have failed, though workers with the older were there.

From 0.35 on, vLLM prefixes an image's name with a hash of the adapter's path, and not with its name. The first version matched the name. The comparison of versions found that, and no test would have.
