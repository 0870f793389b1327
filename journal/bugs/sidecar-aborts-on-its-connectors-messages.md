# Sidecar: its four aborts on its connector's messages cannot be reached by a request

**Found by** a review, which listed each assertion that a message reaches. Nothing was changed: a sidecar's only writer is its own rank, over a socket pair, and no request can make that send these.

| The abort | Why it cannot happen |
|---|---|
| "the connector fetched nothing" | `Rank.begin` asks for pieces of at least one name, and for none of an empty load. A sample has one name. A load that is meant to fail has one too |
| "the connector used an id twice", for a search, a stage or a part | Each life of a sidecar has one counter, and every order takes its ID from it. An order goes only to the sidecar whose counter gave its ID |
| "the connector gives orders, and reads no answers" | It takes 65,536 unread answers. One thread does nothing but read them, and sends nothing. Whatever stops that thread, a pause or the GIL, stops the orders too |

If one were reached by a bug, going on would be worse: a second use of an ID would release pages that a copy still reads. An abort costs an empty pool, and a new sidecar within a second.
`test_guard.py` raises an error at each call between a request and its sidecar, and the sidecar lives through all of them.
