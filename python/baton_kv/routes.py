"""What Baton's gateway and worker ask of a vLLM, and its own routes do not tell.

Load it with `--middleware baton_kv.routes.Routes`. The connector alone has no need of it.
"""

import asyncio
import hashlib
import json
import os
from base64 import b64encode
from functools import cache
from typing import Any

from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send


class Routes:
    def __init__(self, app: ASGIApp) -> None:
        self.app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        answer: ASGIApp = self.app
        if scope.get("path") == "/baton/model":
            _, model = await asyncio.to_thread(_model, scope["app"])
            answer = Response(model, media_type="application/json")
        elif scope.get("path") == "/baton/engine":
            answer = JSONResponse(await _engine(scope["app"]))
        await answer(scope, receive, send)


@cache
def _model(app: Any) -> tuple[str, str]:
    """The model's identity, and its description: each token's bytes, or none for a special one."""
    from xgrammar import TokenizerInfo

    tokenizer = app.state.online_renderer.renderer.get_tokenizer()
    special = {id for id, token in tokenizer.added_tokens_decoder.items() if token.special}
    special.update(tokenizer.all_special_ids)
    pieces = TokenizerInfo.from_huggingface(tokenizer).decoded_vocab
    tokens = ["" if id in special else b64encode(it).decode() for id, it in enumerate(pieces)]
    name = app.state.openai_serving_models.model_name()
    identity = f"{name}@{hashlib.sha256(','.join(tokens).encode()).hexdigest()[:16]}"
    return identity, json.dumps({"name": name, "identity": identity, "tokens": tokens})


async def _engine(app: Any) -> dict[str, Any]:
    client = app.state.engine_client
    config = client.vllm_config
    ranks = await client.collective_rpc("get_kv_connector_handshake_metadata")
    identity, _ = await asyncio.to_thread(_model, app)
    return {
        "identity": identity,
        "pid": os.getpid(),
        "agents": [agent["admin"] for rank in ranks for agent in (rank or {}).values()],
        "pool_tokens": config.cache_config.num_gpu_blocks * config.cache_config.block_size,
        "context_tokens": config.model_config.max_model_len,
        "streams_max": config.scheduler_config.max_num_seqs,
    }
