"""The versions of vLLM that this package works with."""

import vllm

# Each has been compared with the others and run: see `tests/test_versions.py`.
VERSIONS = "0.32.0", "0.33.0", "0.34.0", "0.35.0", "0.36.0"


def is_accepted() -> bool:
    """A build's suffix, such as `+cpu`, does not count."""
    return vllm.__version__.partition("+")[0] in VERSIONS


def check_version() -> None:
    if not is_accepted():
        raise RuntimeError(
            f"Baton works with vLLM {', '.join(VERSIONS[:-1])} and {VERSIONS[-1]}, and this is"
            f" {vllm.__version__}: install one of those, as with `pip install vllm=={VERSIONS[-1]}`"
        )
