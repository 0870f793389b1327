//! What a client asks, and what it gets.

use std::time::Duration;

use baton_gateway::{Chat, Code, Cursor, Prompt, Terms, Update};
use baton_model::{Finish, PAGE_TOKENS, Reference, TokenId};
use baton_protocol::table::Id;
use baton_protocol::{BodyDigest, RequestKey, Sampling, Tenant};

/// A request for eight tokens, whose ID is `name` and whose prompt of `pages` pages is made from it.
pub fn chat(name: &str, pages: usize) -> Chat {
    let word = |index| baton_model::token_id(format!("{name}{index}").as_bytes());
    let tenant = Tenant::named(b"tenant");
    Chat {
        model: baton_model::NAME.into(),
        connection: None,
        tenant,
        terms: Terms::default(),
        key: RequestKey::new(tenant, name),
        body: BodyDigest::of("", format!("{name}{pages}").as_bytes()),
        // The answer just fills the last page.
        prompt: Prompt::new(tenant, "", (0..pages * PAGE_TOKENS - 8).map(word).collect()),
        max_tokens: 8,
        sampling: Sampling { ignore_eos: true, ..Sampling::default() },
        stop: None,
        wants_transcript: false,
        text_weights: None,
        has_new_id: false,
        unlogged: None,
        waited: Duration::ZERO,
        resume_after: None,
        timeout: None,
        bill: None,
    }
}

pub fn id_of(&Chat { tenant, key, unlogged, .. }: &Chat) -> Id {
    Id { tenant, key, unlogged }
}

/// What one client has been told so far.
#[derive(Debug)]
pub struct Answer {
    chat: Chat,
    pub words: Vec<TokenId>,
    pub cursor: Option<Cursor>,
    pub ending: Option<Result<Finish, Code>>,
    /// The client is slow, and will not have read to the end when it has been told of it.
    pub is_unread: bool,
}

impl Answer {
    pub fn to(chat: Chat) -> Self {
        Self { chat, words: Vec::new(), cursor: None, ending: None, is_unread: false }
    }

    pub(crate) fn hear(&mut self, update: Update) {
        let cuts_short = self.is_unread && self.succeeded() && matches!(update, Update::Failed(_));
        assert!(self.ending.is_none() || cuts_short, "{update:?} came after the end");
        match update {
            Update::Skipped(_) | Update::Logprobs(_) => unreachable!("it wants no transcript"),
            Update::Start(cursor) => assert!(self.cursor.replace(cursor).is_none()),
            Update::Tokens(words) => {
                self.cursor.as_mut().expect("words come after the start").advance(&words);
                self.words.extend(words);
            }
            Update::Finished(ending) => self.ending = Some(Ok(ending.finish)),
            Update::Failed(error) => self.ending = Some(Err(error.code)),
        }
    }

    /// Every word so far is the model's, and a success has them all.
    pub fn is_right(&self) -> bool {
        let Chat { prompt, max_tokens, sampling, resume_after, .. } = &self.chat;
        let skipped = resume_after.map_or(0, |id| id.tokens as usize);
        let reference = Reference::new(&prompt.tokens().to_vec(), *max_tokens, sampling.ignore_eos)
            .skip(skipped);
        let expected: Vec<TokenId> = reference.map(|(word, _)| word.id()).collect();
        if self.succeeded() { expected == self.words } else { expected.starts_with(&self.words) }
    }

    pub fn succeeded(&self) -> bool {
        matches!(self.ending, Some(Ok(_)))
    }

    pub fn error(&self) -> Option<Code> {
        self.ending?.err()
    }
}
