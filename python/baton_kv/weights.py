"""Names the weights that vLLM has loaded, or says why nothing can."""

import os
import re
import secrets
from fnmatch import fnmatchcase
from pathlib import Path

from blake3 import blake3
from safetensors import safe_open
from vllm.config import VllmConfig

# Those that read the model's own files, and nothing else.
FILE_FORMATS = """auto hf safetensors fastsafetensors instanttensor mistral pt runai_streamer
    runai_streamer_sharded sharded_state"""

# Every other file counts. What vLLM made of `config.json` is in the layout.
NOT_WEIGHTS = """.* __pycache__ original *.md LICENSE* config.json generation_config.json
    *token*.json tokenizer.model vocab.* merges.txt chat_template.* *.jinja"""

COMMIT = re.compile(r"[0-9a-f]{40}")


class UnknownWeights(ValueError):
    def __init__(self, why: str) -> None:
        super().__init__(f"BatonConnector cannot identify the weights, since {why}")


class Weights:
    """`name` is the same for two ranks only if their weights are."""

    def __init__(self, config: VllmConfig, given: str | None, loaded_since: float) -> None:
        try:
            self.name = given or _identify(config, loaded_since)
        except UnknownWeights as error:
            advice = "set `weights` in kv_connector_extra_config to a name that only they will have"
            raise ValueError(f"{error}: {advice}") from None
        # A reload keeps any tensor that its files lack. Empty if no reload can be known to be whole.
        self._tensors = _tensors(config)

    def reloaded(self, config: VllmConfig, since: float) -> None:
        """vLLM has read its model's files again, perhaps from another folder."""
        if not self._tensors or not self._tensors <= _tensors(config):
            raise UnknownWeights("the new files may not have replaced them all")
        self.name = _identify(config, since)

    def forget(self) -> None:
        """No other rank has these, and no reload can tell what else has changed."""
        self.name, self._tensors = f"unknown-{secrets.token_hex(8)}", set()


def _identify(config: VllmConfig, loaded_since: float) -> str:
    model, load_format = config.model_config, config.load_config.load_format
    if load_format not in FILE_FORMATS.split():
        raise UnknownWeights(f"--load-format is {load_format}")
    if model.model_weights or getattr(model.hf_config, "text_model_id", None):
        raise UnknownWeights("they are not in the model's own folder")
    if Path(model.model).exists():
        return _digest(Path(model.model).absolute(), loaded_since)
    commit = getattr(model.revision, "resolved", model.revision)
    if not COMMIT.fullmatch(commit or ""):
        raise UnknownWeights("they are remote, and --revision is not a commit")
    return str(commit)


def _digest(path: Path, loaded_since: float) -> str:
    """Of every byte, as two models may differ in one row."""
    files, digest = _files(path), blake3(max_threads=blake3.AUTO)
    for file in files:
        digest.update(repr((str(file.relative_to(path)), file.stat().st_size)).encode())
        digest.update_mmap(file)
    # vLLM read them earlier, so they must be what they were then.
    links = [it for it in path.parents if it.is_symlink()]
    changes = [it.lstat().st_ctime for it in [path, *links, *files]]
    changes += [it.stat().st_ctime for it in [path, *files]]
    if max(changes) > loaded_since:
        raise UnknownWeights(f"{path} changed while they were loaded")
    return digest.hexdigest(8)


def _files(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path] if path.is_file() else []
    patterns, names = NOT_WEIGHTS.split(), sorted(os.listdir(path))
    names = [name for name in names if not any(fnmatchcase(name, it) for it in patterns)]
    return [file for name in names for file in _files(path / name)]


def _tensors(config: VllmConfig) -> set[str]:
    names: set[str] = set()
    for file in Path(config.model_config.model).glob("*.safetensors"):
        with safe_open(file, "pt") as tensors:
            names.update(tensors.keys())
    return names
