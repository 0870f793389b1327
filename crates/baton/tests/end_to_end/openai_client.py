"""What a user of OpenAI's client sees. openai_client.rs runs this against a fleet."""

import json
import pathlib
import unittest

import openai

VECTORS = pathlib.Path(__file__).parents[3] / "model/tests/vectors.jsonl"
HELLO = json.loads(VECTORS.read_text(encoding="utf-8").splitlines()[0])
ENDLESS = {"max_tokens": 10_000, "extra_body": {"ignore_eos": True}}

client = openai.OpenAI(timeout=60)


def chat(model="baton-fake", **options):
    return client.chat.completions.create(model=model, messages=HELLO["messages"], **options)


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


unittest.main()
