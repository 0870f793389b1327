# Details of RDMA

The corner cases, reasons and measurements that [docs/rdma.md](../docs/rdma.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

With `--transport rdma`, prefill's device writes pages straight into decode's pool, and no processor of decode's handles a write.

- **No RDMA card has run this.** It has run on Soft-RoCE, on Linux 6.12 under QEMU. [Test your card](../docs/rdma.md) before you trust it.
- **These pages are not encrypted.** Whoever can see the network can read and forge them. Calls and tickets still go over encrypted TCP.

`baton prefill` and `baton decode` take the same flags. Give them to every worker: two with different transports are never paired, and their `/health` says why.
[safety.md](../docs/safety.md) says why a late write cannot land.

## What it needs

- A device with reliable connections: InfiniBand or RoCE, and not EFA or iWARP.
- Linux 5.6 or later. An older kernel may never say that a dead NIC's queue pairs are gone. Its worker then exits after 30 s, and must be started again.
- rdma-core 32 or later, which on Debian is `libibverbs1` and `ibverbs-providers`. It is loaded only when asked for, and not needed to build.
- `ulimit -l unlimited`. A worker locks its whole pool in memory as it starts, and its NIC locks pages again as it receives them. A container needs `/dev/infiniband` and `IPC_LOCK`.
- The NIC's TCP port, as with `tcp`. Lanes are agreed over it.

## Settings

| | Default | |
|---|---|---|
| `--rdma-device` | the only port that is up | `mlx5_0`, or with a port, `mlx5_0:1`. Needed if several are up |
| `--rdma-gid-index` | the port's routable address, with RoCE v2 and IPv4 preferred | Needed if several are equally good |
| `--rdma-reach` | `ticket` | What a sender can write while its ticket is open. With `pool` that is any page, and [senders are trusted](../docs/safety.md) |

A worker chooses its port and address as it starts, and its NICs keep to them. It follows that address to another index, and follows the port's MTU. If the address is taken away,
the worker uses another only if that is as good and in no doubt.

`--fence drain` is refused. Of `baton fault`'s faults only `delay-fences` works, since no write passes through the NIC's process. For the same reason,
`baton_stale_writes_refused_total` counts lanes that were refused, and not the late packets that a device drops.

With `ticket`, the NIC registers each run of neighbouring pages for that ticket alone, while prefill computes. It does so 16 MiB at a time, so a long prompt's first pages do not wait for its last. With `pool` it registers the pool once.
These are medians on Soft-RoCE, in an emulated guest with one processor, on a busy Xeon. They show the proportion there, and say nothing of a card, whose writes are far quicker:

| A ticket of | Whole, with `ticket`, ms | With `pool` | Until all of it may be written, with `ticket` | With `pool` |
|---|---|---|---|---|
| 100 pages of 64 KiB | 129; 99; 190 | 114; 93; 176 | 17; 14; 25 | 10; 9; 13 |
| 30 of 1 MiB | 402; 354; 693 | 363; 352; 669 | 16; 15; 37 | 9; 11; 18 |
| 6 of 5 MiB | 330; 351; 646 | 323; 347; 566 | 16; 19; 39 | 10; 12; 27 |

Each row is from `baton probe-rdma --trials 0 --pages N --page-bytes BYTES`, run three times. No two of its pages are neighbours, which is the worst case.

## With vLLM

A worker that starts its vLLM passes these flags on. With [the connector alone](../docs/vllm.md), put them in `kv_connector_extra_config`:

`rdma_gid_index` and `rdma_reach` go there too. All of an instance's ranks use that one device. The sidecars have run over Soft-RoCE with a stand-in for the connector, and not beside a real vLLM.

## Test your card

`baton probe-rdma` starts a real NIC process over a pool of its own, and exits with an error unless all of this holds, with each reach:

| It | And checks that |
|---|---|
| sends tickets of scattered pages, and times them | every byte arrives, and the pages between them are untouched |
| writes to another ticket's page, with its own key and with that ticket's | both are refused, unless the reach is `pool` |
| closes a ticket in mid-write, 1,000 times, and ignores the close | no byte lands after the proof, and a ticket that stays open is unharmed |
| stops a sender in mid-write, and reuses its page | none of the new bytes is sent |
| kills the NIC in mid-write | no byte lands once its worker would take it for gone |

`--without-flush` breaks the fence on purpose. If the probe then fails, it can see this race on your device. If it still passes, the card stops at once or the probe is too slow to catch it.

## When it does not work

| It says | Do |
|---|---|
| `no write reaches that NIC over RDMA`, and that worker's `/health` fails | TCP gets through and RDMA does not. Check both ends' `--rdma-device` and `--rdma-gid-index`, and the firewall for UDP port 4791 |
| `its RDMA port is down`, or `has lost its address`, in `/health` | Mend the link or the address. The worker then serves again by itself |
| `a lane broke` | Its transfer is tried again. If it keeps happening, compare the MTUs along the path |
| `the RDMA device has not connected or flushed a queue pair` | The NIC exits and is replaced. Its pages stay in quarantine until the kernel has destroyed its queue pairs |
| `its RDMA device has gone` | The card was reset or removed. The worker exits, and its streams move to others. Start it again once `rdma link` shows the port |

## How it is tested

```sh
cargo xtask test-rdma            # about five minutes; add a word, such as `races` or `paused`, to run only those
```

That unpacks QEMU, a kernel and rdma-core from Debian's packages into `target/guest`, and boots two guests ([`tools/rdma`](../tools/rdma/run.py)). It needs `apt-get` on x86-64, and neither root nor KVM.
On Debian 12, QEMU comes from the backports, since [7.2 crashes guests](qemu-corrupts-a-guests-flags.md). A failure prints both guests' logs and their kernels' warnings.

It runs the probe, which must pass, and must fail with `--without-flush`. Then `baton bench` checks every token between the guests, in pools of three prompts, while cancels race writes,
writes are held until their pages have been reused, either worker is paused for 10 s, the link is cut, prefill dies in mid-transfer, the NIC is killed, addresses and the MTU change, and decode reboots. After each, every page, queue pair and region must have come back. Last, pages of 8 MiB cross a link of 8 MB/s.
