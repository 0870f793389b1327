# Changing roles, and lending time

## The problem

One prefill machine to four decode suits `peak` and little else. On Mooncake's conversations the first version served 21 requests a second of a
ceiling of 88, and on Azure's code trace 34 of 504. It answered busy while eight machines of ten were nearly idle.

## Why a split matters at all

A step costs 20 ms with one stream and about 30 with a hundred. So a machine that decodes at all gives up two fifths of its time, if tokens are to come
50 ms apart. There are two ways to get the rest back.

- **Lending**: a decoding machine runs a short pass between two steps. It needs no forecast and moves nothing. But the machine still pays for its steps, and
  a prompt on it takes two to ten times as long.
- **Changing roles**: streams are packed onto as few machines as can hold them, and the others only prefill. That frees the two fifths too, but only
  in whole machines, and it slows every token.

## Both, and each alone

We built both, behind switches, in `1394ebf`, and removed the switches in `fd57da5`. These are the real nodes on the simulator's clock, ten machines started as 2 + 8,
one run each: `baton sim --trace FILE --rate N`.

| Good, % | Lending alone | Roles alone | Both |
|---|---|---|---|
| `mooncake-conversation`, 76 a second | 94.0 | 98.5 | 99.3 |
| `azure-conv`, 260 | 98.1 | 95.6 | 98.1 |
| `azure-code`, 380 | (90.3 at 340) | 97.6 | 98.6 |
| `peak`, 250 | | 93.5 | 99.3 |
| the shift, 150 | 99.2 | 99.6 | 100 |

We had hoped to keep one. Lending alone loses where prompts dominate, since all ten machines pay for steps. Roles alone lose where the best split is between two whole
numbers, as on `peak`. So both stay, and each is one short file. A fixed split of 3 + 7 still beats both on `azure-conv`, with 99.1%.

## Who decides

Nobody, for the fleet. Workers stand in one order, and the first *k* decode. Each gateway works out *k* from the loads that its own workers report, so gateways that hear the same
reports draw the same line. If two disagree for a moment, a worker has both kinds of work, which is only lending. That is why there is no protocol for a change of role:
a worker has no role, and only does what it is sent.

There is no forecast either. A worker is released when prompts are queueing *and* the streams fit on the rest, and recruited as soon as they do not. A stream moves in a step's time,
so a wrong decision costs little. With no queue, the fleet drifts back to the split that it was started with, so a quiet fleet's tokens are as quick as before.

In a grid, every gateway calls every prefill node, so streams on one would have no bound on their links. There only the decode nodes change stage, and a released one
sends within the gateway's own columns. A large fleet should therefore be started with too few prefill nodes, and not too many. [Roles in a grid](roles-in-a-grid.md) has what else that took.

A request's passes and its steps never share a machine. The request remembered where each had run, also across retries ([no longer](a-request-forgets-its-machines.md)). `Turns::occupy` asserts that a machine does one thing at a time, and
the simulator checks both from outside the nodes.

## Wrong guesses

- **That a lender should refuse new streams to protect the prompts it has accepted.** On `azure-code` at 380 that gave 94.6%, against 98.6%. A refused stream is a certain miss, and a
  slowed prompt is only a likely one.
- **That lending helps in overload.** It spends step time on prompts whose streams then have no place: `peak` at 480 served 229 good a second with it, and 262 without. A request that is
  [rationed](overload-that-does-not-collapse.md) gets no lent time.

[the-second-benchmarks.md](the-second-benchmarks.md) has the results on real processes.
