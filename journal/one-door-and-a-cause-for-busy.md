# One door for retries, and a cause for busy

An independent check found that retries skipped admission, and that our own checks could not have seen it.

## Retries

A request that came with a log was given the priority of a stream that Baton is moving, which is never refused.
Now every request opens as new. That alone is not enough: its log went to the client at once, so busy would have
come after a 200. The log is now held back until workers have taken the request. The price is that a retry's
replay waits for a reservation and prefill's acceptance. A finished answer needs no worker, and is refused only
by a saturated gateway.

## Timing them

The checker timed only a request's first connection, because "a retry may take as long as the answer so far took".
That described the gateway, and not the promise. It now times them all. With `--seed 1`, once each, on a busy machine:

| `baton chaos` | First tokens over 5 s | Slowest | P5 |
|---|---|---|---|
| `retry-storm` | 4 of 7,525 | 9.4 s | held |
| `gateway-crash` | 404 of 5,417 | 29.2 s | **broken** |

The second is real: a dead gateway's log is lost, and the answer is made again while its client waits. Answering busy
meanwhile would pass the check and serve the client worse. The log has to outlive its gateway, and the scenario fails until it does.

## A cause for busy

The simulator could ask the workers whether they refused, but then a worker that refuses for nothing would pass, and
the judge would change with every scheduler. It adds up what the clients had open instead, and allows busy if that
could fill one machine, or if a fault was near. This is lenient: a gateway that ignored all its decode nodes but one would
pass. A gateway that refuses whenever another request is open passed 1,000 seeds before, and now fails 20 of the first 59, where
the search stops. The real one passes 30,000.

## Flipped bits

Adding them to the old seeds would have given those seeds more excuses, so they have seeds of their own, from
1,000,000,000. The first 10,000 passed, with 528,370 frames damaged, 14,669 bits flipped on page connections, and 4,685 seals
broken. The drain fence checks only a write's connection, so it lets a write with a damaged address land on a stranger's page. In those
worlds the simulated memory checks nothing, and the seals and the clients' own comparison are the test.

## Keyed hashes

Page origins, popularity counters, affinity, an ID's homes, the gateway's table of requests and event ids are all hashed from the
tenant. So keying that one hash with the cluster secret keys them all, at one more short hash for each request.
