# The metrics vanished with two API servers

**Found by** a tester, with `--data-parallel-size 2` and with `--api-server-count 2`.

**The cause.** With several API servers, vLLM scrapes a registry that only reads its processes' files, and Baton's collector was in the default one. And an engine says where its sidecars are to only one server.

**The fix.** The collector joins that registry. The server that is told writes the addresses beside vLLM's own files of metrics, where the others read them.

**The test.** `test_each_api_server_has_the_metrics_of_every_engine`.
