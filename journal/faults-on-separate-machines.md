# Faults on separate machines

`baton chaos` breaks processes on one machine. This run breaks machines and the network between them.

Fifteen virtual machines: 3 gateways, 2 prefill and 8 decode nodes and etcd, each alone on one core, and
a load generator on two. They are joined by tunnels, with a round trip of about 2 ms. The generator was
never cut off, so it went on calling a gateway that was, and no call is excused.

```sh
baton up --etcd http://ETCD:2379 --host HOST --gateways 0 --prefill 0 --decode 1 …   # one node on each
baton bench --url http://G0:8000,http://G1:8000,http://G2:8000 --rate 160 --http2 \
    --reconnect --retry-unavailable --seed 1 --duration 340 --warmup 10 --json
```

That is load 1.0 of `peak`, in which 2% of requests end early. It was run once, at `e72121f`.

## The promises

Of 51,972 scored requests none failed, 928 were refused as busy, and 93.4% were good.

| | Over the whole run | |
|---|---|---|
| P1 | 15,495,154 tokens checked. None was foreign, and no seal failed. | held |
| P2 | The slowest of 653 streams ended after 52 ms. The slowest of 349 calls of the cancel route took 149 ms. | held |
| P3 | Every pool was read once a second, and no page was ever seen in quarantine. Afterwards all 8 had 250,000 pages free. | held |
| P4 | No gap, duplicate or bad ending, with 1,621 connections retried or resumed. | held |
| P5 | Busy took 635 ms at p99, and the first token 610 ms. 36 of 51,128 first tokens took over 5 s. | held |

Quarantine is so short because a decode node and its NIC share a machine, and no network fault comes
between them. The nodes counted 1,716 tickets through it, at 0.06 ms each, and 905 late writes refused.
Those counts leave out the earlier lives of two machines.

## The faults

| At | Fault | First token, p99 of the worst second | Longest gap | Busy |
|---|---|---|---|---|
| 0 s | none | 237 ms | 37 ms | 0 |
| 30 s | a prefill machine cut off for 10 s | 720 ms | 40 ms | 0 |
| 55 s | a decode machine cut off for 10 s | 311 ms | 913 ms | 0 |
| 80 s | a gateway cut off for 10 s, but not from its clients | **13.9 s** | **13.9 s** | 627 |
| 105 s | 1 gateway, 1 prefill and 4 decode machines cut off from the rest for 10 s | 3.3 s | 3.2 s | 278 |
| 135 s | one way for 10 s: a prefill and a decode machine hear, and are not heard | 1.4 s | 1.4 s | 23 |
| 160 s | 50 ms of delay and 1% loss, each way between all nodes, for 30 s | 720 ms | 299 ms | 0 |
| 210 s | a decode machine loses power, and is started 10 s later | 1.2 s | 1.2 s | 0 |
| 225 s | a gateway loses power, and is started 10 s later | 720 ms | not measured across a resume | 0 |
| 245 s | clocks set for good: a gateway and a decode machine an hour ahead, a prefill and another decode machine an hour behind | 589 ms | 47 ms | 0 |
| 265 s | a decode machine is destroyed, and an empty one takes its name 40 s later | 878 ms | 927 ms | 0 |

**The weak spot is a gateway that has lost every worker and kept its clients.** Its open streams wait for the
network, and so do the requests that came in the half second before it noticed. P5 held over the run,
but would not over those seconds alone. Its tokens flowed again 4 s after the cut was lifted; we did
not find out how much of that was the tunnels' own recovery. Later requests got busy, and its `/health` is
what should steer a load balancer away.

A stream that a fault touches pauses for more than the 500 ms that a good one may. That is most of the 6.6%.

Measured from outside the machines, the gateways used 21% to 50% of their core, the generator up to
34% of its two, and the median machine 8%. None held more than 11% of its memory.
