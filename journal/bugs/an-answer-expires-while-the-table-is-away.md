# An answer expires while the table is away

**Found by** an independent check of sampled answers, which judged 17,516 calls under 195 faults. It is still open.

**How it showed.** A stream's connection broke while two of three replicas were down for 3 s, or paused for 70 s. Its gateway and its decode never failed. The client resumed every second at another gateway, and was at last told that the answer could not be continued. A retry from the start got another text.

**The cause.** A restored record has what is left of its minute, and a new table refuses IDs for a whole one. The logs expire likewise. Only a retry that finds an owner renews them.

**What a fix needs.** None has been tried. A record's minute, and its logs', must stand still while the table serves no IDs.

**The test** is `an_answer_outlives_an_outage_of_the_table_while_its_client_retries`, which is expected to fail.
