"""As `--worker-extension-cls`, gives a vLLM a model that costs nothing. Its connector still runs."""

from collections import deque

from vllm.v1.outputs import ModelRunnerOutput

# SmolLM2's "a", which the worker's first grammar allows.
TOKEN = 81
outputs = deque()


def execute_model(worker, step):
    runner = worker.model_runner
    moved = runner.kv_connector_no_forward(step, worker.vllm_config)
    if not step.total_num_scheduled_tokens:
        return moved
    ids = [*step.num_scheduled_tokens]
    output = ModelRunnerOutput(ids, {id: row for row, id in enumerate(ids)}, [[TOKEN] for _ in ids])
    output.kv_connector_output = moved.kv_connector_output
    outputs.append(output)


class FreeModel:
    """It draws after every chunk, so a prompt must fit in one."""

    def __getattribute__(self, name):
        if name == "execute_model":
            return lambda step: execute_model(self, step)
        if name == "sample_tokens":
            return lambda _: outputs.popleft()
        return super().__getattribute__(name)
