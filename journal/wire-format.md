# A wire format that releases can share

**Problem.** Messages were postcard, which sends no names and no tags, so the handshake demanded one exact wire version. That went from 8 to 10 in
one round, and two builds of 9 misread each other. Every upgrade needed a second fleet, which is twice the GPUs, and shares no IDs or cancels.

## Options

Only the last was built. The others were judged by reading.

| | For | Against |
|---|---|---|
| `prost`'s derives | Protocol Buffers are known to everyone | Every nested message is an `Option`, an enum with fields needs a wrapper, and it has no `Duration` or arrays. Each message would have needed a second type, and a conversion |
| serde, with CBOR or MessagePack and named fields | Two lines to change | Names are the tags, so a rename breaks the wire, and each run of a step spells four names |
| postcard, with a version for each message | Nothing to learn | Each change keeps the old type alive, and a forgotten one is misread in silence, as before |
| **`minicbor`'s derives** | Numbers are the tags, on the types that we had. It skips unknown fields, and says when a variant is unknown | An attribute on every field. It knows no `Arc<str>`, which took a module of 40 lines |

Tokens and block hashes stay packed, as one byte string.

## No negotiation

The plan was a range of versions in the handshake, and a new message sent only to a peer that had announced it. Neither is needed yet. A reader skips a frame
with a variant that it does not know, and counts it. So a new hint can simply be sent, and a message that needs an answer can be announced by a new
optional field of the welcome, as capabilities already are. `WIRE_VERSION` became 11, and covers only the handshake and the framing.

The catch is a new variant of an enum *inside* a message, such as a new `Refusal`: an older reader drops that whole message. Such a variant needs the announcement too.

## What keeps it so

The old test hashed the meaning of random bytes, and demanded a new wire version for any change. It went with postcard. In its place, `cargo xtask wire` reads every
type that derives `Encode`, and compares its numbers, names and types with `crates/protocol/wire.lock`. It refuses a number that changes its meaning or comes back,
and a new field that is no `Option`. A corpus of encoded messages was the other choice, but it would miss two fields of one type that swap their numbers.

Random bytes are almost never CBOR of the right shape, so the fuzzer's test of frames had lost its reach. A new test draws a message from small numbers, as before, checks that it
crosses a link unchanged, and then changes a byte of it. That is why `Call` and `Reply` still derive serde's `Deserialize`.

## Cost

`baton bench --http2 --prefill 10 --decode 40 --pages 40000 --duration 42 --warmup 22 --drain 2 --seed 4417`, in turns on a quiet machine of 32 cores. In the first run, its host held the processors back for 40 s in all.

| CPU, µs a token | 1d4374e | f0fe4a0, which changes only the encoding |
|---|---|---|
| The fleet | 11.78; 9.59; 8.65 | 9.45; 10.08; 9.29 |
| The gateway | 7.10; 5.94; 5.34 | 5.81; 6.23; 5.71 |
| The load generator, which did not change | 3.12; 2.57; 2.35 | 2.49; 2.63; 2.42 |

All six runs were 100% good. The medians differ by less than the runs do. Over the load generator's own cost in the same run, the fleet took 3.68 to 3.78 before, and 3.80 to 3.84 after,
so the cost is probably about 2%.

## The rolling upgrade in CI

`cargo xtask test-upgrade` copies the tree, adds a field or a message to each kind of link, builds that, and rolls ten loaded nodes to it and back. A Cargo feature would have been quicker to
build, but would put a dozen `cfg`s on the main path. Padding frames at run time would not have been another build at all. The test fails if an unknown variant is made an error again.
It does not cover a change to what a command *does* in the ID table: for that, an entry names the version of its rules.
