//! Links to other gateways. One is dialled only to take a log from an answer's owner, or for
//! [backups](crate::backups), and is hung up once it is idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{AttemptId, peer};

use crate::{Action, PeerLink};

/// A draining gateway's clients come over some seconds, and should find the link still there.
const IDLE_LIFETIME: Duration = Duration::from_secs(5);

/// No request waits longer for a log. After that, a new connection is quicker.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Peers {
    by_link: BTreeMap<PeerLink, Peer>,
    dials: u64,
    actions: Vec<Action>,
}

struct Peer {
    address: Arc<str>,
    is_up: bool,
    /// Each with when it was asked. They are sent once the link is up.
    unanswered: Vec<(Duration, AttemptId, peer::Call)>,
    used_at: Duration,
}

impl Peers {
    /// Dials that gateway if need be.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        address: &Arc<str>,
        id: AttemptId,
        call: peer::Call,
    ) {
        let known = self.by_link.iter().find(|(_, peer)| peer.address == *address);
        let link = known.map_or(PeerLink(self.dials), |(&link, _)| link);
        let peer = self.by_link.entry(link).or_insert_with(|| {
            self.dials += 1;
            self.actions.push(Action::DialPeer(link, address.clone()));
            Peer { address: address.clone(), is_up: false, unanswered: Vec::new(), used_at: now }
        });
        peer.used_at = now;
        peer.unanswered.push((now, id, call.clone()));
        if peer.is_up {
            self.actions.push(Action::CallPeer(link, call));
        }
    }

    pub(crate) fn handle_up(&mut self, link: PeerLink) {
        let Some(peer) = self.by_link.get_mut(&link) else { return };
        peer.is_up = true;
        let call = |(.., call): &(_, _, peer::Call)| Action::CallPeer(link, call.clone());
        self.actions.extend(peer.unanswered.iter().map(call));
    }

    /// Returns the address of the gateway that has answered.
    pub(crate) fn handle_answer(&mut self, link: PeerLink, id: AttemptId) -> Option<Arc<str>> {
        let peer = self.by_link.get_mut(&link)?;
        peer.unanswered.retain(|&(_, asked, _)| asked != id);
        Some(peer.address.clone())
    }

    /// Forgets the link, and returns its address with the calls that will get no answer.
    pub(crate) fn hang_up(&mut self, link: PeerLink) -> Option<(Arc<str>, Vec<peer::Call>)> {
        let peer = self.by_link.remove(&link)?;
        self.actions.push(Action::HangUpOnPeer(link));
        Some((peer.address, peer.unanswered.into_iter().map(|(.., call)| call).collect()))
    }

    /// The links that are idle or silent.
    pub(crate) fn overdue(&self, now: Duration) -> Vec<PeerLink> {
        let is_overdue = |peer: &Peer| match peer.unanswered.first() {
            Some(&(asked_at, ..)) => now > asked_at + ANSWER_WAIT_MAX,
            None => now > peer.used_at + IDLE_LIFETIME,
        };
        self.by_link.iter().filter(|(_, peer)| is_overdue(peer)).map(|(&link, _)| link).collect()
    }

    pub(crate) fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }
}
