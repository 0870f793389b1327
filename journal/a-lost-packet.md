# A lost packet and the 200 ms

## The problem

In [the audit on separate machines](the-first-audit.md), 3 of 2,311 cancels took 213 to 265 ms on a fleet that was nearly
idle. The gateway's log had the reply finished about 200 ms before the client saw it. A second run, with TCP's counters
watched, had no late cancel and no retransmission, so it proved nothing.

The suspect was Linux's shortest retransmission timeout, which is 200 ms. A packet that is followed by others is resent
at once, because their acknowledgements show the hole. But a cancel's reply is often the last thing on its connection.
If that is lost, the promise is broken before TCP even looks.

## Making it happen

Waiting for a rare loss was the mistake. We dropped 1% of the packets that the gateway's machine sent, and ran old and new
side by side, three times for 40 s:

    baton bench --url URL [--http2] --rate 20 --extra 0..40=doomed:2 --duration 40 --warmup 1 --drain 3 --seed N

| Late, of about 1,600 timings a run | Linux's 200 ms | 50 ms |
|---|---|---|
| HTTP/2 | 1, 2, 0, taking 209 and 227 ms | 0, 0, 0 |
| HTTP/1.1 | 22, 25, 14 | 3, 6, 5 |

That is the audit's symptom, to within a few milliseconds. It does not prove that the audit met the same thing.

## The choice

Every socket sets `TCP_RTO_MIN_US` to 50 ms ([`net.rs`](../crates/runtime/src/net.rs)). Listeners pass it on, so it
costs a connection nothing.

| Option | Why not |
|---|---|
| Tell operators to set the sysctl | It changes every program on the machine, and would be forgotten. |
| Less than 50 ms | Linux delays an acknowledgement by 40 ms, so a stream's every token might be sent twice. |
| Follow each ending with a packet of padding | It needs something harmless to send, for each protocol, and HTTP/1.1 has nothing. |

With no loss, at 60 requests a second, nothing was resent among 690,000 segments. A client that delays its acknowledgements
for longer than Linux does will get some packets twice, which is harmless. We did not measure one.

## What is left

- In each HTTP/1.1 run the slowest still took a second. That is the time after which a lost handshake is tried again, and a
  cancel often needs a new connection.
- A lost *request* is resent by the client's kernel, after its own 200 ms.
- Kernels before 6.15 do not have the option.

So P2 holds over a lossy path only for a client that keeps its connections open and shortens its own timeout.

## Round 2: no packet lost, and still 200 ms

With one gateway machine's clients on another machine, at 1,440 requests a second, 111 of 6,206 streams ended late, by up to 942 ms, and some
with no fault at all. On loopback none had. We guessed at lost packets again, but 42 of 7 million segments were resent.

`ss -ti` caught a connection with `bbr … cwnd:4`. These machines default to BBR, which every 10 s cuts its window to four packets for 200 ms, to
measure the round trip. A step's tokens are a small packet, so four of them in a round trip of 3 ms are less than 2,000 streams need. A cancel waits behind the rest.

| The gateways' machine at half speed, one run each | Longest gap | Slowest call of the cancel route | Slowest end of a stream |
|---|---|---|---|
| BBR | 243 ms | 125 ms | 193 ms |
| CUBIC, by sysctl | 76 ms | 37 ms | 121 ms |

A socket that would have had BBR now asks for CUBIC, or else Reno. The price falls on clients that are far away behind lossy links, where BBR is better. They
normally end at a proxy, and one stream is 6 KB a second.

## A lost handshake

A lost SYN never reaches the server, so only the client's kernel can send it again, after 1 s. The server does resend a lost SYN-ACK, so we tried to hurry that, on Linux 6.18, with a client that heard nothing for 100 ms.

| On the listener | The connection took |
|---|---|
| Nothing | 1.02 s |
| `TCP_RTO_MIN_US` of 50 ms, with linear timeouts | 1.02 s |
| `TCP_RTO_MAX_MS` | It refuses less than 1,000, and with that 1.02 s |
| `TCP_FASTOPEN` and `TCP_DEFER_ACCEPT` | 1.03 s |
| A route with `rto_min 20ms rtt 10ms` | 1.01 s |

The first timeout is a constant in the kernel, which only a BPF program can change, and loading one takes privileges that a gateway should not have. It would mend only one of the two losses.
P2 is for a client that can reach its gateway, but the cancel is late, so this stays among the known issues.
