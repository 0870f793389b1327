# A draining worker hands its cache on

## The problem

A rolling upgrade emptied every cache, and lost the directory with its hubs. With vLLM a next turn then took 4.5 s in place of 0.27. At full size, up to half of agents' requests got `busy`.
A prototype with instant copies had shown that keeping host memory through a restart is not enough, since turns come while their worker is away.

## The options

| | |
|---|---|
| The successor's engine computes each conversation, with the old worker as its holder | Not built. It needs every conversation's tokens, 400 KB each, and the engine's time |
| Each conversation goes to a worker of its own | Not built. A sidecar knows pages by name and by age, and no conversations. With vLLM, only the connector could name a conversation's pages |
| **One successor's sidecar lists the old one's names, newest first, and fetches those that it lacks** | Kept. It uses the usual tickets and seals, works for every kind of cache, and makes one redirect enough for the directory |

- **The worker serves on during the copy.** A conversation of 100,000 tokens is 7 GB at 70 KB a token, and a cache takes many seconds. A turn that came meanwhile would find its pages at neither worker. So only then does it drain, and a second copy adds what is new.
- **The successor is the newest worker of its zone that has taken no cache.** In a rolling upgrade that one is empty. Only the first few merge into a full one, and may take half of it.
- **An entry follows its place on the ring.** A draining hub gives its entries to a gateway, which records them again. When a hub comes into service, the next one gives up what is no longer its own. Recording each entry at two hubs was not built: it doubles the messages of every turn.
- **vLLM does not see what its sidecar fetches by itself.** So the offer carries the labels by which a worker prices a prompt, and they count for ten minutes.

## What each mend gained

`a_conversation_outlasts_every_worker_and_all_of_the_directory` restarts six workers between two turns of twelve conversations.

| | Hits, of 12 |
|---|---|
| The first version, elastic | 11. The successor had a spare copy of one, so it fetched nothing, and did not list that when its own turn came |
| A spare page does not count | 12, but 11 with a small pool above host memory. Pages came faster than they were saved |
| A batch waits until the last is saved | 12 |

With fixed roles, a prefill's cache that went to a decode was never used, and 6 of 12 missed. A successor must now be able to do the stage of the worker that leaves.

## Agents' traffic

    baton sim --trace claude-code-262k.jsonl --host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit --drain 5 --seed 1 \
        --warmup 240 --duration 480 --failure upgrade FLEET

Every worker gets SIGTERM within 180 s, and starts again 10 s after it has exited. One run each, with every token checked.

| `FLEET` | Good in each minute, % | Hits, % | Longest pause, s |
|---|---|---|---|
| `--copies 2 --gateways 2 --prefill 5 --decode 21`, no fault | 100.0, 99.9, 100.0, 100.0 | 92.4 | 0.2 |
| The same, upgraded. It lacks the last two mends | 100.0, 99.7, 99.9, 100.0 | 88.7 | 4.9 |

No run was made on this worker with the hand-over off. The prototype's, on 93 machines, had a worst minute of 97.2% and 81% hits.

## What is left

- Hits fall by more than the two points that were the goal. That is not traced. A copy is cut off after 20 s, or at half of a successor that is not empty.
- `no_turn_is_refused_while_workers_are_restarted_one_at_a_time` still fails. Its pools are over half full of live conversations, so the first merge loses some.
- In a large grid only sources keep conversations. Nothing was changed there.

## A wrong guess

The first runs were 22 to 35% good, with or without a fault, and we blamed the new worker. Their pools were an eighth of the right size, copied from a prototype whose pages had 128 tokens.
