# CI in lanes

**Problem.** `.ci/run` took 42 minutes on 32 cores, since its stages ran in turn and left most cores idle. The goal is 20, with no test lost and no fault test on fewer cores.

**Decision.** Build everything side by side, and then run three lanes of tests, pinned to 16, 12 and 4 cores.

Every figure here is from one run, on a machine that other builds and tests were using. No whole run had been timed when this was written.

## The first split: 20, 8 and 4 cores

| Stage | Cores | Time | Load average |
|---|---|---|---|
| Clippy, the Rust tests and the next release, from nothing | all | 3:59 | up to 72 |
| vLLM, seven files at once, in the order of their names | 20 | 12:26 | 17 to 36 |
| Rust, four tests at once | 8 | stopped after 14 minutes, before the simulator's tests | 10 to 36 |
| of which `chaos` and `end_to_end` | | 4:21 and 7:04 | |
| Outside check, RDMA, Kubernetes, known issues | 4 | 2:26, 4:58, 0:05, 2:20 | 19 to 36 |

The guess was that vLLM would be the longest lane. It was Rust: its fleets mostly wait, so its time goes by how many tests run at once, and each must have two cores.
vLLM's files add up to 60 minutes, and the longest takes 6.5. Seven workers could have ended in 8.5. They took 12.4, since long files began last.

So Rust got 12 cores, for six tests at once, and vLLM 16, for four files at once with the longest first. By those sums, Rust takes about 12 minutes and vLLM under 15.

## What each change gains by itself

| Change | Gain | Cost |
|---|---|---|
| Lanes | The tests take as long as one lane, and not the sum of 12, over 14 and 10 minutes | |
| Thin LTO for the wheels that most tests use | 3:46 for the first and 1:01 for the sabotaged one, which shares its dependencies. Each took about 6 minutes | Only `test-wheel` runs the fat-LTO build. It links while the vLLM lane starts |
| The longest files first | Up to 3.9 minutes with seven workers, by the sums above | A list in `conftest.py` |
| The next release's patched files keep their times | It is built once, with the rest, and not again by its test | |
| A target folder each for xtask, clippy and the sabotaged tests | No build waits for another's lock, and a sabotaged binary never replaces the one that another lane is running | 1.5 GB, and their dependencies are built again |
| No debug information or incremental state | `target/debug` is 1.3 GB. Its gain in time was not measured | A backtrace has no lines |

Async scheduling was not timed by itself. All 675 vLLM tests gave their expected result with it on.

## Options not taken

| Option | Why not |
|---|---|
| Seven vLLM files on 20 cores | They passed, and used under one core each on average. But a fault test had four cores, and would have three. This is the first thing to try if the lane grows |
| `cargo-nextest` | Not tried. The two programs above take four fifths of the time that was seen, and are bound by two cores for each test under any runner. It would need an install, a separate run of doctests, and a replacement for the lock in `chaos.rs` |
| A process group for each stage | vLLMs start sessions of their own, and a frozen one ignores SIGTERM. The runner adopts every orphan instead, and kills its children until it has none |

## What failed

A run in a fresh clone, at a load of 90 to 180 and with about a third of the machine, was still building after 15 minutes. The builds that had ended had used 105 minutes of CPU.
With the wheels that is about 140, so the builds need four to five minutes even of an idle machine.

## No test is lost

The lists of `cargo test -- --list` and `pytest --collect-only` were compared. Of 2,003 Rust tests and 675 in Python, this change removes none, and adds three and one.
`cargo xtask test` still runs the two doctests and the five sabotage tests. Every other command of the old script is a stage, with the same arguments.

## The lanes, with the ID table on disk

One run of each lane, side by side on 16, 12 and 4 cores. The machine's host stole 5 to 30% of its time, and four more vLLM files ran beside the first lane for its last nine minutes.

| Lane | Time |
|---|---|
| Rust, with no sabotaged tests or upgrade | 19 minutes: chaos 3.6, end to end 5.9, and the simulator most of the rest |
| The outside check, RDMA, Kubernetes and the known issues | 12 minutes |
| vLLM, four files at once | Not finished after 19 minutes |

**So the goal of 20 minutes is missed, and a whole run takes about 30.** Both long lanes wait more than they compute, and up to two thirds of the machine was idle. The simulator's tests need no quiet cores, so they could run during the wheels' builds. The vLLM lane needs more files at once than four cores for each allow.

The outside check's tables are now in memory there. With them on the shared disk, 3 of 849 cancels got 503, and its control, which times no disk, explained only one. That run also shared its cores with a build, so the disk is only the likely cause.

## Lanes that share the vLLM files

With more kinds of model, the vLLM files take about 120 minutes of one worker, or 30 on their own lane's four. The other lanes' cores were idle for the last third of that.
So each lane now ends by running the same command, and a file belongs to whichever first makes a link with its name in one folder. Every file still has four cores.

| Option | Why not |
|---|---|
| A fixed list of files for each lane | It must be balanced again whenever a file grows |
| The simulator's tests during the builds | By the sums it gains under two minutes, once lanes share the files |
| Files with no faults on fewer cores | Nearly every file that starts a server kills or freezes one |

This does not reach 20 minutes. The builds and the tests that only compute need about ten of the whole machine, and the fault tests, which mostly wait, need fourteen more.
