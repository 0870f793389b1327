# Waits that other promises limit

**Found by** independent checks of recovery and backups. Each showed as a sampled answer that paused, was refused or failed beside a fault, as its test does. Each entry has its cause, and what a fix would cost. They were looked at twice more, and stay open.

**A holder and the table are lost together** (`a_sampled_answer_outlives_the_loss_of_its_holder_and_the_table_together`). Take two runs. In one, the holder's gateway gets a resume, cannot reach the owner or its decode, goes on from the backup, and dies with the table. In the other it only dies with the table.
The owner and its decode get the same messages in both. So an owner that goes on in the second gives two endings in the first. Only a third party could tell them apart, such as the decode that the rival used, and the owner would need a denial from every worker.

**A minute with no worker** (`a_stream_outlasts_over_a_minute_with_no_worker`). A gateway cannot tell whether the workers are down, or only out of its own reach. In that case its client must be told, so that it can resume elsewhere. Any limit fails a longer outage, and the manual promises this one where a version's workers are silent. The error can be resumed. Where the workers are known to be down, [it now waits longer](a-stream-gave-up-on-a-restart.md).

**A resume that finds no room** (`the_resume_of_a_paused_stream_waits_for_room_as_that_stream_did`). P5 says that a retry has a token or an error within 5 s. With no room there is no token, so the test and P5 cannot both hold. It could get its 200 and pings, as one that is generated again does, but that is itself a known breach of P5.

**200 ms for a silent holder** (`a_sampled_stream_waits_at_most_200_ms_for_a_silent_holder`). The silence, a second holder's silence and a swap would all have to fit. A holder would be given up after about 100 ms, which a busy one can take. Each time all its logs would be copied, or go without a backup. We kept the backups.

**An answer with no backup** (`a_sampled_answer_with_no_backup_outlives_its_gateway_and_its_decode`). In that test no other zone is in reach, R7 says that the request is served, and the whole zone is then lost. No copy can be left.
A holder in the same zone, or a backup for every stream, would outlive the loss of just those two processes. But every stream would then pause when it reaches neither its holder nor the table, and be lost with both, as above. Today only a third of the streams in three zones run that risk, and none in one zone.

**A refused duplicate** (`an_answer_that_is_lost_beside_a_refused_duplicate_is_not_called_superseded`). In one run the duplicate's gateway hears that it has won, delivers and dies. In the other it never hears, refuses its client and dies.
The first gateway and the table get the same messages in both, so the first connection gets the same error. The API calls for `superseded` in the first run. Either way the answer is lost, so only the word is wrong.

**A table that goes during a swap** (`a_stream_outlives_a_table_that_goes_during_its_swap`). The table names either the old stream or the new one, and each decode has tokens that the other lacks. To deliver one, the gateway would need the other decode's word that nobody has taken its log, and that nobody ever will.
No call makes a decode destroy a log, and the backups would need the same. That is a new step in the takeover, with its own exhaustive search. It was not built. The answer is not lost, and can be resumed once the table is back.
