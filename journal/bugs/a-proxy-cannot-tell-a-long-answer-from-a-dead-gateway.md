# A proxy cannot tell a long answer from a dead gateway

**Found by** testers, and left open: behind nginx, and behind [an HAProxy that was reloaded](a-proxy-that-stops-looking.md), clients of a frozen or powerless gateway waited for up to four hours.

**The cause.** An answer that is not streamed is silent until it is whole, so both timeouts are long. Neither proxy checks health there.

**What was tried,** with nginx 1.22 and HAProxy 2.6, a timeout of 2 s, and a stand-in that took 5 s to answer 429:

| Idea | Result |
|---|---|
| `102 Processing` each second | Both timers restart. But nginx takes it for the final status, and passes the rest on as raw bytes. HAProxy passes each on, and Python's `http.client` returns 102 as the answer |
| `100 Continue` each second | The same, and Node's `fetch` fails with "bad response" |
| A status line that is sent a little at a time | Neither timer restarts, so both give 504 |
| A short timeout once the response is known to be a stream, which has pings | HAProxy 2.6 rejects `http-response set-timeout`. nginx has one timeout for the head and the body |
| TCP keepalives from nginx, with timers of 2 s, 1 s and 3 probes | A cut ends the request in 4.6 s. Without them it still waited when the client gave up. A frozen gateway's kernel would answer them |
| Resetting the proxy's sockets from outside it | Works for both proxies, whatever the answer |

Two more were not run. A short timeout chosen from the request needs `"stream"`, which may come at the end of 32 MiB that neither proxy holds, and OpenAI's SDK sends `Accept: application/json` for streams too. An early 200 with leading white space would hide a later failure's status.

**The fix,** in part. `deploy/nginx.conf` has keepalives, and `deploy/end-silent.sh` resets the connections to a gateway that is silent for 4 s.

**The test.** `the_script_ends_what_a_frozen_gateway_has_and_spares_an_answer_that_is_only_long`. The keepalives were run once, in a network namespace.

**What is left.** The script needs `CAP_NET_ADMIN`, and the keepalives need the kernel's timers set. So the configurations alone still have [the known issues](../../docs/known-issues.md).
With no proxy, a machine with no power can tell its clients nothing. HAProxy's own 4.5 s stay: clients with no key can delay a check by 1 s, and a false verdict cuts every stream of a gateway.

**The cost.** One more process beside the proxy, with that privilege.
