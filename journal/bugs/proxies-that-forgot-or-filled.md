# Proxies that forgot which gateways were silent, or filled up

**Found by** independent checks of the shipped proxies.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| After each reload of HAProxy, requests went to a frozen or draining gateway: 46 of 583 failed | A new process takes every server to be up, and a silent one's check takes 2 s | Its first check has 50 ms, and connections wait 0.1 s for that. None of 1,578 failed | `a_new_haproxy_process_sends_no_request_to_a_frozen_gateway` |
| Four addresses' idle connections filled HAProxy, and cancels waited 10 s | The places that were kept for cancels could be held by sending nothing | Past 7,000, a connection has 0.1 s to send a head | `many_addresses_that_send_nothing_leave_haproxy_room_for_cancels` |
| [Behind nginx](nginx-forgets-who-is-silent.md), cancels waited 50 ms for each silent gateway | `max_fails` was off, since clients can cause failures | A cancel's check first tries a list that remembers, and then the one that does not | `nginx_remembers_which_gateways_are_silent` |

HAProxy's file of server states was not used: somebody must write it before each reload. In HTTP mode, no rule runs between a connection's arrival and its head, so the frontend now begins in TCP mode.

**The cost.** Requests wait up to 0.1 s at a reload. A gateway that takes over 50 ms for its first check gets no new request until its second.

**What stays.** A full HAProxy still refuses requests, since it cannot close the longest idle to make room. In nginx some request must find out whether a gateway is back.
With 8 of 9 mock gateways silent, 4 of 334 cancels were late, where 40 of 78 had been. With 4 of 12 it was 1 of 350, against 22 of 258. The check before a new request still remembers nothing.
