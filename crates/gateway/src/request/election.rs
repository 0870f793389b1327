//! A sampled answer's tokens wait until their [term](baton_protocol::Term) has been elected.
//!
//! ```text
//! a first token, an adoption, or new witnesses ─▶ its decode records the term ─▶ the last term's witnesses vote
//!                                                                                 ├─ carried: the tokens go out
//!                                                                                 └─ lost: an error
//! ```
//!
//! The record comes first, so that whoever finds the log can finish an election that a dead gateway began.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{
    AttemptId, Ballot, Call, Lineage, Motion, NodeId, Stance, Term, TermId, Witness, peer,
};

use super::inquiry::{ASK_AGAIN_AFTER, MISSING_LOG_WAIT_MAX};
use super::patience::{REPLACED_WAIT_MAX, TROUBLE_MAX};
use super::{Context, Request, Slot, State, Stream};
use crate::links::SILENT_AFTER;
use crate::router::Reach;
use crate::{Error, WorkerHint};

/// Enough that the loss of a zone seldom takes most of them.
const GATEWAYS_MAX: usize = 7;
const WORKERS_MAX: usize = 15;

/// Each adoption that finds no quorum leaves one more.
const CANDIDATES_MAX: usize = 8;

pub(super) struct Election {
    /// Of the ballots on the first candidate.
    id: AttemptId,
    /// That of the last candidate, if it is this gateway's.
    stream: Option<Stream>,
    is_recorded: bool,
    ballots: BTreeMap<NodeId, Ballot>,
    /// The witnesses that were known to have ended before those ballots were asked for.
    ended: Vec<Witness>,
    began_at: Duration,
    ask_at: Duration,
}

enum Tally {
    Carried,
    Open,
    Lost(Error),
}

/// What others say.
impl Request {
    pub(crate) fn handle_recorded(&mut self, attempt: AttemptId) {
        if let Some(election) = &mut self.details.election {
            election.is_recorded |= election.stream.is_some_and(|it| it.id == attempt);
        }
    }

    pub(crate) fn handle_ballot(&mut self, from: NodeId, id: AttemptId, ballot: Ballot) {
        if let Some(election) = self.details.election.as_mut().filter(|it| it.id == id) {
            election.ballots.entry(from).or_insert(ballot);
        }
    }
}

/// What the request does.
impl Request {
    /// The stream is this gateway's now. A sampled answer belongs to what made its first token.
    pub(super) fn begin_term(&mut self, context: &mut Context, stream: Stream) {
        if !self.is_sampled() {
            return;
        }
        *context.terms += 1;
        let id = TermId { gateway: context.registry.witness(), serial: *context.terms };
        let (gateways, workers) = witnesses(context, stream);
        let (gateways, workers) = (gateways.collect(), Vec::from_iter(workers));
        let seats = workers.iter().map(|it| (it.node, context.router.seat(it.node)));
        let seats = seats.chain([(id.gateway.node, context.seat)]);
        let seats = seats.filter_map(|(node, seat)| Some((node, seat?))).collect();
        let term = Term { id, gateways, workers, seats };
        self.answer.log.origin = self.answer.log.origin.or(self.origin_on(context, stream.decode));
        let lineage = match &mut self.answer.log.lineage {
            Some(it) if it.candidates.len() >= CANDIDATES_MAX => {
                return self.concede(context, &Error::INTERRUPTED);
            }
            Some(it) => {
                it.succeed_with(term);
                it
            }
            none => none.insert(Box::new(Lineage::new(term))),
        };
        context.router.tell(stream.decode, Call::Record(stream.id, lineage.clone()));
        self.details.turn.take();
        self.open_election(context, Some(stream));
    }

    /// The log is a decode's now, and so is `stream` if it `goes_on`.
    pub(super) fn inherit(
        &mut self,
        context: &mut Context,
        stream: Stream,
        lineage: Option<Box<Lineage>>,
        goes_on: bool,
    ) {
        let Some(lineage) = lineage else { return };
        self.answer.log.lineage = Some(Box::new(Lineage { may_be_astray: true, ..*lineage }));
        self.answer.log.origin = self.origin_on(context, stream.decode);
        self.answer.is_held = true;
        if goes_on {
            self.begin_term(context, stream);
        }
    }

    /// A node has started that its term does not name, or one that it names has gone. One that is
    /// only silent stays, since it may be on the other side of a split.
    pub(crate) fn has_stale_witnesses(&self, context: &Context) -> bool {
        let (State::Streaming(stream), Some(lineage)) = (&self.state, &self.answer.log.lineage)
        else {
            return false;
        };
        let (term, (mut gateways, mut workers)) = (&lineage.elected, witnesses(context, *stream));
        !self.answer.is_held
            && context.router.capabilities(stream.decode).pulls
            && (gateways.any(|it| !term.gateways.contains(&it))
                || workers.any(|it| !term.workers.contains(&it))
                || term.gateways.iter().any(|it| !context.registry.is_a_member(it.node))
                || term.workers.iter().any(|it| context.router.seems_gone(it.node)))
    }

    /// Or a long stream would outlive its witnesses, one restart or loss at a time.
    pub(super) fn review_witnesses(&mut self, context: &mut Context) {
        if let Some(stream) = self.stream().filter(|_| self.has_stale_witnesses(context)) {
            self.begin_term(context, stream);
        }
    }

    /// Lets the tokens go once every candidate has been elected.
    pub(super) fn advance_election(&mut self, context: &mut Context) {
        let has_finished = self.answer.log.finish.is_some();
        let Some(lineage) = &mut self.answer.log.lineage else { return };
        if lineage.may_be_astray && has_finished {
            // It is its own successor, so all who find that ending are for the same motion.
            lineage.succeed_with(lineage.latest().clone());
        }
        // Until then, an inquiry may find that another has won.
        let is_due = has_finished || self.details.turn.is_caught_up;
        if is_due && self.details.election.is_none() && !lineage.candidates.is_empty() {
            self.open_election(context, None);
        }
        let (Some(election), Some(lineage)) =
            (&mut self.details.election, &mut self.answer.log.lineage)
        else {
            return;
        };
        let waited = context.awake - election.began_at;
        match election.count(context, self.slot, lineage) {
            Tally::Carried => {
                (self.answer.is_held, self.details.election) = (lineage.may_be_astray, None);
            }
            Tally::Lost(error) => self.concede(context, &error),
            Tally::Open if waited > TROUBLE_MAX => self.fail(context, &Error::INTERRUPTED),
            Tally::Open if waited > MISSING_LOG_WAIT_MAX => {
                self.answer.fail(context, |newcomer| newcomer.map(|_| Error::LOG_MISSING));
            }
            Tally::Open => {}
        }
    }

    /// Nobody can go on from this log. A client that has had none of it may find another by a retry.
    pub(super) fn concede(&mut self, context: &mut Context, error: &Error) {
        self.details.is_defeated = true;
        self.answer.fail(context, |newcomer| {
            Some(newcomer.map_or_else(|| error.clone(), |_| Error::LOG_MISSING))
        });
    }

    fn open_election(&mut self, context: &mut Context, stream: Option<Stream>) {
        self.answer.is_held = true;
        self.details.election = Some(Box::new(Election {
            id: self.slot.attempt(context.next_serial()),
            stream,
            is_recorded: false,
            ballots: BTreeMap::new(),
            ended: Vec::new(),
            began_at: context.awake,
            ask_at: context.awake,
        }));
    }
}

impl Election {
    /// Takes each candidate in turn.
    fn count(&mut self, context: &mut Context, slot: Slot, lineage: &mut Lineage) -> Tally {
        let is_answering = |it: Stream| context.router.capabilities(it.decode).pulls;
        let is_overdue = context.awake - self.began_at > SILENT_AFTER;
        if !self.is_recorded && !is_overdue && self.stream.is_some_and(is_answering) {
            return Tally::Open;
        }
        while let Some(candidate) = lineage.candidates.first() {
            let term = &lineage.elected;
            self.canvass(context, term, Motion { from: term.id, to: candidate.id });
            let stance = |it| self.stance(context, term, it);
            let has_left = |it: Witness| {
                let is_overdue = context.awake - self.began_at > REPLACED_WAIT_MAX;
                is_overdue && term.workers.contains(&it) && context.router.has_left(it.node)
            };
            let at_best = |it| match stance(it) {
                Stance::Silent if !has_left(it) => Stance::For,
                stance => stance,
            };
            if !term.is_carried(at_best) {
                let has_a_rival = self.ballots.values().any(|it| !it.is_for);
                return Tally::Lost(if has_a_rival {
                    Error::SUPERSEDED
                } else {
                    Error::INTERRUPTED
                });
            } else if !term.is_carried(stance) {
                return Tally::Open;
            }
            // An end counts only with votes that were asked for after it was known.
            let is_news = |it| stance(it) == Stance::Ended && !self.ended.contains(&it);
            if !term.is_carried(|it| if is_news(it) { Stance::Silent } else { stance(it) }) {
                let all = term.gateways.iter().chain(&term.workers).copied();
                let ended = all.filter(|&it| stance(it) == Stance::Ended).collect();
                self.begin_round(context, slot, ended);
                continue;
            }
            lineage.elect();
            self.begin_round(context, slot, Vec::new());
            // The last term's witnesses may be gone by the time that anybody finds the log.
            if let Some(stream) = self.stream.filter(|_| lineage.candidates.is_empty()) {
                context.router.tell(stream.decode, Call::Record(stream.id, lineage.clone().into()));
            }
        }
        Tally::Carried
    }

    fn begin_round(&mut self, context: &mut Context, slot: Slot, ended: Vec<Witness>) {
        (self.id, self.ask_at) = (slot.attempt(context.next_serial()), context.awake);
        (self.ballots, self.ended) = (BTreeMap::new(), ended);
    }

    /// Asks those that have not answered, ever more seldom. A link may have broken since, or have healed.
    fn canvass(&mut self, context: &mut Context, term: &Term, motion: Motion) {
        if context.awake < self.ask_at {
            return;
        }
        let waited = context.awake - self.began_at;
        self.ask_at = context.awake + (waited / 4).clamp(ASK_AGAIN_AFTER, SILENT_AFTER);
        let Witness { node, life } = context.registry.witness();
        let is_for = context.votes.cast(motion);
        self.ballots.insert(node, Ballot { life, seat: context.seat, is_for });
        // Its gateway and its decode are a quorum. Every stream votes at once when a node starts.
        let (gateways, workers) = (term.gateways.iter(), term.workers.iter());
        let mut pair = gateways.clone().take(1).chain(workers.clone().take(1));
        let may_be_for = |&it: &Witness| match self.stance(context, term, it) {
            Stance::Silent => {
                context.registry.is_linked_to(it.node) || context.router.is_linked_to(it.node)
            }
            stance => stance == Stance::For,
        };
        let count = if waited < SILENT_AFTER && pair.all(may_be_for) { 1 } else { usize::MAX };
        let is_awaited = |it: &&Witness| !self.ballots.contains_key(&it.node);
        for gateway in gateways.take(count).filter(is_awaited) {
            context.registry.ask(context.now, gateway.node, peer::Call::Vote(self.id, motion));
        }
        for worker in workers.take(count).filter(is_awaited) {
            if let Reach::Linked(link) =
                context.router.reach(context.now, WorkerHint::of(worker.node))
            {
                context.router.ask(context.now, link, Call::Vote(self.id, motion));
            }
        }
    }

    fn stance(&self, context: &Context, term: &Term, witness: Witness) -> Stance {
        let ballot = self.ballots.get(&witness.node);
        match ballot.map_or(Stance::Silent, |&it| term.stance(witness, it)) {
            _ if self.ended.contains(&witness) => Stance::Ended,
            Stance::Silent | Stance::Replaced
                if witness == term.id.gateway && context.registry.has_said_goodbye(witness) =>
            {
                Stance::Ended
            }
            stance => stance,
        }
    }
}

/// The gateways and the workers that a new term on that stream would name.
fn witnesses(
    context: &Context,
    stream: Stream,
) -> (impl Iterator<Item = Witness>, impl Iterator<Item = Witness>) {
    let workers = context.router.witnesses(stream.decode.node);
    (context.registry.witnesses().take(GATEWAYS_MAX), workers.take(WORKERS_MAX))
}
