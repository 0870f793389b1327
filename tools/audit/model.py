"""The fake model, written from its description alone: what each answer must be."""

import functools
import re

MASK = (1 << 64) - 1


def mix(x):
    x &= MASK
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


@functools.cache
def token_id(word):
    digest = 0x811C9DC5
    for byte in word.encode():
        digest = (digest ^ byte) * 0x01000193 & 0xFFFFFFFF
    return digest


def prompt_states(messages):
    words = []
    for message in messages:
        content = message["content"]
        text = content if isinstance(content, str) else " ".join(part["text"] for part in content)
        words += [f"<|{message['role']}|>", *re.findall(r"[^ \t\n\f\r]+", text)]
    return states_of(map(token_id, [*words, "<|assistant|>"]))


def states_of(ids):
    state = 0
    return [state := mix(state + 0x9E3779B97F4A7C15 + id) for id in ids]


def answer(body):
    """The answer's words, its finish reason, and the number of tokens in the prompt."""
    states = prompt_states(body["messages"])
    max_tokens = body.get("max_completion_tokens") or body.get("max_tokens") or 4096
    return *continuation(states, max_tokens, body.get("ignore_eos")), len(states)


def continuation(states, max_tokens, ignore_eos):
    states, total, words = list(states), sum(states), []
    for _ in range(max_tokens):
        page, look = mix(total) % -(-len(states) // 16), 0
        for state in states[16 * page : 16 * page + 16]:
            look ^= state
        h = mix(total ^ mix(look))
        words.append("".join("bdfghjklmnprstvz"[h >> k + 2 & 15] + "aeio"[h >> k & 3] for k in (0, 6, 12)))
        if h >> 57 == 0 and not ignore_eos:
            return words, "stop"
        states.append(mix(states[-1] + 0x9E3779B97F4A7C15 + token_id(words[-1])))
        total += states[-1]
    return words, "length"
