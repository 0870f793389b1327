# Modules in layers

Twelve of the simulator's files imported each other in a circle, so none could be read first. `baton up` and `baton status` got their view of a fleet from the lab, which is a test tool.
Nothing checked either, since Rust allows any circle inside a crate.

## What changed

- **The simulator's circle was made of names, not of calls.** The agenda held every kind of event, and each kind was defined beside the code that handled it. Those types now sit below, in `ids`, `conditions` and `events`,
  and the methods of `World` are its submodules. No function's body changed, and 200 seeds, 40 from each range, print the same fingerprints as before.
- **[`admin`](../crates/admin) is the operator's view**: `fleet.json`, admin ports, metrics and status. It shares no code with the nodes, so the lab uses it and still judges from outside. That is why it spells the NIC's faults a second time.
- **`cargo xtask layers` looks for circles** among modules with the same parent. We expected to find the simulator's alone. There were ten more: seven in the product, and three in the lab. Each went by moving one or two items, or one file.

The check lets a submodule use what its parent defines. Forbidding that would forbid spreading one type's methods over several files. It reads paths, so it does not see a method call, or a path inside a macro.

## One harness, one client, one judge

That was the aim, and we reached only part of it. We expected a thousand lines to be there twice, since the simulator's `rig` had 1,133 beside its `world`.
A search for repeated runs of six lines found one pair in the tooling that was a real copy: the list of attacks. The rest we found by reading.

| Merged | Was | Lines | How we know that it is as strict |
|---|---|---|---|
| One page memory, and one worker with its sender ([`nodes.rs`](../tools/sim/src/nodes.rs)), for the world, the rig and the exhaustive check (3ec3ca2) | Two of each, with two rules for a stray write. Also four copies of a scenario's start | −92 | 120 seeds, 20 from each range, print the same 727,037 lines of log. The NIC's exhaustive check reaches the same number of states in all five worlds, and the same two counterexamples. With the fence and the seals off, the same 14 of 41 scripted races fail |
| One list of attacks (2676474) | Two enums, and a match from one to the other | −4 | The command line offers the same scenarios. `admin-idle` and `admin-flood` land as often as before, within 5% |
| One blocking HTTP/1.0 client, in `admin` (d2fd900) | Three: there, in the demo and in the live page's test | +14 | The demo prints the same lines, but for their times |

So the tooling's Rust went from 20,767 lines to 20,671, and the rig from 1,133 to 939. The gain is less in lines than in having one rule for what a stray write is.
The memory panics at one in a seed, and counts it elsewhere, since the exhaustive check needs a path and not a crash. It has a lock, which the rig's had not:
the exhaustive check took 21 to 28 s in four runs, against 20 to 21 s. 3,000 seeds took 7.2 s, against 7.1 s.

The sender's exhaustive check reaches 68,400 to 68,600 states from run to run, before and after. Its summary must take some different states for one, so that the order of its two threads shows.

The others we judged by reading, and did not try.

| | Stays, because |
|---|---|
| The rig's lanes, beside the world's network | A rig's test reorders, repeats and forges messages, and hands a dead node's packets to its successor. The world's sockets behave as TCP does, and rightly cannot. Every race would need new timing |
| The end-to-end tests' client, beside the lab's | The lab's HTTP/2 is [our own](the-load-generator.md), and drops a response's headers. The tests assert on those, and use hyper, so the gateway also meets a client that we did not write |
| Raw bytes in the attacks and the tests of bad input | They send what no client would, or faster than one could |
| The judges of `chaos` and of the simulator | Both give the five promises to the lab's one `Checker`, which is the one judge. They add only what each alone knows of its faults |
| The two judges of vLLM's tests | One compares logprobs from vLLM itself. Baton's gateway serves none, so the other compares text, event IDs and times |
