# Logs with one copy left

**Found by** independent readings of the gateway.

| | An ended answer that is still being read | One model's flood |
|---|---|---|
| **How it showed** | Its decode left for good, and it was then lost with its gateway | It dropped another model's sampled logs from the retry cache |
| **The cause** | Only an open request could name another decode | The shared cache was trimmed to what the model of the last request had spare |
| **The fix** | Its reminders give the log to another decode, and tell the table. All copies of an ended log agree, so it keeps its version, and its backup stays good | It is trimmed to the most that any model has spare, as each tick already did |
| **The test** | `an_ended_answer_that_is_still_being_read_outlives_its_decode_and_then_its_gateway` | `one_models_flood_does_not_drop_anothers_last_log` |
| **The cost** | A copy and a command, also if the decode was only out of reach | None |
