//! One ID has one sample, because each *term* of its answer has one successor.
//!
//! A term is one gateway's hold on one stream. It names its *witnesses*, which are gateways and workers.
//! The next term's tokens reach no client until a quorum of those has voted for it. A witness votes once
//! on each term, and any two quorums share a witness.
//!
//! | With the vote of the term's gateway, any one of | Without it, all of |
//! |---|---|
//! | its decode | its decode |
//! | half of the workers | most of the workers |
//! | most of the gateways, and a worker that is for it or has ended | half of the gateways, or every worker if the term's gateway has ended |
//!
//! These are flexible quorums, as in Howard's Paxos. The gateway that has a stream needs no other
//! gateway to move it, and the burden of proof is on whoever takes it from a silent one.
//!
//! The two quorums of the last row may share no witness. One has the gateway outlive a worker, and the other has
//! every worker outlive the gateway. So an end needs proof: a successor in its [`Seat`], or its own goodbye. It counts
//! only with votes that were asked for after it was known.
//!
//! A gateway whose machine is lost leaves no proof, and that must cost no resume. So if a term names no other
//! gateway, the last row needs no end: it is a worker's vote, or every worker's.
//!
//! Once its gateway has done with a term, only its decode has anything to lose. So its successor is a
//! [remnant](Term::remnant), whose one witness is that decode, and which no other node's restart can harm.

use std::collections::{BTreeMap, VecDeque};

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::ids::digest;
use crate::{Life, NodeId};

/// A motion is put again only by whoever finishes an election, or finds the same ending.
const SUCCESSORS_MAX: usize = 1 << 16;

/// Together, 8 million terms and their remnants in 2 MB: far more than begin while one stream runs, whatever tenants do.
const CHUNK_TERMS: u64 = 4096;
const CHUNKS_MAX: usize = 4096;

/// One process. After a restart it would not know how it had voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Deserialize)]
pub struct Witness {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub life: Life,
}

/// A listening address on one machine. A process holds it for as long as it votes, and the kernel gives it
/// to one at a time. So whoever has it now proves that the earlier ones have ended, which a name does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct Seat(#[cbor(with = "minicbor::bytes")] [u8; 16]);

/// Of one gateway's, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Deserialize)]
pub struct TermId {
    #[n(0)]
    pub gateway: Witness,
    /// It counts only terms, so that [`Votes`] can keep a bit for each. A remnant's is odd.
    #[n(1)]
    pub serial: u64,
}

#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Term {
    #[n(0)]
    pub id: TermId,
    /// Its own is the first.
    #[n(1)]
    pub gateways: Vec<Witness>,
    /// Its decode is the first.
    #[n(2)]
    pub workers: Vec<Witness>,
    /// Of its own gateway and its workers, if they have any.
    #[n(3)]
    pub seats: Vec<(NodeId, Seat)>,
}

/// The terms that have made a log.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Lineage {
    /// An ID that has been forgotten may be used again, for an answer with another first term.
    #[n(0)]
    pub first: TermId,
    /// How many came before `elected`.
    #[n(1)]
    pub earlier: u32,
    /// The latest that is known to have been elected. The first needs no votes.
    #[n(2)]
    pub elected: Term,
    /// Each stands to succeed the one before. Their gateways have left those for good, so anybody may
    /// collect the votes.
    #[n(3)]
    pub candidates: Vec<Term>,
    /// The log is a decode's, which may have run on after its gateway had moved the stream.
    #[n(4)]
    pub may_be_astray: bool,
}

/// "Let `to` succeed `from`."
#[derive(Clone, Copy, Debug, Encode, Decode, Deserialize)]
pub struct Motion {
    #[n(0)]
    pub from: TermId,
    #[n(1)]
    pub to: TermId,
}

#[derive(Clone, Copy, Debug, Encode, Decode, Deserialize)]
pub struct Ballot {
    #[n(0)]
    pub life: Life,
    #[n(1)]
    pub seat: Option<Seat>,
    #[n(2)]
    pub is_for: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    For,
    Against,
    Silent,
    /// Another process answers under its name. It may still run, and vote, beyond a split.
    Replaced,
    /// It will vote no more, and nobody can learn how it had voted.
    Ended,
}

/// What a witness has voted.
#[derive(Default)]
pub struct Votes {
    voted_on: TermSet,
    /// Of the latest of those.
    successors: BTreeMap<TermId, TermId>,
    oldest_first: VecDeque<TermId>,
}

/// A window against replays, as in IPsec: what is too old for it counts as a member.
#[derive(Default)]
struct TermSet {
    /// Each by its first term, with its latest member.
    chunks: BTreeMap<TermId, (TermId, Box<[u64; CHUNK_TERMS as usize / 64]>)>,
    oldest_first: VecDeque<TermId>,
    /// Each gateway's latest member that has been dropped.
    dropped: BTreeMap<NodeId, TermId>,
}

impl Seat {
    /// No two network stacks that exist at once may have the same `machine`.
    pub fn of(machine: &str, address: &str) -> Self {
        Self(digest("seat", [machine.as_bytes(), address.as_bytes()]))
    }
}

impl TermId {
    pub fn remnant(self) -> Self {
        Self { serial: self.serial | 1, ..self }
    }
}

impl Term {
    /// It leaves the next vote to the decode alone. All who propose it are for the same motion, so it vouches for no token.
    pub fn remnant(&self) -> Self {
        let workers = self.workers.iter().take(1).copied().collect();
        Self { id: self.id.remnant(), gateways: Vec::new(), workers, seats: Vec::new() }
    }

    pub fn is_a_remnant(&self) -> bool {
        self.id == self.id.remnant()
    }

    /// What a ballot that came under a witness's name says of that witness.
    pub fn stance(&self, witness: Witness, ballot: Ballot) -> Stance {
        match ballot.life == witness.life {
            true if ballot.is_for => Stance::For,
            true => Stance::Against,
            false if self.seat(witness).is_some_and(|it| ballot.seat == Some(it)) => Stance::Ended,
            false => Stance::Replaced,
        }
    }

    /// Whether a successor is elected.
    pub fn is_carried(&self, stance: impl Fn(Witness) -> Stance) -> bool {
        let count = |all: &[Witness], it| all.iter().filter(|&&one| stance(one) == it).count();
        let [(its_gateway, gateways, all_gateways), (its_decode, workers, all_workers)] =
            [&self.gateways, &self.workers]
                .map(|all| (all.first().map(|&it| stance(it)), count(all, Stance::For), all.len()));
        let has_decode = its_decode == Some(Stance::For);
        let heeds_ends = all_gateways > 1;
        if its_gateway == Some(Stance::For) {
            let has_a_worker =
                workers > 0 || (heeds_ends && count(&self.workers, Stance::Ended) > 0);
            has_decode
                || 2 * workers >= all_workers
                || (2 * gateways > all_gateways && has_a_worker)
        } else {
            let is_orphaned =
                workers == all_workers && (its_gateway == Some(Stance::Ended) || !heeds_ends);
            has_decode && 2 * workers > all_workers && (2 * gateways >= all_gateways || is_orphaned)
        }
    }

    fn seat(&self, witness: Witness) -> Option<Seat> {
        self.seats.iter().find(|(node, _)| *node == witness.node).map(|&(_, seat)| seat)
    }
}

impl Lineage {
    pub fn new(first: Term) -> Self {
        let (earlier, candidates, may_be_astray) = Default::default();
        Self { first: first.id, earlier, elected: first, candidates, may_be_astray }
    }

    pub fn latest(&self) -> &Term {
        self.candidates.last().unwrap_or(&self.elected)
    }

    /// The new term vouches for the whole log, if it is elected.
    pub fn succeed_with(&mut self, term: Term) {
        self.candidates.push(term);
        self.may_be_astray = false;
    }

    /// The first candidate has its quorum.
    pub fn elect(&mut self) {
        (self.earlier, self.elected) = (self.earlier + 1, self.candidates.remove(0));
    }

    /// Whether clients may be sent all of its log.
    pub fn is_settled(&self) -> bool {
        self.candidates.is_empty() && !self.may_be_astray
    }

    /// Of two logs of one answer, the greater is the one to go on from.
    pub fn rank(&self) -> (u32, usize) {
        (self.earlier, self.candidates.len())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |it: &Term| {
            size_of::<Term>()
                + size_of_val(&it.gateways[..])
                + size_of_val(&it.workers[..])
                + size_of_val(&it.seats[..])
        };
        size_of::<Self>() + self.candidates.iter().chain([&self.elected]).map(bytes).sum::<usize>()
    }
}

impl Votes {
    /// True if it is for the motion. It is against any on which it may have forgotten a vote.
    pub fn cast(&mut self, Motion { from, to }: Motion) -> bool {
        if self.voted_on.insert(from) {
            self.successors.insert(from, to);
            self.oldest_first.push_back(from);
        }
        let is_full = self.successors.len() > SUCCESSORS_MAX;
        if let Some(oldest) = self.oldest_first.pop_front_if(|_| is_full) {
            self.successors.remove(&oldest);
        }
        self.successors.get(&from) == Some(&to)
    }
}

impl TermSet {
    /// False if it may have been a member.
    fn insert(&mut self, term: TermId) -> bool {
        if self.dropped.get(&term.gateway.node).is_some_and(|&it| term <= it) {
            return false;
        }
        let index = term.serial % CHUNK_TERMS;
        let first = TermId { serial: term.serial - index, ..term };
        let (latest, words) = self.chunks.entry(first).or_insert_with(|| {
            self.oldest_first.push_back(first);
            (term, Box::new([0; _]))
        });
        let (word, bit) = (&mut words[index as usize / 64], 1 << (index % 64));
        let is_new = *word & bit == 0;
        (*latest, *word) = (term.max(*latest), *word | bit);

        let oldest = self.oldest_first.pop_front_if(|_| self.chunks.len() > CHUNKS_MAX);
        if let Some((latest, _)) = oldest.and_then(|it| self.chunks.remove(&it)) {
            let dropped = self.dropped.entry(latest.gateway.node).or_insert(latest);
            *dropped = latest.max(*dropped);
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn witness(node: u64) -> Witness {
        Witness { node: NodeId(node), life: Life(1) }
    }

    fn term_id(serial: u64) -> TermId {
        TermId { gateway: witness(0), serial }
    }

    /// Of up to seven witnesses.
    fn terms() -> impl Iterator<Item = (Term, u32)> {
        let sizes = (1..=4).flat_map(|it| (it + 1..=7).map(move |all| (it, all)));
        sizes.map(|(gateways, all)| {
            let [gateways, workers] =
                [0..gateways, gateways..all].map(|it| it.map(witness).collect());
            (Term { id: term_id(0), gateways, workers, seats: Vec::new() }, all as u32)
        })
    }

    /// Each witness is for one of two rivals, and ends before the first's election, before the second's, or never.
    #[test]
    fn no_two_successors_are_elected() {
        for (term, all) in terms() {
            for fates in 0..6_u64.pow(all) {
                let is_elected = |rival| {
                    term.is_carried(|it| match fates / 6_u64.pow(it.node.0 as u32) % 6 {
                        fate if fate / 2 <= rival => Stance::Ended,
                        fate if fate % 2 == rival => Stance::For,
                        _ => Stance::Against,
                    })
                };
                assert!(!(is_elected(0) && is_elected(1)), "{fates} of {term:?}");
            }
        }
    }

    /// So no quorum can be added: once its witnesses had restarted, the rest could elect a rival.
    #[test]
    fn whenever_some_witnesses_are_no_quorum_the_rest_may_be_one() {
        for (term, all) in terms() {
            for side in 0..1_u64 << all {
                let is_quorum = |side: u64, rest| {
                    term.is_carried(
                        |it| if side >> it.node.0 & 1 == 1 { Stance::For } else { rest },
                    )
                };
                assert!(
                    is_quorum(side, Stance::Silent) || is_quorum(!side, Stance::Ended),
                    "{side:b} of {term:?}"
                );
            }
        }
    }

    #[test]
    fn a_witness_votes_once_on_a_term_though_it_forgets_how() {
        let mut votes = Votes::default();
        let mut cast = |from, to| votes.cast(Motion { from: term_id(from), to: term_id(to) });
        assert_eq!([cast(0, 1), cast(0, 2), cast(0, 1)], [true, false, true]);
        for gap in [1, CHUNK_TERMS] {
            assert!((1..=SUCCESSORS_MAX as u64).all(|it| cast((gap + it) * gap, 0)));
            assert!(!cast(0, 2));
        }
        assert_eq!(
            (votes.successors.len(), votes.voted_on.chunks.len()),
            (SUCCESSORS_MAX, CHUNKS_MAX)
        );
    }

    #[test]
    fn a_flood_of_votes_turns_no_witness_against_an_older_stream() {
        let mut votes = Votes::default();
        let mut cast = |from, to| votes.cast(Motion { from: term_id(from), to: term_id(to) });
        assert!((1..1 << 20).all(|serial| cast(serial, serial + 1)));
        assert!(cast(0, 1 << 21));
    }
}
