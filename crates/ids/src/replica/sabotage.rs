//! Planted mistakes, to prove that the tests can fail. Only the `sabotage` feature builds them.

use super::messages::{Body, Hello, PeerMessage};
use super::{Replica, Settings};
use crate::disk::{Position, Refusal, Stage, State, Stored};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A replica trusts any disk that has a table.
    PlainRaft,
    /// It trusts its disk if the machine's memory has a proof, though of another disk.
    TrustAnyProof,
    /// It counts itself among those that have caught up, and so needs one answer less.
    CountItself,
    /// It takes the answer of one that is rejoining too for that of one that has caught up.
    CountAnyAnswer,
    /// It goes on counting what another said in an earlier life.
    NoLives,
    VoteForAnyLog,
    KeepOldTerm,
    /// Its disk says that a write is done before it has synced it.
    NoSync,
}

impl Mistake {
    pub(crate) fn start(
        self,
        settings: Settings,
        seed: u64,
        mut stored: Stored,
        has_proof: bool,
    ) -> Result<Replica, Refusal> {
        if let Some(contents) = &mut stored.contents {
            contents.is_proven |=
                self == Self::PlainRaft || (self == Self::TrustAnyProof && has_proof);
        }
        Ok(Replica { mistake: Some(self), ..Replica::new(settings, seed, stored)? })
    }
}

impl Replica {
    /// Makes its table break the rule of answers.
    #[cfg(feature = "sabotage")]
    pub fn plant(&mut self, mistake: crate::RuleMistake) {
        self.service.plant(mistake);
    }

    /// Changes a message so that the replica makes its mistake.
    pub(super) fn tamper(&mut self, mut message: PeerMessage) -> PeerMessage {
        let (me, replicas) = (self.settings.ordinal, self.settings.replicas);
        let has_rejoined = self.stage == Stage::CaughtUp;
        match (self.mistake, &mut *message.body) {
            (Some(Mistake::PlainRaft | Mistake::TrustAnyProof), _) if has_rejoined => {
                self.lives[me] = self.lives[me].max(message.lives[me]);
            }
            (Some(Mistake::NoLives), body) => {
                for ordinal in (0..replicas).filter(|&it| it != me) {
                    // A leader that kept a follower's progress would be found out at once.
                    if !self.member.as_ref().is_some_and(|it| it.consensus.is_leader()) {
                        self.lives[ordinal] = self.lives[ordinal].max(message.lives[ordinal]);
                    }
                }
                if matches!(body, Body::Raft(_)) {
                    message.lives = self.lives;
                }
            }
            (Some(mistake), Body::Hello(hello)) => {
                let Some(answer) = &mut hello.synced else { return message };
                match mistake {
                    Mistake::CountAnyAnswer if !has_rejoined => answer.stage = Stage::CaughtUp,
                    Mistake::VoteForAnyLog => answer.last = Position::default(),
                    Mistake::KeepOldTerm => answer.term = 0,
                    Mistake::CountItself if self.stage == Stage::Asking => {
                        let synced = Some(State { term: 0, last: Position::default(), ..*answer });
                        self.peers.hear(
                            me,
                            None,
                            Hello { synced, rules: hello.rules, ..Hello::default() },
                        );
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        message
    }
}
