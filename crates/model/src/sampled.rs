//! Checks an answer that was made with `--sampled`. It cannot be worked out beforehand, so this
//! follows the words that came. No node may use it.

use crate::{DRAWS, Finish, Reference, Word};

/// What clients have had of one sampled answer, over all its connections.
#[derive(Clone, Debug)]
pub struct SampledAnswer {
    /// The sequence after `words`.
    reference: Reference,
    words: Vec<Word>,
    /// Why the answer ends with its last word, by each draw that gives that word. Two draws may give
    /// one word, and only one of them stop.
    endings: [Option<Finish>; DRAWS as usize],
    has_ended: bool,
}

impl SampledAnswer {
    /// `reference` has the prompt, and has given no word yet.
    pub fn new(reference: Reference) -> Self {
        Self { reference, words: Vec::new(), endings: Default::default(), has_ended: false }
    }

    pub fn words(&self) -> &[Word] {
        &self.words
    }

    /// Whether `text` is right at that position. It must be the word that has already come there, or
    /// else one of the four that can come next, which it then keeps.
    pub fn accept(&mut self, position: usize, text: &[u8]) -> bool {
        if let Some(word) = self.words.get(position) {
            return word.text() == text;
        } else if position > self.words.len() || self.has_ended {
            return false;
        }
        let draws = self.reference.draws().map(|it| it.filter(|(word, _)| word.text() == text));
        let Some(&(word, _)) = draws.iter().flatten().next() else { return false };
        self.endings = draws.map(|draw| draw?.1);
        self.has_ended = draws.iter().flatten().all(|(_, finish)| finish.is_some());
        self.reference.advance(word);
        self.words.push(word);
        true
    }

    /// Whether the answer may end after `length` words, for that reason. If so, it has.
    pub fn accept_ending(&mut self, length: usize, finish: Finish) -> bool {
        let is_right = length == self.words.len() && self.endings.contains(&Some(finish));
        if is_right {
            (self.endings, self.has_ended) = ([Some(finish); DRAWS as usize], true);
        }
        is_right
    }
}
