# A zone lost among 300 workers

**Problem.** Among 2,808 workers, a lost zone had failed resumes, and paused streams for 82 s. Recovery and backups have changed since, and only one machine was at hand.

The fake model ran twice, with the fleet and its load generator on six cores that other work shared.

    BATON_THREADS=1 baton bench --zones 3 --gateways 6 --prefill 60 --decode 240 --pages 30000 --page-bytes 128 --http2 --threads 2 --warmup 20 --zone-failure lost

| | `--rate 100 --seed 6201 --duration 30` | `--rate 200 --extra 0..50=documents:0.1 --seed 6202 --duration 50` |
|---|---|---|
| Streams resumed, and failed | 201, and 0 | 488, and 0 |
| Unfinished or wrong | 0 | 0 |
| Longest pause | 1.5 s | 2.0 s |
| `busy` | 0 | 3,202 of 6,408 |
| 99% good again | after 1 s | after 24 s, and long prompts not within the 30 s |
| Cancels | all in time | 27 of 64 got 503, and 3 were late, by up to 90 ms. That breaks P2 |

The second run's load generator was up to 200 ms late, so it was probably short of CPU. It had no control, so that is not shown.

The simulator ran that fleet at load 1.0, at bda13351, with `--warmup 20 --duration 60 --drain 3 --seed 6203` and default pages. 10,713 streams resumed and none failed, and the longest pause was 2.1 s.
Requests were 99% good after 1 s, but long prompts were not within the 40 s. That took seven minutes of CPU, so it is no test.

[Later runs](what-a-commit-costs.md#a-zone-lost-among-300-workers) had enough cores, and `--sampled`.

**Still untested:** thousands of workers, agents' contexts, an engine that samples at this size, and an upgrade at this size.
