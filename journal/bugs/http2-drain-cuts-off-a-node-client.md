# HTTP/2: a drain cut off a Node client that was behind

**Found by** an independent check of odd clients.

**How it showed.** Over TLS, Node's `http2` client was 4 s behind with one stream when its gateway drained. It read none of its 50 tokens, and had no error.

**The cause.** Once the client had answered the GOAWAY's ping and all was sent, h2 shut the connection down. Node then drops what it has buffered.

**The fix.** After a GOAWAY the close is left to the client, for up to the 30 s for which any reader may stall.

**The cost.** A client that answers the ping and never closes makes a drain 30 s longer.

**The test** is `a_drain_leaves_a_node_client_that_is_behind_all_of_its_answer`. Its client read nothing from a build without the fix, in 3 of 3 runs by hand. A first version signalled the gateway at the stream's head, and passed either way.
