//! An answer's tokens so far, with their log-probabilities and its ending.

use baton_protocol::{Finish, Logprob, Logprobs, TokenId};

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) tokens: Vec<TokenId>,
    pub(crate) finish: Option<Finish>,
    logprobs: Option<Box<Logprobs>>,
    logprobs_per_token: u8,
}

/// Consecutive tokens of an answer. The ending follows the last.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a> {
    pub(super) tokens: &'a [TokenId],
    pub(super) logprobs: &'a [Logprob],
    pub(super) finish: Option<Finish>,
}

impl Log {
    pub(super) fn new(logprobs_per_token: u8) -> Self {
        Self { logprobs_per_token, ..Self::default() }
    }

    /// How many positions it has. The ending takes one.
    pub(super) fn length(&self) -> usize {
        self.tokens.len() + usize::from(self.finish.is_some())
    }

    /// How many log-probabilities so many of its tokens have.
    pub(super) fn logprobs_of(&self, tokens: usize) -> usize {
        tokens * usize::from(self.logprobs_per_token)
    }

    /// The size in memory of so many of its tokens, in tokens that have no log-probabilities.
    pub(super) fn weight_of(&self, tokens: usize) -> usize {
        tokens + Logprob::WEIGHT * self.logprobs_of(tokens)
    }

    pub(crate) fn weight(&self) -> usize {
        self.weight_of(self.tokens.len())
    }

    /// All that it has from that token on.
    #[inline]
    pub(super) fn from(&self, token: usize) -> Piece<'_> {
        let logprobs = &Logprobs::of(&self.logprobs)[self.logprobs_of(token)..];
        Piece { tokens: &self.tokens[token..], logprobs, finish: self.finish }
    }

    /// The part of `piece` that this log lacks, if that begins at token `start`. `None` if the piece
    /// does not reach this log's end, differs from it, or lacks log-probabilities.
    pub(super) fn rest_of<'a>(&self, start: usize, piece: Piece<'a>) -> Option<Piece<'a>> {
        let known = self.tokens.get(start..)?;
        let tokens = piece.tokens.strip_prefix(known)?;
        let logprobs = piece.logprobs.get(self.logprobs_of(known.len())..)?;
        let is_whole = logprobs.len() == self.logprobs_of(tokens.len());
        is_whole.then_some(Piece { tokens, logprobs, finish: piece.finish })
    }

    /// Adds the piece's first `tokens`.
    #[inline]
    pub(super) fn extend(&mut self, piece: Piece, tokens: usize) {
        let logprobs = &piece.logprobs[..self.logprobs_of(tokens)];
        Logprobs::append(&mut self.logprobs, logprobs);
        self.tokens.extend_from_slice(&piece.tokens[..tokens]);
    }

    /// Keeps only so many positions.
    pub(super) fn truncate(&mut self, length: usize) {
        if length <= self.tokens.len() {
            let logprobs = self.logprobs_of(length);
            self.logprobs.iter_mut().for_each(|it| it.0.truncate(logprobs));
            self.tokens.truncate(length);
            self.finish = None;
        }
    }
}

impl<'a> Piece<'a> {
    /// Tokens that have no log-probabilities, and end nothing.
    pub(super) fn plain(tokens: &'a [TokenId]) -> Self {
        Self { tokens, logprobs: &[], finish: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log_of(ids: &[u32]) -> Log {
        let tokens = Vec::from_iter(ids.iter().copied().map(TokenId));
        let logprobs = Vec::from_iter(tokens.iter().map(|&token| Logprob { token, value: 0.0 }));
        let mut log = Log::new(1);
        log.extend(Piece { tokens: &tokens, logprobs: &logprobs, finish: None }, ids.len());
        log
    }

    #[test]
    fn only_a_piece_that_goes_on_from_a_logs_end_adds_to_it() {
        let rest = |start, ids: &[u32]| {
            let other = log_of(ids);
            let rest = log_of(&[1, 2, 3]).rest_of(start, other.from(0))?;
            assert!(rest.logprobs.iter().map(|it| it.token).eq(rest.tokens.iter().copied()));
            Some(Vec::from_iter(rest.tokens.iter().map(|it| it.0)))
        };
        assert_eq!(rest(1, &[2, 3, 4]), Some(vec![4]));
        assert_eq!(rest(3, &[4, 5]), Some(vec![4, 5]));
        assert_eq!([rest(1, &[2]), rest(1, &[9, 3, 4]), rest(4, &[5])], [None, None, None]);
    }

    #[test]
    fn an_ending_is_dropped_unless_its_own_position_is_kept() {
        for (kept, weight) in [(3, 6), (2, 6), (1, 3)] {
            let mut log = Log { finish: Some(Finish::Stop), ..log_of(&[1, 2]) };
            log.truncate(kept);
            assert_eq!((log.length(), log.from(0).logprobs.len() * 3), (kept, weight));
        }
    }
}
