# An ID that names its gateway

**The problem.** An independent check froze two of four gateways, as the loss of a zone would. The other two refused 54% of requests. Each ID waits for two of its
[three homes](one-owner-for-each-id.md), and half of all IDs had two that were silent. Round 1 had served them all. We had listed this as a limit, but most clients bring no ID, and
they were paying for a promise about IDs that clients choose.

**Why a claim waits at all.** So that a cancel meets it, so that an earlier cancel stops it, and so that another body is a conflict. An ID that was made up a moment ago has no
earlier cancel and no other body. Only the first reason is left, and it can be met by sending the cancel to the right place.

| Option | |
|---|---|
| Grant such a claim at once, and change nothing else | Two homes that have not heard of it answer for its gateway, and the cancel's 200 is false. The model finds that in eight moves |
| Make up only IDs whose homes are in reach | No help when most gateways are silent, and the homes can go silent just after |
| Send every cancel to every gateway | Round 1: one silent gateway makes every cancel a 503 |
| **The ID names its gateway, and a cancel must hear from that one** | Built |

## How

The ID is `req-`, 32 bits of the gateway's id, and 64 random bits. Those 12 bytes are the request's name, which the answer's `id` spells too. The key keeps the
name's first four bytes, so any gateway can tell from the key whom it names. There is no flag: a client's own ID is hashed, and names a gateway by chance once in four billion.

- **A cancel** takes no home's word for the gateway that the ID names. That one must answer, refuse a dial or have said goodbye.
- **A claim** there needs no quorum, if this process made the ID up or has served it before. After a restart, or at any other gateway, a retry is an ordinary claim.
- The claim still goes to its homes, and waits up to 160 ms for those whose links are up. That wait runs beside the prefill. It keeps `conflict` exact in a healthy fleet.
- `/health` no longer asks for a quorum. Otherwise a load balancer would take the survivors away.

**What we nearly missed.** A gateway that is off the list and silent for a minute is forgotten. That had been safe because a gateway in a minority took no new requests. Now it
does, for as long as it has workers. So the others keep the ids of the last 1,024 that they forgot for silence alone, and a cancel that names one gets 503. Without that, 10 of 10
cancels in `cargo test -p baton-sim its_id_names` got a false 200.

## Results

| | Before | After |
|---|---|---|
| two of four gateways frozen: requests with no ID that were served, of 200 | 46% | all |
| three of four (`cargo test --test end_to_end every_other_gateway_is_frozen`) | | all, and their retries at the same gateway |

The model check has such IDs in six fleets with one fault, and in two with a retry. It also requires that one is granted while no home has heard of it. Two more fleets, one of five gateways (4.3 million
states), were run once. In a throwaway build every simulated request that shares its ID with no other had one made up: 20,000 seeds, and none failed.

## What it costs

- A cancel of such an ID gets 503 while its gateway is silent, even if the request has ended or has moved. It still ends the stream wherever it is heard. If the machine vanishes for good, that lasts.
- While a gateway is cut off, the others do not know the IDs that it makes up. Another body under one of them would be served there, and not get `conflict`.
- A gateway that is cut off stays behind its load balancer, and refuses the requests that do bring an ID.
- It leans harder on [the second assumption](one-owner-for-each-id.md#what-is-assumed): a canceller that has never heard of the gateway, from the list, a worker or a home, answers 200.
