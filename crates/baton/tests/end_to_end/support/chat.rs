//! Chat requests, and a reader that fails on any response that is not in the API's exact shape.

use std::sync::atomic::{AtomicU32, Ordering};

use baton_model::{PAGE_TOKENS, Prompt, Reference, SampledAnswer};
use hyper::HeaderMap;
use serde_json::{Value, json};

use super::http::{Gateway, KeptConnection, Pending, Reply};

#[derive(Clone)]
pub struct Chat {
    pub headers: HeaderMap,
    pub body: Value,
    model_seed: u64,
    /// Its fleet runs with `--sampled`.
    is_sampled: bool,
}

/// What a client has read of an answer.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// The `id` in its JSON.
    pub id: String,
    pub model: String,
    pub text: String,
    /// The `finish_reason`, or the error's `code`.
    pub ending: String,
    pub usage: Value,
    /// Each event's `id:`, with the length of the text up to and including that event.
    pub event_ids: Vec<(String, usize)>,
    /// When each word of the text was read.
    pub words_read_at: Vec<std::time::Instant>,
    done: bool,
}

impl Chat {
    /// A streamed request with an ID and a prompt of its own, for exactly `answer_tokens` tokens.
    pub fn new(prompt_pages: usize, answer_tokens: u32) -> Self {
        static SERIAL: AtomicU32 = AtomicU32::new(0);
        let id = format!("chat:{}", SERIAL.fetch_add(1, Ordering::Relaxed));
        // The role and the cue for the answer are tokens too.
        let content = format!("{id} ").repeat(prompt_pages * PAGE_TOKENS - 2);
        let body = json!({
            "model": baton_model::NAME,
            "messages": [{"role": "user", "content": content}],
            "max_tokens": answer_tokens,
            "ignore_eos": true,
            "stream": true,
        });
        let chat = Self { headers: HeaderMap::new(), body, model_seed: 0, is_sampled: false };
        let chat =
            chat.header("content-type", "application/json").header("accept", "text/event-stream");
        chat.header("x-request-id", &id)
    }

    /// The same, for a fleet that runs with `--sampled`.
    pub fn sampled(prompt_pages: usize, answer_tokens: u32) -> Self {
        Self { is_sampled: true, ..Self::new(prompt_pages, answer_tokens) }
    }

    /// It asks for what comes after the last event of `read`.
    pub fn resuming(&self, read: &Answer) -> Self {
        self.header("last-event-id", &read.event_ids.last().unwrap().0)
    }

    /// A short request, padded to a body of exactly so many bytes.
    pub fn of_size(bytes: usize) -> Self {
        let chat = Self::new(1, 2).with("padding", "");
        chat.with("padding", "x".repeat(bytes - chat.body.to_string().len()))
    }

    pub fn with(&self, field: &str, value: impl Into<Value>) -> Self {
        let mut chat = self.clone();
        chat.body[field] = value.into();
        chat
    }

    pub fn of_model(&self, name: &str, model_seed: u64) -> Self {
        Self { model_seed, ..self.with("model", name) }
    }

    pub fn header(&self, name: &'static str, value: &str) -> Self {
        let mut chat = self.clone();
        chat.headers.insert(name, value.try_into().unwrap());
        chat
    }

    /// Drops the header or the field of that name.
    pub fn without(&self, name: &str) -> Self {
        let mut chat = self.clone();
        chat.headers.remove(name);
        chat.body.as_object_mut().unwrap().remove(name);
        chat
    }

    pub fn key(&self, key: &str) -> Self {
        self.header("authorization", &format!("Bearer {key}"))
    }

    pub fn id(&self) -> &str {
        self.headers["x-request-id"].to_str().unwrap()
    }

    /// The model's answer.
    pub fn expected(&self) -> String {
        assert!(!self.is_sampled, "a sampled answer cannot be foreseen");
        String::from_utf8(self.reference().flat_map(|(word, _)| word.text()).collect()).unwrap()
    }

    fn reference(&self) -> Reference {
        let mut prompt = Prompt::default();
        prompt.role("user");
        prompt.text(self.body["messages"][0]["content"].as_str().unwrap());
        let max_tokens = self.body["max_tokens"].as_u64().unwrap() as u32;
        Reference::seeded(self.model_seed, &prompt.finish(), max_tokens, true)
    }

    #[track_caller]
    pub fn assert_answered(&self, answer: &Answer) {
        assert_eq!(answer.ending, "length");
        assert_eq!(answer.text.matches(' ').count(), self.body["max_tokens"]);
        self.assert_begins_with(&answer.text);
        let model = self.body["model"].as_str().filter(|it| !it.is_empty());
        assert_eq!(answer.model, model.unwrap_or(baton_model::NAME));
    }

    /// The answer ended with that error, and was right as far as it went.
    #[track_caller]
    pub fn assert_cut_short(&self, answer: &Answer, code: &str) {
        assert_eq!(answer.ending, code);
        self.assert_begins_with(&answer.text);
    }

    /// The model's answer can begin with that text.
    #[track_caller]
    pub fn assert_begins_with(&self, text: &str) {
        let is_right = if self.is_sampled {
            let (mut answer, words) =
                (SampledAnswer::new(self.reference()), text.split_inclusive(' '));
            words.enumerate().all(|(position, word)| answer.accept(position, word.as_bytes()))
        } else {
            self.expected().starts_with(text)
        };
        assert!(is_right, "wrong tokens: {text}");
    }
}

impl KeptConnection {
    pub fn send(&mut self, chat: &Chat) -> Pending {
        let request = hyper::Request::post("http://baton/v1/chat/completions");
        let mut request = request.body(chat.body.to_string()).unwrap();
        *request.headers_mut() = chat.headers.clone();
        self.request(request)
    }
}

impl Gateway {
    pub fn send(self, chat: &Chat) -> Pending {
        self.request("POST", "/v1/chat/completions", &chat.headers, chat.body.to_string())
    }

    #[track_caller]
    pub fn ask(self, chat: &Chat) -> Answer {
        self.send(chat).reply().answer()
    }

    /// Returns once the first token exists.
    #[track_caller]
    pub fn open(self, chat: &Chat) -> Reply {
        let mut reply = self.send(chat).reply();
        assert!(reply.status == 200, "{}", reply.json());
        reply
    }

    #[track_caller]
    pub fn assert_answers(self, chat: &Chat) {
        chat.assert_answered(&self.ask(chat));
    }

    /// Cancels as the chat's tenant. Returns the status.
    pub fn cancel(self, chat: &Chat) -> u16 {
        let path = format!("/v1/requests/{}/cancel", chat.id());
        let headers = chat.without("x-request-id").headers;
        self.request("POST", &path, &headers, String::new()).reply().status
    }
}

impl Reply {
    /// Reads to the end, whether that is a refusal, a whole answer or a stream.
    #[track_caller]
    pub fn answer(mut self) -> Answer {
        let mut answer = Answer::default();
        let content_type = self.header("content-type").unwrap().split(';').next().unwrap();
        match (self.status, content_type) {
            (200, "text/event-stream") => {
                while let Some(event) = self.paragraph() {
                    answer.add_event(&event);
                }
                assert!(answer.done, "the stream ended with neither [DONE] nor an error");
            }
            (200, "application/json") => {
                let body = self.json();
                assert_eq!(body["object"], "chat.completion");
                assert_eq!(body["choices"][0]["message"]["role"], "assistant");
                answer.add_completion(&body, "message");
            }
            (status, "application/json") => {
                answer.ending = error_code(&self.json());
                assert_eq!(status, status_of(&answer.ending), "{}", answer.ending);
                match status {
                    409 | 504 => assert_eq!(self.header("x-should-retry"), Some("false")),
                    429 => _ = self.header("retry-after").unwrap().parse::<u32>().unwrap(),
                    _ => {}
                }
            }
            other => panic!("a response of {other:?}"),
        }
        answer
    }

    /// Adds the rest of a stream to what has been read of it. Its connection may break.
    #[track_caller]
    pub fn read_on(mut self, mut answer: Answer) -> Answer {
        while let Ok(Some(event)) = self.try_paragraph() {
            answer.add_event(&event);
        }
        answer
    }

    /// Reads a stream until that many events have had an id.
    #[track_caller]
    pub fn read_events(&mut self, events: usize) -> Answer {
        let mut answer = Answer::default();
        while answer.event_ids.len() < events {
            answer.add_event(&self.paragraph().expect("the stream ended early"));
        }
        answer
    }
}

impl Answer {
    #[track_caller]
    fn add_event(&mut self, event: &str) {
        let field =
            |name| event.lines().find_map(|line| line.strip_prefix(name)).map(str::trim_start);
        let Some(data) = field("data:") else { return };
        assert!(!self.done, "an event after the end: {event}");
        if data == "[DONE]" {
            assert_ne!(self.ending, "", "[DONE] without a finish_reason");
            self.done = true;
            return;
        }
        let data: Value = serde_json::from_str(data).unwrap();
        if field("event:") == Some("error") {
            assert_eq!(self.ending, "", "an error after a finish_reason");
            (self.ending, self.done) = (error_code(&data), true);
            return;
        }

        assert_eq!(data["object"], "chat.completion.chunk");
        let (length, finished) = (self.text.len(), !self.ending.is_empty());
        self.add_completion(&data, "delta");
        if self.text.len() > length {
            assert!(!finished, "content after a finish_reason");
            assert!(field("id:").is_some(), "content without an id: {event}");
        }
        let words = self.text[length..].split_whitespace();
        self.words_read_at.extend(words.map(|_| std::time::Instant::now()));
        self.event_ids.extend(field("id:").map(|id| (id.to_owned(), self.text.len())));
    }

    #[track_caller]
    fn add_completion(&mut self, completion: &Value, part: &str) {
        assert!(completion["id"].is_string() && completion["created"].is_u64(), "{completion}");
        assert!(self.model.is_empty() || completion["model"] == self.model, "{completion}");
        self.model = completion["model"].as_str().unwrap().into();
        self.id = completion["id"].as_str().unwrap().to_owned();
        let choice = &completion["choices"][0];
        self.text += choice[part]["content"].as_str().unwrap_or_default();
        self.ending += choice["finish_reason"].as_str().unwrap_or_default();
        if !completion["usage"].is_null() {
            self.usage = completion["usage"].clone();
        }
    }
}

#[track_caller]
fn error_code(body: &Value) -> String {
    let error = &body["error"];
    let shaped = error["message"].is_string() && error["type"].is_string();
    assert!(shaped && error.get("param").is_some(), "not OpenAI's shape: {body}");
    error["code"].as_str().unwrap().to_owned()
}

fn status_of(code: &str) -> u16 {
    match code {
        "invalid_request" => 400,
        "invalid_api_key" => 401,
        "model_not_found" => 404,
        "conflict" | "expired" => 409,
        "too_large" => 413,
        "busy" => 429,
        "cancelled" => 499,
        "integrity" => 500,
        "unavailable" => 503,
        "timeout" => 504,
        _ => panic!("no such code: {code}"),
    }
}
