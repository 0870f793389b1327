# HTTP/2 answers hung when they shared a small window

**Who found it.** An independent check of the gateway's HTTP, at 0e5492c2.

**How it showed.** With no fault, Node's default client lost six of ten answers of 2,000 tokens. They ended together, and passed the connection's window of 65,535 bytes.
The client gave the window back, but the gateway sent nothing for 60 s, and then reset them. One PING a second made them all finish.

**Cause.** A stream measures its room by reserving the whole window, and then gives it back. h2 hands it to the streams whose pieces are queued, and wakes nobody.
The first stream's own piece then has no window, so that wakes nobody either. The tests' clients all had windows of megabytes.

**Fix.** `Responses::release_window` is now the one way to give a reservation back, and it wakes the connection's task. A response that is dropped uses it too.
h2's other calls that return a window, a reset and a last frame, wake that task themselves.

Never reserving more than one piece would cost each token a wake of its stream's task, and would not be enough, since a piece may be smaller than its reservation.

**Test.** `answers_that_together_pass_their_connections_window_all_arrive` has Node and httpx ask for 50 long answers at a time, whole and streamed. It fails at 0e5492c2.

**Cost.** At most one more poll of a connection when a response begins, asks for room, or ends. It was not measured.
