//! What the choices of one answer share: how far each has been sent, and their endings.

use baton_gateway::{Ending, Error};

use super::{LogprobTable, Places};

pub(crate) struct Choices {
    pub(crate) places: Places,
    /// One for each choice, or none.
    pub(crate) logprobs: Vec<LogprobTable>,
    /// The JSON of each that has finished. A stream's is empty.
    finished: Vec<Option<String>>,
    /// Every choice has had its first chunk on this connection.
    pub(super) have_begun: bool,
    completion_tokens: u32,
    cached_tokens: u32,
}

impl Choices {
    /// For a client that has had the event `after`.
    pub(crate) fn new(
        count: usize,
        after: Option<Places>,
        logprobs: Vec<LogprobTable>,
    ) -> Result<Self, Error> {
        let places = after.unwrap_or_else(|| Places(vec![None; count].into()));
        if places.0.len() != count {
            return Err(Error::FOREIGN_EVENT);
        }
        let finished = vec![None; count];
        Ok(Self {
            places,
            logprobs,
            finished,
            have_begun: false,
            completion_tokens: 0,
            cached_tokens: u32::MAX,
        })
    }

    pub(super) fn len(&self) -> usize {
        self.finished.len()
    }

    /// For the last choice to finish, returns the JSON of them all, and the counts of the whole answer.
    /// Its prompt counts once, and as cached only as far as every choice found it so.
    pub(super) fn finish(
        &mut self,
        choice: usize,
        json: String,
        ending: &Ending,
    ) -> Option<(String, Ending)> {
        self.finished[choice] = Some(json);
        self.completion_tokens += ending.completion_tokens;
        self.cached_tokens = self.cached_tokens.min(ending.cached_tokens);
        let Self { completion_tokens, cached_tokens, .. } = *self;
        self.finished.iter().all(Option::is_some).then(|| {
            let all = Vec::from_iter(self.finished.iter_mut().filter_map(Option::take));
            (all.join(","), Ending { completion_tokens, cached_tokens, ..ending.clone() })
        })
    }
}
