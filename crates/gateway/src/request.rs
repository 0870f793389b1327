//! A request, its token log, and the clients that are reading it.
//!
//! Workers append to the log and clients read from it, each at its own place. So a slow reader
//! holds up nobody, a duplicate costs nothing, and no client can tell one attempt from the next.

use std::time::Duration;

use baton_model::{Finish, TokenId, Word};
use baton_protocol::seal::{Origin, PromptDigest};
use baton_protocol::{BodyDigest, Log, Priority, RequestKey, Tenant};
use smallvec::SmallVec;

use crate::affinity::{Affinity, Popularity};
use crate::attempts::Attempt;
use crate::claims::{Claim, Recall};
use crate::retries::Retries;
use crate::{Cursor, Error, EventId};

/// One connection's wait for one reply. The caller numbers them, and never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// A connection that carries many streams. Those that share a decode node also share their writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane(pub u64);

/// What a client asked for.
#[derive(Clone, Debug)]
pub struct Chat {
    pub tenant: Tenant,
    pub key: RequestKey,
    pub body: BodyDigest,
    pub prompt: Vec<TokenId>,
    pub max_tokens: u32,
    pub ignore_eos: bool,
    pub resume_after: Option<EventId>,
    pub timeout: Option<Duration>,
    pub lane: Option<Lane>,
}

/// What a client is told: `Start`, `Words`… and `Finished`. `Failed` can come at any point, even
/// after those, and overtakes whatever is still unread.
#[derive(Clone, Debug)]
pub enum Update {
    /// The words that follow come after this place in the answer.
    Start(Cursor),
    Words(SmallVec<[Word; 4]>),
    Finished(Ending),
    Failed(Error),
}

#[derive(Clone, Copy, Debug)]
pub struct Ending {
    pub finish: Finish,
    pub prompt_tokens: u32,
    pub completion_tokens: u32,
    pub cached_tokens: u32,
}

pub(crate) struct Request {
    /// The order of arrival.
    pub(crate) serial: u64,
    pub(crate) opened_at: Duration,
    pub(crate) last_token_at: Option<Duration>,
    pub(crate) chat: Chat,
    prompt_digest: PromptDigest,
    pub(crate) affinity: Option<Affinity>,
    pub(crate) log: Log,
    pub(crate) priority: Priority,
    pub(crate) attempt: Option<Attempt>,
    pub(crate) retries: Retries,
    pub(crate) claim: Claim,
    pub(crate) recall: Option<Recall>,
    pub(crate) readers: SmallVec<[Reader; 1]>,
}

pub(crate) struct Reader {
    pub(crate) client: ClientId,
    place: Place,
}

enum Place {
    /// Nothing has been sent yet.
    Before(Option<EventId>),
    At(usize),
}

impl Reader {
    pub(crate) fn new(client: ClientId, resume_after: Option<EventId>) -> Self {
        Self { client, place: Place::Before(resume_after) }
    }
}

impl Request {
    pub(crate) fn new(
        now: Duration,
        serial: u64,
        chat: Chat,
        log: Log,
        popularity: &mut Popularity,
    ) -> Self {
        let origins: Vec<Origin> = Origin::chain(chat.tenant, &chat.prompt).collect();
        Self {
            serial,
            opened_at: now,
            last_token_at: None,
            chat,
            affinity: popularity.observe(now, &origins),
            prompt_digest: PromptDigest::of(origins),
            priority: Priority::New,
            log,
            attempt: None,
            retries: Retries::default(),
            claim: Claim::NotMade,
            recall: None,
            readers: SmallVec::new(),
        }
    }

    /// Workers have taken it, since it was last opened. Having a log from before does not count.
    pub(crate) fn is_admitted(&self) -> bool {
        // The first token can overtake prefill's word that it has accepted the prompt.
        self.priority == Priority::Running || self.is_streaming()
    }

    /// Names the pages of [`Request::sequence`].
    pub(crate) fn digest(&self) -> PromptDigest {
        if self.log.words.is_empty() {
            return self.prompt_digest;
        }
        PromptDigest::of(Origin::chain(self.chat.tenant, &self.sequence()))
    }

    /// The length of what an attempt would have to prefill now.
    pub(crate) fn tokens(&self) -> usize {
        self.chat.prompt.len() + self.log.words.len()
    }

    pub(crate) fn sequence(&self) -> Vec<TokenId> {
        let answer = self.log.words.iter().map(|word| word.id());
        self.chat.prompt.iter().copied().chain(answer).collect()
    }

    /// Tells each reader what it has not heard yet, and lets go of those that have heard the end.
    pub(crate) fn deliver(&mut self, updates: &mut Vec<(ClientId, Update)>) {
        // A retry may yet be refused, and busy must come before any of its log does.
        let may_be_refused = !self.is_admitted() && self.log.finish.is_none();
        if may_be_refused || !self.claim.is_settled() {
            return;
        }
        let Log { words, finish, cached_tokens } = &self.log;
        self.readers.retain(|Reader { client, place }| {
            let mut tell = |update| updates.push((*client, update));
            let sent = match *place {
                Place::At(sent) => sent,
                Place::Before(resume_after) => {
                    let skipped = resume_after.map_or(0, |id| id.tokens as usize);
                    if words.len() <= skipped && finish.is_none() {
                        return true;
                    }
                    let mut cursor = Cursor::start(self.chat.key, self.chat.body);
                    cursor.advance(&words[..skipped.min(words.len())]);
                    if resume_after.is_some_and(|id| id != cursor.id()) {
                        tell(Update::Failed(Error::FOREIGN_EVENT));
                        return false;
                    }
                    tell(Update::Start(cursor));
                    skipped
                }
            };
            if sent < words.len() {
                tell(Update::Words(words[sent..].into()));
            }
            *place = Place::At(words.len());
            if let Some(finish) = *finish {
                tell(Update::Finished(Ending {
                    finish,
                    prompt_tokens: self.chat.prompt.len() as u32,
                    completion_tokens: words.len() as u32,
                    cached_tokens: *cached_tokens,
                }));
            }
            finish.is_none()
        });
    }
}
