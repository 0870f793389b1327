"""Open bugs. Each has a line in docs/known-issues.md."""

import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import pytest
from clients import chat
from fleet import HTTP
from gateway import Stream, behind_gateways, engine, plainly
from trier import Trier, schema

from baton_kv.trials import Unfit


@pytest.fixture(scope="module")
def trier() -> Iterator[Trier]:
    with closing(Trier()) as trier:
        yield trier


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_a_grammar_that_passes_its_trial_is_cheap_for_a_decode(trier: Trier) -> None:
    from xgrammar import GrammarCompiler

    patterns = [{"type": "string", "pattern": f"^[a-z ]{{1,{100 + it}}}$"} for it in range(12)]
    grammar = schema({"type": "array", "prefixItems": patterns})
    with suppress(Unfit):
        trier.run(grammar)
        began = time.process_time()
        GrammarCompiler(trier.tokenizer, max_threads=1).compile_json_schema(grammar[1])
        assert time.process_time() - began < 1


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_a_gateways_health_fails_if_no_page_can_cross_between_agents(logs: Path) -> None:
    """Another secret parts the agents as a firewall would, and leaves the workers their links."""
    decode = engine("vllm-decode", logs, "kv_consumer", secret="another secret, just as long")
    with behind_gateways([engine("vllm-prefill", logs, "kv_producer"), decode], 1) as fleet:
        gateway = fleet.gateways[0]
        stream = Stream(plainly(chat("Say hello.", max_tokens=2))).read(gateway.api)
        assert stream.error and not stream.text and decode.fetches("unreachable") > 0
        if HTTP.get(f"{gateway.url}/health").is_success:
            pytest.fail("the gateway's health check passed")
