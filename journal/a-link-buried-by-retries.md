# A link buried by retries

**The problem.** In seed 4762017869 a stream that needed three pages waited 62 s behind a link of 2,000 bytes a second, and got `unavailable`. Those pages need a third of a second.
It was the commonest failure in worlds with slow links: 4 in 500,000 seeds, found by running only the 11,235 whose link is slow for a minute.

**The cause** was congestion collapse, below the level at which [the windows](links-are-a-resource.md) work. A connection may always have 32 to 128 KiB in flight, which is 16 to 64 s of that link.
After 600 ms with no acknowledgement the sender gave it up, and the retry's new connection queued as much again. The log shows bytes arriving 45 s after their connection was closed.

| Option | |
|---|---|
| Let a stream wait longer than 60 s | Hides it. The link's queue grows without limit |
| Double the 600 ms at each stall | Not built. Six more windows would be queued before one had time to cross, and a healed partition would be noticed later |
| Start every connection from one page | Not built. Every first transfer would pay seven round trips |
| **After a timeout, start from one page** | As TCP does. The cap belongs to the NIC, so the next connection inherits it. It grows by what is acknowledged, while that queues for under 150 ms, and goes at 128 KiB. 0 of 700,000 seeds failed |
| **And reset the connection that is given up** | After an orderly close the kernel goes on sending what it holds. Seed 7000518794 failed with slow start alone: one dead connection was still using the link 50 s later |

A path that never takes 600 ms meets neither. The simulator's sender now resets too (330e353), and a test on real sockets shows that the real one does.

**Left alone.** The simulator goes on sending a connection's bytes after its *receiver* has died, which TCP would not. That only makes its worlds harder.
And a stream still gives up after 60 s of one fault after another, which the judge does not excuse, even if the faults really did last that long.
