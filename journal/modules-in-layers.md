# Modules in layers

Twelve of the simulator's files imported each other in a circle, so none could be read first. `baton up` and `baton status` got their view of a fleet from the lab, which is a test tool.
Nothing checked either, since Rust allows any circle inside a crate.

## What changed

- **The simulator's circle was made of names, not of calls.** The agenda held every kind of event, and each kind was defined beside the code that handled it. Those types now sit below, in `ids`, `conditions` and `events`,
  and the methods of `World` are its submodules. No function's body changed, and 200 seeds, 40 from each range, print the same fingerprints as before.
- **[`admin`](../crates/admin) is the operator's view**: `fleet.json`, admin ports, metrics and status. It shares no code with the nodes, so the lab uses it and still judges from outside. That is why it spells the NIC's faults a second time.
- **`cargo xtask layers` looks for circles** among modules with the same parent. We expected to find the simulator's alone. There were ten more: seven in the product, and three in the lab. Each went by moving one or two items, or one file.

The check lets a submodule use what its parent defines. Forbidding that would forbid spreading one type's methods over several files. It reads paths, so it does not see a method call, or a path inside a macro.

## What we did not merge

The aim was one in-memory harness, one HTTP client and one judge. We did not try these merges, and judged them by reading.

| | Stays, because |
|---|---|
| The simulator's `rig`, beside its `world` | A rig's test chooses each message's turn, and a world's seed does. Moving the scripted races and the fuzz targets would rewrite every one of them |
| The end-to-end tests' client, beside the lab's | The lab's HTTP/2 is [our own](the-load-generator.md). The tests use hyper, so the gateway also meets a client that we did not write |
| Raw HTTP/1.0 in the demo and in `admin` | A dozen lines each, and no runtime |
| The judges of `chaos` and of the simulator | Both give the five promises to the lab's one `Checker`. They add only what each alone knows of its faults |
