//! Pages that the engine wants from another sidecar.
//!
//! ```text
//! waiting ── a link, and room ──▶ open ── proof, seals ──▶ held, until the engine releases it
//!    ▲                             │
//!    └────────── broken ───────────┘
//! ```
//!
//! A source's address comes from a client. So it is sent no page names, and no pages are reserved
//! for it, until it has proved that it knows the secret and has reported the same layout as ours.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Live, Pool};
use baton_protocol::{
    AttemptId, BlockHash, Call, CallerId, Destination, Failure, Promise, Refusal, Reply,
};
use baton_transfer::{Arrived, Cause, Expected, Incoming, Outbox, Owner, SLOTS};

use crate::action::{Action, member_at};
use crate::engine::{Answer, Id};

/// Whom the engine's own tickets belong to. Links are numbered from one.
pub(crate) const ENGINE: CallerId = CallerId(0);

/// No ticket is opened for a fetch that is older than this. One that is open goes on for as long as
/// it makes progress.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// A broken transfer is retried with a new ticket, under exponential back-off: the wait is as long
/// as the fetch has taken so far, up to this.
const BACK_OFF_MAX: Duration = Duration::from_secs(1);

/// `Sent` means handed to the kernel, and a connection may break after that. So the rest must come
/// within this, which doubles each time, in case the pages are only slow.
const LEASE_AFTER_SENT: Duration = Duration::from_secs(4);

/// A link that has had no welcome by then is dialled again. Nothing is sent on it meanwhile, so TCP would not
/// notice that its far end has gone. A dial that fails says why before this.
const WELCOME_WAIT_MAX: Duration = Duration::from_secs(4);

/// A link that no fetch has used for this long is closed, or a large fleet would have one for every pair.
const IDLE_MAX: Duration = Duration::from_secs(120);
const CROWD_LINKS: usize = 512;
const IDLE_MAX_WHEN_CROWDED: Duration = Duration::from_secs(5);

/// Progress counts only after this, or a busy worker would never give a stream up.
const SLOW_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Fetches {
    pub(crate) actions: VecDeque<Action>,
    pub(crate) answers: VecDeque<Answer>,
    /// In the order of [`Outcome::NAMES`].
    pub(crate) outcomes: [u64; Outcome::NAMES.len()],
    /// How often a slow fetch has got further.
    pub(crate) slow_reports: u64,
    /// Pages have arrived from another sidecar, and from this one.
    pub(crate) has_fetched: bool,
    pub(crate) has_fetched_own: bool,
    /// They come from gateways, and may be host names.
    pub(crate) trusts_sources: bool,
    /// This sidecar's address, once it has fetched from itself.
    own_address: Option<Arc<str>>,
    layout: Arc<str>,
    peers: BTreeMap<Arc<str>, Peer>,
    /// When each link was last used, and when to look for idle ones.
    used_at: BTreeMap<Arc<str>, Duration>,
    sweep_at: Duration,
    waiting: BTreeMap<Id, Fetch>,
    open: BTreeMap<AttemptId, (Id, Fetch)>,
    held: BTreeMap<Id, Live>,
    /// Open attempts whose tickets have not been sent to their sources.
    unbound: BTreeSet<AttemptId>,
    /// Attempts whose tickets have yet to be cancelled.
    abandoned: BTreeSet<AttemptId>,
    attempts: u64,
    advanced_at: Duration,
}

enum Peer {
    Dialled { until: Duration },
    Welcomed { layout: Arc<str> },
}

struct Fetch {
    source: Arc<str>,
    names: Vec<BlockHash>,
    /// Of its last page.
    empty_slots: usize,
    extent: Extent,
    began_at: Duration,
    /// Set when a transfer has broken.
    retry_at: Option<Duration>,
    lease_after_sent: Duration,
    has_progressed: bool,
}

/// How many of a fetch's names are to be fetched.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Extent {
    /// The source waits for those that it lacks, while that promise lasts.
    All(Option<Promise>),
    /// As many of the first as the source has. It is asked before any page is reserved.
    Unknown,
    /// It has no names yet. The source is asked for so many of those that it has cached.
    Listed {
        pages: u32,
        is_first: bool,
    },
    Asked(AttemptId),
}

#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Arrived,
    Cancelled,
    Malformed,
    Gone,
    Unreachable,
    Mismatch,
    NoRoom,
    Broken,
    BadSeal,
}

impl Outcome {
    pub(crate) const NAMES: [&str; 9] = [
        "arrived",
        "cancelled",
        "malformed",
        "gone",
        "unreachable",
        "mismatch",
        "no_room",
        "broken",
        "bad_seal",
    ];
}

impl Fetches {
    pub(crate) fn new(layout: Arc<str>) -> Self {
        Self { layout, ..Self::default() }
    }

    pub(crate) fn begin(
        &mut self,
        now: Duration,
        id: Id,
        source: &str,
        (names, empty_slots): (Vec<BlockHash>, usize),
        extent: Extent,
    ) {
        let is_listed = matches!(extent, Extent::Listed { .. });
        assert!(is_listed || !names.is_empty(), "the connector fetched nothing");
        if self.trusts_sources || source.parse::<SocketAddr>().is_ok() {
            let (source, began_at, lease_after_sent) = (source.into(), now, LEASE_AFTER_SENT);
            let fetch = Fetch {
                source,
                names,
                empty_slots,
                extent,
                began_at,
                retry_at: None,
                has_progressed: false,
                lease_after_sent,
            };
            self.waiting.insert(id, fetch);
            return;
        }
        self.outcomes[Outcome::Malformed as usize] += 1;
        let error = "kv_transfer_params does not name a sidecar for each rank: pass on what prefill \
            answered, with its signature, and give both BatonConnector of this release, the same \
            BATON_SECRET and the same tensor parallelism";
        self.answers.push_back(Answer::Failed { id, error: error.into(), failure: None });
    }

    /// Returns its pins, if it has arrived.
    pub(crate) fn release(&mut self, id: Id) -> Live {
        if self.stop(id).is_some() {
            self.outcomes[Outcome::Cancelled as usize] += 1;
        }
        self.held.remove(&id).unwrap_or_default()
    }

    /// Whether pages of that fetch have arrived since the last call.
    pub(crate) fn take_progress(&mut self, id: Id) -> bool {
        self.open.values_mut().any(|it| it.0 == id && mem::take(&mut it.1.has_progressed))
    }

    /// Fails a fetch, unless it has ended.
    pub(crate) fn give_up(&mut self, id: Id) {
        if let Some(fetch) = self.stop(id) {
            self.fail(id, &fetch, Outcome::Broken, "it is too slow: check its load and its link");
        }
    }

    /// The NIC has bound an attempt's ticket.
    pub(crate) fn bound(&mut self, attempt: AttemptId, destination: Destination) {
        if let Some((_, Fetch { source, names, extent: Extent::All(promise), .. })) =
            self.open.get(&attempt)
        {
            self.unbound.remove(&attempt);
            let (blocks, promise) = (names.clone(), *promise);
            let call = Call::SendPages { attempt, blocks, destination, promise };
            self.actions.push_back(Action::Call(source.clone(), call));
        }
    }

    /// That attempt's source has turned out to be this very sidecar.
    pub(crate) fn asked_itself(&mut self, attempt: AttemptId) {
        let source = self.open.get(&attempt).map(|(_, it)| it.source.clone());
        self.own_address = source.or(self.own_address.take());
    }

    /// More of an attempt's pages have arrived, or have been checked.
    pub(crate) fn progressed(&mut self, attempt: AttemptId) {
        let Some((id, fetch)) = self.open.get_mut(&attempt) else { return };
        fetch.has_progressed = true;
        self.actions.push_back(Action::Progress(*id));
        let is_slow = fetch.began_at + SLOW_AFTER < self.advanced_at;
        self.slow_reports += u64::from(is_slow && fetch.extent == Extent::All(None));
    }

    pub(crate) fn reply(
        &mut self,
        now: Duration,
        from: &str,
        reply: Reply,
        incoming: &mut Incoming,
    ) {
        match reply {
            Reply::Welcome(info) => {
                self.peers.insert(from.into(), Peer::Welcomed { layout: info.layout });
            }
            Reply::Counted { attempt, pages } => {
                self.told(attempt, |it| it.truncate(pages as usize))
            }
            Reply::Listed { attempt, blocks, .. } => self.told(attempt, |it| *it = blocks),
            // The wait for its pages to be computed is over, and was none of the transfer's time.
            Reply::Accepted { attempt, .. } => {
                if let Some((_, fetch)) = self.open.get_mut(&attempt)
                    && mem::replace(&mut fetch.extent, Extent::All(None)) != Extent::All(None)
                {
                    fetch.began_at = now;
                }
            }
            Reply::Progress { attempt } => {
                incoming.shorten_lease(now, Owner { caller: ENGINE, attempt }, Duration::MAX);
                self.progressed(attempt);
            }
            Reply::Sent { attempt, .. } => {
                let Some((_, fetch)) = self.open.get_mut(&attempt) else { return };
                let owner = Owner { caller: ENGINE, attempt };
                incoming.shorten_lease(now, owner, fetch.lease_after_sent);
                fetch.lease_after_sent = (2 * fetch.lease_after_sent).min(WAIT_MAX);
            }
            Reply::Refused { attempt, refusal: Refusal::Gone } => {
                let Some((id, fetch)) = self.abandon(attempt) else { return };
                let advice = "it does not have this prompt's pages. If it computed them, it has \
                    restarted or evicted them since: raise `pages` there, or set \
                    kv_load_failure_policy to recompute";
                self.fail(id, &fetch, Outcome::Gone, advice);
            }
            Reply::Refused { attempt, .. } | Reply::Failed { attempt, .. } => {
                self.retry(now, attempt)
            }
            _ => {}
        }
    }

    /// The link has broken, or was never made.
    pub(crate) fn link_lost(&mut self, now: Duration, peer: &str, error: &str) {
        if let Some(Peer::Dialled { .. }) = self.peers.remove(peer) {
            let advice = format!(
                "{error}: check that prefill is running, that its `host` can be reached from \
                 here, and that both have the same BATON_SECRET"
            );
            for (id, fetch) in
                Vec::from_iter(self.waiting.extract_if(.., |_, it| *it.source == *peer))
            {
                self.fail(id, &fetch, Outcome::Unreachable, &advice);
            }
        }
        for fetch in self.waiting.values_mut() {
            if *fetch.source == *peer && matches!(fetch.extent, Extent::Asked(_)) {
                fetch.extent = Extent::Unknown;
            }
        }
        let open = self.open.iter().filter(|(_, (_, fetch))| *fetch.source == *peer);
        for attempt in Vec::from_iter(open.map(|(&attempt, _)| attempt)) {
            self.retry(now, attempt);
        }
    }

    pub(crate) fn arrived(
        &mut self,
        now: Duration,
        Arrived { owner, pages }: Arrived,
        pool: &mut Pool,
    ) {
        match pages {
            Ok(pins) => {
                let Some((id, Fetch { source, .. })) = self.open.remove(&owner.attempt) else {
                    return pool.release(pins);
                };
                let is_own = self.own_address == Some(source);
                self.has_fetched |= !is_own;
                self.has_fetched_own |= is_own;
                let pages = pins.pages().iter().map(|page| Some(page.id)).collect();
                self.held.insert(id, pins);
                self.outcomes[Outcome::Arrived as usize] += 1;
                self.answers.push_back(Answer::Pages { id, pages });
            }
            Err(Failure::BadArrival) => {
                let Some((id, fetch)) = self.open.remove(&owner.attempt) else { return };
                let advice = "a page failed its seal: test both machines' memory, and report it";
                self.fail(id, &fetch, Outcome::BadSeal, advice);
                self.actions.push_back(Action::Call(fetch.source, Call::Discard(fetch.names)));
            }
            Err(_) => self.retry(now, owner.attempt),
        }
    }

    /// Cancels the tickets that nobody wants, and opens those that can be, oldest first.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        incoming: &mut Incoming,
        pool: &mut Pool,
        outbox: &mut Outbox,
    ) {
        for attempt in mem::take(&mut self.abandoned) {
            let cause =
                if self.unbound.remove(&attempt) { Cause::Withdrawn } else { Cause::Aborted };
            incoming.cancel(now, cause, |owner| owner.attempt == attempt, pool, outbox);
        }
        self.advanced_at = now;
        let mut may_open = !incoming.is_nic_being_replaced();
        for (id, mut fetch) in mem::take(&mut self.waiting) {
            if let Some((outcome, advice)) = self.hopeless(now, &fetch, pool) {
                self.fail(id, &fetch, outcome, &advice);
                continue;
            }
            let is_due = fetch.retry_at.is_none_or(|at| at <= now) && self.link(now, &fetch.source);
            if is_due && matches!(fetch.extent, Extent::Unknown | Extent::Listed { .. }) {
                self.attempts += 1;
                let (attempt, mut blocks) = (AttemptId(self.attempts), fetch.names.clone());
                blocks.truncate(pool.available());
                let call = match mem::replace(&mut fetch.extent, Extent::Asked(attempt)) {
                    Extent::Listed { pages, is_first } => {
                        Call::ListPages { attempt, pages, is_first }
                    }
                    _ => Call::CountPages { attempt, blocks },
                };
                self.actions.push_back(Action::Call(fetch.source.clone(), call));
            }
            let is_due = is_due && matches!(fetch.extent, Extent::All(_));
            // A long prompt is not overtaken by short ones for ever.
            may_open &= !is_due || fetch.names.len() <= pool.available();
            if !(is_due && may_open) {
                self.waiting.insert(id, fetch);
                continue;
            }
            self.attempts += 1;
            let owner = Owner { caller: ENGINE, attempt: AttemptId(self.attempts) };
            let (source, blocks) = (member_at(&fetch.source).id(), fetch.names.clone());
            let slots = blocks.len() * SLOTS - fetch.empty_slots;
            incoming.open(now, Expected { owner, source, slots, blocks }, pool, outbox);
            self.unbound.insert(owner.attempt);
            self.open.insert(owner.attempt, (id, fetch));
        }
        if now >= self.sweep_at {
            self.close_idle_links(now);
        }
    }

    /// Of those that have no ticket yet.
    pub(crate) fn pages_awaited(&self) -> usize {
        self.waiting.values().map(|it| it.names.len()).sum()
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        let wake_at = |fetch: &Fetch| {
            let retry_at = fetch.retry_at.filter(|&at| at > self.advanced_at);
            retry_at.unwrap_or_else(|| match self.peers.get(&fetch.source) {
                Some(&Peer::Dialled { until }) => until.min(fetch.began_at + WAIT_MAX),
                _ => fetch.began_at + WAIT_MAX,
            })
        };
        let sweep_at = (!self.used_at.is_empty()).then_some(self.sweep_at);
        self.waiting.values().map(wake_at).chain(sweep_at).min()
    }

    /// The fetch whose source has been asked which pages it has, under that name.
    pub(crate) fn asked_as(&self, attempt: AttemptId) -> Option<Id> {
        self.waiting.iter().find(|it| it.1.extent == Extent::Asked(attempt)).map(|it| *it.0)
    }

    /// The source has said which pages it has.
    fn told(&mut self, attempt: AttemptId, set_names: impl FnOnce(&mut Vec<BlockHash>)) {
        let Some(id) = self.asked_as(attempt) else { return };
        let fetch = self.waiting.get_mut(&id).expect("it is waiting");
        set_names(&mut fetch.names);
        fetch.extent = Extent::All(None);
        if fetch.names.is_empty() {
            self.waiting.remove(&id);
            self.answers.push_back(Answer::Pages { id, pages: Vec::new() });
        }
    }

    /// Why a waiting fetch will get no ticket, if it will not.
    fn hopeless(&self, now: Duration, fetch: &Fetch, pool: &Pool) -> Option<(Outcome, String)> {
        let (pages, is_late) = (fetch.names.len(), now >= fetch.began_at + WAIT_MAX);
        Some(match self.peers.get(&fetch.source) {
            Some(Peer::Welcomed { layout }) if *layout != self.layout => {
                let (theirs, ours) = (only_in(layout, &self.layout), only_in(&self.layout, layout));
                let advice = "start both with the same model, version and settings";
                (Outcome::Mismatch, format!("it has [{theirs}], and this rank [{ours}]: {advice}"))
            }
            _ if is_late && fetch.retry_at.is_some() => {
                let advice = "the transfer broke or stalled: check that prefill is running, and \
                    that it can reach this machine's `host`";
                (Outcome::Broken, advice.into())
            }
            _ if pages > pool.size() || (is_late && pages > pool.available()) => {
                let (available, size) = (pool.available(), pool.size());
                let pool = format!("this pool has {available} of {size} available");
                (Outcome::NoRoom, format!("it needs {pages} pages, and {pool}: raise `pages`"))
            }
            Some(Peer::Welcomed { .. }) if is_late => {
                (Outcome::NoRoom, "it waited too long behind other prompts: raise `pages`".into())
            }
            _ if is_late => (Outcome::Unreachable, "it does not answer: restart it".into()),
            _ => return None,
        })
    }

    /// Whether there is a link to that sidecar. Dials it if need be.
    fn link(&mut self, now: Duration, address: &Arc<str>) -> bool {
        self.used_at.insert(address.clone(), now);
        match self.peers.get(address) {
            Some(Peer::Welcomed { .. }) => return true,
            Some(&Peer::Dialled { until }) if now < until => return false,
            Some(Peer::Dialled { .. }) => self.actions.push_back(Action::HangUp(address.clone())),
            None => {}
        }
        self.actions.push_back(Action::Dial(address.clone()));
        self.peers.insert(address.clone(), Peer::Dialled { until: now + WELCOME_WAIT_MAX });
        false
    }

    fn close_idle_links(&mut self, now: Duration) {
        let idle_max =
            if self.peers.len() > CROWD_LINKS { IDLE_MAX_WHEN_CROWDED } else { IDLE_MAX };
        self.sweep_at = now + idle_max / 2;
        let is_open = |peer: &Arc<str>| self.open.values().any(|(_, it)| it.source == *peer);
        let is_idle = |peer: &_, at: &mut Duration| now > *at + idle_max && !is_open(peer);
        for (peer, _) in self.used_at.extract_if(.., is_idle) {
            self.actions.extend(self.peers.remove(&peer).map(|_| Action::HangUp(peer)));
        }
    }

    fn retry(&mut self, now: Duration, attempt: AttemptId) {
        if let Some((id, mut fetch)) = self.abandon(attempt) {
            fetch.retry_at = Some(now + (now - fetch.began_at).min(BACK_OFF_MAX));
            self.waiting.insert(id, fetch);
        }
    }

    fn stop(&mut self, id: Id) -> Option<Fetch> {
        let attempt = self.open.iter().find(|(_, open)| open.0 == id).map(|(&attempt, _)| attempt);
        let open = attempt.and_then(|attempt| self.abandon(attempt));
        open.map(|(_, fetch)| fetch).or_else(|| self.waiting.remove(&id))
    }

    fn abandon(&mut self, attempt: AttemptId) -> Option<(Id, Fetch)> {
        let (id, fetch) = self.open.remove(&attempt)?;
        self.abandoned.insert(attempt);
        self.actions.push_back(Action::Call(fetch.source.clone(), Call::Abort(attempt)));
        Some((id, fetch))
    }

    fn fail(&mut self, id: Id, fetch: &Fetch, outcome: Outcome, advice: &str) {
        self.outcomes[outcome as usize] += 1;
        let error = format!("cannot fetch from {}: {advice}", fetch.source);
        let failure = matches!(outcome, Outcome::BadSeal).then_some(Failure::BadArrival);
        self.answers.push_back(Answer::Failed { id, error, failure });
    }
}

/// The fields that one layout has and the other lacks.
fn only_in(one: &str, other: &str) -> String {
    let fields = one.split(' ').filter(|&field| !other.split(' ').any(|it| it == field));
    Vec::from_iter(fields).join(" ")
}
