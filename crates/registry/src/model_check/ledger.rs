//! What the clients of one ID have been told, and so what they have been promised.

use std::collections::BTreeMap;

use baton_protocol::NodeId;

use super::Fleet;
use crate::Error;

#[derive(Clone, Default, Hash)]
pub(super) struct Ledger {
    /// Each asks with a body of its own.
    claimants: BTreeMap<NodeId, Claimant>,
    cancel: CancelState,
    /// Every gateway that knew of the cancel has died.
    may_be_forgotten: bool,
    pub(super) was_revoked: bool,
}

#[derive(Clone, Default, Hash)]
struct Claimant {
    claims_left: u8,
    claim: ClaimState,
    /// The claim was made before the cancel was sent.
    is_older: bool,
    is_unparsed: bool,
    ended: Option<Keeper>,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub(super) enum ClaimState {
    #[default]
    None,
    Waiting,
    Granted,
}

/// Whose death may lose an ID that has ended.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Keeper {
    Holder,
    /// The holder has drained, and any gateway may be its heir.
    Heirs,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum CancelState {
    /// Or there is none, or it has failed or expired.
    #[default]
    Over,
    NotSent,
    Sent,
    Confirmed,
}

/// Events.
impl Ledger {
    pub(super) fn new(fleet: &Fleet) -> Self {
        let claimant = |node| (node, Claimant { claims_left: fleet.claims, ..Claimant::default() });
        let claimants = fleet.rival.into_iter().chain([fleet.holder]).map(claimant).collect();
        let cancel = fleet.canceller.map_or(CancelState::Over, |_| CancelState::NotSent);
        Self { claimants, cancel, ..Self::default() }
    }

    pub(super) fn note_claim(&mut self, node: NodeId, is_unparsed: bool) {
        let is_older = self.may_cancel();
        let claimant = self.claimant(node);
        (claimant.claim, claimant.is_older) = (ClaimState::Waiting, is_older);
        claimant.is_unparsed = is_unparsed;
        claimant.claims_left -= 1;
    }

    pub(super) fn note_parse(&mut self, node: NodeId) {
        let claimant = self.claimant(node);
        (claimant.claim, claimant.is_unparsed) = (ClaimState::Waiting, false);
    }

    pub(super) fn note_grant(&mut self, node: NodeId) {
        self.claimant(node).claim = ClaimState::Granted;
    }

    pub(super) fn note_revocation(&mut self, node: NodeId) {
        self.was_revoked |= self.claim(node) == ClaimState::Granted;
        self.note_release(node, false);
    }

    pub(super) fn note_release(&mut self, node: NodeId, is_kept: bool) {
        let claimant = self.claimant(node);
        (claimant.claim, claimant.is_older) = (ClaimState::None, false);
        claimant.ended = is_kept.then_some(Keeper::Holder).or(claimant.ended);
    }

    pub(super) fn note_cancel(&mut self) {
        self.cancel = CancelState::Sent;
    }

    pub(super) fn note_answer(&mut self, result: Result<(), Error>) {
        if self.is_cancel_waiting() {
            self.cancel = result.map_or(CancelState::Over, |()| CancelState::Confirmed);
        }
    }

    pub(super) fn note_drain(&mut self, node: NodeId, is_id_bequeathed: bool) {
        if let Some(claimant) = self.claimants.get_mut(&node) {
            claimant.ended = claimant.ended.filter(|_| is_id_bequeathed).map(|_| Keeper::Heirs);
        }
    }

    pub(super) fn note_death(&mut self, node: NodeId, is_cancel_known: bool) {
        let is_sent = matches!(self.cancel, CancelState::Sent | CancelState::Confirmed);
        self.may_be_forgotten |= is_sent && !is_cancel_known;
        for (&other, claimant) in &mut self.claimants {
            claimant.ended.take_if(|keeper| other == node || *keeper == Keeper::Heirs);
            if other == node {
                (claimant.claim, claimant.is_older) = (ClaimState::None, false);
            }
        }
    }

    pub(super) fn note_expiry(&mut self) {
        self.claimants.values_mut().for_each(|claimant| claimant.ended = None);
        if !self.may_cancel() {
            self.cancel = CancelState::Over;
        }
    }

    fn claimant(&mut self, node: NodeId) -> &mut Claimant {
        self.claimants.get_mut(&node).expect("only claimants claim")
    }
}

/// Questions.
impl Ledger {
    pub(super) fn claim(&self, node: NodeId) -> ClaimState {
        self.claimants.get(&node).map_or(ClaimState::None, |it| it.claim)
    }

    pub(super) fn is_unparsed(&self, node: NodeId) -> bool {
        self.claim(node) != ClaimState::None && self.claimants[&node].is_unparsed
    }

    pub(super) fn has_claims_left(&self, node: NodeId) -> bool {
        self.claimants.get(&node).is_some_and(|it| it.claims_left > 0)
    }

    pub(super) fn has_ended(&self, node: NodeId) -> bool {
        self.claimants.get(&node).is_some_and(|it| it.ended.is_some())
    }

    pub(super) fn may_cancel(&self) -> bool {
        self.cancel == CancelState::NotSent
    }

    pub(super) fn is_cancel_waiting(&self) -> bool {
        self.cancel == CancelState::Sent
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.cancel == CancelState::Confirmed
    }

    pub(super) fn has_survivor(&self) -> bool {
        self.served_after_a_200().any(|it| it.is_older)
    }

    /// One that waits to be parsed is not served, and will claim again.
    pub(super) fn has_latecomer(&self) -> bool {
        !self.may_be_forgotten
            && self.served_after_a_200().any(|it| !it.is_older && !it.is_unparsed)
    }

    pub(super) fn bodies(&self) -> usize {
        self.claimants
            .values()
            .filter(|it| (it.claim == ClaimState::Granted && !it.is_unparsed) || it.ended.is_some())
            .count()
    }

    /// Whether no promise can be broken from here on.
    pub(super) fn is_decided(&self) -> bool {
        let all = || self.claimants.values();
        let may_run = |it: &Claimant| it.claims_left > 0 || it.claim != ClaimState::None;
        let may_outlive_cancel = self.cancel != CancelState::Over
            && all().any(|it| it.is_older || (may_run(it) && !self.may_be_forgotten));
        let may_clash = all().len() > 1
            && all().any(may_run)
            && all().all(|it| may_run(it) || it.ended.is_some());
        !may_outlive_cancel && !may_clash
    }

    fn served_after_a_200(&self) -> impl Iterator<Item = &Claimant> {
        self.claimants.values().filter(|it| self.is_confirmed() && it.claim == ClaimState::Granted)
    }
}
