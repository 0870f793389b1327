# One answer for each ID, by compare-and-swap

## The problem

A real model samples. Two streams that go on from one log give two answers, and a client that resumes must never get parts of both.

At `1d4374e` gateways settled that among themselves. A gateway first asked every other whether anybody had got further (an inquiry). Each new stream then
needed the votes of a quorum of the last stream's gateways and workers (an election), and a log that nobody was reading needed new voters as nodes came and went
(a renewal). The fake model had a second path, which followed a worker named in the event id, and then lists of workers that gateways told each other.
That was 1,740 lines in `request/` and `terms.rs`, and ten of its tests were expected to fail.

With [one replicated table](id-table.md), the question has one place to be asked.

## The decision

The table names an answer's owner: a version, a gateway, a decode and a stream. Every resume, duplicate, replay, move and reconnection reads the owner,
detaches it and takes its log, swaps, and only then delivers. `Takeover` is those steps as an enum of six states, with no
I/O and none of the gateway's other parts. `recovery.rs` carries them out, behind one call in `Request::advance`.

What went with it:

- **An event id names no worker.** The table has the decode, with its address, so a decode that has left the list is still found.
- **A stream has a name** (`StreamId`), chosen by the gateway that begins it. A decode is asked for that stream, and no longer chooses the best of an ID's logs.
- **Gateways have no mesh.** One dials another only when a decode has no log, and hangs up 5 s later. "This suspect is cleared" now goes through a prefill worker.
- **A worker knows a gateway by its lease's random number**, so two with one `--name` do not end each other's links.

| Option | Why not |
|---|---|
| No swap for deterministic answers, which need none | The table would not know where the stream is, and the tests that use the fake model would not run the path that a real one does |
| Ask the owner's gateway and its decode at once | The gateway would be dialled for every resume, and would stop a stream that the decode was about to hand over |
| A version that is only a count | A gateway may send a second swap before the first is answered. If the first loses, a rival's version has the count that the second expects |
| Replay a finished log from the cache with no swap | The cache can outlive the table's record, and the ID may have a new answer by then. A swap costs one commit |

## Where the design was wrong, or silent

1. **Being detached must not end a stream.** I first ended it as `superseded`, reasoning that the last gateway to detach always goes on. Seed 10000001051 showed that it need not:
   a dead gateway's call had waited at a frozen decode, and the only open connection got a 409. Now only a lost swap supersedes. A sampled stream that is detached
   waits 200 ms and swaps, to learn whether the other has.
2. **A deterministic answer need not be superseded at all.** The contract allows it, and I took that for simplicity. But `1d4374e` served both connections, three tests on real processes said so, and
   a run that lost a zone failed on one `superseded` in 400 resumes. The loser of a swap now goes on with its readers, and swaps again. That made a new hole: the table names only one of the two streams.
   In seed 10000001202 that one's client left at token 16, the other's gateway died at token 332, and the resume could not make 316 tokens again in time. So each of the two now swaps every second, and holds no token meanwhile.
3. **Swap only when a client has something to get.** A resume that swapped as soon as it was admitted made the former gateway's log useless, though nothing had been delivered.
   If it and the decode then restarted, the answer was lost.
4. **A swap has a third outcome.** A new table cannot say who wins until every gateway has restored its records. I first failed the stream, so a hiccup of 40 ms in the table's first minute ended it.
   Now the swap is sent again every 200 ms, for up to 65 s. For a while, a sampled stream that knew that it was detached ended as `superseded` instead. In seed 12000100477 its rival had won
   in the lost table and died with it, and the stream went on 61 s later with other tokens. The promise excuses that, since the rival's IDs are forgotten, but here there was evidence.
   That was undone: in seed 12000100077 the rival had not won, and no duplicate completed, which no promise excuses. Such a stream now waits too.
5. **"Generated again" can be too slow.** If a decode is paused just as a resume comes, 400 tokens take 8 s to make again, and a client waits 5 s. So the silent decode is asked again as soon as it is back.
6. **A reader can be ahead of a running stream.** That shows that another version has delivered tokens, though this gateway was never detached. It swaps, and so learns of the owner. Seed 23457126930 failed at `1d4374e` for want of this.
7. **The owner must carry `cached_tokens`**, or a replay from a decode's log reports another usage than the answer did.
8. **A write after the lease fails, and does not exit the process.** The connection is reset, and the next tick exits. That keeps the same promise, and can be tested in one process.

## The search

`cargo test -p baton-gateway takeover::search -- --include-ignored --nocapture` runs the real `Takeover` in every order of events, for an answer of two tokens and three swaps.
Beyond the four steps it has swaps that are chained or postponed, a first stream that begins before the owner is read, a retry that finds a cached log, and reconnections.

| Gateways | Streams | States, each with one answer | |
|---|---|---|---|
| 2 | 2 | 634,522 | in every run of the tests |
| 2 | 3 | 3,393,416 | ignored by default |
| 3 | 2 | 28,737,090 | likewise: the two took 17 minutes on a busy core |

Each of five planted mistakes gives a second answer: no swap, a reconnection with no swap, an old log kept, a decode that goes on sending, and a gateway that goes on taking tokens.
The search does not run `recovery.rs`. The simulator does, and `Gateway::with_no_swap` plants the first mistake there.

My first bounds allowed four swaps and kept every state whole. That took 11 GB, and had not ended after nine minutes. It now keeps a 64-bit fingerprint of each.

## A drain that never ended

A draining decode keeps its logs for 30 s after a gateway hangs up, in case that one has died. Any link that had ever been pinged counted, and each hang-up began the 30 s again.
So with a gateway restarting every 20 s, an idle decode stayed for its whole `--drain-timeout` of 300 s.

Now a gateway counts only if it has had a stream or a log there, has not said goodbye, and has not answered since the worker ran out of work. It says goodbye if it stops with no answer unread.
In the same fleet of four gateways, three prefill and six decode workers, the decode exited after 0.4 s (one run).

## Tests that changed

| Test | What has the same faults now |
|---|---|
| `crates/registry`'s 73 tests, with its model check | The tests of `crates/ids` |
| `terms.rs`: quorums and votes | The search above |
| `gateways.rs`: four on cancels left with workers, and on links that made no call. vLLM's worker: `a_draining_worker_stays_until_a_gateway_has_acknowledged_its_cancels` | Workers keep no cancels. Three new tests cover a drain's wait |
| `a_stream_that_its_gateway_has_not_recorded_cannot_be_adopted` | `only_the_stream_that_is_named_is_detached_and_its_gateway_gets_no_more_tokens`: the table names only a stream whose token a gateway has taken |
| `an_event_id_leads_only_to_an_address_that_a_node_has_told_and_no_other_worker_has` | `a_worker_that_is_not_listed_is_dialled_unless_another_has_its_address`. A client can no longer name a worker |
| `another_gateway_is_reached_within_a_cancels_wait_once_a_cut_has_healed`, `the_close_of_a_claim_waits_for_no_other_call`, and two on lives in `ids.rs` | None: no cancel goes from gateway to gateway, and there are no claims or lives |
| `a_late_200_has_its_minute_though_its_gateway_can_do_nothing_after_the_write`, an expected failure | None. It is not mended: the promise now counts that minute from when the cancel was sent. The three tests in which the gateway runs on after a late 200 still pass |
