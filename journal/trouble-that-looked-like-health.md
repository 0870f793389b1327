# Trouble that looked like health

An independent check found two kinds. A worker with the wrong secret, wire version or page size passed `/health`, so a rolling upgrade would have gone on until no usable worker was left.
And with every transfer stalled, the live page was green and `baton status` exited 0. Both have one cause: each node judged only itself, and by itself nothing was wrong.

## Ready

A worker dials nobody, so it cannot see that it is the odd one out. These were weighed by argument:

| | |
|---|---|
| Fail after a refused handshake | Any stranger could make a worker unready. With etcd, a worker with the wrong secret is never dialled, and sees nothing |
| Put the page size in etcd, and have workers read the list | Thousands more watchers, and nothing for a fleet listed in a file |
| Tell gateways the page size, by a flag | One more setting that can be wrong |
| **Ready only once a gateway says so** | One message. Whatever keeps a gateway from using a worker also keeps it unready, causes that we have not thought of included |

The gateway's rule is the one that it routes by: a layout needs a worker for each stage. Its own readiness now uses the same rule. It had been ready with one prefill and one decode node that could not exchange a page.

We first meant a worker to be ready only while a gateway was linked. Then killing the one gateway would mark every worker unready, and hide the cause. So a worker that has been usable stays ready when its
gateways go, and `baton status` shows one that its gateways cannot reach as `unreachable`.

For the reason, we began to pass each cause up from where it is seen: the handshake, etcd's watch, its login. All of them already log a warning. So an unready node repeats its last warning, and none of them needed code.

The first version sent a verdict only when it flipped. Its test passed once and then failed: a worker that had linked before the others was told that nobody had its page size, and never what size they had.

## Stalled

Our first signal was `baton_requests_stuck`, requests with two faults since their last token. The browser test never saw it in 5 s of held writes. With a window for each worker, a stall no longer makes
requests try again and again: the windows close, and requests get `busy`. So the page and `status` now use the signal that words that refusal, which is that most decode workers' last transfer failed. It needs no threshold, but it clears only when a transfer succeeds.

`status` takes one look, and so has no rates. It fails for what is broken, and not for a fleet that is merely full. The page has rates, and is also red while requests are refused.

The page's events are the differences between its looks, so no node keeps a log for it. The first screenshots showed five lines of "short of transfers" pushing everything else out of sight. That is now only on the workers' tiles.

## What it costs a token

`baton bench --duration 60 --warmup 20 --drain 0 --http2 --threads 1`, seeds 811 to 813, with each commit and the one before it running side by side on a busy machine (load average about 40).
CPU of all servers, in µs a token. Compare only within a row: the last two were built without link-time optimisation, and other work landed between the rows.

| | before | after |
|---|---|---|
| the program chooses the allocator (e54d9a3 against eeaf3fa) | 4.78, 4.88, 5.07 | 4.79, 4.89, 5.06 |
| [two secrets](changing-the-secret.md), and TLS for etcd (4527c79) | 7.66, 7.84, 8.05 | 7.76, 7.81, 8.15 |
| verdicts and readiness (7b7d902) | 7.76, 7.92, 8.16 | 7.74, 7.89, 8.09 |

No pair differs by more than 1.3%, and no answer was wrong.
