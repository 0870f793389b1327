# The third benchmarks

Round 3's runs that belong to no one decision. [docs/results.md](../docs/results.md) quotes them. Figures parted by semicolons are separate runs, and none is left out.

## Slow links and one core

`tools/links/rig.sh --pages 70000`, on virtual machines of 4 cores, with seeds 21, 22 and 23. The builds were from `5e8827e` to `521b702`, without link-time optimization.

| Links, roles, load | |
|---|---|
| 400 Mbit/s, fixed, 1.0 | 136.1; 135.7; 138.5 good a second |
| 400 Mbit/s, fixed, 2.0 | 169.9; 170.2; 171.6 |
| 400 Mbit/s, 1.0 | not run; 100; 100% good |
| 400 Mbit/s, 2.0 | 220.3; 216.2; 217.1 good a second |
| 200 Mbit/s, 1.0 | 99.01; 99.14; 99.33% good, and of long prompts 66; 63; 65% |
| two slow links | 99.85; 99.86; 99.91% good |
| one core, 2.0 | 241.9; 249.6; 237.9 good a second |
| one core, 4.0 | 242.4; 229.4; 240.8, with 98.78; 98.40; 99.07% of the admitted good |

## The traces

At `255b9bd`, with seeds 201 to 203, at 96% of [round 2's highest rates](the-second-benchmarks.md#goodput), and `peak` at 240. The highest rates were not searched for again.

| | Rate | Good, % |
|---|---|---|
| Mooncake's conversations | 72 | 100; 99.88; 99.89 |
| Azure's conversations | 254 | 100; 100; 100 |
| Azure's code | 346 | 99.71; 99.83; 99.85 |
| `agents` | 461 | 100; 100; 100 |
| `peak` | 240 | 100; 100; 100 |
| the shift | 139 | 100; 100; 100 |

## Full size on 250 cores

At `255b9bd`, seed 5102, for 300 s with no fault, on 19 gateway machines, 12 worker machines and one for etcd. Round 2 [broke P2 on as many cores](the-whole-fleet.md#with-no-fault).
It was 100.00% good, with 42 `busy` of 7.1 million, at 11.65 million tokens a second. The first token took 169 ms at p99, the slowest cancel 121 ms, and the longest pause 241 ms.
None of 77,556 cancels got 503, 0.07% of the seconds were void, and all five promises held. The machines' CPU was not read from outside. The surge and the bad day have [their own entry](the-bad-day-again.md).

## The simulator

At `255b9bd`, one of 240,000 fresh seeds failed: 3310005883. Two of a cancel's three homes exit, the third is frozen, and bits are flipped on the link that would hand it over. The ID is then served again.
[The API](../docs/api.md#cancels) allows that when the gateways that remember a cancel die. The simulator's judge is stricter, and was not changed.

## The connector beside NIXL

    cargo xtask measure-vllm

runs each three times, by turns, with the same prompts and three cores for each vLLM, and checks every answer. NIXL uses TCP on loopback, unencrypted.
Baton encrypts and seals every page. Prompts have about 200 tokens, and up to 930. The machine's other cores were busy.

| | NIXL | Baton | Baton / NIXL, median |
|---|---|---|---|
| One client: time to first token, median, ms | 510, 640, 624 | 573, 624, 653 | 1.05 |
| … tokens/s | 10.3, 10.3, 10.9 | 10.2, 11.2, 10.2 | 0.99 |
| Eight clients: time to first token, median, ms | 2203, 2234, 1844 | 2133, 2064, 2004 | 0.97 |
| … p90, ms | 3728, 3728, 3325 | 4001, 3947, 3367 | 1.06 |
| … tokens/s | 42.6, 44.9, 48.8 | 45.1, 47.8, 46.2 | 1.06 |
| Transfer and first step alone, for 930 tokens (44 MB), ms | 152, 130, 118 | 136, 118, 130 | 0.91 |

## The gateway beside vllm-router

    cargo xtask measure-gateway

runs `vllm bench serve` on each three times, by turns, with one prefill and one decode on three cores each. Prompts have 40 to 260 tokens, and answers
12 to 84. Baton had `--ttft-objective 10s`, since eight prompts at once take over 3 s here, and its default would refuse some. The machine's other cores were busy.

| | vllm-router and NIXL | Baton | Baton / NIXL, median |
|---|---|---|---|
| One client: time to first token, median, ms | 322, 381, 527 | 354, 392, 557 | 1.06 |
| … tokens/s | 13.4, 12.4, 13.1 | 14.1, 11.7, 11.3 | 0.94 |
| Eight clients: time to first token, median, ms | 838, 869, 980 | 797, 674, 805 | 0.82 |
| … p99, ms | 3873, 4107, 3112 | 2885, 4049, 2642 | 0.85 |
| … tokens/s | 60.0, 53.4, 53.4 | 73.1, 65.4, 71.9 | 1.22 |

With two decodes and the default objectives, one run each:

| What clients see | vllm-router and NIXL | Baton |
|---|---|---|
| 180 requests at 9 a second, about four times what can be served | All are answered, 13 of them with a first token within 5 s. The median is 24 s, and the slowest 49 s | 63 are answered, all with a first token within 4.6 s. 117 get `busy` |
| 40 requests at 1 a second, and a decode is killed | 2 streams break, and 15 later requests get a 502 | All 40 are complete. The longest pause is 1.1 s |

One text of 216 differed: where an answer ends in bytes that are not UTF-8, Baton sends U+FFFD for them, and vLLM sends nothing.
