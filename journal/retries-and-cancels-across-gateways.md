# Retries and cancels across gateways

Decided by argument and arithmetic. The broadcast has since given way to [three homes](one-owner-for-each-id.md).

## The problem

A retry or a cancel may reach any gateway, there is no shared database, and gateways come and go. A
cancel that answers 200 promises that the stream has ended.

## Where a request runs

Forwarding each request to a home gateway makes everything local, but nearly every token then crosses
two gateways, and tokens are the cost of this system. So a request runs where it arrives, and its two
homes keep only a *claim*: the body's digest, and who has the log. Claims travel while prefill works.

Duplicates never supersede each other across gateways. If the later one won, and was then refused as
busy, neither would complete.

## Where a cancel goes

| Option | What goes wrong |
|---|---|
| To the homes, which tell the holders | A claim that never reached a home (partition, restart, new homes) makes a 200 a lie. Closing that hole means refusing requests whenever their homes are cut off. |
| To everyone, answering 200 early if the homes vouch for the holders | The same hole, only rarer: a duplicate at a gateway that is cut off. |
| To everyone, answering 200 when all have heard | While any gateway is silent, every cancel answers 503. |

We first assumed that a broadcast would not scale. But the cancel route sees 0.7% of requests: 270 a
second at full size, which is 270 small messages a second for each gateway however many there are. That
is less than its claims. So we took the third, the only one whose 200 is always true.

The price is real. One frozen gateway turns every cancel's 200 into a 503, until it answers again, its
port refuses connections, or it has been off the member list for a minute. The cancel still takes effect
on every gateway that heard it.

It shows at full size too. With no fault, some gateway was slow to answer often enough that 1.0% of
cancels got 503 in one run, and 0.07% in another.

Claims fail open in return: with both homes unreachable, a request runs, and is right. What is lost is
only the `conflict` for a reused ID.
