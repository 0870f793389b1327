# A reader that is a minute behind its socket

**How it shows.** With `--keep-answers 1m`, a client reads its first event, waits 64 s, hangs up and resumes. It gets `expired`.

**The cause.** The whole answer fitted in the sockets' buffers. So the gateway closed the ID once it had written the last byte, and the minute began then.

**It is open.** The gateway could wait until its bytes are acknowledged, but cannot see what waits in the client's own buffer, or in a proxy's. To hold an ID until TCP closes would hold it for as long as a pool keeps the connection.
The default keeps an answer for 30 minutes while there is room.

**No fix is complete.** This is what `ss` showed of a gateway's end of an HTTP/1.1 connection on loopback, a second after one client had read all of a stream, and another had read 100 bytes.

| Tokens | Unsent or unacknowledged, all / 100 bytes | The client's window, all / 100 bytes | Unread at the second client |
|---|---|---|---|
| 50 | 0 / 0 | 72,704 / 72,704 | 963 |
| 4,096 | 0 / 0 | 75,776 / 75,776 | 33,300 |
| 16,000 | 0 / 18,380 | 93,184 / 0 | 110,070 |

For any usual answer the two look the same. So an answer could be kept for a reader however far behind only if every answer were kept without limit, and the table's room is bounded. These were weighed, and not built:

| | What it would leave |
|---|---|
| Begin the minute once the last byte is acknowledged | The first two rows. The kernel already gives up on a client that takes nothing for 60 s |
| Keep an answer for another minute when its HTTP/1.1 connection ends with no later request | HTTP/2 and every proxy, whose connections go on with other requests. It would pass this test, since an idle connection is closed after 60 s |
| Keep every answer for two minutes | A reader that is two minutes behind. A full table would refuse new requests at about half the rate of answers |

**The test.** `a_reader_that_is_a_minute_behind_its_socket_can_resume`.
