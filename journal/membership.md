# Membership on etcd

Decided by argument, and then measured. Only one design was built.

## The problem

Gateways must learn of thousands of nodes that come and go, within seconds. But a list that decides who
may serve turns every fault of etcd into an outage, and the worst fault is not a crash: it is an etcd that
comes back empty and says, correctly, that the fleet has no members.

## Choices

**The client.** The `etcd-client` crate needs `protoc`, so a plain `cargo run` would fail on most
machines. We need six calls, and etcd serves them as JSON over HTTP, which hyper already speaks. The price
is no TLS or login, and two replies that look like success: a renewal of a dead lease merely lacks `TTL`,
and a compacted watch merely says `canceled`.

**Resuming a watch.** From the last revision is cheapest, but after a wipe that number means something
else, and the watch would wait in silence for a revision far in the future. So every connection starts
with a full listing. Only gateways read, so there are dozens of those and not thousands.

**Believing a listing.** A deletion is an event, and is believed at once. Absence from a listing may be a
wipe, so it is believed after 30 s. Keeping a node while its link answers is not enough by itself: the
topology is worked out from the whole list, and a gateway has no link to most of it.

**A frozen server.** Its kernel still answers TCP keep-alives, and etcd's own progress reports come every
ten minutes by default. So a gateway reads one key from its server every 2 s, and moves on if that fails.

**The lease** is 20 s. It does not detect failures, because links do that, so a shorter one would buy
only more renewals.

**The key** is the node's name and a tag made from the secret. With the name alone, a node with the wrong
secret would overwrite its namesake's record, and gateways that start later would never find the real one.

**When to leave.** A worker leaves the list as its drain begins. A gateway leaves as its drain ends: it
has open streams until then, and a gateway that joins must know to send it cancels.

## Figures

2,600 members register at once, each on its own connection, while 64 gateways watch. All are tasks in one
process, and etcd 3.5.1 is one server on the same machine, whose 32 cores were busy with other work.

    cargo run --profile test -p baton-cluster --example crowd -- --etcd http://127.0.0.1:2379

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| until every gateway knew every member | 3.4 s | 2.2 s | 2.0 s |
| lists that a gateway was handed, at most | 15 | 12 | 10 |
| etcd's processor time afterwards, in cores | 0.41 | 0.49 | 0.43 |
| etcd's memory | 255 MiB | 308 MiB | 270 MiB |
| until all had registered again after a wipe | 6.7 s | 6.4 s | 7.1 s |

etcd's figures are from `/proc`, over the next 10 s. For the last row it was killed and started on an empty
directory. No gateway's list ever got shorter. What clients see is in [docs/deploying.md](../docs/deploying.md).

## What was wrong

- A gateway with no list yet answered a cancel with 200, having told nobody. It now says 503.
- A draining gateway exited once its last answer had been *made*, though a slow reader might not have it
  yet. It now waits for its connections to finish.

## TLS and a login

A production etcd has both, and our client had neither. We looked again for a library. `etcd-client` 0.21.1 and `etcd-rs` 1.0.1 both run `protoc` from their own build
scripts, which a crate that depends on them cannot configure, so `cargo build` would fail on a machine without it. We kept our client. TLS is `tokio-rustls`, which the public port
already uses, and a login is one more JSON call. With the flags that is one file of 170 lines.

There is no code to renew a token or a certificate. Any failed call already ends its connection, and each new connection reads the files and logs in again.

`baton status --etcd` needs each node's admin port, so records now have it. Status does not check their signatures. We first meant it to, but the node that an operator most
needs to see is the one with the wrong secret, and no gateway will ever mention that one.
