# Restarts, drains and a lost etcd, under load

These runs are from round 1, and were not repeated. A gateway's drain then had no delay, and a limit of 30 s.

3 gateways, 4 prefill and 16 decode nodes on etcd, under the peak mix at load 0.7. Every token is checked.

```sh
cargo xtask install
BATON_FULL_LENGTH=1 cargo test --test end_to_end fleet_under_load -- --nocapture
```

It was run twice, at fbc6beb and then at e72121f, and each cell has both. All four fleets ran at once, on
a 32-core machine that was busy with other work (load average about 27, and then up to 37).

| | Requests | Failed, busy or wrong | Good | Longest gap | Slowest cancel |
|---|---|---|---|---|---|
| etcd down for 60 s, and later restarted empty | 35,867; 35,673 | 0; 0 | 100%; 99.87% | 80; 328 ms | 115; **1,865 ms** |
| every worker restarted in turn | 20,290; 20,618 | 0; 0 | 100%; 99.92% | 348; 320 ms | 116; **1,436 ms** |
| every gateway restarted in turn, clients retrying | 28,954; 28,952 | 0; 0 | 99.93%; 99.43% | 90; 446 ms | 126; **1,825 ms** |
| a decode machine added, and then drained | 8,052; 8,069 | 0; 0 | 100%; 84.82% | 202; 618 ms | 52; **5,317 ms** |

- **The second run failed**: 5% to 23% of cancels and deadlines took over 200 ms. The likely cause is that
  fleets and clients were short of processor time, since all four failed alike and 30 s of the same load
  on the same build, alone and with no operation, had none over 21 ms. That is not proven.
- **A third run passed**, at 27026ae, on a virtual machine of 32 cores that ran nothing else. Of 92,913
  requests none failed, was busy or was wrong. In the table's order, 100%, 100%, 99.96% and 100% were good,
  the longest gaps were 131, 159, 76 and 80 ms, and the slowest cancels 121, 127, 119 and 121 ms.
- After etcd came back empty, all 23 nodes had registered again in 6.1 and 5.7 s.
- The new machine had nine tenths of the others' streams 0.6 and 0.7 s after it was started.
- From SIGTERM to being back at work took prefill 0.4 to 0.9 s and decode 1.0 to 1.2 s. A gateway took its
  whole 30 s, because some answers are longer than that.

What 2,600 members cost etcd is in the [journal](membership.md).
