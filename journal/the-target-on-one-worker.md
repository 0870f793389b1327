# The target, on the worker that real engines use

## What only more machines can answer

This was written before any machine was started. [The last run at full size](where-the-time-goes.md) had the mock model's own worker, which is gone, and a table whose snapshots stopped a follower.

1. **Does today's build keep a large grid good through an upgrade and a lost zone?** Neither has run on machines since the table got a disk. An eighth of the target is the least that has a large grid and two shards, and needs about 200 cores.
   It also shows what each kind of host needs, and what to mend before the whole.
2. **Is the whole target 99% good for 900 s, and does it then lose no answer in an upgrade and with a zone?** That needs about 1,600 cores.

A second run of the eighth came after the first had shown four bugs. **Do their mends hold on machines**, before the whole spends what is left? A simulation of 675 workers with agents does not fit one machine's memory.
