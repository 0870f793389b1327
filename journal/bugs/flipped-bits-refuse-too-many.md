# Flipped bits refuse about as many requests as their test allows

**Found by** the two `flipped_bits_*` tests, which failed on a busy machine with 14 and 15 requests `unavailable`, where 11 of 1,102 are allowed.

**Wrong guess.** Three runs of each build looked like a regression. More did not:

    baton chaos bit-flips --roles=fixed --untimed --seed=1 --duration=8s --gateways=3 --prefill=2 --decode=3

| Build | `unavailable`, in each run |
|---|---|
| b867a9ef | 2, 1, 3, 3, 11, 3, 10, 11, 7, 10, 6 |
| 67b5b7c5 | 9, 7, 7, 2, 11, 1, 3, 1, 9, 3, 9, 3 |

A second wrong guess was that [late heartbeats](a-link-that-breaks-refuses-at-once.md) refused them.

**The cause.** A build that logged each refusal had 16 in four runs. In every one, all three links to the replicas had broken within the last 8 ms, and were being dialled again.
A broken link counts as in reach for 75 ms, but [not if it was flapping](links-that-flap-put-off-a-refusal.md): if it had replaced another, and had answered no second heartbeat.
That heartbeat comes after 250 ms, so a link that had carried commits for 200 ms was still flapping. An instant with no link refused every request that had no token yet.

**The fix** deletes the rule for flapping links. It was there so that an open that is lost with its link is refused in time for a cancel that it cannot hear of.
A later rule gives that to every open, whatever its links do: `may_wait` refuses one that has heard nothing for 120 ms, if a link has broken meanwhile. Six runs then refused no request.

**The tests.** `links_that_break_again_between_two_heartbeats_leave_the_table_in_reach` failed before. The two `flipped_bits_*` tests are unchanged.
`links_that_break_as_soon_as_they_are_made_do_not_keep_the_table_in_reach` demanded the deleted rule. `…_put_off_no_refusal` replaces it, and demands the refusal itself, within 150 ms, at five rates of flapping. It fails if `may_wait`'s rule is taken out.
