# A slow open missed its cancel

**Found by** seeds 7700400435 and 7700708864 of the simulator, at b867a9ef. It had been a known issue with no test.

**How it showed.** A request with no token ended with `unavailable`, 216 and 220 ms after a cancel that got 200.

**The cause.** Until its open is committed, a request is no holder, and hears of a cancel only by asking. It must be refused in time if it gets no answer. Three things put that refusal off:

| | |
|---|---|
| The table was in reach, but the question was lost | Its first lease came just as its 120 ms ended. The links then broke with its lookups on them, and a broken link counts as in reach for 75 ms |
| The wait began again | Another body had the same ID at that gateway. When that one's client left, the ID was opened anew for the one that was waiting |
| It asked too seldom | By reading: 100 ms between lookups, and 120 ms to notice a silence, are over 200 |

**The fix.** Once a link has broken, an open waits at most 120 ms from its last lookup that was answered. Its wait outlasts the client that began it. It asks every 60 ms.

**Not chosen.** To demand an answer within 120 ms always would be simpler. But a gateway that is short of CPU, or far from its table, would then refuse requests that it serves today, though no lookup can have been lost.

**The cost.** While the table is slow, two thirds more lookups. They write nothing.

**The tests.** `a_request_whose_lookups_are_lost_with_their_links_ends_in_time_for_a_cancel`, `an_open_waits_no_longer_because_its_first_client_has_gone`, and `so_does_one_whose_gateway_is_cut_off_just_before_its_next_lookup`.
