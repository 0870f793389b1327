"""What a user of OpenAI's client sees. openai_client.rs runs this against a fleet."""

import functools
import json
import pathlib
import unittest

import openai

VECTORS = pathlib.Path(__file__).parents[3] / "model/tests/vectors.jsonl"
HELLO = json.loads(VECTORS.read_text(encoding="utf-8").splitlines()[0])
WORDS = "".join(f"<|{it['role']}|> {it['content']} " for it in HELLO["messages"]) + "<|assistant|>"
ENDLESS = {"max_tokens": 10_000, "extra_body": {"ignore_eos": True}}

client = openai.OpenAI(timeout=60)


def chat(model="baton-fake", **options):
    return client.chat.completions.create(model=model, messages=HELLO["messages"], **options)


def complete(prompt=WORDS, **options):
    return client.completions.create(model="baton-fake", prompt=prompt, **options)


def respond(input=HELLO["messages"], **options):
    return client.responses.create(model="baton-fake", input=input, **options)


def token_id(word):
    return functools.reduce(lambda hash, byte: (hash ^ byte) * 0x01000193 % 2**32, word.encode(), 0x811C9DC5)


class Client(unittest.TestCase):
    def test_a_streamed_answer_is_right(self):
        *chunks, last = chat(stream=True, stream_options={"include_usage": True})
        text = "".join(chunk.choices[0].delta.content or "" for chunk in chunks)
        self.assertEqual(text, HELLO["content"])
        self.assertEqual(chunks[-1].choices[0].finish_reason, HELLO["finish_reason"])
        self.assertEqual(last.usage.prompt_tokens, HELLO["prompt_tokens"])

    def test_a_whole_answer_is_right(self):
        self.assertEqual(chat().choices[0].message.content, HELLO["content"])

    def test_an_error_in_mid_stream_raises(self):
        stream = chat(stream=True, extra_headers={"X-Request-Id": "doomed"}, **ENDLESS)
        next(stream)
        client.post("/requests/doomed/cancel", cast_to=object)
        with self.assertRaises(openai.APIError) as raised:
            list(stream)
        self.assertEqual(raised.exception.code, "cancelled")

    def test_a_timeout_is_not_silently_tried_again(self):
        with self.assertRaises(openai.APIStatusError) as raised:
            chat(extra_headers={"X-Request-Timeout-Ms": "50"}, **ENDLESS)
        self.assertEqual(raised.exception.code, "timeout")
        self.assertEqual(raised.exception.request.headers["x-stainless-retry-count"], "0")

    def test_there_is_one_model(self):
        self.assertEqual([model.id for model in client.models.list()], ["baton-fake"])
        with self.assertRaises(openai.NotFoundError):
            chat(model="another")

    def test_an_answer_ends_before_its_stop_string(self):
        stop, expected = HELLO["content"][10:16], HELLO["content"][:10]
        choice = chat(stop=stop).choices[0]
        self.assertEqual((choice.message.content, choice.finish_reason), (expected, "stop"))
        self.assertEqual("".join(chunk.choices[0].text for chunk in complete(stop=[stop], stream=True)), expected)
        choice = chat(stop=HELLO["content"][:3]).choices[0]
        self.assertEqual((choice.message.content, choice.finish_reason), ("", "stop"))

    def test_a_completion_takes_words_or_ids(self):
        ids = [token_id(word) for word in WORDS.split()]
        for prompt in WORDS, [WORDS], ids, [ids]:
            completion = complete(prompt, max_tokens=4)
            type(completion).model_validate(completion.to_dict())
            self.assertEqual(completion.choices[0].text, HELLO["content"][: 4 * 7])
            self.assertEqual(completion.usage.prompt_tokens, HELLO["prompt_tokens"])

    def test_a_streamed_completion_has_sixteen_tokens_by_default(self):
        *chunks, last = complete(stream=True, stream_options={"include_usage": True})
        self.assertEqual("".join(chunk.choices[0].text for chunk in chunks), HELLO["content"][: 16 * 7])
        self.assertEqual((chunks[-1].choices[0].finish_reason, last.usage.completion_tokens), ("length", 16))

    def test_a_response_is_right_streamed_or_whole(self):
        with client.responses.stream(model="baton-fake", input=HELLO["messages"]) as stream:
            events = list(stream)
            self.assertEqual(stream.get_final_response().output_text, HELLO["content"])
        self.assertEqual([event.sequence_number for event in events], list(range(len(events))))
        self.assertEqual("".join(getattr(event, "delta", "") for event in events), HELLO["content"])

        response = respond(max_output_tokens=3)
        for parsed in response, *respond(max_output_tokens=3, stream=True):
            type(parsed).model_validate(parsed.to_dict())
        self.assertEqual(response.output_text, HELLO["content"][: 3 * 7])
        self.assertEqual((response.status, response.incomplete_details.reason), ("incomplete", "max_output_tokens"))
        self.assertEqual((response.usage.input_tokens, response.usage.output_tokens), (HELLO["prompt_tokens"], 3))

    def test_instructions_are_a_system_message(self):
        expected = complete("<|system|> Be brief <|user|> Hi there <|assistant|>", max_tokens=4).choices[0].text
        parts = [{"type": "input_text", "text": word} for word in ("Hi", "there")]
        for input in "Hi there", [{"type": "message", "role": "user", "content": parts}]:
            self.assertEqual(respond(input, instructions="Be brief", max_output_tokens=4).output_text, expected)

    def test_a_resumed_response_closes_with_all_its_text(self):
        options = {"stream": True, "max_output_tokens": 6}
        headers = {"X-Request-Id": "resumed"}
        with respond(extra_headers=headers, **options) as stream:
            first = next(event for event in stream if event.type == "response.output_text.delta")
        rest = list(respond(extra_headers={**headers, "Last-Event-ID": first.event_id}, **options))
        text = "".join(getattr(event, "delta", "") for event in [first, *rest])
        self.assertEqual([text, rest[-1].response.output_text], [HELLO["content"][: 6 * 7]] * 2)
        self.assertGreater(rest[0].sequence_number, first.sequence_number)

    def test_a_reference_to_a_stored_item_is_told_what_to_set(self):
        with self.assertRaisesRegex(openai.BadRequestError, "store: false"):
            respond([{"role": "user", "content": "Hi"}, {"type": "item_reference", "id": "msg_1"}])

    def test_a_cancel_takes_the_id_of_a_completion_or_a_response(self):
        completion = complete(stream=True, **ENDLESS)
        response = respond(stream=True, max_output_tokens=10_000, extra_body={"ignore_eos": True})
        for stream, id in (completion, next(completion).id), (response, next(response).response.id):
            client.post(f"/requests/{id}/cancel", cast_to=object)
            with self.assertRaises(openai.APIError) as raised:
                list(stream)
            self.assertEqual(raised.exception.code, "cancelled")

    def test_what_is_empty_or_not_built_is_refused(self):
        prompts = ({"prompt": it} for it in ("", " ", [], [[]], ["a", ""], ["a"] * 129, [-1], [2**32], [1, "a"], None))
        for options in *prompts, {"echo": True}, {"logprobs": 0}, {"best_of": 2}, {"suffix": "a"}, {"n": 2}:
            self.assertRaises(openai.BadRequestError, complete, **options)
        for options in (
            {"input": []},
            {"input": [{"type": "function_call_output", "call_id": "a", "output": "b"}]},
            {"previous_response_id": "resp_1"},
            {"background": True},
            {"tools": [{"type": "web_search"}]},
            {"text": {"format": {"type": "json_object"}}},
            {"max_output_tokens": 0},
        ):
            self.assertRaises(openai.BadRequestError, respond, **options)


unittest.main()
