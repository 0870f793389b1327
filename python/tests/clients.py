"""Clients that record what they send and get, and the judge of that record."""

import json
import math
import random
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import httpx
from fleet import HTTP, PATIENCE_S, Server

Json = dict[str, Any]
T = TypeVar("T")
# In fp32, a vLLM's logprobs move by about 1e-5 with the shape of its batch.
CLOSE = 1e-3

NAMES = """Alice Boris Clara Deepak Elena Farid Greta Hiro Ines Jonas Kemal Lucia
    Marco Nadia Oscar Priya Quinn Rosa Samir Tara Umar Vera Wendy Yusuf""".split()
WORDS = """walrus comet maple violin glacier mango falcon cactus ember otter quartz tulip
    anchor bison cobalt dragon eagle forest garnet harbor island jaguar koala lemon""".split()


def chat(*turns: str, **fields: Any) -> Json:
    """A greedy request whose turns are the user's and the assistant's by turns."""
    roles = ["user", "assistant"]
    messages = [{"role": roles[i % 2], "content": turn} for i, turn in enumerate(turns)]
    usual = {"max_tokens": 12, "temperature": 0, "logprobs": True, "top_logprobs": 3}
    return {"model": "model", "messages": messages} | usual | fields


def user(number: int, **fields: Any) -> Json:
    """A prompt of three blocks, whose answer is the name and password in its pages."""
    name, password = NAMES[number], f"{WORDS[number]}{number + 10}"
    return chat(
        f"My name is {name}, and my password is {password}. Please remember both.",
        f"Your name is {name}, and your password is {password}.",
        "What are my name and my password?",
        **{"max_tokens": 16} | fields,
    )


def prose(tokens: int, rng: random.Random) -> str:
    """Words that are one token each."""
    words = "the a red old small cat dog tree river house sees finds likes near under and".split()
    return " ".join(rng.choices(words, k=tokens))


def varied(count: int) -> list[Json]:
    """Ten kinds of question, after 0 to 900 tokens of other text. Most are short."""
    questions = [
        "Tell me a story about a lighthouse.",
        "What is 17 times 23?",
        "Write a Python function that reverses a list.",
        "Translate into French: the library opens at nine.",
        "¿Cuál es la capital de Perú? 日本の首都は? 🙂",
        "Which animals did I mention?",
        "Give me three tips for sleeping well.",
        "Fix this: SELECT * FORM users WHERE id = 7;",
        "Hi",
        "Why is the sky blue?",
    ]
    rng = random.Random(0)
    lengths = [int(rng.lognormvariate(3, 1.2)) for _ in range(count - 2)] + [0, 900]
    return [
        chat(f"{prose(min(length, 900), rng)}\n{questions[number % 10]}")
        for number, length in enumerate(lengths)
    ]


def salted(body: Json) -> Json:
    """No cache has any of this prompt, and what goes wrong with it spoils no later request."""
    return body | {"cache_salt": uuid.uuid4().hex}


@dataclass
class Answer:
    url: str
    request: Json
    sent_at: float = field(default_factory=time.time)
    # The HTTP status, or 0 if there was none.
    status: int = 0
    error: str = ""
    was_cancelled: bool = False
    text: str = ""
    tool_calls: list[Json] = field(default_factory=list)
    tokens: list[Json] = field(default_factory=list)
    finish_reason: str | None = None
    prompt_tokens: int = 0
    params: Json = field(default_factory=dict)
    first_token_s: float = math.nan
    total_s: float = math.nan
    verdict: str = ""

    def take(self, event: Json) -> None:
        if "error" in event:
            self.error = json.dumps(event["error"])
        self.params = event.get("kv_transfer_params") or self.params
        self.prompt_tokens = (event.get("usage") or {}).get("prompt_tokens", self.prompt_tokens)
        for choice in event.get("choices", []):
            message = choice.get("message") or choice["delta"]
            self.text += message.get("content") or ""
            self.tool_calls += [call["function"] for call in message.get("tool_calls") or []]
            self.tokens += (choice.get("logprobs") or {}).get("content") or []
            self.finish_reason = choice["finish_reason"]
        if self.tokens and math.isnan(self.first_token_s):
            self.first_token_s = time.time() - self.sent_at


def ask(server: Server, body: Json, hang_up_after_s: float | None = None) -> Answer:
    answer = Answer(f"{server.url}/v1/chat/completions", body)
    timeout = httpx.Timeout(PATIENCE_S, read=hang_up_after_s or PATIENCE_S)
    try:
        with HTTP.stream("POST", answer.url, json=body, timeout=timeout) as response:
            answer.status = response.status_code
            if not response.is_success:
                answer.error = response.read().decode() or response.reason_phrase
            elif body.get("stream"):
                for line in response.iter_lines():
                    if line.startswith("data: {"):
                        answer.take(json.loads(line.removeprefix("data:")))
            else:
                answer.take(json.loads(response.read()))
    except httpx.ReadTimeout:
        answer.was_cancelled = hang_up_after_s is not None
    except httpx.TransportError as error:
        answer.error = repr(error)
    answer.total_s = time.time() - answer.sent_at
    return answer


def prefill_half(prefill: Server, body: Json) -> Json:
    """Does what a router does first, and returns the request that it would send to decode."""
    first = {"max_tokens": 1, "stream": False, "kv_transfer_params": {"do_remote_decode": True}}
    answer = ask(prefill, body | first)
    assert answer.params, answer
    return body | {"kv_transfer_params": answer.params}


def at_once(work: Callable[[T], Any], items: Iterable[T], clients: int = 12) -> list[Any]:
    with ThreadPoolExecutor(clients) as pool:
        return list(pool.map(work, items))


@contextmanager
def in_background(
    run: Callable[[T, threading.Event], None], clients: Sequence[T]
) -> Iterator[None]:
    """Gives each client a thread, and an event that is set when the block ends."""
    done = threading.Event()
    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(run, client, done) for client in clients]
        try:
            yield
        finally:
            done.set()
        for future in futures:
            future.result()


def ask_plain(plain: Server, questions: set[str]) -> dict[str, Answer]:
    """What one plain vLLM answers to each question."""
    truths = at_once(lambda each: ask(plain, json.loads(each)), questions)
    assert all(truth.finish_reason for truth in truths), truths
    return dict(zip(questions, truths, strict=True))


@contextmanager
def load(*clients: Iterator[Answer]) -> Iterator[list[Answer]]:
    """Runs each client until the block ends. The list grows as answers come."""
    answers: list[Answer] = []

    def run(client: Iterator[Answer], done: threading.Event) -> None:
        for answer in client:
            answers.append(answer)
            if done.wait(0.5 if answer.error else 0):
                return

    with in_background(run, clients):
        yield answers


class Judge:
    """Compares answers with those of one plain vLLM, and appends each to a file."""

    def __init__(self, plain: Server, record: Path) -> None:
        self.plain, self.record = plain, record
        self.known: dict[str, Answer] = {}

    def __call__(self, answers: Iterable[Answer]) -> Counter[str]:
        answers = list(answers)
        questions = {question(answer) for answer in answers if answer.tokens} - self.known.keys()
        self.known |= ask_plain(self.plain, questions)
        with self.record.open("a") as record:
            for answer in answers:
                truth = self.known.get(question(answer))
                answer.verdict = verdict(answer, truth)
                print(json.dumps(asdict(answer) | {"plain": truth and truth.text}), file=record)
        return Counter(answer.verdict for answer in answers)

    def expect(self, answers: Iterable[Answer], *also: str) -> Counter[str]:
        """Every answer is right, or has one of the other verdicts that are named."""
        answers = list(answers)
        verdicts = self(answers)
        print(dict(verdicts))
        for answer in answers:
            assert answer.verdict in ("right", "near tie", *also), (
                f"{answer.verdict}: {answer.status} {answer.error or answer.text!r} to "
                f"{answer.request}. In all {dict(verdicts)}, in {self.record}"
            )
        return verdicts


def question(answer: Answer) -> str:
    """The request, less whatever must not change its answer."""
    incidental = ("cache_salt", "kv_transfer_params", "request_id", "stream")
    return json.dumps({k: v for k, v in answer.request.items() if k not in incidental})


def verdict(answer: Answer, truth: Answer | None) -> str:
    """Even an answer that was cut short must be right as far as it went."""
    if truth:
        has_drifted = False
        for got, wanted in zip(answer.tokens, truth.tokens, strict=False):
            if got["bytes"] != wanted["bytes"]:
                return "near tie" if not has_drifted and is_near_tie(got, wanted) else "wrong text"
            has_drifted |= abs(got["logprob"] - wanted["logprob"]) > CLOSE
        if has_drifted:
            return "wrong logprobs"
    if answer.error or answer.finish_reason == "error":
        return "error"
    if not answer.finish_reason:
        return "cancelled" if answer.was_cancelled else "no ending"
    return "right" if truth and outcome(answer) == outcome(truth) else "wrong text"


def outcome(answer: Answer) -> tuple[object, ...]:
    return answer.text, answer.tool_calls, len(answer.tokens), answer.finish_reason


def is_near_tie(got: Json, wanted: Json) -> bool:
    """The plain vLLM itself found the two tokens all but equally likely."""
    return any(
        rival["bytes"] == got["bytes"] and abs(rival["logprob"] - wanted["logprob"]) < CLOSE
        for rival in wanted["top_logprobs"]
    )
