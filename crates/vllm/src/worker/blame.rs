//! Whom a worker blames when its engine dies or falls silent, and whom it clears if that speaks again.
//!
//! One silence does not show whether a request has stopped the engine, or somebody has paused it. But a
//! request that another engine's silence has made a suspect begins alone. If this engine takes it, and so
//! is alive, and is then silent for long too, that request is the culprit.

use std::mem;
use std::time::Duration;

use baton_protocol::{Reply, Suspect};

/// How long after its blame such a request is the culprit. The engine has then been silent for 10 s,
/// which is longer than a kernel takes to compile.
const CULPRIT_AFTER: Duration = Duration::from_secs(8);

/// The replies that it returns are for every gateway.
#[derive(Default)]
pub(super) struct Blame {
    /// The requests that the engine had when it fell silent, and for how long they have been blamed.
    blamed: Vec<Suspect>,
    lasted: Duration,
    /// Those that were in the engine when it was last lost and came back.
    last_in_a_pause: Vec<Suspect>,
    /// The last request that the engine has taken, if that was a suspect, as it was before any token.
    on_trial: Option<Suspect>,
}

impl Blame {
    pub(super) fn taken(&mut self, suspect: Option<Suspect>) {
        self.on_trial = suspect;
    }

    pub(super) fn lay_on(&mut self, suspects: Vec<Suspect>) -> Reply {
        self.on_trial.take_if(|it| !suspects.contains(it));
        (self.blamed, self.lasted) = (suspects.clone(), Duration::ZERO);
        Reply::Harmed(suspects)
    }

    pub(super) fn wait(&mut self, elapsed: Duration) -> Option<Reply> {
        self.lasted += elapsed;
        let is_proven = |it: &mut Suspect| self.lasted >= CULPRIT_AFTER && self.blamed.contains(it);
        let culprit = self.on_trial.take_if(is_proven)?;
        self.blamed.retain(|it| !is_same(it, &culprit));
        Some(Reply::Harmed(vec![Suspect { is_culprit: Some(true), ..culprit }]))
    }

    /// The engine has spoken again, so it was only slow or paused.
    pub(super) fn take_back(&mut self) -> impl Iterator<Item = Reply> + use<> {
        mem::take(&mut self.blamed).into_iter().map(|it| Reply::Cleared(it.tenant, it.body))
    }

    /// The engine was lost, and is back. One that has been in two such pauses in a row stays blamed.
    pub(super) fn note_pause(&mut self) {
        let earlier = mem::replace(&mut self.last_in_a_pause, self.blamed.clone());
        self.blamed.retain(|it| !earlier.iter().any(|other| is_same(it, other)));
    }

    /// The engine that was lost has ended, so whoever it blamed stays blamed.
    pub(super) fn let_stand(&mut self) {
        self.blamed.clear();
    }
}

fn is_same(one: &Suspect, other: &Suspect) -> bool {
    (one.tenant, one.body) == (other.tenant, other.body)
}
