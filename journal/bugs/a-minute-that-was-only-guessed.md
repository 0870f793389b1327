# A minute that was only guessed

**Found by** a tester, who broke [the last fix](a-minute-that-began-again.md). The third cause was found by reading.

**How it showed.** One gateway of three was paused for 75 s, and an ID was used again meanwhile. When it woke, the new stream's resumes got `conflict`, and after another gateway's restart **the first body was served beside the second**.
With 30,000 expired cancels, the gateway that woke ended the new stream as `cancelled`.

**The causes.**

- A record had one time. A home that had missed a request's end put that time off, and then handed it over as if the request had just ended.
- Such a record made the next home forget a claim that was running.
- A close was credited to whichever body a home knew, even if it had refused that claim for bringing another.
- A record counted until it was swept away, and a tick sweeps 4,096.

**The fix.** Three rules, in `crates/registry/src/home.rs`.

- Only word of a request's end gives a time that is handed over. What a home keeps beyond that may refuse a claim, and is told to nobody.
- An ended request and an open claim with different bodies are both kept, and the home votes for neither until one is over. Of two ended requests the later stays. So no record needs to be judged by how late it may be.
- Whatever reads a record looks at the time.

**The tests.** `cargo test -p baton-registry directory::tests`, and `cargo test -p baton-sim missed_a_close`.

**The cost.** Eight bytes for each ID. A home that holds a late record refuses the new body's resumes for the seconds that the record has left.

**What is left.** A home that has missed a request's end cannot date it if its gateway has since restarted, or is still out of reach. The home may be the only one that knows of a stream that is about to be resumed,
so it keeps the ID for a minute from when it learns of the restart. Another body can get `conflict` for so long. That is [a known issue](../../docs/known-issues.md).
