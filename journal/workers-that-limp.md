# Workers that limp

## The problem

A worker was either linked or dead. One that was frozen for 120 ms of every 150 kept its link and its share of the traffic. One that corrupted its pages
failed fast, looked lightest, and so drew 83% of all requests.

## What the gateway measures

A worker's own report is not enough, since a process that is frozen between steps times each step as healthy. So each gateway keeps three sums that decay:
how long its pings and calls waited, how often the link broke, and how often a page failed its check.

Stalls are compared with the median worker's. We first wanted a plain threshold, but a gateway that is short of CPU sees every worker stall, and
would eject the fleet. One stall counts for 150 ms at most, so a single hiccup moves no stream.

| Trouble | What happens | How it comes back |
|---|---|---|
| slow | it gets work only if nobody else can take it, and its streams are moved | its pings are prompt again, which risks no request |
| flapping, corrupting | it is ejected for 1 s, doubling up to 30 s | slow start: one attempt, and twice as many every 500 ms |

A failed check on arrival counts against both ends, since the gateway cannot tell whose memory is bad. The healthy one meets other partners
and stays under the limit. The request is tried once more elsewhere. A second failure gives `integrity`, so that a broken fence cannot hide behind retries.

## Moving a stream

Prefilling again paused a drained node's streams for 1.8 s under long conversations, and used prefill's time when it was shortest. A move now
reserves pages on the new worker while the old one still steps, and then has them copied. Tokens that come meanwhile are held, and count only if the new worker
refuses. Breaking first and reserving afterwards is simpler, but in a full fleet it strands a stream that had a place.

| `baton chaos …`, seeds 11 to 13 | Before | Now |
|---|---|---|
| `decode-limp`, good | 96.6% | 100% in each |
| `prefill-limp`, good | 83% | 100, 99.99 and 99.97% |
| `decode-corrupt`, good | 17% | 100% in each |
| `decode-drain` under Mooncake's conversations, longest pause | 1.8 s | 138, 136 and 142 ms |
