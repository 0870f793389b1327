# Details of testing

The corner cases, reasons and measurements that [docs/testing.md](../docs/testing.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

That runs every test that needs no vLLM and no RDMA: unit tests, the simulator, and fleets of real processes. It needs Python 3 with `venv`.
A few tests want Chromium, Prometheus, nginx, HAProxy, Node or curl, and say so if they are skipped.
Run it on an idle machine. A fleet whose ID table waits 0.1 s for a core refuses requests, and its test then fails with `unavailable` or a 503.

| Also | Tests |
|---|---|
| `cargo xtask test-vllm` | [the connector](../docs/vllm.md) and the gateway, on real vLLMs for CPU that schedule asynchronously, as on a GPU. `--stock-vllm` turns that off |
| `cargo xtask test-wheel` | the wheel that users get, on one stock vLLM. `test-vllm` uses one with thin LTO, which builds sooner |
| `cargo xtask test-rdma` | [RDMA](../docs/rdma.md), on Soft-RoCE under QEMU |
| `cargo xtask test-upgrade` | a rolling upgrade of a loaded fleet, and its rollback |
| `cargo xtask test-second-fleet` | [the upgrade from 14b02db1](../CHANGELOG.md) under load. It builds that release from the repository's history |
| `cargo xtask test-kubernetes` | [the Helm chart](../docs/kubernetes.md), against a real API server |
| `cargo xtask known-issues` | [the open bugs](../docs/known-issues.md), which are expected to fail |
| `baton chaos` | [one named fault or attack](../docs/chaos.md) under load, with its timings |
| `baton sim --seeds 10000` | the real nodes on [a simulated clock and network](../tools/sim/README.md), full of faults |
| `tools/check/run` | [the promises](../docs/promises.md), [from outside](../tools/check/README.md), while nodes fail under load |

## CI

```sh
.ci/run                 # all that a change must pass
.ci/run lint rust       # two lanes
.ci/run outside.rdma    # one stage
```

[`.ci/run`](../.ci/run) installs what it needs, with `apt-get` if you are root. Kubernetes needs micromamba, mamba or conda.
It lints and builds everything side by side, and then runs three lanes of tests, each on cores of its own:

| Lane | Cores | Stages |
|---|---|---|
| `vllm` | 16 | `test-vllm`, with four cores for each file that is running |
| `rust` | 12 | `test`, with two cores for each test that is running, then `test-upgrade` |
| `outside` | 4 | the outside check, `test-rdma`, `test-kubernetes`, the open bugs that need load, and `test-wheel` |

The other two lanes end by taking the vLLM files that the first has yet to begin. With under 32 cores, the stages run in turn, each on every core.

Each stage's time is printed, and its output goes to `target/ci/LANE.STAGE.log`. The first failure ends every process that the run started, and prints the end of that stage's log.
The last line is `N passed, N failed`. It adds up the Rust and pytest tests, and counts any other stage as one.

To add a stage, add a line to the table in `.ci/run`. The lanes of tests expect what `.ci/run tests wheels` builds.
