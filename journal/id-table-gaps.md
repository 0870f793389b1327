# What the ID table left open

[The table](id-table.md) gave no false 200 and no spliced answer, but it bought that with errors that no promise allows. An independent attack then found more. Each section is one of them.

## A stream that the table never heard of

A gateway that cannot reach the table serves requests that bring no ID. If it then died, no other could tell which body such an ID had, or where its log was, and every resume got `unavailable`.

| Who tells the next gateway | |
|---|---|
| The maker | It is dead |
| Every worker, when asked for that key | A gateway of a large fleet is linked to few of them |
| Nobody: the answer is generated again | That is right only for the fake model |
| **The client** | Chosen. While no table has answered an ID's report, its event ids carry the stream and the decode |

The resume's `Open` passes those on, and the table writes the owner that the maker would have reported. That first version is the same whoever writes it, so the four steps of a takeover did not change.

It has a price. Such a stream used to move freely, since nobody else could have its ID. Now a resume may be its rival, so it moves only by a swap, and waits if it loses its decode while the table is silent, as any stream does.
For the same reason, what a gateway reports to a new table counts as restored, even if no table had heard of it.

A retry with no `Last-Event-ID` proves nothing about the body, and still waits for the maker. So a gateway now announces an ID as soon as it ends with no token, and one that it never opened after 5 to 10 s, not 30 to 60.

## A forged ID

Any client could spell a made-up ID with a live gateway's lease and a number yet to come. Its open or cancel was then asked about ten times, each in the log. Another tenant's copy of a real one got 503 too.
Asking less often would have slowed every cancel. Four of the ID's eight random bytes are now a tag of the tenant, whose hash no client knows. Without the tag it is a client's own ID like any other.

The builds between the table's merge and this change wrote no tag, so this one takes their made-up IDs for clients' own. None of them was released, and no code is kept for them.

## Two duplicates, and neither completed

A duplicate's swap won, its gateway never heard so, and the first connection was superseded by one that got no token. That was about one seed in 3,000.

| The loser | |
|---|---|
| always takes the answer back | Both complete, but a client's stale connection would stall its new one five times a second |
| waits for the winner to swap a second time | That costs a commit, and says nothing of whether the winner has a client |
| **asks the winner whether it is delivering** | Chosen. Only a yes supersedes. Otherwise it takes the four steps with its readers still attached |

It keeps only the tokens that it has delivered, and takes a log only if that begins with them. Two gateways that cannot reach each other take turns, and both complete.

## A swap that never won

Three of 80,000 seeds, such as 44720002949, lost a sampled answer that its gateway still had. A retry there began a new stream, and sent its swap just as the gateway was cut off. The log was then kept under a version that the table never had,
and nobody could ask for it. Offering the whole log for the old version would be wrong, since its last tokens are of a stream that the table does not name. So a gateway notes how much of a log is the last owner's, until a swap has won.

## A new table's first minute

A new table let no restored owner be replaced, since the lost table may have had a later one. So a stream that lost its decode waited 61 s. Seed 11000000154 then showed one that waited after a move that it need not have made.

Dropping the swap for the fake model would have passed the test, and mended nothing for a real one. The proof that was missing is at the decode. A later owner must have detached the stream, and have done so before the old table's last commit.
So if the decode echoes a call that was sent after the gateway joined the new table, with no word of a detach before it, there is none. The gateway then *vouches* for its owner, and the record is an ordinary one.
A token would not do in place of the echo, since it may have been on its way for any time. No move begins until the stream is vouched for.

A stream that loses its decode before that still waits, and now for as long as the table says that it is new. Its 65 s used to count from the first try, and the attack saw 23 streams fail so.

## What cannot be mended

A silent gateway's hold keeps another body out, though its request may have been refused or have ended. The table cannot tell that from a request that is running. Two rules were considered, and not built.

- Letting another body displace a silent holder that has no owner forgets an ID whose gateway died during prefill. The promise says that such an ID stays known.
- Answering `unavailable` in place of `conflict` serves no more requests.

A close now says how long it has waited, so a gateway that comes back frees its IDs at once, and not a minute later. The rest is still a known issue.

## Second rules

Three of these mends change what an entry does, so the table has its second version of the rules. Each replica's hello names the latest that it knows, and a leader writes the least of those.
A replica says hello before it is admitted, so a rollback lowers the rules first. The table's own encoding did not change. Under the first rules the new fields are ignored, and `the_first_rules_never_change` keeps its digest.

An ordinal that the leader has never heard does not count, or a table with one replica missing could never use the new rules. So an older replica that has been cut off for the leader's whole life may meet an entry that it cannot apply. It exits, and joins again.

## Smaller ones

| What happened | Cause | Now |
|---|---|---|
| A draining gateway gave cancels 503 for its last 0.4 s | It gave its lease back, and then closed its port | The other way round |
| A deadline was 208 ms late as a lease ran out | Read from the code: a closing HTTP/2 connection lingers until its client hangs up, though the fence had stopped its GOAWAY. A plain pause and thaw did not show it | A write that the fence stops ends the lingering too |
| A request that was opened just before a lost majority waited 4.8 s | Its first swap had only the limit for a first token | It waits 1 s. With 120 ms, a split vote would waste a prefill |
| `baton up` lost a replica's port | Not the gap that was suspected: 0 of 20,000 binds were given a reserved port. Probably another fleet's node was restarting, and came back to a port that had been picked meanwhile | It reserves the ports of all its nodes |
| A `baton up` that was started again served a cancelled ID | It said that no gateway was lost | A file's date says when it ended, unless its table was empty. At first only SIGKILL counted, to spare each restart its minute of refusals. An independent check did not accept that |
| A new table served a resume at a gateway that still had that request | It joined the request, and asked nobody | It is refused there as anywhere |
| A duplicate of the fake model's answer lost every swap for 1.8 s (seed 7750000023) | After each loss it detached the winner, which made two rivals swap again | In a10dc88 it kept its log and only swapped again. A winner that is not detached does not know that it has a rival, so the table went on naming a stream that had ended, and 3 of 38,000 seeds lost a resume. That was undone, and [done another way](#the-last-sweep) |
| Links of 40 ms made every replica give its table up | No leader lasted, so nothing was committed for 10 s | Election timeouts grow by one for each 0.4 s with no commit |
| A leader whose followers answered after 130 ms led for ever, and every ID was refused | Raft replaces only a silent leader | It resigns, once a minute at most |
| A gateway that lost only its link to the leader refused IDs for 0.5 s | It waited for a heartbeat to fail | It tries a follower after 60 ms |
| A cancel that got 503 missed a stream within reach | A new table's prompt answer kept it from being passed on, and a replica that was behind knew no holder | It is passed on then too. A replica that knows no holder tells every gateway, within a budget |

## Tests that changed

| Test | Change |
|---|---|
| The four expected failures in `table_tests.rs` | They pass. The one on a made-up ID now runs with a sampling engine too |
| `a_gateway_confirms_cancels_until_it_exits` | It asked a client that had given its lease back to confirm a cancel. It now drains a real gateway, and sends cancels until that has gone |
| The three expected failures in `membership_tests.rs` | They stay. I had replaced them, and an independent check did not uphold that, since the promise excuses only a gateway that dies. Three new tests hold the limits: free once the gateway is back, known for a minute after its death, and a minute from the true end |
| The simulator's excuses | A resume of a made-up ID has none any more. A duplicate that is sent before its client could know the ID is excused until the first connection's close has arrived, and not only until it was sent (seed 47720000705). So is a retry while such a duplicate keeps the request open (44750002865). `superseded` beside a rival that had tokens is excused even if a later resume got `busy` (45750003445) |
| `a_load_that_is_not_checked_or_ignores_generations_is_caught` | It passed by luck, and the replicas' new timing lost that. Of 900 seeds with no generations, 2 fail a seal and 7 panic. On the same 200 seeds, the memory's panic about a page that was never written now counts as a catch |
| The table's reference model | An unannounced ID may be opened by an upload, or once it has an owner |

## The last sweep

At 55411cc, 12 of 180,750 fresh seeds failed. A fifth of the seeds had an engine that samples. None began with a splice or a false 200.
They replay only at that commit, so each was traced from its log there, and the mends were tried on scripts and on new seeds.

| Seeds | Cause | Now |
|---|---|---|
| 46770014876, 6770007459; by their faults also 47770000098, 47770008235 | Any resume made a stream of the fake model "run beside a rival" for good, and such a stream waited for no swap. So it could move while its gateway was cut off from the table, and the next resume asked a decode that no longer had it | A stream delivers only once it has won one swap, as a sampled one always did. The cost is the one that the API states: with no table, a stream that loses its decode waits |
| 6770014392 | Among duplicates at five gateways, one lost every swap, since it began again after each loss | A gateway that has detached an owner once keeps its stream, and only swaps again. a10dc88 did that from the first loss, which left the first owner unaware of its rivals |
| 46770015520, 47770016045 | The judge. A stream gave up after 60 s with no worker, as it should. But its last tokens had waited for a new table's restriction, and the judge allowed only for a silent table | It allows for both |
| 44770008093 | The judge. The operator's confirmation went to a leader in the instant that it stepped down, and was counted as heard | It counts if that leader went on for 0.2 s |
| 47770010602, 44770016594 | The judge, as far as their faults show. A majority was lost while a replica's links flipped bits, and the judge timed the new table from the start of the flips | From their end, as it times elections |
| 46770003067 | The judge. A resume shared the wait of a duplicate that had asked for an unannounced ID. That was allowed only if the duplicate was still there at the end | It is allowed if the duplicate left meanwhile |
| 44770002409 | A sampled answer's duplicate won a swap and never heard so. The first gateway was then cut off from that one and from the decode, and told its client `superseded`. Neither completed | Open. From where that gateway stands, the winner may be delivering |

Then 2 of 24,000 new seeds failed, both because the table named the shorter of two streams of the fake model. In one, a duplicate's gateway swapped last and died first.
In the other, a resume missed the decode's log on a damaged link, began again, and swapped. Not swapping until a stream has caught up would mend the second,
but then each retry after a true loss would start from nothing, and a long answer would never be resumed. It is a known issue.

Waiting for a swap that has won was too strict. The outside check (seed 907146, `replicas`) saw a stream with a duplicate pause for 58 s under a new table, which postpones
all swaps but its owner's, and a script showed the same. Such a table serves no resume either, so its answer now counts too.

We thought of forgetting a rival once a swap has won unopposed, which would also end a resumed stream's swap each second. But two rivals' seconds drift,
so one would forget the other, and the table would go on naming a stream that had ended.

## Starved replicas

On ten cores that they shared with three vLLM fleets and two simulations, 18 of the 30 chaos tests failed, nearly all with `unavailable`. So did 3 at a load average of 100.
On 16 and on 8 free cores, all 30 passed. We took the cause to be a request's 120 ms wait for the table.

Contention alone does not do it. Beside 80 busy loops on four cores, a default `baton up` refused nothing in five runs of 15 s at 40 requests a second.
Giving the replicas a scheduler slice of 0.1 ms took a first token's median from 144 and 148 ms to 128 and 134, which is not worth a system call that only new kernels have.
Those tests may have run at the lowest priority, which leaves a process a seventieth of a share.

A later experiment, at bda13351, starved one role at a time. `baton up --decode 2` shared one core with eight busy loops, and had 200 requests with an ID and 200 with none, in 10 s. Each row is one run.

| At the lowest priority | With an ID | With none |
|---|---|---|
| Nothing | All served | All served |
| The replicas | **200 `unavailable`** | All served |
| The gateway | 42 `unavailable`, 158 `busy` | 157 `busy` |
| The workers | 154 `busy` | 145 `busy` |

So the cause is the wait for the table, as we first took it to be. Only starved replicas give `unavailable` alone, and only to requests with an ID, which most tests send.
Busy loops of the same priority do not starve them, since the scheduler runs a process that mostly sleeps first. What starved them in that run of 30 is not recorded.
The refusal is what I2 demands, so the product has nothing to fix, and the tests need cores of their own.
