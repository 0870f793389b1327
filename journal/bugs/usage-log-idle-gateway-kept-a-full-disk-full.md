# Usage log: an idle gateway kept a removed file open, so its disk stayed full ("No space left")

**Found by** an independent check of the operator's tools, on real processes.

**How it showed.** Two gateways shared a log that had filled its disk. The operator moved it to another disk, and no room was freed, so the busy gateway went on refusing requests.

**The cause.** A gateway looked for a rotation only when it had a line to write. The idle one kept the removed file open.

**The fix.** Each round of the log's thread opens the path again if its file has been removed. A file that was only renamed is left alone, so that an idle gateway does not race logrotate to create the next.

**Its cost.** One `fstat` in 50 ms.

**The test.** `a_log_with_no_line_to_write_closes_a_file_that_has_been_removed`.
