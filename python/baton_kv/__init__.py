"""Baton's KV cache transfer, as a connector for vLLM.

connector   what vLLM calls, and what goes between its scheduler and its workers
cuts        which blocks are handed off, for every kind of cache
saves       when they go to the pool
loads       when decode asks for them, and why it computes a prompt again
names       what a page is called
media       a name for each image, by its bytes
adapters    one for each LoRA adapter, by its files
adapters_on_cpu  what vLLM's kernels for them get wrong there
layout      what two ranks must agree on
weights     a name for the weights, which is part of that
support     what the connector refuses to start with
refusals    how such a reason gets to be vLLM's last line
versions    the versions of vLLM that it works with
params      what counts of a client's `kv_transfer_params`
secret      the fleet's, from which keys and signatures are made
failures    the guard by which an error ends only its own request, and what failed
hooks       the functions of vLLM's that it wraps
tier        prefixes that vLLM has evicted, and a pool still has
rank        what one worker asks of its sidecar
copies      its saves and loads that are under way
replicas    ranks that hold the same bytes, and so need only one pool
sidecar     the process that owns the pool, and keeping one running
copy        blocks to pages and back, with nothing but torch
metrics     the sidecars' metrics on vLLM's /metrics

Only for Baton's own gateway and worker:

link        the socket on which the engine takes the worker's orders, and reports each step
jobs        those orders and reports in vLLM's terms
images      a prompt's images, from its renderer to its engines
lanes       where orders wait for those
chunks      how far each prompt may advance
cached      what the engine's blocks and its pool have, by the gateway's names
keeper      no process outlives the worker that started its vLLM
sessions    the handshake and the encryption of that link
callers     which calls to `routes` are served
envelopes   the encryption of those calls
stats       its requests in vLLM's metrics
engine      how vLLM's engine refuses, ends and pauses their requests
pauses      which requests those are
logs        how an answer goes on from its log
masks       how it holds an answer to its grammar
reasoning   where that grammar begins, and the budget for thinking
routes      what Baton's own gateway and worker ask of a vLLM
renders     a client's body as tokens, with each of its grammars tried first
turns       whose render runs next
trials      the processes that try them, and may die
grammars    compiles one, for llguidance (`_matcher`, from python/matcher) or xgrammar
tags        a structural tag as rules, from `schemas`, `arguments`, `objects`, `strings` and `ranges`
subschemas  a JSON schema's references and choices, taken apart
lark        those rules as text
"""

import sys
import time

# vLLM loads its plugins before it reads any weights.
IMPORTED_AT = time.time()


def register() -> None:
    """vLLM calls this in each of its processes. It imports the connector only if that is used."""
    from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory

    from . import copy, hooks, keeper, media, refusals, versions

    keeper.end_with_keeper()
    KVConnectorFactory.register_connector("BatonConnector", "baton_kv.connector", "BatonConnector")
    # Dynamo's worker raises an error for a connector that it has not listed. It need only pass the handle on.
    if dynamo := sys.modules.get("dynamo.vllm.kv_connector_protocols"):
        dynamo.KV_CONNECTOR_PROTOCOLS.setdefault("BatonConnector", dynamo.NixlConnectorProtocol)
    refusals.check_flags_first()
    # Any other version is refused when it asks for the connector, and otherwise left alone.
    if versions.is_accepted():
        hooks.render_every_prompt()
        hooks.refuse_fatal_prompts()
        hooks.after_device(refusals.told()(copy.reserve))
        media.name_items_by_their_bytes()
