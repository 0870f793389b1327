"""Lets vLLM for CPU run a tiny DeepSeek-V4 with `--load-format dummy`, if this folder is on `PYTHONPATH`.

Its attention, compressor and indexer then run on vLLM's own kernels for CPU.
"""

import os
import runpy
import sys
from importlib.machinery import PathFinder, SourceFileLoader
from pathlib import Path

WEIGHTS = """
def draw(self, model, config):
    import torch
    torch.manual_seed(0)
    for name, it in model.state_dict().items():
        if it.is_floating_point():
            is_one = "norm" in name or "scale" in name
            it.copy_(torch.ones(it.shape) if is_one else torch.randn(it.shape) * 0.08)
DummyModelLoader.load_weights = draw
"""
# In each module, a statement and what takes its place. With none, that goes at the end.
CHANGES = {
    # Its tables of blocks are made by Triton, whose interpreter runs anywhere.
    "vllm.triton_utils.importing": ("\nif not HAS_TRITON:", "\nHAS_TRITON = True\nif False:"),
    # It lacks two kinds of layer that only a later model has.
    "vllm.models.deepseek_v4.cpu.cpu_mla": (
        "_LAYER_TYPE_C128A: None,",
        '_LAYER_TYPE_C128A: None, "c1a": None, "c2a": None,',
    ),
    # With vLLM's own, no answer would depend on its prompt.
    "vllm.model_executor.model_loader.dummy_loader": ("", WEIGHTS),
}


class Loader(SourceFileLoader):
    def get_code(self, fullname):
        source, (old, new) = self.get_data(self.path).decode(), CHANGES[fullname]
        assert old in source, f"{self.path} no longer has `{old}`"
        return compile(source.replace(old, new) if old else source + new, self.path, "exec")


class Finder:
    def find_spec(self, name, path, target=None):
        if name not in CHANGES:
            return None
        spec = PathFinder.find_spec(name, path)
        spec.loader = Loader(name, spec.origin)
        return spec


os.environ |= {"TRITON_INTERPRET": "1", "VLLM_USE_V2_MODEL_RUNNER": "0"}
sys.meta_path.insert(0, Finder())
runpy.run_path(str(Path(__file__).parents[1] / "like_gpu/sitecustomize.py"))
