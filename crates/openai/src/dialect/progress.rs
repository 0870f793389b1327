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
    /// The choices of one prompt are consecutive.
    choices_per_prompt: usize,
    /// The tokens of each prompt, and how many of them every choice has found cached.
    prompts: Vec<(u32, u32)>,
    completion_tokens: u32,
    pub(super) reasoning_tokens: u32,
}

impl Choices {
    /// For a client that has had the event `after`.
    pub(crate) fn new(
        (prompts, choices_per_prompt): (usize, usize),
        after: Option<Places>,
        logprobs: Vec<LogprobTable>,
    ) -> Result<Self, Error> {
        let count = prompts * choices_per_prompt;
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
            reasoning_tokens: 0,
            choices_per_prompt,
            prompts: vec![(0, u32::MAX); prompts],
        })
    }

    pub(super) fn len(&self) -> usize {
        self.finished.len()
    }

    pub(crate) fn prompt_of(&self, choice: usize) -> usize {
        choice / self.choices_per_prompt
    }

    /// For the last choice to finish, returns the JSON of them all, and the counts of the whole answer.
    /// Each prompt counts once, and as cached only as far as every choice found it so.
    pub(super) fn finish(
        &mut self,
        choice: usize,
        json: String,
        ending: &Ending,
    ) -> Option<(String, Ending)> {
        self.finished[choice] = Some(json);
        self.completion_tokens += ending.completion_tokens;
        let prompt = &mut self.prompts[choice / self.choices_per_prompt];
        *prompt = (ending.prompt_tokens, prompt.1.min(ending.cached_tokens));
        self.finished.iter().all(Option::is_some).then(|| {
            let all = Vec::from_iter(self.finished.iter_mut().filter_map(Option::take));
            let total = Ending {
                prompt_tokens: self.prompts.iter().map(|it| it.0).sum(),
                cached_tokens: self.prompts.iter().map(|it| it.1).sum(),
                completion_tokens: self.completion_tokens,
                ..ending.clone()
            };
            (all.join(","), total)
        })
    }
}
