# Batch work slowed streams, which then left no time for bursts

**Found by** the simulator, and [left unmended](../batch-work.md#what-each-later-change-gained) with no known cause.

**How it showed.** Of 16,029 requests of Azure's code trace, 5 were refused with no batch work, and 107 beside it. B3 allows none for that reason.

    baton sim --trace azure-code.jsonl --rate 330 --duration 90 --warmup 40 --seed 6101 --batch peak:150

**Cause.** We took away one of batch work's freedoms at a time. With no say in roles, 107 were still refused, and with no prompts at busy prefill workers, 120. With no place in the steps of interactive streams, 24 were.
Full steps take those streams from 32 ms a token to 46, so more of them run at once. A worker can take its time back from batch streams, but not from those.

**Fix.** Once interactive prompts have queued for 0.3 s on a worker, or it has had no time for one, batch streams beside interactive ones get only a 32nd of the spare time there, for 20 s.
At first they got none, and seed 1006000000057 then had one wait for 10 s with no cause.

| When batch streams sit out | Refused, with seeds 6101 to 6103 | Batch tokens a second | … beside `peak` at load 1 |
|---|---|---|---|
| Never, as before | 107; 121; 120 | 7,200 | 25,652 |
| While interactive streams fill 35 ms of a step | 177 | 6,200 | 14,888 |
| For 20 s after any interactive prompt | 13 | 900 | 26,198 |
| For 9 s after a queue of 0.3 s | 77; 82; 82 | 3,900 to 4,400 | 25,652 |
| For 20 s after one | 3; 10; 22 | 480 to 930 | 25,652 |
| **… but for a 32nd of the time** | 106; 11; 33 | 990 to 1,800 | 25,652 |

With seeds 6104 to 6106 the last row had 11, 11 and 4 refused. We did not trace why 6101 gained nothing.

**Cost.** Beside bursty traffic that is near a fleet's limit, batch work gets about a tenth of what it did.

**Still open.** A batch prompt of under 1.3 s keeps its deadline, and a pass is not interrupted. With fixed roles, the same trace had 13 refusals alone and 30 beside batch work.
And the first burst after a calm finds the streams already slowed: in `batch_streams_get_none_of_a_burst_of_prompts_refused`, which is expected to fail, 11 requests are refused beside batch work and none without.
Only keeping batch streams out of interactive steps at all times would end that, and they would then get nothing from a worker that has one interactive stream.

**Test.** `batch_streams_slow_no_others_for_a_while_after_prompts_have_queued_on_their_worker`.
