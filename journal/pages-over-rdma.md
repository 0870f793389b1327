# Pages over RDMA

**The problem.** Everyone who serves in two stages uses RDMA, and Baton's fence had only met its own emulated NIC. `docs/safety.md` said that a port would revoke a key for each
transfer, and take the invalidation's completion for the proof. That came from manuals, and it was wrong for the first real device that we tried.

No card was at hand. Everything here ran on Soft-RoCE, in Debian's Linux 6.12.124 with rdma-core 44, under QEMU 7.2 without KVM, on a busy machine. Times are an emulator's.

## Which operation is a proof

A throwaway program fenced in the middle of a 2 MiB write, and compared the pool at the "proof" with the pool later. Its guest had four processors on two cores, so that it stalled at odd moments.

| Fence | Trials with late bytes, of 1,000 | Median, µs |
|---|---|---|
| none | 1,000 | |
| invalidate a memory window, and take its completion | **26**, and 25 in another run | 363 |
| free the window | **2**, and 5 | 52 |
| move the queue pair to the error state | **4**, and 5 | 67 |
| **that, and take the flush of a posted receive** | 0, and 0 | 245 |
| deregister the region | 0, and 0 | 102 |
| reset the queue pair | 0 | 306 |
| destroy the queue pair | 0 | 1,863 |
| kill and reap the process | 0, but see below | 6,731 |

Each leak was at most one packet. Soft-RoCE checks a key, lets go of the window, and then copies, which is the race that `Permit` closes in our own NIC.

Windows lost for more reasons. A key from 256 uses ago was accepted. A write to page 9 went through page 3's window. A refused write broke its queue pair with every innocent write on it, and twice
in 2,000 trials it flushed the very invalidation that had caused it. A reset lets a sender's retry land if the packet numbers match, and destroying a queue pair that had been reset in mid-write hung.

**So each ticket gets a queue pair, and the flush is the proof.** It has no innocent victims, no key that wraps, and works with either reach. To the NIC's table a lane is one more permit, so the rule for `Closed` did not change.

Two things differ from that program.

- It took the flush of a receive that was posted *before* the fence. A sender can use those up, and then nothing is flushed. So the NIC posts one afterwards, as `ib_drain_rq` does. Soft-RoCE's library rings no doorbell for a
  receive, so the NIC then sets the error state a second time.
- **Reaping the NIC is no proof**, although 1,000 trials had said that it was. The kernel destroys queue pairs at the last close of the device's file, and a reader of `/proc/PID/stat` holds the mappings that hold that file.
  We found that by reasoning, and have not seen it happen by chance. When the probe kept the file for 20 ms past the exit, bytes landed after **7 of 8** kills. The worker now also waits for the kernel to destroy the NIC's
  completion channel, and since then none has, in 40 kills a run. A timer would have been the very mistake that Baton exists to avoid.

## Confining a sender

| To cover 100 scattered pages | Open and close, µs | |
|---|---|---|
| one region over the pool | nothing for each ticket | Does not confine. Kept as `--rdma-reach pool` |
| a window for each page | 927 | Does not confine on Soft-RoCE |
| **a region for each run of pages, in a protection domain of the lane's own** | 4,084 for the regions | Confines, even against a sender that knows another ticket's key |
| one region over a second, gathered mapping | 9,808 | Pages would have to be aligned, which their 16-byte seal prevents |
| a lasting region for each page | not built | A sender would keep the key of every page that it had ever written |

Those are the throwaway's figures. Through the real sender and NIC, with medians of 11 tickets and the two reaches in turns:

| A ticket of | Whole, `ticket`, ms | Whole, `pool` | Opening, `ticket` | Opening, `pool` |
|---|---|---|---|---|
| 100 pages of 64 KiB | 160.3; 120.4; 131.1 | 140.5; 113.1; 132.2 | 16.7; 15.3; 15.5 | 11.2; 9.7; 9.7 |
| 30 of 1 MiB | 404.3; 340.9; 363.3 | 374.8; 331.9; 381.6 | 16.1; 12.9; 14.4 | 9.5; 8.0; 9.8 |
| 6 of 5 MiB | 337.2; 329.1; 427.5 | 330.4; 318.3; 432.5 | 13.3; 12.3; 17.4 | 9.6; 8.2; 12.9 |

Confining adds 4 to 7 ms to opening a lane: about 1.5% of a transfer at real page sizes, and 4% at 64 KiB. Whole transfers differ by less than they do from run to run. A lane opens while prefill computes.
**So `ticket` is the default.** On a card the writes are hundreds of times quicker and registering is not, so the proportion will be worse, by an amount that we cannot measure. That is why `pool` stays, and why the probe times both.

At first a lane opened only when all of its ticket was registered. A sender gives up after 600 ms without progress, and 10,000 scattered pages took 2 s, so a long prompt could have failed every time.
The NIC now registers 16 MiB at a time, first positions first, and a cancel waits for none of it. With that, whole transfers were slower with `ticket` than with `pool` by 13, 6 and 8% at 64 KiB, by 11, 1 and 4% at 1 MiB, and by 2, 1 and 14% at 5 MiB.
The machine was twice as slow in the third run of each.

With `pool`, a dead lane's number could go to a new lane while its sender still writes to it, with a key that is still good. So the NIC keeps a queue pair until its sender says `Gone`. The first design let those pile up
if that never came. Now the NIC waits 5 s, moves new lanes to a new domain, and destroys it.

## The binding

| | |
|---|---|
| `rdma-mummy-sys`, and `sideway` on top of it | Loads the library at run time, but needs cmake and libclang to build |
| `ibverbs`, `rdma-sys` | Need those or rdma-core's headers, and link to the library, so the binary would not start without it |
| A Cargo feature | Two binaries, and two wheels |
| **20 functions and 15 structs, declared by hand and loaded with `libloading`** | Needs nothing. A test has a C compiler check each offset and constant against Debian's headers. The functions' types are not checked |

## The sender

We had planned a second sender. Instead the TCP one's queue takes a lane for a connection that carries one transfer, so deadlines, pacing, stalls and measured rates are written once.
The price is one batch of up to 4 MiB under way on each lane, with a wake-up between batches. There are no spare queue pairs either. Both may matter on a card, and neither can be tuned without one.

The NIC fences as soon as it has the last count, which can swallow the acknowledgement of that write. So `Closed` says whether the ticket was complete.

A worker is healthy only once another has reached its NIC. Over RDMA a TCP dial would prove little, so the dial became an empty write, on a lane that reaches no page.

## A race that shows on a busy machine

With the flush skipped, the throwaway leaked in 4 trials of 1,000, and only while the host starved its guest. A test cannot rest on that. So a guest has one processor and `preempt=full`, and a timer interrupts Soft-RoCE
at a random point of its work. The probe and its NIC then run to the "proof" before the device runs again.

| The probe's priority | Leaks in 600 trials without the flush | |
|---|---|---|
| ordinary | 14 | |
| real-time | 31 | With the flush it had not ended after three minutes. We believe that Soft-RoCE's destroy spins on a thread that it has starved |
| **`nice` -20** | 26 | Later runs had 8 to 17 in 400, and 13 on a quarter of a core |

The sabotage is a flag of the probe and not a build, so that users can see whether the race shows on their card. No worker can set it.

**The fleet's tests passed with no fence at all.** A sender that runs obeys a cancel, its queue pair is destroyed a moment later, and one link keeps its old writes ahead of its new ones. So one more test
holds RoCE's packets in the sender's kernel, freezes the sender, lets another prefill reuse the pages, and then lets the packets go. Without the fence, that broke two seals in its one run.

With each guest on a quarter of a core, a new NIC took longer to start than the 450 ms that the watchdog allows, it seems, and 98 were replaced in one part of the test. The test passed, but two of its parts took 238 and 252 s.
Each replacement now gets twice as long for its first answer, over TCP too, and they took 54 and 39 s.

Our first cut of the link was a blackhole route. It passed, and had cut only TCP: Soft-RoCE names its interface, and the kernel then ignores a failed lookup. Packets now go to a hardware address that nobody has.

## Changes to tests

`Terms` became CBOR behind a length, so the audit's forging sender reads that length. No test was removed or loosened.
