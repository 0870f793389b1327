# A guest's kernel crashed in the races

`cargo xtask test-rdma` failed once at 843c8ccc. While the probe killed NICs in mid-write, the guest's Linux 6.12.124 read a null pointer, at offset 0x160, in a worker thread. A later `rxe_destroy_qp` waited out its 50 s, and the guest stopped answering. No byte had landed where it should not.

**The cause is not proved.** The report kept only the kernel's last 80 lines, and so lost the trace. The faulting bytes fit a Soft-RoCE task that reads its queue pair after that has been freed.
Linux mended such a race between a queue pair's timers and its destruction in 87bf64692143. We have not checked whether this kernel has that, or whether it is the same one.

**Was it our change to RDMA?** The same probe then ran 22 times on that commit and 24 times on 35dcbc4f, in sixteen guests side by side, and none crashed. That is too few to tell them apart.

No check or limit changed, and nothing is tried again. The report now keeps 200 lines.

## A second crash, with its trace

It came at 91e552ee, in the same probe, while QEMU ran at the lowest priority on a busy machine. `rxe_rcv` looked up a queue pair for a packet on the loopback path. `rxe_pool_get_index` found its count of references saturated, and returned a wild pointer.
So Soft-RoCE used a queue pair that had been freed, and whose memory had been used again. The likely cause is that the host took one virtual CPU away within that look-up, while the other destroyed the pair. That was not proved, and it is not known whether the first crash was the same.

One virtual CPU would close that race, but would weaken the races that the probe is for. So nothing changed: run it on an idle machine.
