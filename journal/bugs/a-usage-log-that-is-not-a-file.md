# A usage log on standard output or a pipe lost lines

**Found by** an independent check of the usage log.

**How it showed.** With `baton up --usage-log /dev/stdout`, each first token ended its gateway. Two gateways on a slow pipe cut into each other's lines. A limit on the size of files cut a stream. On a full disk an `end` was logged twice.

**The cause.** A supervised gateway's standard output is its pipe for announcements. A pipe keeps only 4,096 bytes together. SIGXFSZ ends a process. A line that lacked only its line feed was written again after another gateway had ended it, which is the one cause found for the doubled `end`.

**The fix.** `baton up` gives its gateways the path of its own stream, which is made to append, and greets on standard error. Moving the announcements would have broken other supervisors. A pipe gets whole lines of at most 4,096 bytes at a time, and is opened only for writing, so that the loss of its reader is an error. SIGXFSZ is handled, and a line that can be read is not written again.

**The test.** `a_log_on_standard_output_has_every_line_and_nothing_else`, `a_pipe_gets_writes_that_it_keeps_together_and_none_once_its_reader_has_gone`, `a_limit_on_the_size_of_files_cuts_no_stream_and_loses_no_line` and `a_line_that_lacks_only_its_line_feed_is_not_written_twice`.

**The cost.** More writes to a pipe. After a failed sync, lines are still written again on purpose, which changes no sum.
