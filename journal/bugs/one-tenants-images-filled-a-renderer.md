# Renderer: one tenant's large images filled its memory, and got other tenants `busy`

**Found by** an independent check of the engine.

**How it showed.** Chats of 30 KB, each with four blank images of 5,696 x 5,696, grew a renderer by 15.9 GB in 40 s. One client that hung up after 150 ms added 5 GiB in 3 s. Another tenant got `busy` for 17 of 23 lines of text.

**The causes.** There were three.

1. Only the gateway counted renders, and it stopped counting one when it stopped waiting. The renderer went on with it.
2. The gateway had 256 queues, chosen by a tenant's first byte. The check's two tenants happened to share one, as one tenant in six does among 50.
3. An engine processed all tenants' images in one queue, also those of jobs that had been stopped.

**The fix.** The process that holds the pixels counts them. In [a renderer](../../python/baton_kv/turns.py) a render keeps its turn until it has ended, and one that still waits is dropped when its gateway hangs up. A tenant has one render with many pixels at a time, and all have two. Renders with few pixels, or none, wait apart. The gateway has a queue for each tenant. [An engine](../../python/baton_kv/lanes.py) takes tenants' images in turn, one at a time, and drops a stopped job's.

With the first cause mended, the renderer grew by 1.8 GB, and 18 of 22 lines still got `busy`. A profile showed the renderer's threads for text idle, which led to the second. With all three, none of 66 lines and 16 small images was refused.

**Not chosen.** The gateway could keep its permit until the renderer answers. But a frozen renderer would then hold permits for 30 s, while others stood idle, and each further gateway would add to a tenant's share.

**The tests.** `python/tests/test_turns.py`, and `no_tenant_waits_in_anothers_queue_and_idle_queues_are_forgotten`.

**The cost.** One tenant's large renders no longer overlap at one renderer. A small image still waits on vLLM's one thread for the large renders that are under way: up to 1.4 s beside one such tenant, on three cores.
