# Waits that other promises limit

Independent checks of recovery and backups found these four. They were looked at again, and stay open. No change was built for them.

**A holder and the table are lost together** (`a_sampled_answer_outlives_the_loss_of_its_holder_and_the_table_together`). Take two runs. In one, the holder's gateway gets a resume, cannot reach the owner or its decode, goes on from the backup, and dies with the table. In the other it only dies with the table.
The owner and its decode get the same messages in both. So an owner that goes on in the second gives two endings in the first. Only a third party could tell them apart, such as the decode that the rival used, and the owner would need a denial from every worker.

**A minute with no worker** (`a_stream_outlasts_over_a_minute_with_no_worker`). A gateway cannot tell whether the workers are down, or only out of its own reach. In that case its client must be told, so that it can resume elsewhere. Any limit fails a longer outage, and the manual promises this one where a version's workers are silent. The error can be resumed.

**A resume that finds no room** (`the_resume_of_a_paused_stream_waits_for_room_as_that_stream_did`). P5 says that a retry has a token or an error within 5 s. With no room there is no token, so the test and P5 cannot both hold. It could get its 200 and pings, as one that is generated again does, but that is itself a known breach of P5.

**200 ms for a silent holder** (`a_sampled_stream_waits_at_most_200_ms_for_a_silent_holder`). The silence, a second holder's silence and a swap would all have to fit. A holder would be given up after about 100 ms, which a busy one can take. Each time all its logs would be copied, or go without a backup. We kept the backups.
