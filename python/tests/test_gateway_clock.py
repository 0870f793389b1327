"""A retry has its answer's prompt, whatever the time."""

from pathlib import Path

from clients import chat
from gateway import Stream, behind_gateways, engine

# No two renders are at the same microsecond.
TEMPLATE = "It is {{ strftime_now('%d %b %H:%M:%S.%f') }}. {{ messages[0].content }}"


def test_a_template_that_reads_the_clock_fails_no_resume_or_replay(tmp_path: Path) -> None:
    engines = [engine(role, tmp_path, role) for role in ("kv_producer", "kv_consumer")]
    for vllm in engines:
        vllm.command.append(f"--chat-template={TEMPLATE}")
    with behind_gateways(engines, 2) as fleet:
        one, other = (it.api for it in fleet.gateways)
        for api in (one, other):
            stream = Stream(chat("Tell a story", max_tokens=30, ignore_eos=True))
            assert stream.read(one, events_max=5).error == "closed"
            assert (stream.read(api).error, stream.finish_reason) == ("", "length")
            assert Stream(stream.request, id=stream.id).read(other).text == stream.text
