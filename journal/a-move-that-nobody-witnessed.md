# A move that nobody witnessed

**How it showed.** In the simulator, one ID got two samples in three ways. A stream moved, its gateway and its last decode were lost, and a retry went on from the first decode's log. A gateway that had lost its peers and its
decode went on with a stream that another had adopted. And when an independent check broke links one by one, 27 runs of 300 with a pair of gateways had two answers, and 2 of 300 with three.

**The cause.** An [inquiry](one-id-one-sample.md) took a silent gateway to have done nothing, and any worker's log to be the latest. A gateway that had a log of its own, and knew of no other holder, did not inquire at all.

**The fix.**
- A gateway that goes on with an answer leaves a *mark* with all the others: who it is, and where the latest stream began. If that gateway cannot show its log, a decode must, and from that stream.
  The other decodes are told to forget theirs.
- A gateway that hears from no majority goes on only from a decode's log, and a decode lends that to one gateway at a time.
- A gateway does not go on while the one that last did is silent to it, but not to a third.
- Every retry inquires, and only a gateway's finished log ends an inquiry early. A decode's may be of a stream that was left to run on.

**The tests.** In `cargo test -p baton-sim --test sampling`: `an_old_resume_is_refused_when_only_…`, `a_gateway_that_has_lost_its_peers_…`, `a_decode_forgets_…`, `a_split_pair_…`, `gateways_that_cannot_hear_…` and `whichever_links_break_…`.
Three more show that a resume still outlives its gateway: with another decode lost, after a loss of power, and in a pair.

**The cost.** A move sends a small message to every gateway and decode. If one of a pair is away, a stream that loses its decode waits up to a minute for either, and then fails: nothing tells that from a split in which
the other has adopted it. That breaks the promise that a stream outlives its worker, so it is [a known issue](../docs/known-issues.md#admitted-requests-that-hang-or-fail). The rule stays, since two answers are worse than an error.
So does the wait, since the stream goes on if the other gateway is back in time. A resume after a gateway has lost power takes up to half a second longer.

**What is left.** A stream leaves a decode that is out of reach, and then its new decode is lost, with every gateway that had the mark. Those that survive are then in the very state that they would be in had the stream never
moved, and in that state its resume is promised. So no rule can refuse the one and serve the other, unless a stream may not move until a further node has recorded it, and a lone gateway then could not save a stream at all.
A mark goes out before the tokens that follow it, but they do not wait for it to arrive. So a gateway that is cut off from all its peers at that moment counts as the only one that had it.

A second independent check found two more ways, and each has a test that is expected to fail. A mark says where a stream began and not on which decode, so it cannot tell two streams apart that began at one place.
And a loan lasts for 1 s, which a prefill can outlast. Neither is beyond mending: a mark could name its decode, and a borrower could renew its loan.
