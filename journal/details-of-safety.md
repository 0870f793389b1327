# Details of safety

The corner cases, reasons and measurements that [docs/safety.md](../docs/safety.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

### What libfabric and NIXL were seen to do

Neither gave the proof that a fence needs. These were single trials over TCP, on a kernel with no soft RDMA, and **say nothing of hardware**.

| | The receiver | What happened |
|---|---|---|
| libfabric 1.17, on each of its three TCP providers | closed the memory region during a write of 256 MiB | `fi_close` returned, and over 260 MB landed afterwards |
| NIXL 1.6, on UCX over TCP | called `deregister_memory` | A write that began 1 s later landed whole |

So a port to either must not take a closed region for a closed ticket. It is also why [vLLM's connector](../docs/vllm.md) has a transport of its own,
and lets it write only to Baton's pool. That page shows a late *read* through NIXL giving one user another's password.
