# An answer forgot how it began

**Found by** an independent check of the usage log, and a review of the design.

**How it showed.** Four ways.
- A resume that was refused for a minute was billed its prompt again.
- A forgotten ID that was used afresh was billed as a replay, if a refused retry had kept its log at the gateway.
- One token under a batch key bought the rest, decoded as interactive, at the batch price.
- An answer that the table never heard of was generated again by other weights, and its resume got `conflict`.

**The cause.** Only the table's owner had an answer's name and engine, and each connection brought its own class.

**The fix.** The owner has the class too, and a retry takes it. Event ids have the name, the cached tokens, the class and 12 bits of the engine, under a keyed signature of 48 bits that covers the ID and the body. A cached log is dropped when the table has no owner and nobody resumes.

0e5492c2 reads only an id with three more numbers, or none, so no field could be added. Those three are reused: see `signer.rs`. An answer that the table never heard of needs them for its stream, so a stream's name has the engine's tag and a signature of 8 bits in place of its slot. A wrong guess at that is billed as a new answer.

Renewing the ID at each refusal was not enough, since a silent or lost table renews nothing. Billing each token in its connection's class would have changed the sums of earlier logs. The id's old check is no signature: its hash can be inverted.

**The test.** `a_forgotten_id_gets_a_new_name_though_its_gateway_still_has_the_log`, `a_resume_keeps_its_answers_name_and_class_however_late_it_comes` and `a_beginning_cannot_be_edited_or_moved_to_another_request`.

**The cost.** About 35 bytes in each event, and three keyed hashes for a request. An id that 0e5492c2 made without the table has no signature, so that answer gets a new name if its log is lost too. An id that was made without the table has no class.

**A wrong step.** The first version compared whole ids after it had taken the signed part out of one, and so refused every resume. The script for the double bill still passed, since a refused resume is not billed.

**The fourth way** was mended later. The tag was looked up once, among the workers that the gateway had met, and one that has just restarted has met none. Now no attempt begins until a worker with that tag is known. If there is none, the resume gets `unavailable`. The test is `an_answer_that_the_table_never_heard_of_is_generated_again_by_its_own_version`.

A made-up ID that the table never heard of still cannot be retried from its start at another gateway. That retry has no event id, and the ID is made before its body is read. So nobody within reach can tell its body from another, or knows its sample.
