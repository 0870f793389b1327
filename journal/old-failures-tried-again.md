# Old failures, tried again

Earlier entries admit failures that nobody had traced. Each was tried again at e2d4b4a, on four cores of a busy machine.

| Failure | What ran | Result |
|---|---|---|
| [On four machines](the-fourth-audit.md#on-four-machines), P2 broke 165 times and P5 255, and the record was lost | The same load and seed in a network namespace, where nftables cut one gateway of three off for 11 s, from its clients too | **Reproduced, and not a bug.** P2 broke 170 times and P5 90, and each miss had gone to that gateway. The promises bind a client that can reach it |
| Two fleets [failed](the-second-audit.md) [to start](the-fourth-audit.md#the-last-pass) | The audit's way to pick a port, 5,000 times, with 30 other ports bound before its use | **The likely cause, mended.** The port had been taken 23 times. Each now has a loopback address of its own, and none was. The audit also keeps those processes' logs |
| [Over 1% `unavailable`](tests-on-four-cores.md) with flipped bits | The short `bit-flips`, six fleets at once | **Reproduced, and not a bug.** 12 of 15 runs were over 1%, and alone it had none. A link lasts about 200 ms there, and a starved gateway cannot dial again as fast, so it is cut off and refuses clients' own IDs. Three runs of 1073c16 failed alike |
