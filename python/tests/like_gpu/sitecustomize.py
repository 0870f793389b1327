"""Gives vLLM for CPU two defaults that it has on a GPU, if this folder is on `PYTHONPATH`.

It then schedules asynchronously, and a single rank runs in the engine's process. No flag can do
that, since the CPU platform overwrites both settings.
"""

import sys
from importlib.machinery import PathFinder, SourceFileLoader

OVERWRITES = [
    "scheduler_config.async_scheduling = False",
    'parallel_config.distributed_executor_backend = "mp"',
]


class Loader(SourceFileLoader):
    def get_code(self, fullname):
        source = self.get_data(self.path).decode()
        for statement in OVERWRITES:
            assert statement in source, f"{self.path} no longer has `{statement}`"
            source = source.replace(statement, "pass")
        return compile(source, self.path, "exec")


class Finder:
    def find_spec(self, name, path, target=None):
        if name != "vllm.platforms.cpu":
            return None
        spec = PathFinder.find_spec(name, path)
        spec.loader = Loader(name, spec.origin)
        return spec


sys.meta_path.insert(0, Finder())
