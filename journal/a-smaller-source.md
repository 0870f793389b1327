# A smaller source

`git ls-files 'crates/*/src/*.rs' | xargs cat | wc -l` gave 99,040 at `b867a9ef`, and the goal was under 92,000, with the same behaviour.
**It was missed: these cuts gave 691 lines of the 7,040.** Other changes of the same day added about 600, so the total hardly moved.

## What each kind of cut gave

| Cut | Lines | Examples |
|---|---|---|
| Derives in place of hand-written names, texts and defaults | 294 | `strum` and `derive_more`. They add seven packages to the build. The figure includes three functions with no caller |
| Fixtures that unit tests had copied | 183 | A pair of sockets in six files, two stand-ins for a tokenizer, a worker's orders and its `Engine` |
| One encoder and one sink for all dialects | 152 | Each dialect took the same arguments apart, to parse and again to write |
| Layers with one user | 62 | Ten methods that each read or set one field. The link's backlog was generic for the old worker's sake |

The simulator's totals for 300 seeds from 830000 were the same at `b867a9ef` and after the first 580 of these lines: 20,800 requests, 225,791 tokens, and every counter.

## Wrong guesses

- **That the old worker, backups and the HTTP engine had left much dead code.** `pub` hides an item from the lint, so all crates were merged into one and checked.
  That found about a dozen small items, and tests or tools use most of them.
- **That much was written twice.** A search for similar functions gave 238 pairs, of which about 20 were real. The dialects already share their writers, and a format of the parser is a row of a table.
- **That code was kept for old programs.** Nodes refuse those of `14b02db1`, so what is left is a few optional fields of messages, and those are the wire format.

## What stands in the way of the rest

Of the 99,040 lines, 10,660 were blank, 9,827 comments, about 4,700 imports and 2,930 attributes. About 2,900 more continue a signature that is too long for a line. The unit tests in `src` are 599.
Moving tests, or a wider formatter, would meet the count and make nothing plainer.

| Option | Lines, estimated | Why not |
|---|---|---|
| `Default` for the large state machines, whose constructors are mostly defaults | 200 | A router or a stream with no identity would become a valid value |
| A gRPC client for etcd | 100 | It needs `protoc`, and a far longer build |
| Generated bindings for RDMA | not counted | Every build would need libclang |
| One AES library | not counted | The second is there for speed |
| One `mix` for the protocol, the seals and the mock model | 15 | It is on the token path, and the mock model's is part of its specification |

Seven thousand lines are a feature, and no tidying. `crates/parser` is 4,200, and `crates/ids` 13,400.

About a third of `crates/ids` (its table, service and shell), `crates/pool` and most of `crates/model` were searched by tools, and not read.
