# Parsing a hostile body

## The problem

An independent check of a686986 killed a gateway with three requests. `stop` and `modalities` were `serde_json::Value`s, and
8 MiB of `{"":{"":…}}` raised its peak memory by 1,028 MiB. Large bodies each got a thread, and a hang-up gave back the
tenant's share while that thread went on. Bodies of up to 256 KiB were parsed on the gateway's own thread, ahead of cancels.

## Memory

Messages are now tokenised as they are read, up to the context limit, and everything else is skipped or borrowed. The worst
body that we know of is a string of DEL characters where a boolean belongs: serde's error quotes it, with six bytes for
each. We left that, because only two threads parse at once, and avoiding it takes a hand-written visitor for every field.

## Which bodies may be parsed in place?

We guessed that 4 KiB was small enough, and were wrong: one HTTP/2 connection delivers 2,000 requests at once, and a cancel
waits for all of them. A throwaway script flooded a gateway for 4 s with bodies that get a 400, while another tenant sent
cancels 20 ms apart. These are the cancels' median and worst times in ms, from single runs on a shared, busy machine. The
script ignores flow control, so a gateway may cut its flood short: a second run of the first column had lower figures in rows 3 and 4.

| The flood | In place up to 256 KiB (a686986) | 4 KiB | 512 bytes | Never |
|---|---|---|---|---|
| 30 connections, 256 KiB of nested objects | 106, 865 | 0.6, 13 | 0.6, 7 | 0.6, 5 |
| 8 connections, 8 MiB of one-letter words | 2, 124 | 2, 22 | 2, 14 | 2, 25 |
| 2,000 streams, 4 KiB of one-letter words | 27, 34 | 80, 97 | 1, 26 | 1, 42 |
| 2,000 streams, 4 KiB of DEL | 5, 315 | 4, 217 | 1, 24 | 2, 49 |
| 2,000 streams, 512 bytes of DEL | | | 11, 130 | 2, 54 |
| 2,000 streams, `{}` | 13, 16 | 5, 23 | 7, 31 | 2, 53 |

Even 512 bytes gave a flood leverage, and real prompts are longer than that anyway. So nothing is parsed in place, and there
is one path. It costs each request a hop to another thread and back, which we have not measured.

## Sharing the threads

A semaphore for each tenant in front of a global one is shorter than a queue. We did not build it: each parse would wait for
a turn of the gateway's loop, which would cap a fleet that has one tenant. `parse_queue.rs` is a self-clocked fair queue that
its threads drain by themselves. A parse is never preempted, so an ordinary request may wait for one large body.

## Since then

Turns are now timed and charged, so [bodies of up to 64 KiB are parsed in place again](the-gateways-threads.md#wrong-guess), and only larger
ones go to the queue. Messages' text is copied to one string and then tokenised, because a real tokenizer needs the whole conversation.
