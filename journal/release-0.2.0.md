# Release 0.2.0: its packaging and its figures

**The problem.** Baton had no version number, and nobody had installed it from a git URL. The manual's figures were of several commits, some only "near" one, and it had no main job beside earlier versions.

## Packaging

The workspace's `Cargo.toml` has the version, which the program and the wheel take. The matcher has none. Helm cannot read it from there, so [a test](../python/tests/test_release.py) compares the chart and the changelog with it.

`pip wheel ./python` builds the wheel. A task in xtask would only have been another name for that. xtask now builds the tests' wheels with it too, where it called maturin, so CI covers the users' command.

| Tried in a clone with nothing beside it, and its own vLLM | Result |
|---|---|
| `cargo xtask up-vllm`, with and without `--hybrid`, and the README's request | Three calls of three from each |
| `pip wheel` in the `quick` profile, installed beside vLLM, and `baton up` from another folder | SmolLM2 answered |
| `pip install "git+file://…#subdirectory=python"` in the `dev` profile, likewise | SmolLM2 answered |

Those profiles were for want of CPU. The default one built the wheel that is measured below. No test installs from a git URL, since that would build everything again.

**The hybrid model's first calls were mostly whitespace.** Its weights are random, and JSON allows any amount. At temperature 0 it wrote nothing else for 200 tokens. A `seed` or a `repetition_penalty` in the README's request hid that by luck.
So `up-vllm` sets vLLM's `disable_any_whitespace`.

**On a fresh machine, CI's wheels waited for vLLM's 7 GB**, only because maturin was among them. Each now has a small environment of its own, and builds during the install. The gain is at most that install's time, is nothing on a warm machine, and was not measured.

## The method

A virtual machine of 32 EPYC cores ran three turns, and nothing else. In each, four fleets ran side by side on four cores each, under their own `baton bench`, and moved to other cores for the next turn.
The seeds were 920311 to 920313. `measure-routes` had six more cores, and the simulations ten, at idle priority. Each commit had its own release profile, and c80b944d's program came from its wheel. The older two have no `--sampled`.
The cores waited for their host for 1, 21 and 3 s in all.

A first try was void. On two cores of a machine with a load average of 200, a686986 was 4% good and b867a9ef 48%, and both broke P2. Neither had a wrong token.

## The main job

| `baton bench --load 1.0 --duration 300 --warmup 120 --drain 10` | a686986 | 14b02db1 | c80b944d | … `--sampled` |
|---|---|---|---|---|
| Good a second | 152.1; 155.1; 152.4 | 152.1; 154.4; 152.2 | 152.1; 154.3; 152.3 | 152.1; 155.1; 152.3 |
| CPU, µs a token | 16.6; 18.7; 16.8 | 20.7; 20.9; 20.1 | 21.7; 23.1; 22.1 | 22.2; 23.3; 22.2 |
| TTFT at p50, ms | 63; 65; 64 | 67; 72; 70 | 82; 89; 83 | 82; 87; 82 |
| … at p99 | 146; 154; 155 | 150; 153; 153 | 164; 169; 172 | 165; 175; 171 |
| ITL at p99, ms | 36; 37; 36 | 35; 46; 45 | 45; 57; 45 | 44; 53; 44 |

Every run was 100% good, with no wrong token. No request was refused or failed, all five promises held, and 0.0% of gaps were under 5 ms.

| | a686986 | 14b02db1 | c80b944d | … `--sampled` |
|---|---|---|---|---|
| The gateway, µs a token | 13.48; 15.30; 13.69 | 15.58; 15.63; 14.98 | 13.36; 14.06; 13.66 | 13.64; 14.35; 13.71 |
| The ID table | | 1.51; 1.56; 1.51 | 3.22; 3.32; 3.17 | 3.28; 3.33; 3.21 |
| Decode | 1.67; 1.84; 1.69 | 1.99; 2.31; 2.15 | 3.17; 3.88; 3.19 | 3.21; 3.49; 3.20 |
| Prefill | 0.86; 0.90; 0.84 | 1.13; 0.94; 0.94 | 1.58; 1.41; 1.64 | 1.64; 1.70; 1.65 |
| Slowest cancel, ms | 26; 29; 23 | 22; 28; 31 | 40; 32; 31 | 36; 36; 40 |
| Longest pause, ms | | 57; 117; 119 | 72; 119; 85 | 71; 73; 78 |
| The load generator's lateness at p99, ms | 3.7; 3.8; 3.7 | 3.2; 5.1; 4.3 | 7.8; 10.2; 9.0 | 7.7; 10.0; 8.3 |

A token costs 1.05 to 1.10 of 14b02db1's, and the median TTFT is 13 to 16 ms later. [A commit](what-a-commit-costs.md) is about 5 ms of that. The rest was not traced here.

## Each route

Milliseconds: the median of seven requests, with the slowest in brackets. The first turn's ten minutes ran out during the long history, so that has two turns.

| Route | History | First text: Baton | vLLM | End: Baton | vLLM |
|---|---|---|---|---|---|
| chat | short | 198.3 (222); 197.9 (225); 201.0 (212) | 122.1 (157); 126.7 (145); 142.7 (161) | 1027.6 (1127); 997.9 (1101); 1032.3 (1064) | 893.7 (1042); 981.8 (1121); 1084.6 (1196) |
| chat, tools | short | 208.2 (234); 207.1 (221); 200.0 (216) | 124.6 (147); 130.0 (143); 137.9 (144) | 1066.9 (1145); 1049.1 (1151); 1057.0 (1199) | 943.9 (1083); 980.9 (1047); 1045.1 (1129) |
| chat, 20 logprobs | short | 204.6 (215); 206.6 (236); 210.0 (238) | 133.5 (137); 132.5 (158); 136.0 (146) | 1080.0 (1149); 1093.0 (1267); 1116.5 (1221) | 917.6 (1035); 987.0 (1150); 1045.5 (1081) |
| chat, n of 4 | short | 293.6 (313); 293.9 (318); 291.3 (310) | 192.7 (323); 323.5 (384); 250.9 (339) | 1374.6 (1487); 1476.6 (1586); 1393.4 (1463) | 1411.4 (1505); 1463.6 (1613); 1587.8 (1634) |
| completions | short | 201.2 (236); 208.5 (222); 187.8 (218) | 128.9 (133); 125.0 (150); 136.7 (149) | 1039.4 (1078); 1061.0 (1256); 1047.5 (1147) | 966.9 (994); 974.9 (1051); 1055.8 (1107) |
| responses | short | 205.2 (238); 213.2 (231); 200.7 (233) | 132.2 (143); 126.5 (136); 134.0 (146) | 1016.3 (1134); 1103.7 (1183); 1043.5 (1182) | 926.8 (1074); 872.8 (984); 1044.4 (1109) |
| messages | short | 201.2 (230); 212.1 (232); 198.5 (212) | 129.0 (163); 128.5 (151); 135.4 (145) | 1067.7 (1123); 1097.4 (1221); 1039.8 (1078) | 956.0 (1024); 974.6 (1107); 1052.9 (1108) |
| count_tokens | short |  |  | 6.8 (8); 7.1 (8); 7.1 (8) | 4.8 (6); 5.2 (7); 5.5 (6) |
| tokenize | short |  |  | 6.1 (6); 6.1 (7); 5.7 (9) | 4.6 (5); 4.8 (6); 4.6 (5) |
| chat | long | 515.1 (637); 493.2 (553) | 396.4 (414); 374.3 (475) | 1666.9 (1901); 1680.1 (1927) | 1479.2 (1579); 1632.7 (1831) |
| chat, tools | long | 496.9 (564); 486.2 (553) | 409.6 (460); 359.9 (487) | 1678.6 (1798); 1706.0 (1995) | 1512.5 (1538); 1641.7 (1894) |
| chat, 20 logprobs | long | 503.0 (557); 491.2 (629) | 409.5 (544); 399.1 (532) | 1663.0 (1767); 1670.8 (2145) | 1552.9 (1765); 1654.9 (2050) |
| chat, n of 4 | long | 713.0 (780); 672.4 (930) | 1002.0 (1332); 408.9 (1455) | 2909.0 (3363); 2894.3 (3305) | 3443.1 (4347); 3333.6 (4082) |
| completions | long | 359.0 (378); 341.3 (417) | 239.8 (301); 243.7 (280) | 1497.3 (1741); 1490.4 (1905) | 1327.6 (1688); 1469.4 (1640) |
| responses | long | 524.2 (571); 474.8 (580) | 444.2 (562); 418.4 (541) | 1679.9 (2184); 1720.0 (1978) | 1528.6 (1934); 1604.9 (1876) |
| messages | long | 526.6 (641); 531.9 (690) | 390.5 (601); 398.6 (459) | 1682.7 (2018); 1796.2 (2099) | 1506.3 (1937); 1686.2 (1792) |
| count_tokens | long |  |  | 13.9 (17); 17.1 (19) | 15.9 (21); 13.8 (20) |
| tokenize | long |  |  | 12.2 (21); 14.8 (19) | 16.8 (24); 17.8 (23) |

The worst gap is a short request's first text, which on most routes is 50 to 90 ms later, or a little over one step of this model. Having prefill sample that token would close it. That changes who owns a stream's first token, so it was not tried.

## Features beside the peers

Their columns are from their own documentation, in January 2027. A dash means that we found nothing there.

| | Baton | vLLM and its router | Dynamo 1.7 | SGLang 1.0 and its gateway |
|---|---|---|---|---|
| [Anthropic's API, and streamed tool calls](../docs/agents.md) | yes, in [listed formats](../docs/tool-calls.md#formats) | yes | yes | yes |
| [Several models](../docs/models.md) | yes | yes | yes | yes |
| [CPU offload](../docs/vllm.md#cpu-offload) | yes | yes, and on disk | the engine's | yes, and on disk |
| [Batch work and weights](../docs/batch.md) | yes | priorities | classes | classes |
| [Limits of tokens a minute](../docs/token-limits.md) | yes | – | – | yes |
| [KV stays in its zone](../docs/zones.md) | yes | – | experimental | – |
| A stream outlives its worker | yes | – | yes | no |
| [LoRA and images](../docs/model-support.md#images) | yes | yes | yes | yes |
| RDMA straight to a GPU | **no** | yes | yes | yes |

## The simulator's rows that these replaced

### Goodput

The mock model, in the simulator, on 2 + 8 unless shown. [Streams](streams-on-any-engine.md) and [prompts](prompts-on-any-engine.md) have every run.

    AGENTS="--trace claude-code-262k.jsonl --duration 900 --warmup 400"
    HOST="--host-pages 1500000 --modelled-page-bytes 1100000 --link 400gbit"

| `baton sim --drain 20 …` | `--seed` | Commit | Good |
|---|---|---|---|
| `--mix peak --rate 250` | 7102; 7103; 7104 | a8fe9e2f | 237.2; 239.8; 241.7 a second |
| `--trace azure-conv.jsonl --rate 272` | 7101; 7102 | bb945ee4; a8fe9e2f | 262.7; 262.6 a second |
| `--trace azure-code.jsonl --rate 390` | 7101; 7102 | near 828c8cbd; near 7789e68b | 99.01%; 98.68% |
| `--trace mooncake-conversation.jsonl --rate 75` | 7101; 7102 | the same two | 99.71%; 99.73% |
| `$AGENTS --prefill 3 --decode 11` | 7101; 7102 | the same two | 99.07%; 99.40% |
| `$AGENTS $HOST --prefill 2 --decode 7` | 7101; 7102 | near 7789e68b | 99.63%; 99.63% |

### Overload

Good requests a second, with the mock model in the simulator, at a8fe9e2f or (†) bb945ee4:

| `baton sim --mix peak --duration 70 --warmup 30 --drain 5 --seed 7201`, short of | `--load 2` | `--load 4` |
|---|---|---|
| Decode time | 209.3 | 213.0† |
| Prefill time: `--prefill 1 --roles fixed` | 184.4 | 192.1† |
| KV cache: `--pages 10000` | 118.3 | 122.3† |
| Bandwidth: `--modelled-page-bytes 16384 --pages 60000 --link 400mbit` | 181.5 | 183.6 |
