"""Names each image, or other item that is not tokens, by a hash of its bytes.

vLLM caches by that name too. Its own would be a client's `uuid`, which can stand for any image, or a
hash that covers the path of the model, which two instances need not share.
"""

import hashlib
import re
from typing import Any

from .hooks import find, has_connector

# With an adapter for the encoder, vLLM puts a name for that adapter first.
NAME = re.compile(r"(?P<adapter>.*:)?(?P<item>baton-[0-9a-f]{64})", re.DOTALL)


class _Digests(dict[str, list[str]]):
    """Of each modality's items. They stand where vLLM expects a client's `uuid`s."""


def name_of(*parts: object) -> str:
    return f"baton-{hashlib.sha256(repr(parts).encode()).hexdigest()}"


def name_items_by_their_bytes() -> None:
    """In the API server of a vLLM that has the connector. A `uuid` only keeps equal items apart."""
    from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
    from vllm.multimodal.hasher import MultiModalHasher
    from vllm.multimodal.processing import ProcessorInputs
    from vllm.renderers.base import BaseRenderer

    choose = find(BaseRenderer, "_process_mm_uuids", "mm_data", "mm_data_items", "mm_uuid_items")
    hash_all = find(ProcessorInputs, "get_mm_hashes", "model_id", "hash_algorithm")
    serve = find(ServingTokens, "serve_tokens", "request")

    def digest(item: object, uuid: str | None) -> str:
        if item is None:
            raise ValueError("a `uuid` cannot stand in for an image here. Send the image too")
        return MultiModalHasher.hash_kwargs("blake3", item=item, uuid=uuid)

    def process_mm_uuids(renderer: Any, data: Any, items: Any, uuids: Any, *more: Any) -> Any:
        chosen = choose(renderer, data, items, uuids, *more)
        if not has_connector(renderer.config):
            return chosen
        digests = _Digests()
        for modality, its in items.items():
            given = uuids.get(modality) or [None] * len(its)
            digests[modality] = [*map(digest, its.get_all_items_for_hash(), given)]
        return digests

    def get_mm_hashes(inputs: Any, model_id: str, hash_algorithm: str) -> Any:
        if not isinstance(inputs.mm_uuid_items, _Digests):
            return hash_all(inputs, model_id, hash_algorithm)
        # vLLM adds the request's options for processing them.
        return {key: [*map(name_of, its)] for key, its in hash_all(inputs, "", "blake3").items()}

    async def serve_tokens(serving: Any, request: Any, *more: Any) -> Any:
        if request.features and has_connector(serving.online_renderer.renderer.config):
            _rename(request.features)
        return await serve(serving, request, *more)

    BaseRenderer._process_mm_uuids = process_mm_uuids  # type: ignore[assignment, method-assign]
    ProcessorInputs.get_mm_hashes = get_mm_hashes  # type: ignore[assignment, method-assign]
    ServingTokens.serve_tokens = serve_tokens  # type: ignore[assignment, method-assign]


def _rename(features: Any) -> None:
    """Items that a client has processed itself. One whose tensors it has not sent gets no `NAME`."""
    for modality, names in features.mm_hashes.items():
        absent = [None] * len(names)
        tensors = (features.kwargs_data or {}).get(modality, absent)
        metadata = (features.mm_metadata or {}).get(modality, absent)
        for place, parts in enumerate(zip(tensors, metadata, strict=True)):
            names[place] = name_of(*parts) if parts[0] else f"{names[place]}-unseen"
