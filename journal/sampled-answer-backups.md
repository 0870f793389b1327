# Backups of sampled answers

**Problem.** One stream in nine has its gateway and its decode in the zone that is lost. Only the fake model's logs were [backed up](a-zone-is-lost.md), so a real engine's answer was gone.

From outside, a zone that has lost power looks like one that is cut off and still delivering. So no design has all three: streams that go on in such a zone, resumes outside it, and one answer for each ID.

## Options

| | |
|---|---|
| Copy late, as for the fake model | Not built. Most clients would have read a token that the backup lacks |
| Put the last few tokens in each event id | Not built. No token would wait, but every event would be longer, and log-probabilities would not fit |
| Wait for the holder for 200 ms, and let only the stream's one reader go on from the backup | Built first, and released in 0e5492c2 behind a flag. It gave up the third: a client that resumed and also read on got two endings. So it was off, and answers were lost |
| Deliver only what the holder has, and name the holder's process in the table and in event ids | Not built. It needs new rules in every replica, and a fourth number in an event id, which 0e5492c2 cannot read |
| **Deliver only what the holder has, and give each version one holder for life** | Built. It gives up the first. `request/backup.rs` has the rules |

## Why the table need not name the holder

A name would say which copy is the proof. But there can be only one. A holder begins a backup only from a log's first token, and an owner sends that once for each version.
A holder that has restarted therefore confirms nothing more, and the owner must swap. Whoever has a version's backup has the proof, and a resume finds it by the search that it already had.
So the replicas and the event ids are unchanged, and a version with no holder can gain one with no swap.

| Case | Rule |
|---|---|
| The holder and the table fall silent together | A swap is asked for only once the table has answered since. A swap that hung would keep the stream from going on when only its holder came back |
| A request with no ID comes just after a cut | It is given only a holder that has answered since it came. With none, it is served with no backup |
| A stream moves into its gateway's zone, or is resumed there | Its swap is withheld until the copy is confirmed |
| The table was lost, or heard of the ID over a minute late | A swap that wins proves nothing then. The last holder must say that it never gave the backup away. If it cannot, the answer ends, and the table is left naming a stream that nobody has |
| A request has ended | Its version delivers no more, so its log may be copied to any number of holders. Its gateway watches the holder for the ID's minute, and copies the log again if that drains or restarts |
| A log came from a backup or a gateway | Its decode may lack it, so it has a backup in whichever zone that is |
| A gateway of 0e5492c2 | Its replies have no receipts, so it is never chosen as a holder. Its own samples are not kept |

The fake model's backups go by the same calls and the same store. Its tokens do not wait for them, since they can be generated again, and so it changes holders with no swap.

## Cost

A sampled stream that has a backup pauses while its gateway reaches neither the holder nor the table, and an isolated gateway ends it. If both are lost for good, [so is the answer](bugs/a-sampled-answer-died-with-its-zone.md).
Each of its tokens is later by a round trip between zones.

A silent holder costs 0.35 s, or 0.7 s if the others are silent too, where the first design went on after 200 ms. To give a holder up now costs a swap and a copy for each stream, so it is not done for a short stall.

Three gateways in three zones served 300 streams of a stand-in engine that samples, at ten tokens a second each. A third of the streams needed a backup. The builds ran in turns, on a busy machine.

| | 0e5492c2, with no backups | This design |
|---|---|---|
| The gateways' CPU for a token, µs | 44.4; 42.6; 38.3 | 53.6; 55.7; 55.5 |

That is 21 to 45% more. It is an upper bound, since only the old build had link-time optimisation. The first design made the same calls, and cost 16 to 40%.
Nothing here has run with vLLM itself.

The delay was measured later, with 150 such streams for 25 s, on 32 quiet cores. Both builds had the `quick` profile, and ran in turn. It is the time from the engine's step to the client, for all streams, of which about a third needed a backup.
The zones were namespaces with no added latency, so a real round trip comes on top. Every answer was whole and right.

| | 0e5492c2 | ecb1660f |
|---|---|---|
| Mean delay, ms | 4.13; 4.50; 4.29 | 4.29; 4.77; 4.50 |
| At p99, ms | 8.01; 8.42; 7.41 | 7.69; 8.64; 8.19 |
| The gateways' CPU for a token, µs | 50.4; 54.7; 55.5 | 59.5; 68.3; 62.9 |

So the delay grows by about 0.2 ms, which is within the noise, and the CPU by 15%.

## What failed

- Every possible holder was asked at once whenever one was sought, so a healthy gateway kept links to four. Now only the first is, until one fails.
- A log that was replayed from a backup got no new one, since its decode was in another zone. That decode had restarted.
- An ended answer's backup went with its holder's restart, because only a client that was still reading had it sent again.

## Tests

`tools/sim/tests/sampling/backups.rs` has a test for each rule. The exhaustive search has the holder, its restart, lost calls and a lost table, and catches four planted mistakes. The seeds with zones catch a fifth.

The search first reported a second answer that was its own mistake: it let a gateway vouch before it had had the tokens that its decode sent ahead of the echo.
