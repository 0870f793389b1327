# Room for one token

**The problem.** In seed 5187366689, two streams hung for good in a healed fleet. They were preempted 1.3 million times in eleven minutes, and made no token. It is an old bug, and the first of its kind in about five million seeds.

The pool had 8 pages. One stream had filled 5 and the other 3, so each needed a new page for its next token. The one in the batch starved, since the other held the rest while it was arriving. As the only
stream there, it was its own victim. Its gateway asked again at once, and its pages fitted, so it was arriving when the other joined. A starved stream should wait 200 ms first, but that clock is not reset by an empty batch, and a slow link had probably run it down.

| Option | Why not, or why |
|---|---|
| Reset the clock | It should cure this seed. But the same turns would come back wherever a transfer takes over 200 ms |
| Never preempt a batch's last stream | It could then not leave a pool whose pages are in quarantine |
| Never preempt a stream that has made no token here | A pool that is full of such streams would be deadlocked |
| **Admit a stream only if its next token fits too** | One line. After an admission, either the newcomer has a slot or the pool has a page, so some stream makes a token |

Only the last was built. It asks for one more page of one stream in sixteen, and does not hold it.

Our four tries at a scripted scenario all missed the timing, so the test is of the rule, on one worker. The seed replays the hang at 43d997c.
