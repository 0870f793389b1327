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
    AttemptId, Ballot, Call, Lineage, Motion, NodeId, RequestKey, Stance, Term, TermId, Witness,
    peer,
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
    /// It only renews the witnesses of a request that is waiting for a stream, and does not hold that up.
    pub(super) is_renewal: bool,
    ballots: BTreeMap<NodeId, Ballot>,
    /// The witnesses that were known to have ended before those ballots were asked for.
    ended: Vec<Witness>,
    began_at: Duration,
    ask_at: Duration,
}

#[derive(PartialEq, Eq)]
pub(super) enum Review {
    Done,
    /// Its decode is being dialled.
    Later,
    Vote,
}

pub(super) enum Tally {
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
        if let Some(election) = &mut self.details.election {
            election.handle_ballot(from, id, ballot);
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
        self.answer.log.origin = self.answer.log.origin.or(self.origin_on(context, stream.decode));
        let lineage = match &mut self.answer.log.lineage {
            Some(it) if it.candidates.len() >= CANDIDATES_MAX => {
                return self.concede(context, &Error::INTERRUPTED);
            }
            Some(it) => {
                stand(context, it, stream.decode.node);
                it
            }
            none => none.insert(Box::new(Lineage::new(new_term(context, stream.decode.node)))),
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

    pub(crate) fn has_stale_witnesses(&self, context: &Context) -> bool {
        let (State::Streaming(stream), Some(lineage)) = (&self.state, &self.answer.log.lineage)
        else {
            return false;
        };
        !self.answer.is_held
            && context.router.capabilities(stream.decode).pulls
            && is_stale(context, &lineage.elected, stream.decode.node)
    }

    /// Or a long stream would outlive its witnesses, one restart or loss at a time.
    pub(super) fn review_witnesses(&mut self, context: &mut Context) {
        if let Some(stream) = self.stream().filter(|_| self.has_stale_witnesses(context)) {
            return self.begin_term(context, stream);
        }
        let (key, is_waiting) = (
            self.key(),
            matches!(self.state, State::Queued | State::Reserving(_) | State::Filling(..)),
        );
        let Some(lineage) = &mut self.answer.log.lineage else { return };
        if is_waiting
            && self.details.turn.is_ours
            && self.details.standby.is_none()
            && self.details.election.is_none()
            && lineage.candidates.is_empty()
            && renew(context, key, lineage) == Review::Vote
        {
            self.open_election(context, None).is_renewal = true;
        }
    }

    /// Lets the tokens go once every candidate has been elected.
    pub(super) fn advance_election(&mut self, context: &mut Context) {
        let (key, has_finished) = (self.key(), self.answer.log.finish.is_some());
        let Some(lineage) = &mut self.answer.log.lineage else { return };
        if lineage.may_be_astray && has_finished {
            // The remnant is its own successor, so all who find that ending are for the same motion.
            // To elect the remnant is not enough: a gateway with a shorter log would be for that too.
            let remnant = lineage.latest().remnant();
            if !lineage.latest().is_a_remnant() {
                lineage.succeed_with(remnant.clone());
            }
            lineage.succeed_with(remnant);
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
        let waited = election.waited(context);
        match election.count(context, self.slot, key, lineage) {
            Tally::Carried => {
                (self.answer.is_held, self.details.election) = (lineage.may_be_astray, None);
            }
            // Its witnesses may be back by the time that it has a stream.
            _ if election.is_renewal && !has_finished => {}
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

    fn open_election(&mut self, context: &mut Context, stream: Option<Stream>) -> &mut Election {
        self.answer.is_held = true;
        self.details.election.insert(Box::new(Election::new(context, self.slot, stream)))
    }
}

impl Election {
    pub(super) fn new(context: &mut Context, slot: Slot, stream: Option<Stream>) -> Self {
        Self {
            id: slot.attempt(context.next_serial()),
            stream,
            is_recorded: false,
            is_renewal: false,
            ballots: BTreeMap::new(),
            ended: Vec::new(),
            began_at: context.awake,
            ask_at: context.awake,
        }
    }

    /// False if it is not of this election.
    pub(super) fn handle_ballot(&mut self, from: NodeId, id: AttemptId, ballot: Ballot) -> bool {
        if self.id == id {
            self.ballots.entry(from).or_insert(ballot);
        }
        self.id == id
    }

    pub(super) fn waited(&self, context: &Context) -> Duration {
        context.awake - self.began_at
    }

    /// Takes each candidate in turn.
    pub(super) fn count(
        &mut self,
        context: &mut Context,
        slot: Slot,
        key: RequestKey,
        lineage: &mut Lineage,
    ) -> Tally {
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
            match self.stream {
                _ if !lineage.candidates.is_empty() => {}
                Some(it) => {
                    context.router.tell(it.decode, Call::Record(it.id, lineage.clone().into()))
                }
                None => amend(context, key, lineage.elected.id, lineage),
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

/// Proposes a new term for a log that has no candidate, if its witnesses are stale.
pub(super) fn renew(context: &mut Context, key: RequestKey, lineage: &mut Lineage) -> Review {
    let (term, Some(&Witness { node, .. })) = (lineage.elected.id, lineage.elected.workers.first())
    else {
        return Review::Done;
    };
    if !is_stale(context, &lineage.elected, node) {
        return Review::Done;
    }
    // A decode that has the log, and is not told of the new term, could never be gone on from.
    let decode = match context.router.reach(context.now, WorkerHint::of(node)) {
        Reach::Linked(_) => Some(node),
        Reach::Dialling => return Review::Later,
        Reach::Unreachable if !context.router.seems_gone(node) => None,
        Reach::Unreachable => {
            context.router.witnesses(node).map(|it| it.node).find(|&it| it != node)
        }
    };
    let Some(decode) = decode else { return Review::Done };
    stand(context, lineage, decode);
    amend(context, key, term, lineage);
    Review::Vote
}

/// Tells the decode that has the log of `term`.
pub(super) fn amend(context: &mut Context, key: RequestKey, term: TermId, lineage: &Lineage) {
    let decode = lineage.latest().workers.first().map(|it| WorkerHint::of(it.node));
    if let Some(Reach::Linked(link)) = decode.map(|it| context.router.reach(context.now, it)) {
        context.router.tell(link, Call::Amend(key, term, lineage.clone().into()));
    }
}

/// A new term of this gateway's stands to succeed the latest.
pub(super) fn stand(context: &mut Context, lineage: &mut Lineage, decode: NodeId) {
    // Others may be proposing its remnant, and a rival motion could split the vote.
    let latest = lineage.latest();
    if !latest.is_a_remnant() && context.registry.witnesses().all(|it| it != latest.id.gateway) {
        lineage.succeed_with(latest.remnant());
    }
    lineage.succeed_with(new_term(context, decode));
}

fn new_term(context: &mut Context, decode: NodeId) -> Term {
    *context.terms += 1;
    let id = TermId { gateway: context.registry.witness(), serial: 2 * *context.terms };
    let (gateways, workers) = witnesses(context, decode);
    let (gateways, workers) = (gateways.collect(), Vec::from_iter(workers));
    let seats = workers.iter().map(|it| (it.node, context.router.seat(it.node)));
    let seats = seats.chain([(id.gateway.node, context.seat)]);
    let seats = seats.filter_map(|(node, seat)| Some((node, seat?))).collect();
    Term { id, gateways, workers, seats }
}

/// A node has started that it does not name, or one that it names has gone. One that is only silent
/// stays, since it may be on the other side of a split.
pub(super) fn is_stale(context: &Context, term: &Term, decode: NodeId) -> bool {
    let (mut gateways, mut workers) = witnesses(context, decode);
    gateways.any(|it| !term.gateways.contains(&it))
        || workers.any(|it| !term.workers.contains(&it))
        || term.gateways.iter().any(|it| !context.registry.is_a_member(it.node))
        || term.workers.iter().any(|it| context.router.seems_gone(it.node))
}

/// The gateways and the workers that a new term on that decode would name.
fn witnesses(
    context: &Context,
    decode: NodeId,
) -> (impl Iterator<Item = Witness>, impl Iterator<Item = Witness>) {
    let workers = context.router.witnesses(decode);
    (context.registry.witnesses().take(GATEWAYS_MAX), workers.take(WORKERS_MAX))
}
