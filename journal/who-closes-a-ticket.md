# Who closes a ticket, and what a dropped handle does

Decided by argument, before there was anything to measure.

## The problem

Pages need proof before they are reused, and also before they are read: a duplicate write can land after
a transfer has succeeded. Both paths have to be short enough that nobody is tempted to skip them.

## Closing a finished ticket

| Option | Messages between NIC and decode, after the last page | Objection |
|---|---|---|
| NIC says "complete", decode says "close", NIC says "closed" | 3 | a state in which pages are complete and still writable |
| NIC closes a complete ticket by itself, and says so | 1 | the NIC has to know when a ticket is complete |

The NIC tracks arrivals in either case, because decode does nothing per write. So we took the second.
There is then one event, `Closed { key, complete }`, and it is the proof on every path: success, cancel
and a broken transfer. Decode has no state in which it knows that pages are complete but may not read
them, so it cannot get that state wrong. Hardware has the same shape in send-with-invalidate.

## Dropping a handle

Freeing on `Drop` is the very bug. We considered having no handle at all, with the pool owning in-flight
pages under their key. Then forgetting a request leaks its pages silently, as *receiving*. With a handle
whose `Drop` moves the pages to quarantine, removing a request from a map is the whole of cancelling it,
and the worst that a forgotten path can do is delay the fence until the next call of `next_to_fence`.
The price is one shared list behind a mutex, touched only on a cancel.

**That was wrong, and `Pool::cancel` has replaced it.** Between the drop and `next_to_fence` the pages were in no
state that `reclaim` knew. A proof that came then was taken for a repeat, and the pages entered quarantine after
their only proof had been spent. Decode never made the calls in that order, but the guide allowed it, and an
independent check did. Having `reclaim` empty the list first would have mended it, and kept a fifth, hidden state.
With an explicit cancel there is none, and no mutex. A forgotten handle now leaks its pages as *receiving*, as a
forgotten `Live` always has. Decode has one place that cancels, and every seed of the simulator ends by checking
that each pool is entirely free.

## Memory with no name

A file in `/dev/shm` outlives SIGKILL, and an old NIC could still have it mapped when a new decode opens
it. A memfd, passed to the NIC over its socket, has neither problem. Its pages are allocated lazily, so a
pool that is too large would not fail until it was used; nodes compare its size with the available
memory when they start.
