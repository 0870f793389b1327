# What the fixes after 0e5492c2 cost on the main job

    baton bench --seed 1 --load 1.0 --zones 3 --gateways 3 --prefill 3 --decode 6 --duration 40s

Both commits had the `quick` profile, and ran in turn on 32 quiet cores of an AMD EPYC. Every run was 100% good, with no wrong token.

| | 0e5492c2 | e3813be4 |
|---|---|---|
| CPU for a token, µs | 25.05, 28.21, 29.17 | 29.70, 27.48, 28.66 |
| First token at p99, ms | 142, 143, 141 | 141, 143, 137 |
| Gap at p99, ms | 34.0, 34.6, 34.8 | 34.0, 35.1, 36.6 |
| Memory for a stream, KiB | 94.2, 94.1, 94.4 | 95.7, 95.2, 95.0 |

The medians of CPU differ by 1.6%, which is within the noise. This is the fake model, whose tokens never wait for a backup, so it says nothing of [a sampled answer's cost](sampled-answer-backups.md).

A first try drew its own seeds, and allowed each run only 120 s. That cut off one old run and two new ones. The others took 26.86 and 31.82 µs before, and 30.11 after.

## With the fixes to roles, shares and cancels

The same, with `--duration 20s`. Every run was again 100% good, with no wrong token.

| | 0e5492c2 | 2f0a74d5 |
|---|---|---|
| CPU for a token, µs | 30.44, 28.70, 32.68 | 29.83, 32.05, 31.08 |
| First token at p99, ms | 136, 123, 135 | 125, 121, 130 |
| Slowest cancel, ms | 18.5, 15.3, 16.6 | 20.2, 20.6, 18.7 |
| Memory for a stream, KiB | 96.3, 96.2, 95.9 | 102.7, 102.6, 102.8 |

CPU is within the noise. The gateways take 6 KiB more for each stream, and which fix does that was not traced.

## With all the fixes

The same again. Every run was 100% good, with no wrong token.

| | 0e5492c2 | 5efb248f |
|---|---|---|
| CPU for a token, µs | 29.36, 28.57, 29.22 | 30.85, 29.01, 30.47 |
| First token at p99, ms | 120, 120, 114 | 122, 138, 124 |
| Slowest cancel, ms | 16.4, 20.3, 17.8 | 17.8, 17.1, 19.8 |
| Memory for a stream, KiB | 96.0, 96.1, 96.2 | 104.9, 105.0, 104.9 |

The median CPU is 4% higher, mostly at the gateways, and each new run is above the old one before it. A stream takes 9 KiB more there. Neither was traced to a fix.
