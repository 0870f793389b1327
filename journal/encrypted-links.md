# Encrypting a gateway's links

## The problem

Round 1 proved the secret when a connection opened, and then trusted TCP. An independent check put a relay between a
gateway and a decode node. 21 of 391 flipped bits gave a wrong word with 200 and `[DONE]`, and 4 of 395 in the other
direction a truncated success. One flip in an attempt's id delivered another tenant's token. Pages had seals, and the
tokens made from them had nothing.

## Options

These were weighed by argument. Only the last was built.

1. *A checksum on each frame.* It stops accidents, but leaves prompts and tickets readable, and links open to takeover.
2. *TLS 1.3 with rustls*, which the public port already uses. It wants certificates, so we would make one from the secret
   and write our own verifier. It owns its buffers, and checks a record's length only when the whole record has come.
3. *Noise, with `snow` for the handshake and for the messages.* Its messages go from one buffer to another, and pages
   should be encrypted where they lie.
4. *Noise, with `snow` for the handshake, and its two keys given to `ring`'s AES-GCM.* The secret is the pre-shared key, so
   there is nothing new to manage. The price is about 50 lines of our own for nonces and rekeying, as Noise specifies them.

We took the fourth: [`handshake.rs`](../crates/runtime/src/handshake.rs) and [`cipher.rs`](../crates/runtime/src/cipher.rs).
Neither does I/O. The audit completes the handshake with an unrelated Noise library, in Python.

**`NNpsk2`, and the listener begins.** The usual choice is `NNpsk0` from the dialler, but its first message can be replayed.
With `psk0` from the listener, anyone who dials would get something to test guesses of the secret against. Our order has
neither fault, and keeps round 1's three messages and its greeting, so the two releases can still tell each other their versions.

**The length has a tag of its own.** Otherwise a flip that makes a length larger is noticed only when that many bytes have
come, and on a quiet link they may never. A timer would also bound that wait, but would have to guess how slow a healthy link
can be. The tag costs 16 bytes a record. A test flips every bit of a record in turn, and each is an error at once.

**A record is a write, and not a frame.** All that was sent in one turn shares two tags and one system call. The reader
decrypts in its one buffer, so an idle link grows only by its keys: 1,120 bytes.

The socket between decode and its NIC never leaves the machine, and stays plain.

## Pages

Pages were [encrypted later](the-page-path.md). At this point their connections did the same handshake, and did not use its keys. We looked for a flip there that could do harm, and found none:

| A flip in | What happens |
|---|---|
| the page or its seal | The seal fails, and the request ends with `integrity`. |
| the key, incarnation, generation, page or position | The revoke fence refuses the write. The transfer times out, and is tried again. |
| the same, under the drain fence | It checks only the epoch and the incarnation, so the write may land on another page. That page's check fails. |
| the length | It must be 0 or the size of a sealed page, which is never one bit from 0. The connection is dropped. |

So about half of these flips fail a request, where a flip on any other link only moves it.

## What the flips showed

`baton chaos bit-flips` has [a relay](../tools/lab/src/fleet/relay.rs) on every link. The nodes needed no change for it,
so it can be put around any release. Around round 1, with `--gateways 3 --prefill 2 --decode 3 --duration 8s` and seeds 1
to 3, about 430 flips gave 84, 26 and 9 streams with a foreign token. Flips on the gateways' links also gave `conflict`,
`too_large`, `integrity`, and one `cancelled` that nobody had asked for.

With encryption, `--gateways 5 --prefill 4 --decode 4 --duration 300s --seed 1`, once under each fence, on a shared machine:

| | revoke | drain |
|---|---|---|
| flips: gateway–gateway | 12,726 | 12,746 |
| gateway–prefill | 13,554 | 13,554 |
| gateway–decode | 13,187 | 13,202 |
| prefill–NIC | 5,310 | 5,322 |
| wrong, truncated or hung, of 52,842 requests | 0 | 0 |
| failed, all with `integrity` while pages were flipped | 2,561 | 2,672 |
| streams moved | 215,091 | 215,777 |
| longest wait for a token | 8.0 s | 7.5 s |

Each of the gateways' links was dropped about four times a second. The long waits fit a request that loses one attempt after
another, with up to 0.8 s between them.

## What it costs

`baton bench --duration 70 --warmup 30 --drain 0 --seed 1`, with and without `--http2`, side by side on eight cores each of
a quiet machine. Round 1 (a686986) alternated with the commit that added encryption (f7858f0). CPU of all servers, in µs a token:

| | round 1 | encrypted | medians |
|---|---|---|---|
| HTTP/2 | 5.80; 6.70; 6.94 | 6.42; 6.64; 6.83 | × 0.99 |
| HTTP/1.1 | 13.22; 13.79; 14.77 | 14.61; 14.27; 14.63 | × 1.06 |

Both medians are inside round 1's own range, so these runs cannot tell the cost from noise, nor rule out a few percent.
The NIC, which encrypts nothing, differed by as much: × 1.00 and × 1.04. Memory for a stream and the time to the first token did
not move. A fleet with hundreds of links to a gateway has fewer tokens in each record, and was not measured.

On a busy machine, encrypting and then decrypting a record took 0.49 µs for 200 bytes, 0.98 µs for 2,000 and 19 µs for 65,000.
A handshake took 0.2 ms, both ends together.

## Who answered

The handshake proved that the far end knew the secret, and not which node it was. An independent check gave one gateway a list in which two others had each
other's addresses. Both links came up, each answer was credited to the wrong gateway, and 12 of 40 cancels got 200 while their streams ran on. Correcting the list did not help,
because a link that was up was never dialled again.

| Where the identity could go | |
|---|---|
| in the reply to `Hello` | every kind of link would need its own check, and a NIC has no hello |
| in Noise's prologue | no new bytes, but a wrong node would look just like a wrong secret |
| **in the confirmation, which was empty** | 8 bytes, only for a holder of the secret, and an error that says what is wrong |

A node's identity is the hash of its name. For a NIC we first took its pool's incarnation, which a sender already has. But `baton chaos old-incarnation` requires that
writes for a dead pool reach the new NIC and are refused by the fence, and it is right: RDMA hardware has no handshake to lean on. So a NIC proves only that it is the one that advertises
the address dialled. A wrong NIC was always safe, since it refuses every ticket, but the connection to it was kept for as long as it had work. Two workers that advertise one address are still not told apart.

A link now goes to the address last heard of, and is dialled again when that changes. That made a second fault plain: each new copy of a stale list overruled what a gateway had
said of itself in its hello, and a refusal at the old address would then count as its death. An entry of the list now counts only when it changes.

## A test for the wire version

Postcard sends no names or types, and only a comment said to raise the version. We first traced the messages' schema with `serde-reflection`. It wanted each inner enum listed by hand, and it files types by name, of which
we have three called `Call`. The test now needs no library and no list: it decodes a million fixed frames as calls and as replies, and hashes what they mean. That takes a second.

With bytes that favoured 0 and 1 throughout, one variant was never reached. With the first byte going round all variants, each of 129 names of fields and variants came up 35 times or more.
A new variant three levels down, a new field, two variants swapped and a packed list's byte order each changed the hash, and a changed comment did not.

It also fails for a mere change of name. It does not see an integer made wider, a new meaning for an old field, the handshake, or the pages' header beyond its length.
