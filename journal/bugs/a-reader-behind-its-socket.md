# A reader that is a minute behind its socket

**How it shows.** With `--keep-answers 1m`, a client reads its first event, waits 64 s, hangs up and resumes. It gets `expired`.

**The cause.** The whole answer fitted in the sockets' buffers. So the gateway closed the ID once it had written the last byte, and the minute began then.

**It is open.** The gateway could wait until its bytes are acknowledged, but cannot see what waits in the client's own buffer, or in a proxy's. To hold an ID until TCP closes would hold it for as long as a pool keeps the connection.
The default keeps an answer for 30 minutes while there is room.

**The test.** `a_reader_that_is_a_minute_behind_its_socket_can_resume`.
