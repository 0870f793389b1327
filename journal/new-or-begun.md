# A request is new or begun, and one function ends it

**The problem.** [A resume got `busy`](bugs/a-lost-streams-resume-got-busy.md) three times, and was mended in three places. [Two more ways](bugs/gateway-resume-got-busy-or-unavailable.md) were then found.
A review counted 48 places that could refuse an answer that had begun, and eleven ways of saying that it had. They disagreed: an adoption set one of them, and a lost stream two.

**The rule.** A request has a `Stage`. It is `Begun` once workers have taken it or a client has had its status line, and only `Request::begin` says so.
A client's `Last-Event-ID` is its word that its answer has begun. That word keeps every queue from refusing it, and earns nothing at the workers until the table's log has confirmed it. A word that the log does not bear out ends that client.

`Answer::end` is the one function that ends a request's clients. A queue or a limit has only a `Shortage` to report, which reaches it for new clients alone.

| Where a resume could be refused | Now |
|---|---|
| The parse queue: 8,192 waiting, or 4 s. A batch body joined the new requests | It waits. Its lease of memory bounds it |
| A parser's thread, or a renderer's queue: 4 s | It waits |
| A renderer that is busy, stopping or dead | It asks again, for a minute |
| A gateway that is behind, or a tenant with a paused batch stream | Not asked |
| Time to read or replay a long log | It waits for its tenant's turn |
| Memory | It may use the margin in which answers grow, which new requests cannot fill. Then `busy` |
| The table's client: 4 s, or too many commands | It waits, oldest first, for the request's own 30 s |
| Workers with no room or time, at 1.8 s or 5 s | It has had its 200, and waits as its stream would have |

**Options.**
- *Tell faults from hang-ups*, as before. A gateway cannot: a balancer's cut is a hang-up, and a lost power supply closes no link.
- *Send the 200 when the table's open returns.* That is one round trip sooner, but the event's digest can be checked only against the tokens. A foreign `Last-Event-ID` would get a 200 and an error event in place of its 409.
- *Make the request begun on its client's word.* A forged event beside a duplicate would then give a new request a stream's priority.
- *Serve waiting streams strictly by age.* Long ones that fit nowhere then use up each tick's moves, which is why they take turns. The oldest try still goes first, and all go before new requests.
- *Refuse a running stream's resume for its length, like any other.* We tried that, and `a_running_answer_is_not_stopped_by_a_resume_at_a_gateway_that_is_short_of_memory` failed. Its first resume is still charged without being asked.

**What it costs.**
- A client that hangs up and resumes goes before new requests, within its tenant's share. It used to be a new request.
- A resume's later failure is an error event after a 200, where it was a status.
- A resume that waits for a parser or a renderer gets no pings meanwhile, since the table cannot confirm it before its body is known.

**What can still turn a resume away:** memory, and a table out of reach. So could [five bugs, since mended](bugs/five-more-refusals-of-a-resume.md): a gateway that is stopping, a usage log whose buffer is full, a model whose renderer this gateway has never met, 512 connections for one answer, and 64 other bodies contending for IDs at once.

**The judges.** The simulator lets no resume get `busy` or `too_large`, and `unavailable` in place of its 200 only for want of the table or in a drain. It demands that 200 within a second, and judges the wait after it as any stream's pause.
Its seeds from 5,000,000,000,000 lose a zone while uploads congest the table and resumes wait for a parser. The outside check owes every resume its 200, whatever has befallen the workers. At first it put no limit on that resume's token beside a fault. It now judges that wait as a pause too.

**The sweep.** Of about 5,700 fresh seeds, 900 of them the new ones, three failed. One was [a resume beside a duplicate](bugs/gateway-resume-got-busy-or-unavailable.md), which is mended.
In 10410000321 and 4000410000314 a new request was refused, or unlogged, beside a partition of the table. Both are [a gateway that started beside a leader alone](bugs/gateway-that-starts-beside-the-leader-alone-has-no-lease.md).
400 later seeds, of ten kinds, all passed.
