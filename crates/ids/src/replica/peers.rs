//! What each of the other replicas last said of itself, and what follows from that.

use std::time::Duration;

use itertools::Itertools;

use super::messages::{Copying, Hello, History, Report};
use crate::disk::Stage;
use crate::table::RULES;

/// A replica that has been silent for longer is out of touch.
const SILENCE_MAX: Duration = Duration::from_millis(300);

/// The log is kept for a replica that has been silent for so long. After that it needs a copy.
pub(super) const LOG_KEPT_FOR: Duration = Duration::from_secs(15);

pub(super) struct Peers {
    me: usize,
    /// By ordinal. This replica's own place stays empty.
    heard: Vec<Option<Peer>>,
    /// The time since this replica started.
    age: Duration,
}

pub(super) struct Peer {
    pub ordinal: usize,
    pub history: Option<History>,
    pub hello: Hello,
    silence: Duration,
}

impl Peers {
    pub fn new(me: usize, replicas: usize) -> Self {
        Self { me, heard: (0..replicas).map(|_| None).collect(), age: Duration::ZERO }
    }

    pub fn hear(&mut self, ordinal: usize, history: Option<History>, hello: Hello) {
        self.heard[ordinal] = Some(Peer { ordinal, history, hello, silence: Duration::ZERO });
    }

    pub fn pass(&mut self, time: Duration) {
        self.age += time;
        self.heard.iter_mut().flatten().for_each(|peer| peer.silence += time);
    }

    /// All that it has ever heard from.
    pub fn all(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.heard.iter().flatten()
    }

    pub fn recent(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.all().filter(|peer| peer.silence <= SILENCE_MAX)
    }

    pub fn hears(&self, ordinal: usize) -> bool {
        self.recent().any(|peer| peer.ordinal == ordinal)
    }

    /// A bit for each of the [recent](Self::recent).
    pub fn heard(&self) -> u8 {
        self.recent().map(|peer| 1 << peer.ordinal).sum()
    }

    /// Those of them that hear this one too.
    pub fn in_touch(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.recent().filter(|peer| peer.hello.hears >> self.me & 1 == 1)
    }

    /// Those of them that have this history.
    pub fn of(&self, history: History) -> impl Iterator<Item = (usize, Report)> + Clone {
        let peers = self.in_touch().filter(move |peer| peer.history == Some(history));
        peers.filter_map(|peer| Some((peer.ordinal, peer.hello.report?)))
    }

    /// The ordinals of those of them that have rejoined.
    pub fn voters(&self, history: History) -> impl Iterator<Item = usize> + Clone {
        let has_rejoined = |it: &&Peer| it.hello.synced.is_some_and(|it| it.stage != Stage::Asking);
        let peers = self.in_touch().filter(move |peer| peer.history == Some(history));
        peers.filter(has_rejoined).map(|peer| peer.ordinal)
    }

    pub fn is_majority(&self, count: usize) -> bool {
        count > self.heard.len() / 2
    }

    /// How long a sync takes on the slowest disk that a commit needs.
    pub fn sync_time(&self, own: Duration) -> Duration {
        self.for_majority(own, |it| Some(it.sync_time), Ord::cmp)
    }

    /// How long one takes on the quicker half of the other replicas' disks.
    pub fn others_sync_time(&self) -> Duration {
        self.sync_time(Duration::ZERO)
    }

    /// How much a majority of the disks can hold.
    pub fn capacity_bytes(&self, own: u64) -> u64 {
        self.for_majority(own, |it| it.capacity_bytes, |one, other| other.cmp(one))
    }

    /// The last figure of the first majority in that order, or of as many as are in touch.
    fn for_majority<T: Copy>(
        &self,
        own: T,
        figure: impl Fn(&Hello) -> Option<T>,
        order: impl Fn(&T, &T) -> std::cmp::Ordering,
    ) -> T {
        let mut figures = smallvec::SmallVec::<[T; super::REPLICAS_MAX]>::new();
        figures.extend(self.in_touch().filter_map(|peer| figure(&peer.hello)).chain([own]));
        figures.sort_unstable_by(order);
        figures[(self.heard.len() / 2).min(figures.len() - 1)]
    }

    /// Whether the donor's last hello shows that it has that copy no more.
    pub fn show_copy_gone(&self, Copying { donor, index }: Copying) -> bool {
        self.heard[donor].as_ref().is_some_and(|Peer { hello, .. }| {
            // That hello may be from before the copy began.
            hello.report.is_none_or(|it| it.applied > index)
                && !hello.giving.iter().flatten().contains(&index)
        })
    }

    /// Whether that replica last said that it is taking this copy.
    pub fn is_taking(&self, taker: usize, copying: Copying) -> bool {
        self.awaited().any(|peer| peer.ordinal == taker && peer.hello.copying == Some(copying))
    }

    /// The latest rules that every replica knows. An empty one of an earlier release gets no copy
    /// until the log has gone back to those, so it meets no entry that it cannot apply.
    pub fn common_rules(&self) -> u32 {
        self.all().map(|it| it.hello.rules).fold(RULES, u32::min)
    }

    /// Lately, since a place that is out of reach may have gone back to an earlier release.
    pub fn has_heard_all(&self, is_left_out: impl Fn(usize) -> bool) -> bool {
        (0..self.heard.len()).all(|it| it == self.me || self.hears(it) || is_left_out(it))
    }

    /// The latest rules that a replica with that history knows. None if its last hello was of another.
    pub fn rules_of(&self, ordinal: usize, history: Option<History>) -> Option<u32> {
        self.heard[ordinal].as_ref().filter(|it| it.history == history).map(|it| it.hello.rules)
    }

    /// The least that any replica has applied, or will have once its copy is whole. Those that start
    /// together are waited for.
    pub fn least_applied(&self) -> Option<u64> {
        let applied = self.awaited().filter_map(|Peer { hello, .. }| {
            let own = hello.report.map(|it| it.applied);
            hello.copying.map(|it| it.index).or(own)
        });
        let awaits_others = self.age <= LOG_KEPT_FOR && 1 + self.all().count() < self.heard.len();
        applied.chain(awaits_others.then_some(0)).min()
    }

    /// Those for which the log is kept.
    fn awaited(&self) -> impl Iterator<Item = &Peer> {
        self.all().filter(|peer| peer.silence <= LOG_KEPT_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_hello_does_not_vouch_for_the_rules_that_its_place_knows() {
        let mut peers = Peers::new(0, 2);
        peers.hear(1, None, Hello { rules: RULES, ..Hello::default() });
        assert!(peers.has_heard_all(|_| false));
        peers.pass(2 * SILENCE_MAX);
        assert!(!peers.has_heard_all(|_| false));
    }
}
