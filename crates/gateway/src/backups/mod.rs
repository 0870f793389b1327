//! Backups of the logs that one zone's loss would destroy.
//!
//! A log is at its gateway and at its decode. If those share a zone, the gateway also sends it to a *holder*:
//! a gateway in another zone.
//!
//! A sampled answer's tokens cannot be generated again, so each waits until the holder has it. The rules for
//! that are in `request/backup.rs`.
//!
//! A holder that drains says so, and its senders change to another. It exits once each has released it, or has
//! been silent for as long as a resume may take.

mod calls;
mod holders;
mod pieces;
mod progress;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::peer::{Log, Receipt};
use baton_protocol::table::LeaseId;
use baton_protocol::{AttemptId, Member, NodeId, RequestKey, Role, Zone, mix};

use self::calls::Calls;
pub(crate) use self::calls::Word;
pub(crate) use self::holders::Choice;
use self::holders::Holders;
pub(crate) use self::pieces::{ANY_VERSION, Name, length_of};
pub(crate) use self::progress::Progress;
pub(crate) use self::store::{RECALL_WINDOW, Store};
use crate::admission::MEMORY_BYTES_DEFAULT;
use crate::peers::Peers;

/// A gateway that has left the list is remembered for this long, since its answers may be retried.
const DEPARTED_MEMORY: Duration = Duration::from_secs(600);

/// A dead gateway stays on the list, so each has this many possible holders in every other zone.
const HOLDERS_PER_ZONE: usize = 2;

/// The holder and the decode of an answer that makes no tokens hear of it this often.
pub(crate) const REMINDER_INTERVAL: Duration = Duration::from_secs(2);

/// Each change of holder costs a copy and a swap, so those that can wait are spread out.
const CHANGES_PER_TICK_MAX: usize = 64;

/// Refused retries can come in floods, and one in a minute is enough to keep a log.
const KEEPS_PER_TICK_MAX: usize = 16;

/// A search may come to every gateway, and thousands may run at once.
const UNLIKELY_RECALLS_PER_TICK_MAX: usize = 256;

/// What a holder has said, piece by piece.
pub(crate) type Words = Vec<(Name, Word)>;

pub(crate) struct Backups {
    me: Member,
    /// The listed gateways that have a zone.
    gateways: Vec<Member>,
    /// Theirs, which are slow to work out.
    ids: Vec<NodeId>,
    /// Those that have left the list, each with when it is forgotten.
    departed: Vec<(Member, Duration)>,
    holders: Holders,
    /// The requests that wait to hear whether there is a holder.
    choosers: BTreeSet<RequestKey>,
    calls: Calls,
    /// Tokens are waiting for a piece that is unsent.
    is_urgent: bool,
    changes: usize,
    keeps: usize,
    /// For each lost gateway, where one of its backups was last found, and when.
    found: BTreeMap<Arc<str>, (Arc<str>, Duration)>,
    unlikely_recalls: usize,
    /// What it keeps for others.
    pub(crate) store: Store,
    #[cfg(feature = "sabotage")]
    pub(crate) need_no_swap: bool,
}

impl Backups {
    pub(crate) fn new(me: Member, lease: LeaseId) -> Self {
        Self {
            me,
            gateways: Vec::new(),
            ids: Vec::new(),
            departed: Vec::new(),
            holders: Holders::default(),
            choosers: BTreeSet::new(),
            calls: Calls::new(lease),
            is_urgent: false,
            changes: 0,
            keeps: 0,
            found: BTreeMap::new(),
            unlikely_recalls: 0,
            store: Store::new(MEMORY_BYTES_DEFAULT),
            #[cfg(feature = "sabotage")]
            need_no_swap: false,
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
        self.departed.extend(left.into_iter().map(|it| (it, now + DEPARTED_MEMORY)));
        let holders = self.holders_for(&self.me).map(|it| it.address.clone()).collect();
        self.holders.set(holders, self.dealt_holder());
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

    /// Whether the streams of a decode in that zone, or in one that is unknown, are to be backed up.
    pub(crate) fn are_wanted_for(&self, zone: Option<&Zone>) -> bool {
        zone.is_none() || zone == self.zone()
    }

    /// A holder for a new backup, which has answered a call that was made `since` then.
    pub(crate) fn choose(&mut self, now: Duration, since: Duration) -> Choice {
        self.holders.choose(now, since)
    }

    pub(crate) fn await_choice(&mut self, key: RequestKey) {
        self.choosers.insert(key);
    }

    pub(crate) fn take_choosers(&mut self) -> BTreeSet<RequestKey> {
        mem::take(&mut self.choosers)
    }

    /// Whether one more answer that could wait may get a new holder in this tick.
    pub(crate) fn take_change(&mut self) -> bool {
        self.changes += 1;
        self.changes <= CHANGES_PER_TICK_MAX
    }

    /// Sends that holder the log from that token on.
    pub(crate) fn extend(&mut self, holder: &Arc<str>, name: Name, log: &Log, start: usize) {
        self.is_urgent |= name.version != ANY_VERSION;
        self.calls.add(holder, name.pieces(log, start));
    }

    pub(crate) fn remind(&mut self, holder: &Arc<str>, name: Name) {
        self.calls.add(holder, [name.reminder()]);
    }

    pub(crate) fn end(&mut self, holder: &Arc<str>, name: Name) {
        self.calls.add(holder, [name.ending()]);
    }

    /// A request has ended. If its answer is sampled, it is to have a holder for as long as its ID is known.
    pub(crate) fn watch(&mut self, now: Duration, holder: Option<&Arc<str>>, name: Name) {
        if name.version != ANY_VERSION {
            self.calls.watch(now + baton_ids::MEMORY, holder, name);
        }
    }

    /// An ended answer that has lost its holder, and the one that is to have it now.
    pub(crate) fn next_orphan(&mut self, now: Duration) -> Option<(Arc<str>, Name)> {
        let &(_, name) = self.calls.orphans.front()?;
        let Choice::Holder(holder) = self.choose(now, Duration::ZERO) else { return None };
        self.take_change().then_some((holder, name))
    }

    /// That holder has been sent the [next](Self::next_orphan).
    pub(crate) fn place_orphan(&mut self, holder: &Arc<str>) {
        if let Some((until, name)) = self.calls.orphans.pop_front() {
            self.end(holder, name);
            self.calls.watch(until, Some(holder), name);
        }
    }

    /// Whether it has a call to make that cannot wait for the next tick.
    pub(crate) fn is_urgent(&self) -> bool {
        self.is_urgent || self.holders.is_sought()
    }

    /// `awake` is the time on a clock that stands still while this process is paused.
    pub(crate) fn send(&mut self, now: Duration, awake: Duration, peers: &mut Peers) {
        self.is_urgent = false;
        self.holders.take_due(now).into_iter().for_each(|it| self.calls.ask(it));
        self.calls.send(now, awake, peers);
    }

    /// `is_done`: the gateway has no more clients, and so needs no holder.
    pub(crate) fn tick(&mut self, now: Duration, grace: baton_ids::Grace, is_done: bool) {
        self.store.tick(now, grace);
        self.found.retain(|_, (_, at)| now < *at + RECALL_WINDOW);
        (self.unlikely_recalls, self.changes, self.keeps) = (0, 0, 0);
        self.calls.tick(now, is_done);
    }

    /// A holder has answered that call. One that gives no `receipts` is of a release whose word proves nothing.
    pub(crate) fn take_answered(
        &mut self,
        [now, awake]: [Duration; 2],
        (holder, lease): (&str, Option<LeaseId>),
        id: AttemptId,
        receipts: Option<Vec<Receipt>>,
        is_leaving: bool,
    ) -> Words {
        let Some(call) = self.calls.take_answered(awake, holder, id) else { return Vec::new() };
        if self.calls.has_restarted(holder, lease) || is_leaving {
            self.calls.orphan(now, holder);
        }
        match receipts.as_ref().is_some_and(|it| !is_leaving && !it.contains(&Receipt::NoRoom)) {
            true => self.holders.note_willing(now, holder, call.made_at),
            false => self.holders.pass_over(now, holder),
        }
        let receipts = receipts.into_iter().flatten().chain(std::iter::repeat(Receipt::NoRoom));
        let word = |(name, length), receipt| match receipt {
            Receipt::Held => (name, Word::Held { length, asked_at: call.made_at, is_leaving }),
            refusal => (name, Word::Refused(refusal)),
        };
        call.pieces
            .iter()
            .zip(receipts)
            .filter_map(|(&it, receipt)| Some(word(it?, receipt)))
            .collect()
    }

    /// Passes over a holder that has been silent for too long.
    pub(crate) fn take_overdue(
        &mut self,
        now: Duration,
        awake: Duration,
    ) -> Option<(Arc<str>, Words)> {
        let (holder, names) = self.calls.take_overdue(awake, |it| self.holders.silence_max(it))?;
        self.holders.pass_over(now, &holder);
        let words = self.leave(now, &holder, names);
        Some((holder, words))
    }

    /// The link to the gateway at that address has broken, with calls unanswered.
    pub(crate) fn take_lost(&mut self, now: Duration, address: &str) -> Words {
        let names = self.calls.take_lost(address);
        self.holders.note_broken_link(now, address);
        self.leave(now, address, names)
    }

    fn leave(&mut self, now: Duration, holder: &str, names: Vec<Name>) -> Words {
        self.calls.orphan(now, holder);
        names.into_iter().map(|it| (it, Word::Silence)).collect()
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

    /// A retry has been refused. Tells its answer's owner, and that one's likely holders, to keep their copies.
    pub(crate) fn keep_elsewhere(
        &mut self,
        now: Duration,
        owner: &Arc<str>,
        name: Name,
        peers: &mut Peers,
    ) {
        self.keeps += 1;
        if self.keeps > KEEPS_PER_TICK_MAX || owner.is_empty() {
            return;
        }
        let likely = self.holders_of(owner).filter_map(|(it, is_likely)| is_likely.then_some(it));
        for address in
            BTreeSet::from_iter(likely.chain(self.last_found(owner)).chain([owner.clone()]))
        {
            self.calls.say_wanted(now, &address, name, peers);
        }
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
