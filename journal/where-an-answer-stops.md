# Where an answer stops, and how a response repeats it

`stop` is about text, and everything behind the HTTP side knows only tokens. A match may span tokens, and a client may resume
between them, at a gateway that has seen none of the text.

## Who looks for the match

Only the last of these was built, so there are no figures for the others.

| | Why not |
|---|---|
| The worker | It would need the tokenizer and the strings, and every engine would have to do it alike. |
| The connection, as it renders | A whole answer is rendered only at its end, and a stalled reader renders nothing, so the work would go on. The log would outgrow the answer. |
| **The gateway, as tokens enter the log** | It decodes under the gateway's lock, though only for requests that have `stop`. |

The log then ends with the token that completes the match. Replays, recalls and usage needed no change, and a worker's longer
log is cut again when it is adopted. The worker is told to abort, so a stopped answer's own pages are not named for the next turn.

The renderer runs the same matcher to cut the text. It holds back whole tokens and not bytes, which can delay a few bytes by a step. In return every event id
is a place that no match straddles, so a resume needs no earlier text and an id no byte offset.

## Four copies of the text

A stream of `/v1/responses` closes with four events that each hold the whole text: 7 MB for the longest answer, which nobody
is charged for, and which a resumed connection has not seen. So the ending carries the log, and those events are rendered from it a piece at a time.
An error can come between them but not inside one. Closing a half-written event early would have meant a `response.completed` with half its text.

## What it cost the other requests

With these routes and three fixes to HTTP/2 and the scheduler (74803d5, b97b5e0, 8dcbd03), and with them reverted, side by side on a busy machine:

    baton bench --decode 4 --mix fixed --input-tokens 50 --output-tokens 300 --rate 100 --duration 27 --warmup 12 --drain 0 --http2

| Gateway's µs a token | before | before, a second copy | after |
|---|---|---|---|
| mean of nine runs | 4.37 | 4.38 | 4.42 |

Seven earlier pairs, with no control, had all been slower after, by 0.01 to 1.09 µs. Two profiles differed by 2.5% and in no one place. So
the cost is probably near 1%, and this machine cannot say better. Over HTTP/1.1, three pairs gave 18.0 and 18.1 µs.
