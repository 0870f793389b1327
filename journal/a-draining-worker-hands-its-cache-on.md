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
| `--copies 7 --zones 3 --gateways 6 --prefill 18 --decode 75`, upgraded, at b867a9ef. It had no control, and its seed and drain were the defaults | 99.9, 99.7, 99.5, 99.7 | 87.5 | 8.7 |

No run was made on this worker with the hand-over off. The prototype's, on 93 machines, had a worst minute of 97.2% and 81% hits.

The 26 machines were run again with [a build that checks no token](all-of-host-memory.md#each-by-itself).

| | Worst minute, % good | Hits, % | Longest pause, s |
|---|---|---|---|
| No fault | 100.0 | 92.5 | 0.2 |
| Upgraded | 99.9 | 89.4 | 4.2 |
| **Spare copies in host memory are not handed on** | 99.7 | 89.8 | 7.9 |
| … and the second copy begins once no prompt is left, while streams move. Not kept: one request failed, which was not traced | 99.9 | 90.2 | 5.8 |
| … or, instead, a turn may be fetched from its holder | 99.5 | 90.0 | 2.8 |

The last two also let a full pool send a piece at a time.

## What is left

- Hits fall by more than the two points that were the goal. In the last two runs about half of the copies were cut off at 20 s, and hardly a batch failed. A copy has one batch under way at a time.
- `no_turn_is_refused_while_workers_are_restarted_one_at_a_time` still fails. Its pools are over half full of live conversations, so the first merge loses some.

## A wrong guess

The first runs were 22 to 35% good, with or without a fault, and we blamed the new worker. Their pools were an eighth of the right size, copied from a prototype whose pages had 128 tokens.
