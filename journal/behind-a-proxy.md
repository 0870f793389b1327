# Behind a proxy, and on the second day

A new user's trial put Debian's nginx and HAProxy in front of a gateway, as they come. Three decisions followed.

## A killed gateway looked like a success

nginx speaks HTTP/1.0 upstream, which has no chunks: a stream ends when its connection closes. The kernel closes a dead process's sockets
in good order, so nginx ended its own chunked answer properly, and OpenAI's SDK, which does not insist on `[DONE]`, raised nothing.

| Option | |
|---|---|
| Refuse to stream over HTTP/1.0 | The audit requires those streams, and every default nginx would fail. Not built |
| Only ship `proxy_http_version 1.1` | Whoever does not read the docs keeps a wrong answer. Shipped, but not enough |
| `SO_LINGER` of zero on every connection, inherited from the listener | Every good close would need a system call to undo it, or lose its last bytes. Not built |
| **`SO_LINGER` of zero from an HTTP/1.0 request until its connection ends well** | Two system calls, for those requests alone |

With OpenAI's Python SDK, the gateway killed after 200 of 600 tokens. "Bunched" is gaps under 5 ms, of 199. The long answer is 3,500 tokens, not streamed:

| In front | Killed | Bunched | Longest gap | Long answer | Open 1 s after a hang-up |
|---|---|---|---|---|---|
| plain nginx, before (255b9bd) | **no error** | 0 | 20 ms | 504 | 0 |
| plain nginx, after (09c27c7) | error | 0 | 20 ms | 504 | 0 |
| plain HAProxy | error | 181 | 228 ms | 504 | 1 |
| `deploy/nginx.conf` | error | 0 | 21 ms | whole | 0 |
| `deploy/haproxy.cfg` | error | 0 | 20 ms | whole | 0 |

The test of delay counts bunched tokens, and allows half. A limit in milliseconds would fail on a busy laptop, and a proxy that buffers bunches nine in ten.

A plain TCP relay between nginx and a gateway may turn the reset back into a close. That is one more reason for HTTP/1.1 in the shipped file.

## A drain refused before anyone knew of it

Health failed and requests were refused in the same instant, so a balancer sent requests to a 503 until its next checks: 46 of 160 failed. The Kubernetes manifest hid this with a `preStop`
sleep. Now the gateway has `--drain-delay`, and the hook is gone. The delay is in the shell: the state machine, and so the simulator, drain as before.

A balancer of connections never moves one that is kept alive. Closing the idle ones would race with their next requests, so each HTTP/1.1 response in the delay says `Connection: close`.
An HTTP/2 connection gets no such hint, and meets 503 after the delay.

Free nginx checks no health, and the delay does nothing for it. Its file passes a 503 on to the next gateway, which is safe, since the status line comes before any token. That
counts against the gateway, and with nginx's defaults one `unavailable` from each would shut the whole fleet out for 10 s. So it takes three, for 2 s, and a cancel's 503 is not counted.

`--drain-timeout` went from 30 s to 5 minutes, for every node. The default answer of 4,096 tokens takes 205 s at the objective of 50 ms, and a real engine's streams cannot be moved.

## vLLM's names

We had put `baton_` before vLLM's names, and called them the same. No dashboard or endpoint picker agrees. The choice was which node plays vLLM. Workers are most like one, but a request
is on two of them, so their sums count it twice, and with a real engine they sit beside a vLLM that exports those very names. A picker chooses between gateways, and only a gateway knows
what clients call the model. So a gateway exports the `vllm:` series, and its four histograms were renamed, not copied. The price is that `promtool` dislikes the colon, as it does vLLM's.

Tokens by tenant are counted once, when a connection lets go of its request. Taking them from the answer's usage would have been simpler, but a client that hung up before the last token would never have been
counted. So the stream's mailbox, which each token has found already, keeps a count. Only the file of keys can name a tenant, so no client can use up the 256 labels.

CPU for a token at the gateway, in µs. Old and new ran at the same time, on shared and busy cores, in builds without LTO, with 50 named tenants:

    baton bench --baton BUILD --http2 --prefill 4 --decode 16 --pages 60000 --load 1 --duration 35 --warmup 15 --drain 2 --api-keys keys --seed 901

| Seed | 901 | 902 | 903 |
|---|---|---|---|
| before (255b9bd) | 4.63 | 5.43 | 5.53 |
| after (099be6a) | 4.63 | 5.47 | 5.54 |

We meant to count instructions, but the machine has no counters, and a gateway crashes under Valgrind 3.19 where `rustix` reads the auxiliary vector.

## Vercel's SDK

On a second turn it sends an `item_reference` in place of the first answer, unless told `store: false`. That our response says `"store": false` makes no difference to it. To look the item up we would have
to keep every answer for as long as a conversation may pause. So the 400 now says what to set.
