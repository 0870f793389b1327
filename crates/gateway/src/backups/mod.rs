//! Backups of the logs that one zone's loss would destroy.
//!
//! A log is at its gateway and at its decode. If those share a zone, the gateway also sends it to a *holder*:
//! a gateway in another zone.
//!
//! A deterministic answer's is sent a few tokens late, and a resume generates those again. A sampled answer's
//! tokens cannot be generated again, so each waits until the holder has it, or has been silent for [`WAIT_MAX`].
//!
//! A holder that drains says so, and its senders change to another. It exits once each has released it, or has
//! been silent for as long as backups are kept.

mod kind;
mod store;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::peer::{self, Backup, Sender};
use baton_protocol::table::{LeaseId, Version};
use baton_protocol::{AttemptId, Member, NodeId, RESUME_WINDOW, RequestKey, Role, Zone, mix};

pub(crate) use self::kind::Kind;
pub(crate) use self::store::{LIFETIME, Notice, Store};
use crate::admission::MEMORY_BYTES_DEFAULT;
use crate::peers::Peers;

/// A backup is extended whenever its log has grown by this much.
pub(crate) const STEP_TOKENS: usize = 4;

/// A dead gateway stays on the list, so each has this many possible holders in every other zone.
const HOLDERS_PER_ZONE: usize = 2;

/// A holder whose link has failed is passed over for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(1);

/// How long sampled tokens wait for a holder. Then they are delivered without it, and the next one is tried.
const WAIT_MAX: Duration = Duration::from_millis(200);

/// A new holder is sent every log at once, which may not fit in one frame.
const CALL_BYTES_MAX: usize = 1 << 20;

/// The holder and the decode of an answer that makes no tokens hear of it this often.
pub(crate) const REMINDER_INTERVAL: Duration = Duration::from_secs(2);

/// By then a new holder has heard twice of every answer, and has been sent the logs that it lacked.
const HANDOVER_TIME: Duration = Duration::from_secs(5);

/// A search may come to every gateway, and thousands may run at once.
const UNLIKELY_RECALLS_PER_TICK_MAX: usize = 256;

pub(crate) struct Backups {
    me: Member,
    lease: LeaseId,
    /// The listed gateways that have a zone.
    gateways: Vec<Member>,
    /// Theirs, which are slow to work out.
    ids: Vec<NodeId>,
    /// Those that have left the list, each with when its streams can no longer be resumed.
    departed: Vec<(Member, Duration)>,
    /// Its own possible holders. The first is in use, and one that fails or drains goes last.
    holders: Vec<Holder>,
    /// Those that it has yet to release, each with when it was last sent a backup.
    used: BTreeMap<Arc<str>, Duration>,
    /// For each lost gateway, where one of its backups was last found, and when.
    found: BTreeMap<Arc<str>, (Arc<str>, Duration)>,
    unlikely_recalls: usize,
    unsent: Vec<Backup>,
    /// Tokens are waiting for one of those.
    is_urgent: bool,
    calls: u64,
    pub(crate) has_sampled_answers: bool,
    /// Oldest first.
    awaited: VecDeque<AwaitedCall>,
    /// What it keeps for others.
    pub(crate) store: Store,
}

#[derive(Clone)]
struct Holder {
    address: Arc<str>,
    failed_at: Option<Duration>,
    leaving_since: Option<Duration>,
}

impl Holder {
    fn passed_over_at(&self) -> Option<Duration> {
        self.failed_at.max(self.leaving_since)
    }
}

/// A call that has samples, and has yet to be answered.
struct AwaitedCall {
    id: AttemptId,
    holder: Arc<str>,
    sent_at: Duration,
    extents: Vec<Extent>,
}

/// How much of a sampled answer has been sent to a holder.
pub(crate) struct Extent {
    pub(crate) key: RequestKey,
    pub(crate) version: Version,
    /// In tokens, and the ending counts as one more.
    pub(crate) length: usize,
}

impl Extent {
    fn of(backup: &Backup) -> Option<Self> {
        let sample = backup.sample.as_ref()?;
        let tokens = backup.start as usize + backup.tokens.len();
        let length = tokens + usize::from(sample.finish.is_some());
        Some(Self { key: backup.key, version: sample.version, length })
    }
}

impl Backups {
    pub(crate) fn new(me: Member, lease: LeaseId) -> Self {
        Self {
            me,
            lease,
            gateways: Vec::new(),
            ids: Vec::new(),
            departed: Vec::new(),
            holders: Vec::new(),
            used: BTreeMap::new(),
            found: BTreeMap::new(),
            unlikely_recalls: 0,
            unsent: Vec::new(),
            is_urgent: false,
            calls: 0,
            has_sampled_answers: false,
            awaited: VecDeque::new(),
            store: Store::new(MEMORY_BYTES_DEFAULT),
        }
    }

    pub(crate) fn zone(&self) -> Option<&Zone> {
        self.me.zone.as_ref()
    }

    pub(crate) fn handle_members(&mut self, now: Duration, members: &[Member]) {
        let gateways = members.iter().filter(|it| it.role == Role::Gateway && it.zone.is_some());
        if gateways.clone().eq(&self.gateways) {
            return;
        }
        let mut left = mem::replace(&mut self.gateways, gateways.cloned().collect());
        left.retain(|old| self.gateways.iter().all(|it| it.address != old.address));
        self.ids = self.gateways.iter().map(Member::id).collect();
        self.departed.retain(|&(_, until)| now < until);
        self.departed.extend(left.into_iter().map(|it| (it, now + RESUME_WINDOW)));
        let holder = |member: &Member| {
            let known = self.holders.iter().find(|it| it.address == member.address);
            let address = member.address.clone();
            known.cloned().unwrap_or(Holder { address, failed_at: None, leaving_since: None })
        };
        self.holders = self.holders_for(&self.me).map(holder).collect();
        let dealt = self.dealt_holder();
        self.holders.sort_by_key(|it| (it.passed_over_at(), Some(&it.address) != dealt.as_ref()));
    }

    /// Each gateway in turn takes the possible holder that the fewest have taken, so that all hold about as much.
    fn dealt_holder(&self) -> Option<Arc<str>> {
        let mut earlier = Vec::from_iter(self.gateways.iter().filter(|it| it.name < self.me.name));
        earlier.sort_by_key(|it| &it.name);
        let mut owners = BTreeMap::<_, usize>::new();
        let mut deal = |owner| {
            let holders = self.holders_for(owner).map(|it| &it.address);
            let holder = holders.min_by_key(|it| owners.get(it).copied())?;
            *owners.entry(holder).or_default() += 1;
            Some(holder.clone())
        };
        earlier.into_iter().for_each(|it| _ = deal(it));
        deal(&self.me)
    }

    /// Whether any other zone has a gateway.
    pub(crate) fn knows_another_zone(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Whether the streams of a decode in that zone are to be backed up.
    pub(crate) fn are_wanted_for(&self, zone: Option<&Zone>) -> bool {
        self.knows_another_zone() && zone == self.zone()
    }

    /// Whether any holder has not just failed.
    pub(crate) fn has_holder(&self, now: Duration) -> bool {
        self.holders.first().is_some_and(|it| it.failed_at.is_none_or(|at| now > at + SHUNNED_FOR))
    }

    pub(crate) fn extend(&mut self, backups: impl IntoIterator<Item = Backup>) {
        for backup in backups {
            self.is_urgent |= backup.sample.is_some();
            self.unsent.push(backup);
        }
    }

    /// Whether what is unsent cannot wait for the next tick.
    pub(crate) fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Sends what is unsent. With no holder it is dropped, and the next one asks for it.
    /// `awake` is the time on a clock that stands still while this process is paused.
    pub(crate) fn send(&mut self, now: Duration, awake: Duration, peers: &mut Peers) {
        self.is_urgent = false;
        while !self.unsent.is_empty() {
            let mut bytes = 0;
            let fits = |it: &&Backup| {
                let has_room = bytes < CALL_BYTES_MAX;
                bytes += store::bytes_of_backup(it);
                has_room
            };
            let count = self.unsent.iter().take_while(fits).count();
            let backups = Vec::from_iter(self.unsent.drain(..count));
            let id = self.next_call();
            let holder = self.holders.first().map(|it| it.address.clone()).unwrap_or_default();
            let extents = Vec::from_iter(backups.iter().filter_map(Extent::of));
            if self.has_holder(now) {
                // It is still in use for want of another, and cannot be kept for ever.
                let releases_holder =
                    self.holders[0].leaving_since.is_some_and(|it| now > it + HANDOVER_TIME);
                let sender = Some(Sender { lease: self.lease, releases_holder });
                peers.ask(now, &holder, id, peer::Call::BackUp { id, backups, sender });
                self.used.insert(holder.clone(), now);
            }
            if !extents.is_empty() {
                self.awaited.push_back(AwaitedCall { id, holder, sent_at: awake, extents });
            }
        }
    }

    /// Releases the holders that have nothing left which another lacks, or all if it `is_done` with its clients.
    pub(crate) fn tick(&mut self, now: Duration, is_done: bool, peers: &mut Peers) {
        self.store.tick(now);
        self.found.retain(|_, (_, at)| now < *at + LIFETIME);
        self.unlikely_recalls = 0;
        let unused = self.used.extract_if(.., |_, at| is_done || now > *at + HANDOVER_TIME);
        for (holder, _) in Vec::from_iter(unused) {
            let id = self.next_call();
            let sender = Some(Sender { lease: self.lease, releases_holder: true });
            peers.ask(now, &holder, id, peer::Call::BackUp { id, backups: Vec::new(), sender });
        }
    }

    /// No attempt has this id.
    fn next_call(&mut self) -> AttemptId {
        self.calls += 1;
        AttemptId(!self.calls)
    }

    /// The holder at that address has said whether it is draining. While it is, the others are tried now and then.
    pub(crate) fn handle_word(&mut self, now: Duration, address: &str, is_leaving: bool) {
        let Some(holder) = self.holders.iter_mut().find(|it| *it.address == *address) else {
            return;
        };
        if !is_leaving {
            holder.leaving_since = None;
        } else if holder.leaving_since.is_none_or(|it| now > it + 2 * HANDOVER_TIME) {
            holder.leaving_since = Some(now);
            self.holders.sort_by_key(Holder::passed_over_at);
        }
    }

    /// A holder has answered that call. Returns the samples that were in it.
    pub(crate) fn take_answered(&mut self, id: AttemptId) -> Vec<Extent> {
        let index = self.awaited.iter().position(|it| it.id == id);
        index.and_then(|it| self.awaited.remove(it)).map(|it| it.extents).unwrap_or_default()
    }

    /// Returns the samples of a call that has been waited for long enough, and passes its holder over.
    pub(crate) fn take_overdue(&mut self, now: Duration, awake: Duration) -> Option<Vec<Extent>> {
        let call = self.awaited.pop_front_if(|it| awake > it.sent_at + WAIT_MAX)?;
        self.handle_failure(now, &call.holder);
        Some(call.extents)
    }

    /// The gateway at that address has left a call unanswered.
    pub(crate) fn handle_failure(&mut self, now: Duration, address: &str) {
        if let Some(holder) = self.holders.iter_mut().find(|it| *it.address == *address) {
            holder.failed_at = Some(now);
            self.holders.sort_by_key(Holder::passed_over_at);
        }
    }

    /// The gateways that may keep the backups of the one at that address, each with whether it would by
    /// today's list. This one may be among them.
    pub(crate) fn holders_of(&self, address: &str) -> impl Iterator<Item = (Arc<str>, bool)> {
        let is_back = |old: &Member| self.gateways.iter().any(|it| it.address == old.address);
        let departed = self.departed.iter().rev().map(|(member, _)| member);
        let known = self.gateways.iter().chain(departed.filter(move |it| !is_back(it)));
        let owner = known.clone().find(|it| *it.address == *address);
        let likely = Vec::from_iter(owner.into_iter().flat_map(|it| self.holders_for(it)));
        known
            .filter(move |it| owner.is_none_or(|owner| owner.zone != it.zone))
            .map(move |it| (it.address.clone(), likely.contains(&it)))
    }

    pub(crate) fn note_found(&mut self, now: Duration, owner: Arc<str>, holder: Arc<str>) {
        self.found.insert(owner, (holder, now));
    }

    /// Where a backup of the gateway at that address has lately been found. Its others are probably there too.
    pub(crate) fn last_found(&self, owner: &str) -> Option<Arc<str>> {
        self.found.get(owner).map(|(holder, _)| holder.clone())
    }

    /// Whether one more gateway that is no likely holder may be asked in this tick.
    pub(crate) fn take_unlikely_recall(&mut self) -> bool {
        self.unlikely_recalls += 1;
        self.unlikely_recalls <= UNLIKELY_RECALLS_PER_TICK_MAX
    }

    /// By rendezvous hashing, so that every gateway finds the same ones.
    fn holders_for(&self, owner: &Member) -> impl Iterator<Item = &Member> + use<'_> {
        let gateways = self.gateways.iter().zip(&self.ids);
        let mut others = Vec::from_iter(gateways.filter(|(it, _)| it.zone != owner.zone));
        let (owner, mut taken) = (mix(owner.id().0), BTreeMap::<_, usize>::new());
        others.sort_by_cached_key(|(_, id)| mix(owner ^ id.0));
        others.into_iter().map(|(it, _)| it).filter(move |it| {
            let taken = taken.entry(&it.zone).or_default();
            *taken += 1;
            *taken <= HOLDERS_PER_ZONE
        })
    }
}
