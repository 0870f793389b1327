//! One ID's answer: its body, its log, and the run that writes it.

use std::num::NonZeroU32;
use std::time::Duration;

use baton_protocol::table::{
    AnswerNumber, Append, Beginning, Extras, Hint, LeaseId, Slot, Summary, Unbilled,
};
use baton_protocol::{BodyDigest, CONTEXT_TOKENS_MAX, Finish, Logprob, TokenId};
use minicbor::{Decode, Encode};

pub(super) const TOKEN_BYTES: usize = size_of::<TokenId>();
const LOGPROB_BYTES: usize = size_of::<Logprob>();

/// A log begins with this capacity, since each doubling waits for the allocator's cold memory.
const FIRST_LOG_BYTES: u64 = 1024;

#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Answer {
    #[n(0)]
    pub(super) number: AnswerNumber,
    #[n(1)]
    pub(super) body: BodyDigest,
    /// Its prompt's scores, and then each token with its log-probabilities. A snapshot has it apart, in pieces.
    #[cbor(skip)]
    pub(super) log: Vec<u8>,
    #[n(2)]
    logprobs_per_token: u8,
    /// The bytes of log that its tenant is charged for. The log may grow to that without asking.
    #[n(3)]
    pub(super) room: u64,
    #[n(4)]
    pub(super) finish: Option<Finish>,
    #[n(5)]
    pub(super) beginning: Option<Box<Beginning>>,
    #[n(6)]
    hint: Option<Box<Hint>>,
    /// The run that made the last append, while its hold is open.
    #[n(7)]
    pub(super) writer: Option<Run>,
    #[n(8)]
    pub(super) grew_at: Duration,
    /// The most tokens that a client has been written. They are billed if its gateway dies.
    #[n(9)]
    pub(super) delivered: u32,
    /// More than one hold has had it, or a limit has counted it. So no one gateway knows that nothing of it was delivered.
    #[n(10)]
    pub(super) is_shared: bool,
    #[n(11)]
    score_bytes: Option<NonZeroU32>,
    /// The most tokens that its tenant's limit has counted, some of which no client may have had.
    #[n(12)]
    counted: Option<NonZeroU32>,
}

/// One attempt, by one hold, to extend a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) struct Run {
    #[n(0)]
    pub(super) lease: LeaseId,
    #[n(1)]
    pub(super) slot: Slot,
    #[n(2)]
    pub(super) number: u32,
}

impl Answer {
    pub(super) fn new(now: Duration, number: AnswerNumber, body: BodyDigest, room: u64) -> Self {
        Self {
            number,
            body,
            log: Vec::new(),
            logprobs_per_token: 0,
            room,
            finish: None,
            beginning: None,
            hint: None,
            writer: None,
            grew_at: now,
            delivered: 0,
            is_shared: false,
            score_bytes: None,
            counted: None,
        }
    }

    pub(super) fn without_log(&self) -> Self {
        Self {
            log: Vec::new(),
            beginning: self.beginning.clone(),
            hint: self.hint.clone(),
            ..*self
        }
    }

    pub(super) fn has_begun(&self) -> bool {
        !self.log.is_empty() || self.finish.is_some()
    }

    /// Whether it has begun as one of several choices.
    pub(super) fn has_siblings(&self) -> bool {
        self.beginning.as_ref().and_then(|it| it.form).is_some_and(|it| it.has_siblings)
    }

    pub(super) fn has_scores(&self) -> bool {
        self.score_bytes.is_some()
    }

    pub(super) fn bytes_per_token(&self) -> usize {
        TOKEN_BYTES + usize::from(self.logprobs_per_token) * LOGPROB_BYTES
    }

    /// The log's scores, and its tokens.
    fn parts(&self) -> (&[u8], &[u8]) {
        let score_bytes = self.score_bytes.map_or(0, NonZeroU32::get);
        self.log.split_at_checked(score_bytes as usize).unwrap_or_default()
    }

    pub(super) fn length(&self) -> u32 {
        (self.parts().1.len() / self.bytes_per_token()) as u32
    }

    pub(super) fn ends_at(&self, position: u32) -> bool {
        position as usize * self.bytes_per_token() == self.parts().1.len()
    }

    /// What its tenant is charged for, besides its record.
    pub(super) fn charge(&self) -> u64 {
        let bill = self.beginning.as_ref().and_then(|it| it.bill.as_ref()).map_or(0, Vec::len);
        self.room + (bill + self.hint.as_ref().map_or(0, |it| it.address.len())) as u64
    }

    /// Whether an append at the log's end has whole tokens or an ending, and log-probabilities like the rest.
    pub(super) fn is_continued_by(&self, append: &Append) -> bool {
        let Some((count, _, logprobs)) = shape(append) else { return false };
        let per_token = match self.log.is_empty() {
            true => logprobs_per_token(count, logprobs),
            false => self.logprobs_per_token,
        };
        append.tokens.len() == count * TOKEN_BYTES
            && logprobs.len() == count * usize::from(per_token) * LOGPROB_BYTES
            && append.position as usize + count <= CONTEXT_TOKENS_MAX
            && (count > 0 || append.extras.as_ref().is_some_and(|it| it.finish.is_some()))
    }

    /// The size of the log after that append.
    pub(super) fn bytes_after(&self, append: &Append) -> u64 {
        (self.log.len() + append.tokens.len() + append.logprobs.map_or(0, <[u8]>::len)) as u64
    }

    /// Adds the tokens of an append that has won. It changes no charge.
    pub(super) fn extend(&mut self, now: Duration, run: Run, append: &Append) {
        let (count, scores, logprobs) = shape(append).unwrap_or_default();
        if self.log.is_empty() {
            self.log.reserve(self.room.min(FIRST_LOG_BYTES) as usize);
        }
        if !scores.is_empty() {
            self.score_bytes = NonZeroU32::new(scores.len() as u32);
            self.log.extend_from_slice(scores);
        }
        if logprobs.is_empty() {
            self.log.extend_from_slice(append.tokens);
        } else {
            self.logprobs_per_token = logprobs_per_token(count, logprobs);
            let logprobs = logprobs.chunks(logprobs.len() / count);
            for (token, logprobs) in append.tokens.chunks(TOKEN_BYTES).zip(logprobs) {
                self.log.extend_from_slice(token);
                self.log.extend_from_slice(logprobs);
            }
        }
        self.delivered = self.delivered.max(append.delivered.min(append.position));
        (self.writer, self.grew_at) = (Some(run), now);
    }

    /// Takes the rest of an append that has won at that position.
    pub(super) fn note(&mut self, position: u32, Extras { beginning, hint, finish }: Extras) {
        if position == 0 {
            self.beginning = beginning.map(Box::new);
        }
        self.hint = hint.map(Box::new).or(self.hint.take());
        if finish.is_some() {
            (self.finish, self.hint) = (finish, None);
            self.end_reservation();
        }
    }

    pub(super) fn note_delivered(&mut self, tokens: u32) {
        self.delivered = self.delivered.max(tokens.min(self.length()));
    }

    pub(super) fn note_counted(&mut self, tokens: u32) {
        self.counted = self.counted.max(NonZeroU32::new(tokens.min(self.length())));
        self.is_shared |= self.counted.is_some();
    }

    /// Gives back the room that the log has not used.
    pub(super) fn end_reservation(&mut self) {
        // A copy is made since an allocator may leave a block that has shrunk as large as it was.
        self.log = self.log.clone();
        self.room = self.log.len() as u64;
    }

    /// Drops all but what a usage line needs.
    pub(super) fn drop_log(&mut self) {
        (self.log, self.room, self.hint, self.writer) = (Vec::new(), 0, None, None);
        self.score_bytes = None;
    }

    pub(super) fn unbilled(&self) -> Option<Unbilled> {
        let beginning = self.beginning.as_deref().filter(|it| it.bill.is_some())?;
        (self.delivered > 0)
            .then(|| Unbilled { beginning: beginning.clone(), delivered: self.delivered })
    }

    pub(super) fn summary(&self, now: Duration) -> Summary {
        Summary {
            answer: self.number,
            length: self.length(),
            finish: self.finish,
            beginning: self.beginning.as_deref().cloned(),
            hint: self.hint.as_deref().cloned(),
            has_writer: self.writer.is_some(),
            idle_for: now - self.grew_at,
            delivered: self.delivered.max(self.counted.map_or(0, NonZeroU32::get)),
            sibling: None,
        }
    }

    /// Returns packed tokens from that position on, and their log-probabilities.
    pub(super) fn read(&self, from: u32, bytes_max: usize) -> (Vec<u8>, Vec<u8>) {
        let (size, (scores, log)) = (self.bytes_per_token(), self.parts());
        let scores = if from == 0 { scores } else { &[] };
        let rest = log.get(from as usize * size..).unwrap_or_default();
        let piece = &rest[..rest.len().min((bytes_max / size).max(1) * size)];
        if size == TOKEN_BYTES {
            return (piece.to_vec(), scores.to_vec());
        }
        let (tokens, logprobs): (Vec<_>, Vec<_>) =
            piece.chunks(size).map(|it| it.split_at(TOKEN_BYTES)).unzip();
        (tokens.concat(), [scores, &logprobs.concat()].concat())
    }
}

/// How many tokens it has, its prompt's scores, and its tokens' log-probabilities. `None` if it lacks scores that it names.
fn shape<'a>(append: &Append<'a>) -> Option<(usize, &'a [u8], &'a [u8])> {
    let first = append.extras.as_ref().filter(|_| append.position == 0);
    let score_bytes = first.map_or(0, |it| it.score_bytes());
    let (scores, logprobs) = append.logprobs.unwrap_or_default().split_at_checked(score_bytes)?;
    Some((append.tokens.len() / TOKEN_BYTES, scores, logprobs))
}

fn logprobs_per_token(count: usize, logprobs: &[u8]) -> u8 {
    logprobs.len().checked_div(count * LOGPROB_BYTES).unwrap_or(0) as u8
}
