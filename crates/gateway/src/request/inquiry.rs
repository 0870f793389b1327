//! One ID has one sample. Two streams that go on from one log would draw two answers, so a gateway
//! starts a stream only in its *turn*, once it has heard that nobody has got further or is going on.
//!
//! ```text
//! Queued ─▶ ask the gateways ── one is silent, or has lost its log ─▶ ask the decode workers
//!   ▲          ├─ nobody is going on: take the longest log, and the turn     │ likewise
//!   │          ├─ a stream is running: adopt it                              │
//!   └──────────┴─ somebody is starting one, or a log is missing ◀────────────┘
//! ```
//!
//! It is Ricart and Agrawala's mutual exclusion: of two that ask at once, the lower id goes first.
//!
//! A silent gateway may have gone on. So whoever does leaves a [`Mark`] with all the others, and one
//! that hears from no majority of them goes on only from a worker's log. A worker lends that to one
//! gateway at a time.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_protocol::peer::{self, Log, Testimony};
use baton_protocol::{
    Adopt, AttemptId, Call, Holding, LOG_LIFETIME, Mark, NodeId, Origin, ParkedLog, Priority,
    TURN_LIFETIME,
};

use super::{Adoption, Claim, Context, Request, State};
use crate::links::SILENT_AFTER;
use crate::router::Reach;
use crate::{Cursor, Error, LinkId, WorkerHint};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Long enough for every link to have been dialled again.
const HEALING_TIME: Duration = Duration::from_secs(1);

/// A holder with no log may only have claimed the ID, and be about to let it go.
const MISSING_LOG_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turn {
    /// The log has all that was made before this request came.
    is_caught_up: bool,
    /// Until then, the gateways whose logs must be accounted for. This one too, if it has lost its own.
    holders: Vec<NodeId>,
    taken_at: Option<Duration>,
    /// It is not known to be the first request with its ID.
    has_inquired: bool,
    /// When this gateway last had no workers. It may have been cut off, and links heal one by one.
    stranded_at: Option<Duration>,
    /// Another gateway has been told of the running stream, and may be adopting it.
    pub(super) is_contested: bool,
}

pub(super) struct Inquiry {
    id: AttemptId,
    /// The longest that a gateway has.
    log: Log,
    /// The gateways that have been asked, and have not answered.
    gateways: Vec<NodeId>,
    /// The holders that have shown no log.
    missing: Vec<NodeId>,
    /// The length of each gateway's log, and of this one's.
    shown: Vec<(NodeId, usize)>,
    /// The gateways that others can hear.
    alive: BTreeSet<NodeId>,
    /// The latest that a gateway has.
    mark: Option<Mark>,
    /// Some log may exist that no gateway has shown.
    is_in_doubt: bool,
    /// There can be no turn yet: somebody is starting a stream, or cannot be asked for a moment.
    is_busy: bool,
    running_on: Option<NodeId>,
    workers: Option<Workers>,
}

#[derive(Default)]
struct Workers {
    /// The one that a client's event id names, until it is linked.
    dialling: Option<WorkerHint>,
    awaited: Vec<LinkId>,
    /// The longest that goes on from the gateways' log.
    log: Option<Log>,
}

impl Turn {
    pub(super) fn end(&mut self) {
        self.taken_at = None;
    }

    pub(super) fn strand(&mut self, now: Duration) {
        (self.stranded_at, self.taken_at) = (Some(now), None);
    }

    pub(super) fn catch_up(&mut self) {
        (self.is_caught_up, self.holders) = (true, Vec::new());
    }
}

/// What others say.
impl Request {
    /// What to tell `asker`, which wants the turn.
    pub(crate) fn handle_inquiry(&mut self, context: &mut Context, asker: NodeId) -> Holding {
        let (me, turn) = (context.registry.me(), &mut self.details.turn);
        match self.state {
            State::Finished => return Holding::Stopped,
            State::Streaming(_) => {
                turn.is_contested = true;
                return Holding::Streaming;
            }
            _ if self.claim != Claim::Granted || self.details.standby.is_some() => {
                return Holding::Busy;
            }
            State::Queued => turn.end(),
            // What the asker has said may no longer be so.
            State::Inquiring(ref mut inquiry) if asker < me => inquiry.is_busy = true,
            _ => return Holding::Busy,
        }
        if turn.holders.contains(&me) { Holding::Nothing } else { Holding::Stopped }
    }

    pub(crate) fn handle_gateway_told(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: AttemptId,
        Testimony { holding, log, mark, hears }: Testimony,
    ) {
        let is_foreign = self.is_of_another_prompt(context, &log);
        let Some(inquiry) = self.inquiry(id) else { return };
        inquiry.gateways.retain(|it| *it != from);
        if holding != Holding::Nothing {
            inquiry.missing.retain(|it| *it != from);
        }
        inquiry.shown.push((from, log.tokens.len()));
        inquiry.alive.extend(hears);
        inquiry.mark = inquiry.mark.max(mark);
        inquiry.note(holding, log.worker);
        if is_foreign {
            self.fail(context, &Error::MODEL_GONE);
        } else if !keep_longer(&mut inquiry.log, log) {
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
        let made = parked.tokens.len();
        let log = self.open_parked(context, link, parked);
        let has_been_read = log.as_ref().is_some_and(|log| self.has_every_event(log));
        let Some(inquiry) = self.inquiry(id) else { return };
        let start_min = inquiry.start() as usize;
        let Some(workers) = &mut inquiry.workers else { return };
        workers.awaited.retain(|it| *it != link);
        let log = match (holding, log) {
            (Holding::Nothing, _) => return,
            (Holding::Busy, _) => return inquiry.note(holding, None),
            (_, None) => return self.fail(context, &Error::MODEL_GONE),
            // A worker keeps what it made after its stream had left, though no client was sent that.
            (_, Some(log)) if log.tokens.len() - made < start_min => return,
            (_, Some(log)) if !has_been_read || !extends(&log, &inquiry.log) => return,
            (_, Some(log)) => Log { cached_tokens: inquiry.log.cached_tokens, ..log },
        };
        let is_one_answer = keep_longer(workers.log.get_or_insert_default(), log);
        inquiry.note(holding, Some(link.node));
        if !is_one_answer {
            self.fail(context, &Error::INTERRUPTED);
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
        // One of a pair may have resumed it alone, and so be no holder here.
        let is_new = holders.is_empty() && !has_own_log && !self.may_be_only_on_workers(context);
        let taken_at = is_new.then_some(context.now);
        self.details.turn = Turn { is_caught_up: is_new, holders, taken_at, ..Turn::default() };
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

    pub(super) fn has_turn(&self, context: &Context) -> bool {
        // Nobody goes on with an answer that was never admitted, unless this gateway agrees.
        let is_unborn = self.priority == Priority::New && self.answer.log.tokens.is_empty();
        let is_fresh = |at| is_unborn || context.now - at < TURN_LIFETIME;
        !self.could_have_rivals() || self.details.turn.taken_at.is_some_and(is_fresh)
    }

    /// Asks every gateway, since any may have taken the ID up while this one was cut off.
    pub(super) fn inquire(&mut self, context: &mut Context) {
        let (id, asker) = (self.slot.attempt(context.next_serial()), context.registry.me());
        let (key, body, gateways) = (self.key(), self.body(), context.registry.others());
        let silent = Vec::from_iter(
            gateways.iter().copied().filter(|&it| !context.registry.is_linked_to(it)),
        );
        for &gateway in &gateways {
            context.registry.ask(
                context.now,
                gateway,
                peer::Call::Inquire { id, asker, silent: silent.clone(), key, body },
            );
        }
        let turn = &self.details.turn;
        let may_be_healing = turn.stranded_at.is_some_and(|at| context.awake - at < HEALING_TIME)
            && !silent.is_empty();
        let is_in_doubt = !turn.is_caught_up && self.may_be_only_on_workers(context);
        let inquiry = Inquiry {
            id,
            log: self.answer.log.clone(),
            gateways,
            missing: turn.holders.clone(),
            shown: vec![(asker, self.answer.log.tokens.len())],
            alive: BTreeSet::new(),
            mark: context.marks.get(key, body),
            is_in_doubt,
            is_busy: may_be_healing || (is_in_doubt && context.router.is_meeting_a_decode()),
            running_on: None,
            workers: None,
        };
        self.enter(context, State::Inquiring(Box::new(inquiry)));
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
                let dialling = self.answer.events().next().map(|event| event.worker);
                inquiry.workers = Some(Workers { dialling, awaited, log: None });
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
        let could_be_overtaken = self.details.turn.is_caught_up || !inquiry.log.tokens.is_empty();
        let is_outnumbered = 2 * inquiry.gateways.len() > context.registry.others().len();
        let is_latest = inquiry.has_heard_the_last() && !(could_be_overtaken && is_outnumbered);
        let (start, has_finished) = (inquiry.start(), inquiry.log.finish.is_some());
        let has_parked = inquiry.workers.as_ref().is_some_and(|it| it.log.is_some());
        let is_busy = inquiry.is_busy || (has_parked && inquiry.is_the_last_out_of_earshot());
        let Inquiry { log, missing, running_on, workers, .. } = *inquiry;
        let is_a_gateways = workers.is_none();
        let parked = workers.and_then(|it| it.log);
        // A worker that has all of the log speaks for the gateways that cannot.
        let is_whole = (missing.is_empty() && is_latest) || has_parked;
        let log = parked.unwrap_or(log);
        if has_finished || (is_whole && !is_busy && running_on.is_none()) {
            return self.take_turn(context, &log, start);
        }
        self.details.retries.not_before = context.awake + ASK_AGAIN_AFTER;
        match running_on {
            _ if self.is_troubled_for_too_long(context) => self.fail(context, &Error::INTERRUPTED),
            _ if is_busy => {}
            Some(_) if is_a_gateways && self.answer.has_any_reader_started() => {
                self.fail(context, &Error::SUPERSEDED);
            }
            Some(worker) => {
                self.answer.log.cached_tokens = log.cached_tokens.min(self.answer.prompt_tokens);
                self.begin_recall(context, Adoption::Dialling(WorkerHint::of(worker)));
            }
            // The link to a gateway or to the stream's worker may yet heal.
            None if self.answer.has_any_reader_started() => {}
            None if context.awake - self.details.opened_at > MISSING_LOG_WAIT_MAX => {
                self.fail(context, &Error::LOG_MISSING);
            }
            None if missing.is_empty() || missing.contains(&context.registry.me()) => {}
            // The homes know whether those are holders still.
            None => {
                context.registry.release(context.now, self.key());
                self.claim = Claim::NotMade;
            }
        }
    }

    fn take_turn(&mut self, context: &mut Context, log: &Log, start: u32) {
        if !self.answer.take_over(context, &self.details.chat, log) {
            return self.fail(context, &Error::INTERRUPTED);
        }
        let turn = &mut self.details.turn;
        turn.catch_up();
        (turn.taken_at, turn.is_contested, turn.has_inquired) = (Some(context.now), false, true);
        if !log.tokens.is_empty() {
            self.leave_mark(context, start);
        }
    }

    /// A new stream has made its first token. No other log of the answer may be gone on with.
    pub(super) fn disown_earlier_streams(&self, context: &mut Context, decode: LinkId) {
        let log = &self.answer.log;
        // A mark may have outlived an earlier use of the ID.
        if !log.tokens.is_empty() || context.marks.get(self.key(), self.body()).is_some() {
            self.leave_mark(context, log.tokens.len() as u32);
        }
        if !log.tokens.is_empty()
            || self.details.turn.has_inquired
            || self.details.retries.faults > 0
        {
            self.forget_elsewhere(context, decode);
        }
    }

    /// Any attempt that was given up may have made tokens of its own.
    pub(super) fn forget_elsewhere(&self, context: &mut Context, decode: LinkId) {
        if self.is_sampled() {
            for link in context.router.decodes_that_pull().into_iter().filter(|&it| it != decode) {
                context.router.tell(link, Call::Forget(self.key()));
            }
        }
    }

    /// It goes out before any token does. The latest stream began after `start` of them.
    pub(super) fn leave_mark(&self, context: &mut Context, start: u32) {
        if self.is_sampled() {
            let (key, body, tokens) =
                (self.key(), self.body(), self.answer.log.tokens.len() as u32);
            let mark = Mark { start, tokens, gateway: context.registry.me() };
            context.marks.insert(context.now, key, body, mark);
            context.registry.tell_all(&peer::Call::Mark { key, body, mark });
        }
    }

    /// No client knows an ID that was made up before its first token.
    fn could_have_rivals(&self) -> bool {
        self.is_sampled() && !(self.details.chat.has_new_id && self.answer.log.tokens.is_empty())
    }

    /// An ID may be forgotten with its gateway, which may have been this one's last life.
    fn may_be_only_on_workers(&self, context: &Context) -> bool {
        self.answer.is_behind_a_reader() || (context.awake < LOG_LIFETIME && !self.details.is_retry)
    }
}

impl Inquiry {
    fn note(&mut self, holding: Holding, worker: Option<NodeId>) {
        match holding {
            Holding::Busy => self.is_busy = true,
            Holding::Streaming => self.running_on = worker,
            Holding::Nothing | Holding::Stopped => {}
        }
    }

    fn start(&self) -> u32 {
        self.mark.map_or(0, |it| it.start)
    }

    /// Whether the gateway that last went on has shown its log.
    fn has_heard_the_last(&self) -> bool {
        self.mark.is_none_or(|Mark { tokens, gateway, .. }| {
            self.shown.iter().any(|&(it, shown)| it == gateway && shown >= tokens as usize)
        })
    }

    /// It is silent only to this one, so it may have a majority too, and be going on.
    fn is_the_last_out_of_earshot(&self) -> bool {
        let is_last = |it| self.mark.map_or(self.missing.contains(it), |mark| mark.gateway == *it);
        self.gateways.iter().any(|it| is_last(it) && self.alive.contains(it))
    }

    fn needs_workers(&self) -> bool {
        let is_decided = self.is_busy || self.running_on.is_some() || self.log.finish.is_some();
        let lacks_a_log = !self.missing.is_empty() || !self.has_heard_the_last();
        !is_decided && (self.is_in_doubt || !self.gateways.is_empty() || lacks_a_log)
    }
}

impl Workers {
    /// Asks the one that is being dialled, as soon as it is linked.
    fn have_answered(&mut self, context: &mut Context, ask: Adopt) -> bool {
        match self.dialling.map(|worker| context.router.reach(context.now, worker)) {
            Some(Reach::Dialling) => return false,
            Some(Reach::Linked(link)) if !self.awaited.contains(&link) => {
                context.router.ask(context.now, link, Call::Inquire(ask));
                self.awaited.push(link);
            }
            _ => {}
        }
        self.dialling = None;
        !self.awaited.iter().any(|&link| context.router.capabilities(link).pulls)
    }
}

/// Whether `log` is `earlier`, or goes on from it with the same engine.
fn extends(log: &Log, earlier: &Log) -> bool {
    let has_its_origin = |origin: Origin| log.origin == Some(origin);
    log.tokens.starts_with(&earlier.tokens) && earlier.origin.is_none_or(has_its_origin)
}

/// False if they are two answers.
fn keep_longer(kept: &mut Log, other: Log) -> bool {
    if kept.finish.is_none() && extends(&other, kept) {
        *kept = other;
        return true;
    }
    extends(kept, &other)
}
