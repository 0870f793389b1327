//! The gateway's state, its inputs and its outputs.
//!
//! It answers a cancel or a deadline by itself. Workers are told afterwards, and never waited for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{AttemptId, Call, CallerId, Load, Member, NodeId, Reply, RequestKey};
use rustc_hash::FxHashMap;

use crate::affinity::Popularity;
use crate::cancels::PendingCancel;
use crate::claims::Claim;
use crate::clients::Clients;
use crate::fairness::Shares;
use crate::fleet::{Fleet, LinkId};
use crate::inbox::{Inbox, News};
use crate::ledger::Ledger;
use crate::retries::Backlog;

use crate::request::{Chat, ClientId, Reader, Request, Update};
use crate::story::Marks;
use crate::{Code, Counters, Cursor, Error};

/// Every deadline and every wait is looked at this often.
const TICK: Duration = Duration::from_millis(20);

/// How many admitted requests may look for new workers. Thousands can lose theirs at once, and a
/// cancel must not wait behind them all.
const MOVES_PER_TICK_MAX: u32 = 128;

/// A gateway that lags more has no time to spare, and takes no new requests. With few open they are
/// not the cause, and refusing would not help.
const LAG_MAX: Duration = Duration::from_millis(5);
const CROWDED_REQUESTS_MIN: usize = 2000;

/// Beyond this many duplicates, the oldest gives way.
const READERS_MAX: usize = 8;

#[derive(Debug)]
pub enum Action {
    /// Report the outcome with [`Gateway::link_up`] or [`Gateway::link_down`].
    Dial(LinkId, Arc<str>),
    HangUp(LinkId),
    Call(LinkId, Call),
    Reply(CallerId, Reply),
    /// The answer to [`Gateway::cancel`].
    CancelDone(ClientId, Result<(), Error>),
}

/// A gateway. Feed it events and the time, and then carry out its [`Gateway::actions`] and pass on
/// its [`Gateway::updates`].
pub struct Gateway {
    pub(crate) fleet: Fleet,
    pub(crate) ledger: Ledger,
    pub(crate) inbox: Inbox,
    popularity: Popularity,
    pub(crate) shares: Shares,
    pub(crate) requests: FxHashMap<RequestKey, Box<Request>>,
    /// The requests that are waiting for something other than their next token, oldest first.
    unsettled: BTreeMap<u64, RequestKey>,
    pub(crate) attempts: FxHashMap<AttemptId, RequestKey>,
    pub(crate) clients: Clients,
    pub(crate) claim_renewals: VecDeque<(Duration, u64, RequestKey)>,
    pub(crate) cancels: BTreeMap<ClientId, PendingCancel>,
    pub(crate) callers: BTreeMap<CallerId, NodeId>,
    pub(crate) backlog: Backlog,
    pub(crate) moves_left: u32,
    serials: u64,
    ticked_at: Duration,
    pub(crate) streams_watched_at: Duration,
    /// How long work has lately waited for this process.
    pub(crate) lag: Duration,
    pub(crate) draining: bool,
    pub(crate) counters: Counters,
    pub(crate) marks: Marks,
    pub(crate) actions: Vec<Action>,
    pub(crate) updates: Vec<(ClientId, Update)>,
}

impl Gateway {
    pub fn new(me: Member) -> Self {
        Self {
            fleet: Fleet::new(me),
            ledger: Ledger::default(),
            inbox: Inbox::default(),
            popularity: Popularity::default(),
            shares: Shares::default(),
            requests: FxHashMap::default(),
            unsettled: BTreeMap::new(),
            attempts: FxHashMap::default(),
            clients: Clients::default(),
            claim_renewals: VecDeque::new(),
            cancels: BTreeMap::new(),
            callers: BTreeMap::new(),
            backlog: Backlog::default(),
            moves_left: MOVES_PER_TICK_MAX,
            serials: 0,
            ticked_at: Duration::ZERO,
            streams_watched_at: Duration::ZERO,
            lag: Duration::ZERO,
            draining: false,
            counters: Counters::default(),
            marks: Marks::default(),
            actions: Vec::new(),
            updates: Vec::new(),
        }
    }

    /// A client asks for an answer: a new one, or one that it has asked for before.
    pub fn open(&mut self, now: Duration, client: ClientId, chat: Chat) {
        if let Err(error) = self.check(now, &chat) {
            return self.updates.push((client, Update::Failed(error)));
        }
        let (key, reader) = (chat.key, Reader::new(client, chat.resume_after));
        self.clients.add(client, key, chat.timeout.map(|timeout| now.saturating_add(timeout)));

        if !self.requests.contains_key(&key) {
            let request = self.new_request(now, chat);
            self.requests.insert(key, request);
        }
        self.update(now, key, |gateway, request| {
            if request.readers.len() == READERS_MAX {
                let error = Code::Superseded.because("A later duplicate took this stream over.");
                gateway.updates.push((request.readers.remove(0).client, Update::Failed(error)));
            }
            request.readers.push(reader);
        });
    }

    /// The client has read its answer, or has gone away. The work stops, but the ID is not cancelled.
    pub fn close(&mut self, now: Duration, id: ClientId) {
        if let Some(client) = self.clients.remove(id).filter(|client| !client.is_finished) {
            self.detach(now, id, client.key);
            self.counters.count("closed");
        }
    }

    pub fn set_members(&mut self, now: Duration, members: Vec<Member>) {
        self.fleet.set_members(now, members);
        self.tend_links(now);
    }

    pub fn link_up(&mut self, now: Duration, link: LinkId) {
        if self.fleet.link_up(now, link, &mut self.actions) {
            self.repeat_cancels(now, link);
        }
    }

    /// `refused`: the node's machine said that nothing listens there, so the process is dead.
    pub fn link_down(&mut self, now: Duration, link: LinkId, refused: bool) {
        self.links_down(now, vec![link], refused);
    }

    /// A partition takes hundreds of links at once. They cost one look at each request, and no
    /// request is moved from one of them to another.
    fn links_down(&mut self, now: Duration, links: Vec<LinkId>, refused: bool) {
        let was_up = |&link: &LinkId| self.fleet.link_down(now, link, refused, &mut self.actions);
        let lost: BTreeSet<NodeId> =
            links.into_iter().filter(was_up).map(|link| link.node).collect();
        if !lost.is_empty() {
            let touched = self.requests.values().filter(|request| request.depends_on(&lost));
            let touched: BTreeMap<_, _> =
                touched.map(|request| (request.serial, request.chat.key)).collect();
            for key in touched.into_values() {
                self.update(now, key, |gateway, request| gateway.lose_links(now, request, &lost));
            }
        }
        self.settle_cancels(now);
    }

    pub fn reply(&mut self, now: Duration, link: LinkId, reply: Reply) {
        let Some(peer) = self.fleet.hear(now, link) else { return };
        match reply {
            Reply::Load(load) => peer.standing.report(now, load),
            Reply::Draining => peer.draining = true,
            Reply::Gateways(members) => self.fleet.introduced(now, link, members),
            Reply::Step(step) => self.inbox.push(now, link, News::Step(step)),
            Reply::Granted { attempt, destination } => self.granted(now, attempt, destination),
            Reply::Accepted { attempt, cached_tokens } => {
                self.accepted(now, attempt, cached_tokens)
            }
            Reply::Sent { attempt } => self.sent(now, attempt),
            Reply::Refused { attempt, refusal } => self.refused(now, link, attempt, refusal),
            Reply::Failed { attempt, failure } => {
                self.inbox.push(now, link, News::Failed(attempt, failure))
            }
            Reply::Claimed { key, claimed } => self.claimed(now, link, key, claimed),
            Reply::Recalled { key, body, log } => self.recalled(now, link, key, body, log),
            Reply::Cancelled { serial, cancelled } => {
                self.cancel_heard(now, link, ClientId(serial), cancelled);
            }
        }
        self.read_inbox(now);
    }

    /// Another gateway calls.
    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        let reply = match call {
            Call::Hello(member) => {
                self.callers.insert(caller, member.id());
                self.fleet.greeted_by(now, member);
                if !self.draining {
                    return;
                }
                Reply::Draining
            }
            Call::Ping => Reply::Load(Load::default()),
            Call::Claim { key, body } => {
                Reply::Claimed { key, claimed: self.judge_claim(now, caller, key, body) }
            }
            Call::Recall { key, body } => {
                Reply::Recalled { key, body, log: self.log_for(now, key, body) }
            }
            Call::Cancel { serial, tenant, key } => {
                Reply::Cancelled { serial, cancelled: self.cancel_here(now, tenant, key) }
            }
            Call::Reserve(_) | Call::Prefill(_) | Call::Abort(_) => return,
        };
        self.actions.push(Action::Reply(caller, reply));
    }

    pub fn hang_up(&mut self, caller: CallerId) {
        self.callers.remove(&caller);
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.review_at() {
            self.review(now);
        }
        self.inbox.begin_turn();
        self.read_inbox(now);
    }

    /// In the past while tokens are waiting: at once, but after whatever else is ready.
    pub fn wake_at(&self) -> Duration {
        self.inbox.waiting_since().unwrap_or(Duration::MAX).min(self.review_at())
    }

    fn read_inbox(&mut self, now: Duration) {
        while let Some((link, news)) = self.inbox.pop(now) {
            match news {
                News::Step(step) => self.take_step(now, link, &step),
                News::Failed(attempt, failure) => self.failed(now, link, attempt, failure),
            }
        }
    }

    /// Looks at every deadline and every wait.
    fn review(&mut self, now: Duration) {
        // If this process was frozen, the silence of the others was its own.
        if now - self.ticked_at > 10 * TICK {
            self.fleet.forgive_silence(now);
            self.streams_watched_at = now;
        }
        // One long stall counts for little. Work must keep coming late.
        self.lag = (7 * self.lag + (now - self.wake_at()).min(TICK)) / 8;
        self.ticked_at = now;
        self.moves_left = MOVES_PER_TICK_MAX;

        while let Some((deadline, client, key)) = self.clients.pop_overdue(now) {
            self.counters.cancel_seconds.observe(now - deadline);
            self.detach(now, client, key);
            self.updates.push((client, Update::Failed(Error::TIMEOUT)));
        }
        self.tend_links(now);
        self.settle_cancels(now);
        self.renew_claims(now);
        self.ledger.forget(now);
        self.shares.review(now);
        self.watch_streams(now);

        let unsettled: Vec<RequestKey> = self.unsettled.values().copied().collect();
        for &key in &unsettled {
            self.update(now, key, |gateway, request| gateway.watch_attempt(now, request));
        }
        self.backlog = Backlog::of(unsettled.iter().filter_map(|key| self.requests.get(key)));
    }

    fn review_at(&self) -> Duration {
        let oldest_cancel = self.cancels.values().next();
        oldest_cancel.map_or(Duration::MAX, |cancel| cancel.until).min(self.ticked_at + TICK)
    }

    /// Takes no more requests, and lets the open ones finish.
    pub fn drain(&mut self) {
        self.draining = true;
        self.actions
            .extend(self.callers.keys().map(|&caller| Action::Reply(caller, Reply::Draining)));
    }

    /// Ends every open request with an error that tells its client to resume elsewhere.
    pub fn stop(&mut self, now: Duration) {
        for key in self.requests.keys().copied().collect::<Vec<_>>() {
            self.update(now, key, |gateway, request| gateway.fail(request, &Error::STOPPING));
        }
    }

    pub fn open_requests(&self) -> usize {
        self.requests.len()
    }

    pub(crate) fn is_saturated(&self, now: Duration) -> bool {
        let is_crowded = self.requests.len() >= CROWDED_REQUESTS_MIN;
        (is_crowded && self.lag > LAG_MAX) || self.inbox.is_behind(now)
    }

    pub fn is_ready(&self) -> bool {
        !self.draining && self.fleet.is_ready()
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    /// A client is forgotten when it is told that it failed. One that is told that it finished may
    /// yet fail, until it is [closed](Gateway::close).
    pub fn updates(&mut self) -> impl Iterator<Item = (ClientId, Update)> {
        self.updates.drain(..).inspect(|&(id, ref update)| match update {
            Update::Start(_) | Update::Words(_) => {}
            Update::Finished(_) => {
                self.clients.finish(id);
                self.counters.count("ok");
            }
            Update::Failed(error) => {
                if self.clients.remove(id).is_none_or(|client| !client.is_finished) {
                    self.counters.count(error.code.as_str());
                }
            }
        })
    }

    fn check(&self, now: Duration, chat: &Chat) -> Result<(), Error> {
        if self.ledger.is_cancelled(now, chat.key) {
            Err(Error::CANCELLED)
        } else if self.known_body(now, chat.key).is_some_and(|body| body != chat.body) {
            Err(Error::OTHER_BODY)
        } else if chat
            .resume_after
            .is_some_and(|id| !Cursor::start(chat.key, chat.body).recognises(id))
        {
            Err(Error::FOREIGN_EVENT)
        } else if self.draining {
            Err(Error::STOPPING)
        } else if self.is_saturated(now) {
            // Replays and duplicates too, which need no worker and so meet no other check.
            Err(Error::BUSY)
        } else {
            Ok(())
        }
    }

    fn new_request(&mut self, now: Duration, chat: Chat) -> Box<Request> {
        let log = self.ledger.log(now, chat.key, chat.body).unwrap_or_default();
        self.shares.opened(chat.tenant, chat.prompt.len());
        let mut request =
            Box::new(Request::new(now, self.next_serial(), chat, log, &mut self.popularity));
        self.look_for_earlier_runs(now, &mut request);
        request
    }

    /// Every change to a request goes through here, and is followed by whatever it makes possible.
    pub(crate) fn update(
        &mut self,
        now: Duration,
        key: RequestKey,
        change: impl FnOnce(&mut Self, &mut Request),
    ) {
        let Some(mut request) = self.requests.remove(&key) else { return };
        change(self, &mut request);
        request.end_waits_for_peers(now);
        request.deliver(&mut self.updates);
        let is_idle = request.attempt.is_none() && request.recall.is_none();
        if is_idle && request.log.finish.is_none() && !request.readers.is_empty() {
            self.start_attempt(now, &mut request);
        }

        if request.readers.is_empty() {
            self.unsettled.remove(&request.serial);
            self.end_attempt(&mut request);
            self.shares.closed(request.chat.tenant);
            // A request that was turned away leaves no trace, or overload would fill the ledger.
            if !matches!(request.claim, Claim::NotMade) {
                self.ledger.remember_end(now, key, request.chat.body, request.log);
            }
            return;
        }
        if request.is_streaming() && request.claim.is_settled() {
            self.unsettled.remove(&request.serial);
        } else {
            self.unsettled.insert(request.serial, key);
        }
        self.requests.insert(key, request);
    }

    pub(crate) fn fail(&mut self, request: &mut Request, error: &Error) {
        let readers = request.readers.drain(..);
        self.updates.extend(readers.map(|reader| (reader.client, Update::Failed(error.clone()))));
    }

    fn detach(&mut self, now: Duration, client: ClientId, key: RequestKey) {
        self.update(now, key, |_, request| {
            request.readers.retain(|reader| reader.client != client);
        });
    }

    fn tend_links(&mut self, now: Duration) {
        let silent = self.fleet.tend(now, &mut self.actions);
        self.links_down(now, silent, false);
    }

    pub(crate) fn next_serial(&mut self) -> u64 {
        self.serials += 1;
        self.serials
    }
}
