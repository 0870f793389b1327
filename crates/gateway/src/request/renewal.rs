//! A log that no stream is adding to must not outlive its witnesses, one restart at a time.
//!
//! | Whenever nodes come or go, a log that | Gets |
//! |---|---|
//! | may go on at this gateway | a new term, with no token |
//! | has ended here | its [remnant](baton_protocol::Term::remnant), with no vote: an ending has no rival |
//! | is only on a decode, as its gateway has gone | its remnant |
//!
//! The decode is told each time, since it may be the one that keeps the log longer.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::{AttemptId, Ballot, Call, Life, Lineage, NodeId, RequestKey, TermId, Witness};

use super::election::{Election, Review, Tally, amend, is_stale, renew, stand};
use super::patience::REPLACED_WAIT_MAX;
use super::{Context, Slot};
use crate::retry_cache::{Remains, Renewer, RetryCache};
use crate::router::Reach;
use crate::{LinkId, WorkerHint};

const ROLL_CALL_INTERVAL: Duration = Duration::from_millis(200);

/// By then, any term that a gateway had begun before it went has been found on its decode, and voted on.
const ORPHANS_WAIT: Duration = Duration::from_secs(1);

/// So that a minute's logs do not crowd out the votes that clients are waiting for.
const ELECTIONS_MAX: usize = 128;
const REVIEWS_PER_TICK: usize = 256;

/// Of the logs that belong to no open request.
#[derive(Default)]
pub(crate) struct Renewals {
    /// The nodes that were there when all logs were last reviewed, and whether each was answering.
    roll: Vec<(Witness, bool)>,
    call_roll_at: Duration,
    due: VecDeque<Subject>,
    /// Until the next roll call.
    postponed: Vec<Subject>,
    /// Until every decode has answered, since a stream that has moved has left a log on each.
    orphans: BTreeMap<RequestKey, Box<Lineage>>,
    orphans_due_at: Duration,
    elections: Vec<(Subject, Election)>,
}

enum Subject {
    Cached(RequestKey),
    Orphan(RequestKey, Box<Lineage>),
    /// A decode may have more orphans, after that key.
    Decode(LinkId, Option<RequestKey>),
}

impl Renewals {
    /// A sampled answer's log has entered the retry cache.
    pub(crate) fn watch(&mut self, key: RequestKey) {
        // A retry may have had it, and left it with another motion than the one that those ballots are on.
        self.elections.retain(|(subject, _)| !subject.is_cached(key));
        self.review(key);
    }

    pub(crate) fn review(&mut self, key: RequestKey) {
        self.due.push_back(Subject::Cached(key));
    }

    pub(crate) fn tick(&mut self, context: &mut Context, logs: &mut RetryCache) {
        if context.awake >= self.call_roll_at && context.registry.is_ready() {
            self.call_roll(context, logs);
        }
        self.elections.retain_mut(|(subject, election)| {
            subject.count(context, logs, election, &mut self.due)
        });
        for _ in 0..REVIEWS_PER_TICK {
            let has_room = self.elections.len() < ELECTIONS_MAX;
            let Some(mut subject) = self.due.pop_front_if(|_| has_room) else { return };
            // No two elections may share a lineage. The one that is open reviews it again.
            if let Subject::Cached(key) = subject
                && self.elections.iter().any(|(it, _)| it.is_cached(key))
            {
                continue;
            }
            match subject.review(context, logs) {
                Review::Done => {}
                Review::Later => self.postponed.push(subject),
                Review::Vote => {
                    let mut election = Election::new(context, Slot::NONE, None);
                    if subject.count(context, logs, &mut election, &mut self.due) {
                        self.elections.push((subject, election));
                    }
                }
            }
        }
    }

    pub(crate) fn handle_ballot(
        &mut self,
        context: &mut Context,
        logs: &mut RetryCache,
        from: NodeId,
        id: AttemptId,
        ballot: Ballot,
    ) {
        self.elections.retain_mut(|(subject, election)| {
            !election.handle_ballot(from, id, ballot)
                || subject.count(context, logs, election, &mut self.due)
        });
    }

    pub(crate) fn handle_orphans(
        &mut self,
        context: &Context,
        decode: LinkId,
        orphans: Vec<(RequestKey, Lineage)>,
    ) {
        let Some(&(last, _)) = orphans.last() else { return };
        self.due.push_front(Subject::Decode(decode, Some(last)));
        self.orphans_due_at = context.awake + ROLL_CALL_INTERVAL;
        for (key, lineage) in orphans {
            let is_best = self.orphans.get(&key).is_none_or(|it| it.rank() < lineage.rank());
            if is_best && has_gone(context, lineage.latest().id.gateway) {
                self.orphans.insert(key, lineage.into());
            }
        }
    }

    fn call_roll(&mut self, context: &Context, logs: &RetryCache) {
        self.call_roll_at = context.awake + ROLL_CALL_INTERVAL;
        self.due.extend(self.postponed.drain(..));
        let members = context.registry.others().into_iter();
        let members = members.map(|node| (Witness { node, life: Life::UNKNOWN }, false));
        let gateways = context.registry.witnesses().map(|it| (it, true)).chain(members);
        let roll = Vec::from_iter(gateways.chain(context.router.roll_call()));
        // A fleet whose workers do not vote has no lineage.
        let votes = context.router.witnesses(context.registry.me()).next().is_some();
        if mem::replace(&mut self.roll, roll) != self.roll && votes {
            self.due = logs.sampled().map(Subject::Cached).collect();
            // By then, the resumes that were under way as a gateway went have had their votes.
            let decodes = context.router.decodes_that_pull().into_iter();
            self.postponed = decodes.map(|it| Subject::Decode(it, None)).collect();
        } else if context.awake >= self.orphans_due_at {
            let orphans = mem::take(&mut self.orphans).into_iter();
            self.due.extend(orphans.map(|(key, it)| Subject::Orphan(key, it)));
        }
    }
}

impl Subject {
    fn is_cached(&self, key: RequestKey) -> bool {
        matches!(*self, Self::Cached(it) if it == key)
    }

    fn review(&mut self, context: &mut Context, logs: &mut RetryCache) -> Review {
        match self {
            Self::Cached(key) => {
                let review =
                    |it: &mut _, remains: &mut _| review_cached(context, *key, it, remains);
                logs.amend(*key, review).unwrap_or(Review::Done)
            }
            Self::Orphan(_, lineage) => {
                lineage.succeed_with(lineage.latest().remnant());
                Review::Vote
            }
            &mut Self::Decode(link, after) => {
                let gateways = context.registry.witnesses().collect();
                context.router.tell(link, Call::ListOrphans { gateways, after });
                Review::Done
            }
        }
    }

    /// True while the election is open. One that is given up is held again when the roll next changes.
    fn count(
        &mut self,
        context: &mut Context,
        logs: &mut RetryCache,
        election: &mut Election,
        due: &mut VecDeque<Self>,
    ) -> bool {
        let mut count = |key, lineage: &mut _| election.count(context, Slot::NONE, key, lineage);
        let tally = match self {
            &mut Self::Cached(key) => logs.amend(key, |lineage, _| count(key, lineage)),
            Self::Orphan(key, lineage) => Some(count(*key, lineage)),
            Self::Decode(..) => None,
        };
        if let (Some(Tally::Carried), &mut Self::Cached(key)) = (&tally, self) {
            due.push_back(Self::Cached(key));
        }
        matches!(tally, Some(Tally::Open)) && election.waited(context) < REPLACED_WAIT_MAX
    }
}

fn review_cached(
    context: &mut Context,
    key: RequestKey,
    lineage: &mut Lineage,
    remains: &mut Remains,
) -> Review {
    let is_ours = match remains.renewer {
        Renewer::This => true,
        Renewer::ThisAfter(time) if context.awake >= time => true,
        Renewer::Borrower(gateway) | Renewer::Other(gateway) if has_gone(context, gateway) => {
            remains.renewer = Renewer::ThisAfter(context.awake + ORPHANS_WAIT);
            return Review::Later;
        }
        Renewer::ThisAfter(_) => return Review::Later,
        Renewer::Borrower(_) | Renewer::Other(_) | Renewer::Unknown => false,
    };
    let has_finished = remains.log.finish.is_some();
    if (has_finished && lineage.may_be_astray) || (!has_finished && !is_ours) {
        Review::Done
    } else if !lineage.candidates.is_empty() {
        Review::Vote
    } else if !has_finished {
        renew_cached(context, key, lineage, &mut remains.absent_decode)
    } else {
        seal(context, key, lineage)
    }
}

/// A decode that only seemed to have gone is told of the terms that it missed, none of which has a token.
fn renew_cached(
    context: &mut Context,
    key: RequestKey,
    lineage: &mut Lineage,
    absent_decode: &mut Option<Box<(Witness, TermId)>>,
) -> Review {
    let is_back = |decode: Witness| {
        context.router.is_linked_to(decode.node)
            && context.router.witnesses(decode.node).next() == Some(decode)
    };
    if let Some((decode, term)) = absent_decode.take_if(|it| is_back(it.0)).map(|it| *it) {
        stand(context, lineage, decode.node);
        amend(context, key, term, lineage);
        return Review::Vote;
    }
    let (term, decode) = (lineage.elected.id, lineage.elected.workers.first().copied());
    let review = renew(context, key, lineage);
    let stand_in = lineage.latest().workers.first().map(|it| it.node);
    if let Some(decode) = decode.filter(|it| Some(it.node) != stand_in) {
        absent_decode.get_or_insert_with(|| Box::new((decode, term)));
    }
    review
}

fn seal(context: &mut Context, key: RequestKey, lineage: &mut Lineage) -> Review {
    let term = &lineage.elected;
    let Some(decode) = term.workers.first().filter(|_| !term.is_a_remnant()) else {
        return Review::Done;
    };
    if !is_stale(context, term, decode.node) {
        return Review::Done;
    }
    match context.router.reach(context.now, WorkerHint::of(decode.node)) {
        Reach::Linked(_) => {
            lineage.succeed_with(term.remnant());
            lineage.elect();
            amend(context, key, lineage.elected.id, lineage);
            Review::Done
        }
        Reach::Dialling => Review::Later,
        Reach::Unreachable => Review::Done,
    }
}

/// It is no proof, and needs none. One that is only silent keeps its terms, as it may be using them.
fn has_gone(context: &Context, gateway: Witness) -> bool {
    let mut linked = context.registry.witnesses();
    !context.registry.is_a_member(gateway.node)
        || context.registry.has_said_goodbye(gateway)
        || linked.any(|it| it.node == gateway.node && it != gateway)
}
