# Flipped bits refuse about as many requests as their test allows

**Found by** the two `flipped_bits_*` tests, which failed on a busy machine with 14 and 15 requests `unavailable`, where 11 of 1,102 are allowed.

**Wrong guess.** Three runs of each build looked like a regression. More did not:

    baton chaos bit-flips --roles=fixed --untimed --seed=1 --duration=8s --gateways=3 --prefill=2 --decode=3

| Build | `unavailable`, in each run |
|---|---|
| b867a9ef | 2, 1, 3, 3, 11, 3, 10, 11, 7, 10, 6 |
| 67b5b7c5 | 9, 7, 7, 2, 11, 1, 3, 1, 9, 3, 9, 3 |

**Not traced, and not mended.** The tests are unchanged, so they can fail CI. No token was wrong.
