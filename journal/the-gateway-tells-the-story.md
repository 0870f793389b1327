# The gateway tells each request's story

**The problem.** Operators expect token-gap histograms, logs with request IDs and traces through every stage.
A token costs about 6.5 µs over HTTP/2, so none of that may add much to it.

**Who makes the spans.** The usual way is for each node to make its own. That would put a trace context in
every call, an exporter in every worker, and three clocks in one trace. The gateway already hears each stage
begin and end, and is the only node that knows the request's ID, so it makes them all. The price is that a
span includes a hop, and says nothing of a worker's insides. The other way was not built, and nor was one
with OpenTelemetry's crates: one POST of JSON over hyper, which was there already, needs no new dependency.

**Token gaps.** `prometheus-client`'s histogram takes a lock and adds a float for each observation, and cannot
be given a weight. It was replaced by an array of counts, with one subtraction and one search of 21 integers
for each token. With that gone the crate did little, so the text is written by hand too.

**What it costs.** `baton bench --http2 --duration 50s --drain 1s --seed N`, with the three builds running
side by side on a busy machine. The gateway's CPU time in µs a token, and in brackets the whole fleet's:

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| before (`1024d17`) | 3.46 (6.48) | 3.26 (6.26) | 3.52 (6.65) |
| with the histograms and the log | 3.51 (6.53) | 3.41 (6.44) | 3.55 (6.71) |
| and every request traced | 3.74 (6.77) | 3.58 (6.58) | 3.76 (6.91) |

So it is not free: 1 to 3% of the whole, and 2 to 4% more to trace everything. First-token times and gaps did
not move.

**A mistake.** The first version wrote its log lines straight to standard error, under the gateway's lock.
With a line for every failure, a pipe that nobody read could stop the gateway. Lines now go through a bounded
queue, and are lost when it is full.
