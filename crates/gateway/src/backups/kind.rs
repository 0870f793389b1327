//! What a holder is sent of a log.

use baton_protocol::peer::{Backup, Log, Sample};
use baton_protocol::table::Version;
use baton_protocol::{BodyDigest, Logprobs, RequestKey};

use super::STEP_TOKENS;

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    /// That of a deterministic answer, which may be a few tokens late.
    Late,
    /// See [`Sample`].
    Sample { version: Version, shared_tokens: u32 },
}

impl Kind {
    /// The log from that token on.
    pub(crate) fn backup(
        self,
        key: RequestKey,
        body: BodyDigest,
        log: &Log,
        start: usize,
    ) -> Backup {
        let sample = match self {
            Self::Late => None,
            Self::Sample { version, shared_tokens } => {
                let all = Logprobs::of(&log.logprobs);
                let logprobs = all[all.len() / log.tokens.len().max(1) * start..].to_vec();
                let (finish, logprobs) = (log.finish, Logprobs::boxed(logprobs));
                Some(Sample { version, shared_tokens, finish, logprobs })
            }
        };
        let (origin, tokens) = (log.origin, log.tokens[start..self.end_of(log)].to_vec());
        Backup { key, body, origin, start: start as u32, tokens, sample, has_ended: None }
    }

    /// Only the end of the log. Its holder keeps the rest for longer, or says that it lacks that.
    pub(crate) fn reminder(self, key: RequestKey, body: BodyDigest, log: &Log) -> Backup {
        let start = match self {
            Self::Late => self.end_of(log) / STEP_TOKENS * STEP_TOKENS,
            Self::Sample { .. } => self.end_of(log),
        };
        self.backup(key, body, log, start)
    }

    /// A late backup has no ending, so it must not have the last token, or a resume would go on past that.
    fn end_of(self, log: &Log) -> usize {
        let omits_last = matches!(self, Self::Late) && log.finish.is_some();
        log.tokens.len().saturating_sub(usize::from(omits_last))
    }
}
