# An upgrade lost the last copy of a sampled answer

**Found by** an independent check of the upgrade from 0e5492c2.

**How it showed.** Clients hung up, their gateway and their decode were upgraded in turn, and all six resumes failed within their minute.

**The cause.** The later of the two stays only if both have this release. A new gateway left its logs to a decode that could not be told to stay, and an old gateway tells no decode.

**The fix.** A gateway keeps the logs of an old decode itself. A reservation says that its gateway hands logs over, and a decode that has had one without that stays for 65 s after its last answer.
Nothing can mend two old nodes, so the changelog has an order of steps.

**The test.** `an_answer_outlives_the_drains_of_its_gateway_and_its_decode_in_any_order`, now with either node old.

**The cost.** In a fleet of both releases with a real engine, most drains take a minute longer.
