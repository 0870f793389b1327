# Several attacks at once

## The problem

Each of a gateway's pools was bounded, but [they were separate](the-http-door.md). `baton chaos hoard` fills them all: 800 unread answers of 250,000 tokens on
the `instant` profile, and then 1,400 unfinished bodies from 50 tenants and 15,000 unfinished heads. Whatever is closed or refused connects again.
The gateway reached **1,639 MiB**, and a bystander's slowest cancel took **411 ms**. There were four causes.

1. **An answer's growth had no bound.** Admission only refused the tenant's next client.
2. **Moves were counted, and their tokens were not.** Full pools preempt long streams all the time, and each try copies, hashes and encrypts the whole log.
   Those were the top of the main thread's profile.
3. **glibc has a heap for each thread.** With 764 MiB charged, 1,416 were resident. We think that each heap kept its own peak as connections moved between threads.
4. **The main thread accepted 128 connections in a turn**, and closed as many. That came to under 10,000 a second, and cancels on new connections took seconds.

## What we chose

- **One sum.** Prompts and answers have 352 MiB, and 64 more for tenants under their share. With connections they have 512, and idle ones give way. Requests have 160, and had 288.
- **An answer that finds no memory is paused**, if its tenant is over its share. Its attempt ends, and it goes on as a preempted one does. A paused answer frees
  nothing, so a few at a time are charged for their whole `max_tokens`, and finish. Charging that to every request would have refused three quarters of `endless-streams`.
- **Every 512 tokens of a log count as one more move**, and later ticks pay for what is over. That allows about three million a second.
- **A thread trims the heaps** while over 640 MiB are resident. A trim took 25 to 141 ms.
- **Another thread accepts** while more than about 1,300 connections come in a second.
- **A new connection with a head of over 4 KiB waits among the strangers**, unread. An independent check then had a tenant cancel with a cookie of 6 KB beside a flood of long heads, and 68 timings
  were late. So we peek for a key first. The repeated check sent the key 5 ms after the cookie, and 114 were late, so the peek now waits for the head's end. It also found that a tenant could no longer send eight bodies of 8 MiB at once, and that share is now 68 MiB.

## Every run

`taskset -c 0-7 baton chaos hoard --seed N`, built without link-time optimization. Other work shared the machine, and at times those cores.

| With each change in turn | Seed | Load average | Slowest cancel, ms | Peak, MiB |
|---|---|---|---|---|
| none | 1 | 61 | **411** | **1,639** |
| pauses, a sum of 768 MiB, a move for 4,096 tokens | 1, 1, 1 | 8 to 17 | **4,299; 5,304; 3,495** | **1,497; 1,502; 1,426** |
| trims, a move for 1,024 tokens, a mapping for each body over 64 KiB | 1 | 14 | **3,887** | 1,017 |
| a sum of 672 MiB, another thread accepts for 250 ms at a time | 1, 2, 3 | 14 to 19 | 140; **238; 347** | 795; 790; 826 |
| … with waits logged, for 24 s and for 40 | 3, 3 | 19 | 98; **374** | 734; 824 |
| it accepts until the flood ends, a move for 512 tokens, those mappings undone; waits logged | 3, 3 | 48; 37 | **586; 560** | 822; 871 |
| long heads wait | 3, 2, 1 | 31 to 39 | 184; **320**; 132 | 729; 751; 729 |
| at c214271, with the scheduler's new lanes | 2 | 28 | 124 | 790 |

The first change made cancels ten times slower. It closed idle connections sooner, and so turned 15,000 that sat still into a flood.

Letting long heads wait also helps when 22,000 connections come at once, each with a head of 15 KB. In a throwaway script the slowest cancel went from 570 and 401 ms to **53 and 48**.

## What is left

Counting long moves more dearly (28449ea) cost the bystanders something. Beside a tenant that keeps moving answers of 250,000 tokens, another's move now waits up to two ticks, where it had waited for none.

- **`hoard` still fails on cancels in some runs**: one of the last four. The late ones that we looked at came in the first 1.5 s of the bodies and heads. When the main thread stalled
  in the one run that measured it, it had usually waited for a core about as long as it had run. We have no run on cores that nothing else used.
- A stream of `peak` is charged about 11 KB, so 352 MiB is a little over 30,000. So one gateway will now refuse some of [twice the rate](the-gateways-threads.md#twice-the-rate).
- A preempted stream's log is still hashed anew for each try.
- A tenant that leaves its prepaid answers unread keeps other tenants that are over their share paused, until its connections time out.
