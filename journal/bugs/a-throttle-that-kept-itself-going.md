# A throttle that kept itself going

**How it showed.** An independent check overloads four pools of 500 pages, and then lowers its load. With seeds 328048 and 54896 it saw refusals over 10 s later, which breaks F3. They had been put down to an overload that had not ended.
A trace of every refusal showed otherwise. In two runs with 21 and 9, the throttle had made each, and many were prompts of 1 to 20 pages, refused within microseconds while the pools had hundreds free.

**The cause.** In overload a gateway asks workers only 30 times a second, and 1.5 times more for each request that they admit. Every try counted. A prompt that fits in no pool tries 150 times a second, so one was enough to use them all.
Short requests were then refused with no worker asked, and those refusals kept the gateway in overload.

**The fix.** Only a request's first try counts (`request/attempts.rs`). Later ones are limited by the 15 ms for which a worker's refusal holds.

**The test.** `cargo test -p baton-sim fit_nowhere`. Without the fix, 61 short requests are refused beside the 90 long ones.

**The cost.** In `baton sim --seed 901`, nothing changes at twice the peak load, and next to nothing at eight times. With `--pages 3000 --load 1`, good requests rise from 29% to 35%.
But workers get five times as many calls, 3% of the admitted miss an objective where 0.3% did, and the slowest `busy` takes 1.8 s for 0.6.

**What the check still marks, and why.** It counts every refusal as needless from 10 s after it has lowered the rate of new clients. But the clients that it began in the overload stay, and each retries up to six times, up to 25 s apart.
In four runs after the fix, from 10 to 15 s on, they still sent 6 to 11 requests a second, with 76 to 86% of the pages asked for. Three runs had no late refusal. The fourth had one, of 192 pages, after 0.6 s, while a pool had 160 free on average.
In a traced run on a starved machine, all 19 were of 145 pages or more, and 17 ended with no pool that had so many free. For a tenant over its share nothing is preempted, so such a run will be marked now and then. An independent check found those 17 explained, and not the other two, or the one of 192 pages.
It is [a known issue](../../docs/known-issues.md), and seed 4711 showed it again. Before the fix, three runs of seven had late refusals. So few runs do not show that the rate has changed.

**What else was tried.** Keeping some tries for first requests, and making the others wait, still refused requests that would have fitted. Waiting 1.8 s for pages, and not 0.6 s, made it worse: all six runs had late refusals, since the old clients lasted longer.
