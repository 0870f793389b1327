# Workers that are short of CPU

## The problem

With all ten workers on one core and 16 KiB pages, fixed roles kept 99.4% of the admitted good, and elastic ones 90 to 97%. Nothing failed or paused: tokens came a little too slowly.
Prompts queue, since passes wait for the core too. So streams are packed and time is lent, right up to the objective, on machines whose every step and pass is late by a different amount.

A whole core is barely short, and there the virtual machines differed by more than the options did. So we compared them on half a core (`tools/scale/half-speed.py`), at load 3,
for 55 s scored from 20. Each cell has three virtual machines, and each of those ran the first three rows in turn.

| | Admitted good, % | Good a second |
|---|---|---|
| before | 75.9; 68.4; 59.7 | 142; 94; 85 |
| a lender makes up for a pass that overran | 90.0; 77.1; 93.1 | 135; 103; 157 |
| **… and a step's delay counts four times** | 96.6; 93.0; 97.1 | 154; 122; 138 |
| … or nine times | 96.0 on the third | 124 |
| the second row, with no moves for a change of role | 96.9 on the first | 173 |
| the second row, with fixed roles | 99.6 on the second | 146 |

- **The deficit** is deficit round robin's. A round with a pass that overran the objective shortens the next ones, and a worker takes no new prompt while that leaves no room for a pass.
- **The delay** is the time by which the process wakes after a step has ended, beyond the 2 ms that overlap the next. A healthy host has none, so it pays nothing. Counted once,
  it gave the right mean, and a worker was filled to the objective in its luckiest second.

On two of the three machines, all that is still missed is late first tokens. **That is short of 98%, and fixed roles remain better here.** Roles cannot help when the workers share what is short,
and no worker can tell that they do. Leaving out moves looks as good as the margin in one run, but [costs three workloads their 99%](a-stream-keeps-stepping.md#should-a-change-of-role-move-streams-at-all).

The deficit has a price in `baton sim`, one seed: Azure's code at 360 went from 99.54% good to 99.11%, and its conversations did not change.

**Wrong guess:** that the first trials on a whole core showed the deficit to be useless. They compared different machines, and one of those was slower in every run.

On real processes with cores enough, all six workloads of [the benchmarks](the-second-benchmarks.md) were at least 99.76% good, long prompts too, at 96% of their bold rates and `peak` at 240.
That was one run each with the deficit, and one with both rules, on virtual machines of 4 cores that each ran two fleets.
