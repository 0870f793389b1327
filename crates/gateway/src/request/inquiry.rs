//! How a sampled answer is found. Of two streams that go on from one log, only one can win its
//! [election](super::election). So a gateway starts one only in its *turn*, once it has heard that nobody
//! has got further or is going on.
//!
//! ```text
//! Queued ─▶ ask the gateways ── one is silent, or has lost its log ─▶ ask the decode workers
//!   ▲          ├─ nobody is going on: take the longest log, and the turn     │ likewise
//!   │          ├─ a stream is running: adopt it                              │
//!   └──────────┴─ somebody is starting one, or a log is missing ◀────────────┘
//! ```
//!
//! It is Ricart and Agrawala's mutual exclusion: of two that ask at once, the lower id goes first.
//! A turn lasts until another gateway asks for it.
//!
//! An answer's first stream faces no election. So it begins only once every holder has shown that it has no token.
//! A claim's quorum can miss a holder that has restarted, so each gateway also names the *runners* that it knows of.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_protocol::peer::{self, Log};
use baton_protocol::{
    Adopt, AttemptId, Call, Holding, LOG_LIFETIME, Lineage, NodeId, ParkedLog, Witness,
};

use super::answer::is_unsettled;
use super::{Adoption, Claim, Context, Renewer, Request, State};
use crate::links::SILENT_AFTER;
use crate::router::Reach;
use crate::{Cursor, Error, LinkId, WorkerHint};

pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// A holder with no log may only have claimed the ID, and be about to let it go.
pub(super) const MISSING_LOG_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turn {
    /// The log has all that was made before this request came.
    pub(super) is_caught_up: bool,
    /// The gateways that may have begun the answer. This one too, if it has lost its log.
    holders: Vec<NodeId>,
    /// The lives that have been given the turn since this one had it.
    takers: Vec<Witness>,
    pub(super) is_ours: bool,
    has_asked: bool,
    /// A client has had a token of the answer, whatever the homes say.
    pub(super) is_resumed: bool,
    /// The process that made the ID up needed no home to serve it, and cannot say whether it did.
    has_lost_its_maker: bool,
    pub(super) renewer: Renewer,
}

pub(super) struct Inquiry {
    id: AttemptId,
    /// The one to go on from, of those that have been shown.
    log: Log,
    /// Its stream can be adopted.
    is_running: bool,
    /// A gateway has shown a log of the same answer.
    is_a_gateways: bool,
    /// The gateways that have been asked, and have not answered.
    gateways: Vec<NodeId>,
    /// The holders that have shown no log.
    missing: Vec<NodeId>,
    /// The gateways that may have made tokens, perhaps in an earlier life. Each is missing until it is in `keepers`.
    runners: BTreeSet<NodeId>,
    /// Those that have shown what they made.
    keepers: Vec<NodeId>,
    /// Some log may exist that no gateway has shown.
    is_in_doubt: bool,
    /// There can be no turn yet: somebody is starting a stream, or cannot be asked for a moment.
    is_busy: bool,
    workers: Option<Workers>,
}

struct Workers {
    /// Until they are linked: the one that a client's event id names, and those that a gateway which
    /// has shown no log may have moved the answer to since.
    dialling: BTreeSet<WorkerHint>,
    awaited: Vec<LinkId>,
}

impl Turn {
    pub(super) fn new(renewer: Renewer) -> Self {
        Self { renewer, ..Self::default() }
    }

    pub(super) fn take(&mut self) {
        (self.is_caught_up, self.is_ours, self.holders) = (true, true, Vec::new());
        (self.takers, self.renewer) = (Vec::new(), Renewer::This);
    }

    fn give_to(&mut self, gateway: Witness) {
        self.is_ours = false;
        self.renewer.give_to(gateway);
        if !self.holders.contains(&gateway.node) {
            self.holders.push(gateway.node);
        }
        if !self.takers.contains(&gateway) {
            self.takers.push(gateway);
        }
    }
}

/// What others say.
impl Request {
    /// What to tell `asker`, which wants the turn.
    pub(crate) fn handle_inquiry(&mut self, context: &mut Context, asker: Witness) -> Holding {
        let (me, turn) = (context.registry.me(), &mut self.details.turn);
        match self.state {
            State::Finished => return Holding::Stopped,
            _ if self.details.election.is_some() => return Holding::Busy,
            State::Streaming(_) => return Holding::Streaming,
            _ if self.claim != Claim::Granted || self.details.standby.is_some() => {
                return Holding::Busy;
            }
            State::Queued => {}
            // What the asker has said may no longer be so.
            State::Inquiring(ref mut inquiry) if asker.node < me => inquiry.is_busy = true,
            _ => return Holding::Busy,
        }
        turn.give_to(asker);
        // A resume shows that there were tokens, which this gateway's last life may have had.
        let lacks_tokens = turn.is_resumed && self.answer.log.lineage.is_none();
        if lacks_tokens || turn.holders.contains(&me) {
            Holding::Nothing
        } else if self.has_a_log() {
            Holding::Stopped
        } else {
            Holding::Waiting
        }
    }

    pub(crate) fn handle_turn_given_back(&mut self, asker: Witness) {
        self.details.turn.renewer.take_back(asker);
    }

    /// Those that its own home knows of, and those that have restarted since they took the turn.
    pub(crate) fn runners(&self, context: &Context, asker: Witness) -> Vec<NodeId> {
        let has_restarted = |taker: &&Witness| {
            let mut lives = context.registry.witnesses().chain([asker]);
            lives.any(|it| it.node == taker.node && it != **taker)
        };
        let mut runners = context.registry.runners(context.now, self.key(), self.body());
        runners.extend(self.details.turn.takers.iter().filter(has_restarted).map(|it| it.node));
        runners
    }

    fn has_a_log(&self) -> bool {
        self.details.is_retry || self.answer.log.lineage.is_some()
    }

    pub(crate) fn handle_gateway_told(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: AttemptId,
        holding: Holding,
        log: Log,
        runners: Vec<NodeId>,
    ) {
        let is_foreign = self.is_of_another_prompt(context, &log);
        let own_runners = self.runners(context, context.registry.witness());
        let Some(inquiry) = self.inquiry(id) else { return };
        inquiry.gateways.retain(|it| *it != from);
        if holding != Holding::Nothing {
            inquiry.missing.retain(|it| *it != from);
        }
        if !matches!(holding, Holding::Nothing | Holding::Waiting) {
            inquiry.keepers.push(from);
        }
        inquiry.note_runners(runners.into_iter().chain(own_runners));
        inquiry.is_busy |= holding == Holding::Busy;
        inquiry.is_a_gateways |= log.lineage.is_some();
        if is_foreign {
            self.fail(context, &Error::MODEL_GONE);
        } else if !inquiry.consider(holding, log) {
            self.fail(context, &Error::INTERRUPTED);
        }
    }

    pub(crate) fn handle_worker_told(
        &mut self,
        context: &mut Context,
        link: LinkId,
        id: AttemptId,
        holding: Holding,
        parked: ParkedLog,
    ) {
        let log = self.open_parked(context, link, parked);
        let has_been_read = log.as_ref().is_some_and(|log| self.has_every_event(log));
        let Some(inquiry) = self.inquiry(id) else { return };
        let Some(workers) = &mut inquiry.workers else { return };
        workers.awaited.retain(|it| *it != link);
        match log {
            _ if holding == Holding::Nothing => {}
            None => self.fail(context, &Error::MODEL_GONE),
            Some(_) if !has_been_read => {}
            Some(log) => {
                let log = Log { cached_tokens: inquiry.log.cached_tokens, ..log };
                // A worker may have a log from an earlier use of the ID.
                if !inquiry.consider(holding, log) && !inquiry.is_a_gateways {
                    self.fail(context, &Error::INTERRUPTED);
                }
            }
        }
    }

    fn inquiry(&mut self, id: AttemptId) -> Option<&mut Inquiry> {
        match &mut self.state {
            State::Inquiring(inquiry) if inquiry.id == id => Some(inquiry),
            _ => None,
        }
    }

    fn open_parked(&self, context: &Context, link: LinkId, parked: ParkedLog) -> Option<Log> {
        let earlier =
            context.cipher.open(self.key(), self.details.chat.prompt.name(), parked.earlier)?;
        Some(Log {
            tokens: [earlier, parked.tokens].concat(),
            finish: parked.finish,
            cached_tokens: 0,
            worker: Some(link.node),
            origin: self.origin_on(context, link),
            lineage: parked.lineage.map(|it| Box::new(Lineage { may_be_astray: true, ..*it })),
        })
    }

    /// Whether the log has what the clients that resume have read.
    fn has_every_event(&self, log: &Log) -> bool {
        self.answer.events().all(|event| {
            let mut cursor = Cursor::start(self.key(), self.body());
            cursor.advance(log.tokens.get(..event.tokens as usize).unwrap_or_default());
            cursor.is_at(event)
        })
    }
}

/// What the request does.
impl Request {
    /// The ID is ours. `holders` are the gateways that have had it, perhaps this one too.
    pub(super) fn note_holders(&mut self, context: &Context, holders: &[NodeId]) {
        let (me, has_own_log) = (context.registry.me(), self.details.is_retry);
        let holders =
            Vec::from_iter(holders.iter().copied().filter(|&it| it != me || !has_own_log));
        let maker = self.details.chat.maker;
        self.details.turn.has_lost_its_maker = maker.is_some_and(|it| !context.registry.hears(it));
        // One of a pair may have resumed it alone, and so be no holder here.
        let is_new = holders.is_empty() && !has_own_log && !self.may_be_only_on_workers(context);
        let turn = &mut self.details.turn;
        (turn.is_caught_up, turn.holders, turn.is_ours) = (is_new, holders, is_new);
    }

    /// Whether the log is whole. If not, it is looked for.
    pub(super) fn is_caught_up(&mut self, context: &mut Context) -> bool {
        let is_caught_up = self.details.turn.is_caught_up || !self.could_have_rivals();
        let is_due = context.awake >= self.details.retries.not_before;
        if !is_caught_up && is_due && self.claim == Claim::Granted {
            self.inquire(context);
        }
        is_caught_up
    }

    pub(super) fn has_turn(&self) -> bool {
        self.details.turn.is_ours || !self.could_have_rivals()
    }

    /// Asks every gateway, since any may have taken the ID up while this one was cut off.
    pub(super) fn inquire(&mut self, context: &mut Context) {
        let (id, asker) = (self.slot.attempt(context.next_serial()), context.registry.witness());
        let (key, body, gateways) = (self.key(), self.body(), context.registry.others());
        for &gateway in &gateways {
            context.registry.ask(
                context.now,
                gateway,
                peer::Call::Inquire { id, asker, key, body },
            );
        }
        self.details.turn.has_asked = true;
        let turn = &self.details.turn;
        let is_in_doubt = !turn.is_caught_up && self.may_be_only_on_workers(context);
        let inquiry = Inquiry {
            id,
            log: self.answer.log.clone(),
            is_running: false,
            is_a_gateways: self.answer.log.lineage.is_some(),
            gateways,
            missing: turn.holders.clone(),
            runners: BTreeSet::new(),
            keepers: Vec::from_iter(self.has_a_log().then_some(asker.node)),
            is_in_doubt,
            is_busy: is_in_doubt && context.router.is_meeting_a_decode(),
            workers: None,
        };
        self.enter(context, State::Inquiring(Box::new(inquiry)));
    }

    /// A log that this gateway has added no term to is for its term's gateway to renew. A term
    /// from here would be lost with this gateway, and leave that one's log with no future.
    pub(super) fn give_turn_back(&mut self, context: &mut Context) {
        let (me, key) = (context.registry.witness(), self.key());
        let lender = self.answer.log.lineage.as_ref().map(|it| it.latest().id.gateway);
        let turn = &mut self.details.turn;
        if turn.has_asked && lender != Some(me) {
            context.registry.tell_all(&peer::Call::GiveBack(key, me));
            let lender = context.registry.witnesses().find(|&it| Some(it) == lender);
            if let (Some(lender), Renewer::This | Renewer::Borrower(_)) = (lender, turn.renewer) {
                turn.renewer = Renewer::Other(lender);
            }
        }
    }

    /// Goes on to the workers if need be, and ends the inquiry once nobody is left to answer.
    pub(super) fn advance_inquiry(&mut self, context: &mut Context) {
        let is_overdue = self.silence(context) > SILENT_AFTER;
        let State::Inquiring(inquiry) = &mut self.state else { return };
        let ask =
            Adopt { attempt: inquiry.id, key: self.details.chat.key, body: self.details.chat.body };
        if inquiry.workers.is_none() {
            let is_awaited = |&it: &NodeId| context.registry.is_linked_to(it);
            if !is_overdue && inquiry.gateways.iter().any(is_awaited) {
                return;
            } else if inquiry.needs_workers() {
                let awaited = context.router.decodes_that_pull();
                for &link in &awaited {
                    context.router.ask(context.now, link, Call::Inquire(ask.clone()));
                }
                let me = inquiry.is_in_doubt.then(|| context.registry.me());
                let gateways = inquiry.missing.iter().copied().chain(me);
                let theirs = gateways.flat_map(|gateway| context.router.decodes_of(gateway));
                let named = self.answer.events().next().map(|event| event.worker);
                let dialling = theirs.chain(named).collect();
                inquiry.workers = Some(Workers { dialling, awaited });
                self.heard_at = context.awake;
                return self.advance_inquiry(context);
            }
        }
        if inquiry.workers.as_mut().is_none_or(|it| is_overdue || it.have_answered(context, ask)) {
            self.conclude(context);
        }
    }

    fn conclude(&mut self, context: &mut Context) {
        let State::Inquiring(inquiry) = mem::replace(&mut self.state, State::Queued) else {
            return;
        };
        let has_ended = is_final(&inquiry.log);
        let Inquiry { log, is_running, missing, is_busy, workers, .. } = *inquiry;
        let Turn { is_resumed, has_lost_its_maker, .. } = self.details.turn;
        let is_whole =
            log.lineage.is_some() || (missing.is_empty() && !is_resumed && !has_lost_its_maker);
        if has_ended || (is_whole && !is_busy && !is_running) {
            return self.take_turn(context, &log);
        }
        self.details.retries.not_before = context.awake + ASK_AGAIN_AFTER;
        let is_dialling = workers.as_ref().is_some_and(|it| !it.dialling.is_empty());
        match log.worker.filter(|_| is_running) {
            _ if self.is_troubled_for_too_long(context) => self.fail(context, &Error::INTERRUPTED),
            _ if is_busy => {}
            Some(_) if workers.is_none() && self.answer.has_any_reader_started() => {
                self.fail(context, &Error::SUPERSEDED);
            }
            Some(worker) => {
                self.answer.log.cached_tokens = log.cached_tokens.min(self.answer.prompt_tokens);
                self.begin_recall(context, Adoption::Dialling(WorkerHint::of(worker)));
            }
            None if is_dialling => {}
            None if context.awake - self.details.opened_at > MISSING_LOG_WAIT_MAX => {
                self.fail(context, &Error::LOG_MISSING);
            }
            None if missing.is_empty() || missing.contains(&context.registry.me()) => {}
            // The homes know whether those are holders still. A duplicate that waits to be parsed shares
            // the claim, so the new one is made before this request can end.
            None => {
                context.registry.release(context.now, self.key());
                self.claim_id(context, self.details.chat.resume_after.is_some());
            }
        }
    }

    fn take_turn(&mut self, context: &mut Context, log: &Log) {
        if !log.tokens.starts_with(&self.answer.log.tokens) {
            self.concede(context, &Error::SUPERSEDED);
        } else if self.answer.take_over(context, &self.details.chat, log) {
            self.details.turn.take();
        } else {
            self.fail(context, &Error::INTERRUPTED);
        }
    }

    /// No client knows an ID that was made up before its first token.
    fn could_have_rivals(&self) -> bool {
        self.is_sampled() && !(self.details.chat.has_new_id && self.answer.log.tokens.is_empty())
    }

    /// An ID may be forgotten with its gateway and its homes. This one's last life may have been among them.
    fn may_be_only_on_workers(&self, context: &Context) -> bool {
        let is_recent = |lost_at| context.now - lost_at < LOG_LIFETIME;
        let may_be_forgotten = context.awake < LOG_LIFETIME
            || context.registry.lost_a_gateway_at().is_some_and(is_recent);
        self.answer.is_behind_a_reader()
            || self.details.turn.has_lost_its_maker
            || (may_be_forgotten && !(self.details.is_retry && self.answer.log.lineage.is_some()))
    }
}

impl Inquiry {
    /// Keeps the log of the later term, or else the longer. False if they are of two answers.
    fn consider(&mut self, holding: Holding, log: Log) -> bool {
        let [kept, shown] = [&self.log, &log].map(|it| it.lineage.as_ref().map(|it| it.first));
        if kept.zip(shown).is_some_and(|(kept, shown)| kept != shown) {
            return false;
        }
        let rank = |log: &Log, is_running: bool| {
            let term = log.lineage.as_ref().map(|it| it.rank());
            (is_final(log), term, log.tokens.len(), log.finish.is_some(), is_running)
        };
        let is_running = holding == Holding::Streaming;
        if rank(&log, is_running) > rank(&self.log, self.is_running) {
            (self.log, self.is_running) = (log, is_running);
        }
        true
    }

    fn note_runners(&mut self, runners: impl Iterator<Item = NodeId>) {
        self.runners.extend(runners);
        for runner in &self.runners {
            if !self.keepers.contains(runner) && !self.missing.contains(runner) {
                self.missing.push(*runner);
            }
        }
    }

    fn needs_workers(&self) -> bool {
        let is_decided = self.is_busy || self.is_running || is_final(&self.log);
        !is_decided && (self.is_in_doubt || !self.gateways.is_empty() || !self.missing.is_empty())
    }
}

impl Workers {
    /// Asks each that is being dialled, as soon as it is linked.
    fn have_answered(&mut self, context: &mut Context, ask: Adopt) -> bool {
        self.dialling.retain(|&worker| match context.router.reach(context.now, worker) {
            Reach::Dialling => true,
            Reach::Linked(link) if !self.awaited.contains(&link) => {
                context.router.ask(context.now, link, Call::Inquire(ask.clone()));
                self.awaited.push(link);
                false
            }
            _ => false,
        });
        self.dialling.is_empty()
            && !self.awaited.iter().any(|&link| context.router.capabilities(link).pulls)
    }
}

fn is_final(log: &Log) -> bool {
    log.finish.is_some() && !is_unsettled(log)
}
