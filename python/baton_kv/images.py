"""A prompt's images, on their way from a gateway's renderer to both of its engines.

They travel as the client sent them, since their tensors are many times larger. So each engine
processes them again. The connector alone does not load this.
"""

import re
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from io import BytesIO
from threading import Lock
from typing import Any, NamedTuple

import torch
from cachetools import LRUCache
from PIL import Image
from vllm.inputs import mm_input
from vllm.multimodal.cache.base import MultiModalCache
from vllm.multimodal.inputs import MultiModalKwargsItems, PlaceholderRange
from vllm.renderers import ChatParams

from .cached import mark_of
from .hooks import find
from .media import name_of
from .trials import Unfit

IMAGES_MAX = 100
# A small file can unpack to gigabytes. All of a prompt's may have as many as 64 screens of 1920 x 1080.
PIXELS_MAX, PROMPT_PIXELS_MAX = 1 << 25, 1 << 27
FORMATS = "PNG", "JPEG", "GIF", "WEBP"
DATA_URL = re.compile(r"data:image/[\w.+-]+;base64,")
# Each turn of a conversation has all the images of the turns before it.
REMEMBERED_BYTES_MAX = 1 << 30


def check_images(
    request: dict[str, Any], tenant: str, salt: str
) -> tuple[list[dict[str, Any]], int]:
    """Returns a chat's images, in its order, and their pixels. Each gets a name that no other tenant or
    salt has, so that no cache of vLLM's can tell one of them what another has sent.
    """
    contents = (it.get("content") for it in request.get("messages", ()))
    parts = [part for it in contents if isinstance(it, list) for part in it if "image_url" in part]
    if len(parts) > IMAGES_MAX:
        raise Unfit(f"it may have {IMAGES_MAX} images")
    if (pixels := sum(_pixels(it["image_url"]["url"]) for it in parts)) > PROMPT_PIXELS_MAX:
        raise Unfit(f"its images may have {PROMPT_PIXELS_MAX} pixels in all")
    for part in parts:
        part["uuid"] = name_of((tenant, salt), part["image_url"]["url"])
    # By this, engines give tenants turns.
    lane = {"lane": name_of(tenant)[-16:]}
    return [{"name": it["uuid"], "url": it["image_url"]["url"]} | lane for it in parts], pixels


def _pixels(url: str) -> int:
    """Reads only its header."""
    try:
        if not (start := DATA_URL.match(url)):
            raise ValueError
        file = BytesIO(b64decode(url[start.end() :], validate=True))
        width, height = Image.open(file, formats=FORMATS).size
    except Image.DecompressionBombError:
        width = height = PIXELS_MAX
    except (ValueError, OSError):
        raise Unfit("an image must be a PNG, JPEG, GIF or WebP file, in base64") from None
    if width * height > PIXELS_MAX:
        raise Unfit(f"an image may have {PIXELS_MAX} pixels")
    return width * height


def with_images(rendered: dict[str, Any], images: list[dict[str, Any]]) -> dict[str, Any]:
    """Puts them in vLLM's answer, as `crates/openai/src/vllm/rendered.rs` reads it."""
    places = (rendered.pop("features", None) or {}).get("mm_placeholders", {}).values()
    places = [place for it in places for place in it]
    if len(places) != len(images):
        raise Unfit("this model's chat template has no place for one of its images")
    placed = [image | place for image, place in zip(images, places, strict=True)]
    marks = [(it["offset"], mark_of(it["name"])) for it in placed]
    return rendered | {"images": placed, "marks": marks}


class _Processed(NamedTuple):
    modality: str
    tensors: Any
    # The tokens that its embeddings take the place of.
    placeholders: torch.Tensor


class Images:
    """The engine's. `renderer` is its own, and has no cache."""

    def __init__(self, core: Any, renderer: Any) -> None:
        self._renderer, self._lock = renderer, Lock()
        # One image at a time, in order, so each tenant's waits for one of every other's.
        self._processor = ThreadPoolExecutor(1, "baton-images")
        self._known: LRUCache[str, _Processed] = LRUCache(
            REMEMBERED_BYTES_MAX, lambda it: MultiModalCache.get_item_size(it.tensors)
        )
        # That cache mirrors the API server's, so it is kept from a worker's images.
        if (cache := core.mm_receiver_cache) is not None:
            update = find(cache, "get_and_update_features")
            cache.get_and_update_features = lambda its: update(its) if its[0].mm_hash else its
        # The first takes seconds. A model for other media may have no use for it.
        if renderer.mm_processor is not None:
            Image.new("RGB", (224, 224)).save(file := BytesIO(), "PNG")
            with suppress(Exception):
                self._process(f"data:image/png;base64,{b64encode(file.getvalue()).decode()}")

    def prompt(self, tokens: list[int], images: list[dict[str, Any]], salt: str | None) -> Any:
        tensors: dict[str, list[Any]] = {}
        names: dict[str, list[str]] = {}
        places: dict[str, Any] = {}
        for image in images:
            it, offset, length = self._processed(image), image["offset"], image["length"]
            is_embed = torch.isin(torch.tensor(tokens[offset : offset + length]), it.placeholders)
            if is_embed.sum() != len(it.placeholders):
                raise ValueError("a worker and its renderer have other settings for images")
            place = PlaceholderRange(offset, length, None if is_embed.all() else is_embed)
            tensors.setdefault(it.modality, []).append(it.tensors)
            names.setdefault(it.modality, []).append(image["name"])
            places.setdefault(it.modality, []).append(place)
        return mm_input(tokens, MultiModalKwargsItems(tensors), names, places, cache_salt=salt)

    def _processed(self, image: dict[str, Any]) -> _Processed:
        with self._lock:
            found = self._known.get(image["name"])
        if found is None:
            found = self._processor.submit(self._process, image["url"]).result()
            with self._lock, suppress(ValueError):
                self._known[image["name"]] = found
        return found

    def _process(self, url: str) -> _Processed:
        """As a chat of that image alone, by the code that the renderer ran."""
        _pixels(url)
        chat = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]}]
        params = ChatParams(
            "{{ messages[0].content }}", "string", chat_template_kwargs={"tokenize": False}
        )
        _, [alone] = self._renderer.render_chat([chat], params)
        [(modality, [place])] = (it for it in alone["mm_placeholders"].items() if it[1])
        tokens = torch.tensor(alone["prompt_token_ids"][place.offset : place.offset + place.length])
        placeholders = tokens if place.is_embed is None else tokens[place.is_embed]
        return _Processed(modality, alone["mm_kwargs"][modality][0], placeholders)
