# Using all of host memory

## The problem

In a large grid a turn's gateway can seldom give its stream to the last turn's decode, and a full decode runs no pass. So only sources kept conversations there, and four fifths of host memory held nothing that the directory named.

It was not empty. A decode saved every stream's pages as they came, and learnt only at the answer's end that they were spare. That mark reached its pool, and not its host memory.
So each turn left a whole copy, which pushed out the conversations that the decode did keep, and was handed on when it drained.

## What changed

1. **A copy in host memory is spare if its original is.** It is evicted first, and is not handed on. With vLLM that was so already, since the sidecar's pool is the tier.
2. **A large grid deals conversations to both stages**, as a small fleet does. Its own rule is gone. A holder in other rows runs the pass, and sends the pages on.
3. **A turn that has waited for its holder has another source fetch its prefix from that one**, if the prefix has 32,768 tokens or more, the holder's steps leave no time for a pass, and its pool has room.
   Without this, the second change would lose every conversation on a decode whose steps are full of chat.

## Each by itself

Unless it says otherwise, a figure is of one run with seed 1, of a build that has pages of 512 tokens, touches none of their bytes and so **checked no token**.
It stood in for a large grid by never giving a long prompt's stream to a holder, or to a favourite. **No real large grid was run under load, and none beside chat.**

    AGENTS="--trace claude-code-262k.jsonl --host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit --drain 5"
    ZONE="--copies 3 --zones 3 --gateways 3 --prefill 9 --decode 30 --warmup 360 --duration 720 --zone-failure lost"
    TIGHT="--copies 2 --zones 2 --gateways 2 --prefill 4 --decode 14 --warmup 240 --duration 480"

| | `$ZONE`: good in each minute after the loss, % | `$TIGHT`: good, % |
|---|---|---|
| Only sources keep them, as before | 66.2, 94.4, 98.0, 97.5, 96.0, 95.3 | cut short |
| Both stages do (2) | 66.3, 92.1, 93.8, 94.9, 93.6, 93.2 | |
| **… and spare copies go first (1 and 2)** | 68.1, 92.9, 96.8, 97.8, 97.9, 96.7 | 99.21 |
| … and any source may fetch from any holder, at once | about 20% refused, and cut short | about 85, after a wait |
| … and a full holder loads a piece at a time, as it gets room | | 99.00 |
| … and a turn first waits for its holder | 67.4, 95.6, 98.4, 98.5, 98.1, 98.1 | 99.32 |

The last three rows are prototypes of the third change. **As kept, it was not run on those fleets.** Their holders are short of pages and not of time, so it should be the bold row.
Where a holder is short of time instead, `a_turn_is_fetched_from_a_holder_that_has_no_time_for_it` has 8 hits of 8 with it, and 1 without.

| Every token checked, good in % (and cached) | No fetch from a third worker | From any holder that has room |
|---|---|---|
| `$AGENTS` on 2 + 6, seconds 300 to 600, seed 9821 | 97.42 (91.9) | **95.63** (89.3) |
| Mooncake at 75 a second on 2 + 8, seconds 30 to 100, seed 9822 | 99.98 (35.4) | 99.98 (35.3) |
| `peak` at 250 on 2 + 8, seconds 30 to 80, seed 9823 | 100.00 (53.2) | 100.00 (53.2) |

The first row is why only a holder with full steps is fetched from, which agents alone hardly ever make. Its loss was not traced, and it was not run again. Those runs also let a retry fetch. Mooncake and `peak` have no host memory and are no grid, so the other changes do nothing there.

## Wrong guesses

- **That deleting the grid's rule would gain by itself.** It lost up to four points, since streams that only passed through a decode flushed its host memory.
- **That a fetch from any holder must beat computing again.** A holder sends through its pool, and pins each page until the last has left. A full one refused, after its source had admitted the turn as a hit. So a fifth of the fetches became passes that nobody had planned for.
- **That a full holder could send a piece at a time.** It was the best row, since room comes free within a second. But the pieces stay pinned, so a pool that stays full gives all its free pages to a fetch that cannot end. In a test of that, 4 of 12 turns hit, against 8 with no fetch.
- **That a retry could fetch too.** The directory names a source as soon as it accepts a prompt. A retry then left the worker that had half computed it, and failed.

## What is left

- **After a zone's loss the goal of 99% within five minutes was missed**, by every row. Twenty-six machines were left for three copies, and about half of their passes' time went to prompts that the directory did not know.
- Turns that leave a full holder still cost 1.7 of those 26 machines. A sender that unpinned each page once it had been acknowledged would let a full holder serve them.
- Seven copies on 59 machines, and a zone's loss among 93, were not run to their end.
