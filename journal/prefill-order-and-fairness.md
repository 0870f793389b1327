# Whom prefill serves first, and who gets the busy replies

## The order

A prompt of 32,000 tokens takes 250 ms, and a typical one 5 ms. The objective gives each a deadline, and
asks for 99% good among long prompts as well. We built three orders (`27c595e`, `BATON_TRIAL=order=N`; the
losers went in `8567f70`) and ran them where prefill is the short stage:
`baton sim --seed 7 --prefill 1 --decode 8 --load 1.1 --duration 200s`, one seed.

| Order | good | good, over 8,192 tokens | first token p50 | p99 |
|---|---|---|---|---|
| arrival | 92.5% | 100% | 631 ms | 1,012 ms |
| shortest first | 93.1% | 63.1% | 132 ms | 541 ms |
| **earliest deadline** | 93.7% | 97.6% | 416 ms | 971 ms |

Shortest first has the best latencies, and gets them by starving long prompts that it has admitted. Deadline
order won by less than we had guessed. We keep it mostly because it makes admission exact: walking the queue
says whether one more prompt would make any other late. A stream that is being moved is overdue, and so goes
first with no rule of its own.

## A wrong guess: deadlines alone favour long prompts

The objective allows 25 ms for every thousand tokens, and they cost 6. So in overload the queue settles at a
length that only long prompts can afford. With `baton chaos overload-10x --seed 1` on the baseline, admitted
prompts averaged 2,350 tokens against 1,500 offered, and goodput fell to 111 a second. Once its waiting room
is a quarter full, a gateway now allows only what the tokens cost. Together with the cache, that gave 270 a
second in the same scenario (another seed).

## Fairness

This has since [moved into the worker](fairness-in-the-worker.md).

A quota for each tenant needs a number that nobody knows, and wastes an idle fleet. Instead, while a stage is
refusing work, the gateway marks the requests of its heaviest tenants as *excess*, and workers refuse those a
little sooner: decode a dozen streams short of its limit, prefill 400 ms short.

`baton sim --seed 7 --mix flood --duration 180s`, where one tenant adds three times the load for 20 s a minute:

| | other tenants' good | goodput | first token p99 |
|---|---|---|---|
| first come, first served (`BATON_TRIAL=fair=1`) | 72.5% | 215.5/s | 1,090 ms |
| **excess** | 100.0% | 213.1/s | 799 ms |

It costs 1% of goodput during a flood, and nothing otherwise. Each gateway judges from its own traffic, so a
tenant that floods through all of them is heavy at all of them.

## What we left alone

Refusing the requests with the largest `max_tokens` first would keep 99% good at a higher load, because
benchmarks set it to the answer's true length. Real clients do not, and it would only shift the misses on to
long answers.
