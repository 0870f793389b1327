//! The gateways that may have a lost answer's log, and that have yet to say whether they do.
//!
//! Only a reply takes one off this list. One that is silent, or has no time, is asked again. The lost
//! gateway's likely holders come first. But gateways come and go, so then all the others are asked.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::AttemptId;
use baton_protocol::table::Version;

use super::Context;
use crate::backups::{Backups, RECALL_WINDOW};

/// How long the likely holders have to themselves. After that it is also quicker to generate a
/// deterministic answer again meanwhile, since as a rule only a short one has no backup.
pub(super) const RECALL_WAIT_MAX: Duration = Duration::from_millis(150);

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub(super) struct Search {
    /// The address of the gateway that had the answer.
    pub(super) owner: Arc<str>,
    /// Only a sampled answer's backup has one.
    pub(super) version: Option<Version>,
    began_at: Duration,
    candidates: Vec<Candidate>,
}

struct Candidate {
    address: Arc<str>,
    is_likely: bool,
    call: Call,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    DueAt(Duration),
    Sent(AttemptId),
}

impl Search {
    pub(super) fn new(context: &Context, owner: Arc<str>, version: Option<Version>) -> Self {
        let (now, backups) = (context.awake, &*context.backups);
        let mut holders = Vec::from_iter(backups.holders_of(&owner));
        // The list of members may lack a holder that serves on, or have the owner's address in another zone by now.
        for it in context.ids.gateways().filter(|_| version.is_some() && backups.zone().is_some()) {
            if it.address != owner && holders.iter().all(|(known, _)| *known != it.address) {
                holders.push((it.address.clone(), false));
            }
        }
        // The owner itself may only have been slow, and any log of a deterministic answer will do.
        let itself = (version.is_none() && !owner.is_empty()).then(|| (owner.clone(), false));
        let candidate =
            |(address, is_likely)| Candidate { address, is_likely, call: Call::DueAt(now) };
        let candidates = holders.into_iter().chain(itself).map(candidate).collect();
        Self { owner, version, began_at: now, candidates }
    }

    /// Has `ask` call each gateway that is due, and an unlikely one only if the log `is_precious`.
    pub(super) fn call_those_due(
        &mut self,
        now: Duration,
        backups: &mut Backups,
        is_precious: bool,
        mut ask: impl FnMut(&Arc<str>) -> AttemptId,
    ) {
        if now > self.began_at + RECALL_WINDOW {
            self.end();
        }
        let is_wide = now >= self.began_at + RECALL_WAIT_MAX || !self.awaits_a_likely_holder();
        let found_at = backups.last_found(&self.owner);
        for it in &mut self.candidates {
            if matches!(it.call, Call::DueAt(at) if at <= now)
                && (it.is_likely
                    || found_at.as_ref() == Some(&it.address)
                    || (is_wide && is_precious && backups.take_unlikely_recall()))
            {
                it.call = Call::Sent(ask(&it.address));
            }
        }
    }

    /// That call has had its answer. Returns who gave it.
    pub(super) fn answered(&mut self, id: AttemptId) -> Option<Arc<str>> {
        let index = self.candidates.iter().position(|it| it.call == Call::Sent(id))?;
        Some(self.candidates.remove(index).address)
    }

    /// That call has been dropped, or put off.
    pub(super) fn ask_again(&mut self, now: Duration, id: AttemptId) {
        if let Some(it) = self.candidates.iter_mut().find(|it| it.call == Call::Sent(id)) {
            it.call = Call::DueAt(now + ASK_AGAIN_AFTER);
        }
    }

    pub(super) fn awaits_a_likely_holder(&self) -> bool {
        self.candidates.iter().any(|it| it.is_likely)
    }

    pub(super) fn end(&mut self) {
        self.candidates = Vec::new();
    }

    pub(super) fn has_ended(&self) -> bool {
        self.candidates.is_empty()
    }
}
