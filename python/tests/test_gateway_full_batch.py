"""A decode that has no room for another stream."""

from pathlib import Path
from threading import Thread

from clients import chat
from fleet import HTTP, running, started, wait_until
from gateway import Stream, engine, fleet_of, plainly


def test_a_new_prefill_is_proved_while_the_only_decodes_batch_is_full(logs: Path) -> None:
    engines = [engine(f"vllm-prefill-{it}", logs, "kv_producer") for it in range(2)]
    engines += [engine("vllm-decode", logs, "kv_consumer")]
    engines[-1].command += ["--max-num-seqs", "1"]
    fleet = fleet_of(engines, 1, "--ttft-objective=60s")
    (old, new, decode), gateway = fleet.workers, fleet.gateways[0]
    stream = Stream(plainly(chat("Say hello.", max_tokens=400, ignore_eos=True)))
    reader = Thread(target=stream.read, args=[gateway.api])
    with running(*engines, fleet.table), started(decode, gateway):
        with running(old):
            gateway.wait_until_ready()
            reader.start()
            wait_until(lambda: stream.event_ids or not reader.is_alive(), "the stream had begun")
        wait_until(lambda: HTTP.get(f"{gateway.url}/health").is_error, "it had no prefill")
        with running(new):
            gateway.wait_until_ready()
            reader.join(2)
            if not reader.is_alive():
                raise TimeoutError("the gateway's health failed until the stream had ended")
