//! An exhaustive search of the four steps for one ID, with the real [`Takeover`] in each gateway.
//!
//! A token is the number of the stream that drew it, so no two streams draw alike. A node that has
//! died or is paused is one that takes no more steps, and any call for a log may go unanswered.

mod backups;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use baton_protocol::table::{LeaseId, Owner, Version};
use baton_protocol::{NodeId, StreamId};
use rustc_hash::FxHashSet;

use self::backups::Held;
use super::{OwnLog, Source, Takeover, Verdict};
use crate::backups::Progress;

/// The length of a whole answer.
const TOKENS: usize = 2;

type Log = Vec<u8>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    NoSwap,
    ReconnectsWithNoSwap,
    KeepsAnOldLog,
    DecodeGoesOnSending,
    GatewayGoesOnTaking,
    DeliversPastItsBackup,
    RecallDoesNotFreeze,
    ChangesHoldersWithNoSwap,
    VouchesWithoutTheHolder,
}

#[derive(Clone, Copy)]
struct Search {
    gateways: usize,
    streams_max: usize,
    swaps_max: u32,
    has_backups: bool,
    /// Clients hang up and retry, gateways doubt, and the table postpones swaps.
    has_retries: bool,
    mistake: Option<Mistake>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    owner: Option<Owner>,
    /// The owner is from a lost table, so no swap wins.
    is_restored: bool,
    holder: BTreeMap<Version, Held>,
    gateways: Vec<Gateway>,
    streams: Vec<Log>,
    swaps: u32,
    /// The longest answer that any client has had.
    delivered: Log,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Gateway {
    takeover: Takeover,
    log: Log,
    /// The stream that the log comes from.
    stream: usize,
    /// Up to which length that stream's tokens still reach it.
    receives_until: usize,
    /// Its swaps, on their way to the table: each with the version that it expects.
    sent: VecDeque<(Option<Version>, Owner)>,
    /// Their outcomes, on their way back: each with the owner that the table was left with.
    answered: VecDeque<(Version, Option<Owner>)>,
    backup: Option<(Version, Progress)>,
}

impl Gateway {
    fn progress_of(&self, version: Version) -> Option<Progress> {
        self.backup.filter(|it| it.0 == version).map(|it| it.1)
    }
}

impl Search {
    /// Returns how many states there are, or None if some client can get a second answer.
    fn run(self) -> Option<usize> {
        let gateway = Gateway {
            takeover: Takeover::Reading { log_of: None },
            log: Log::new(),
            stream: 0,
            receives_until: 0,
            sent: VecDeque::new(),
            answered: VecDeque::new(),
            backup: None,
        };
        let gateways = vec![gateway; self.gateways];
        let mut start = World {
            owner: None,
            is_restored: false,
            holder: BTreeMap::new(),
            gateways,
            streams: Vec::new(),
            swaps: 0,
            delivered: Log::new(),
        };
        if self.has_backups {
            self.begin_at_the_first_gateway(&mut start);
        }
        let (mut seen, mut unexplored) = (FxHashSet::default(), vec![start]);
        let fingerprint =
            |world: &World| BuildHasherDefault::<DefaultHasher>::new().hash_one(world);
        while let Some(world) = unexplored.pop() {
            for mut next in self.successors(&world) {
                next.deliver(self.mistake)?;
                let is_within_bounds =
                    next.swaps <= self.swaps_max && next.streams.len() <= self.streams_max;
                if is_within_bounds && seen.insert(fingerprint(&next)) {
                    unexplored.push(next);
                }
            }
        }
        Some(seen.len())
    }

    fn successors(self, world: &World) -> Vec<World> {
        let mut all = Vec::new();
        let mut add = |step: &dyn Fn(&mut World)| {
            let mut next = world.clone();
            step(&mut next);
            all.push(next);
        };
        for stream in (0..world.streams.len()).filter(|&it| world.streams[it].len() < TOKENS) {
            add(&|world| world.streams[stream].push(stream as u8));
        }
        for (me, gateway) in world.gateways.iter().enumerate() {
            add(&|world| world.receive_token(me));
            add(&|world| world.apply_swap(me, false));
            add(&|world| self.hear_of_swap(world, me));
            if self.has_retries {
                add(&|world| world.apply_swap(me, true));
                add(&|world| world.close_and_reopen(me));
                add(&|world| world.gateways[me].takeover.doubt());
            }
            match &gateway.takeover {
                Takeover::Reading { .. } => {
                    // The table answers a gateway's commands in order.
                    if gateway.sent.is_empty() && gateway.answered.is_empty() {
                        add(&|world| self.read(world, me, world.owner.clone()));
                    }
                    if gateway.log.is_empty() {
                        add(&|world| world.begin_stream(me));
                    }
                }
                Takeover::Detaching { owner, source, .. } => {
                    add(&|world| _ = world.gateways[me].takeover.miss_log(false));
                    if *source == Source::Gateway {
                        add(&|world| self.take_gateways_log(world, me, owner));
                    } else {
                        add(&|world| self.take_decodes_log(world, me, false));
                        add(&|world| self.take_decodes_log(world, me, true));
                    }
                }
                _ => {
                    add(&|world| world.begin_stream(me));
                    if !gateway.log.is_empty() {
                        add(&|world| world.swap(me));
                        add(&|world| self.take_decodes_log(world, me, true));
                    }
                }
            }
        }
        if self.has_backups {
            self.backup_steps(world, &mut add);
        }
        all
    }

    fn read(self, world: &mut World, me: usize, owner: Option<Owner>) {
        let gateway = &mut world.gateways[me];
        let stream = owner.as_ref().map(|it| it.stream.0 as usize);
        let has_its_ending = gateway.log.len() == TOKENS && stream == Some(gateway.stream);
        if gateway.takeover.read(owner, has_its_ending) == OwnLog::Drop {
            gateway.receives_until = 0;
            if self.mistake == Some(Mistake::KeepsAnOldLog) && !gateway.log.is_empty() {
                gateway.takeover.take_log();
            } else {
                gateway.log.clear();
            }
        }
        gateway.stream = stream.unwrap_or(gateway.stream);
    }

    fn take_decodes_log(self, world: &mut World, me: usize, goes_on: bool) {
        let stream = world.gateways[me].stream;
        let log = world.streams[stream].clone();
        for other in world.gateways.iter_mut().filter(|it| it.stream == stream) {
            if self.mistake != Some(Mistake::DecodeGoesOnSending) {
                other.receives_until = other.receives_until.min(log.len());
            }
        }
        let gateway = &mut world.gateways[me];
        let is_excused =
            self.mistake == Some(Mistake::ReconnectsWithNoSwap) && gateway.takeover.may_deliver();
        (gateway.log, gateway.receives_until) = (log, if goes_on { TOKENS } else { 0 });
        gateway.takeover.take_log();
        if goes_on && !is_excused {
            world.swap(me);
        }
    }

    fn take_gateways_log(self, world: &mut World, me: usize, owner: &Owner) {
        let other = &mut world.gateways[owner.version.lease.get() as usize];
        if other.takeover.log_of() == Some(owner.version) {
            if self.mistake != Some(Mistake::GatewayGoesOnTaking) {
                other.receives_until = 0;
            }
            world.gateways[me].log = other.log.clone();
            world.gateways[me].takeover.take_log();
        }
    }

    fn hear_of_swap(self, world: &mut World, me: usize) {
        let gateway = &mut world.gateways[me];
        let Some((version, owner)) = gateway.answered.pop_front() else { return };
        let current = owner.as_ref().map(|it| it.version);
        let verdict = match current == Some(version) || self.mistake == Some(Mistake::NoSwap) {
            true => Verdict::Won,
            false => Verdict::Lost(current),
        };
        if gateway.takeover.finish_swap(version, verdict).is_err() {
            self.read(world, me, owner);
        }
    }
}

impl World {
    /// None if a gateway delivers what does not agree with what has been delivered.
    fn deliver(&mut self, mistake: Option<Mistake>) -> Option<()> {
        for gateway in &self.gateways {
            let Takeover::Delivering(version) = gateway.takeover else { continue };
            let progress = gateway
                .progress_of(version)
                .filter(|_| mistake != Some(Mistake::DeliversPastItsBackup));
            let log = &gateway.log[..progress.map_or(gateway.log.len(), Progress::held)];
            if log.starts_with(&self.delivered) {
                self.delivered = log.to_vec();
            }
            self.delivered.starts_with(log).then_some(())?;
        }
        Some(())
    }

    fn receive_token(&mut self, me: usize) {
        let Gateway { log, stream, receives_until, .. } = &mut self.gateways[me];
        if log.len() < *receives_until {
            log.extend(self.streams[*stream].get(log.len()));
        }
    }

    /// A new stream goes on from the gateway's log, and its first token comes.
    fn begin_stream(&mut self, me: usize) {
        let gateway = &mut self.gateways[me];
        if gateway.log.len() < TOKENS {
            (gateway.stream, gateway.receives_until) = (self.streams.len(), TOKENS);
            gateway.log.push(gateway.stream as u8);
            self.streams.push(gateway.log.clone());
            self.swap(me);
        }
    }

    fn swap(&mut self, me: usize) {
        let Gateway { takeover, stream, sent, .. } = &mut self.gateways[me];
        let Ok(()) = takeover.swap(|expected| {
            self.swaps += 1;
            let count = expected.map_or(1, |it| it.count + 1);
            let version = Version { count, lease: LeaseId::new(me as u64), serial: self.swaps };
            sent.push_back((expected, owner(version, *stream)));
            Ok::<_, std::convert::Infallible>(version)
        });
    }

    /// A table that `is_new` applies none.
    fn apply_swap(&mut self, me: usize, is_new: bool) {
        let Gateway { sent, answered, .. } = &mut self.gateways[me];
        let Some((expected, owner)) = sent.pop_front() else { return };
        let version = owner.version;
        if self.owner.as_ref().map(|it| it.version) == expected && !is_new && !self.is_restored {
            self.owner = Some(owner);
        }
        answered.push_back((version, self.owner.clone()));
    }

    /// Its client hangs up, and a retry finds what is in the cache.
    fn close_and_reopen(&mut self, me: usize) {
        let gateway = &mut self.gateways[me];
        let log_of = gateway.takeover.log_of();
        (gateway.takeover, gateway.receives_until) = (Takeover::Reading { log_of }, 0);
        if log_of.is_none() {
            gateway.log.clear();
        }
    }
}

fn owner(version: Version, stream: usize) -> Owner {
    Owner {
        version,
        gateway_address: Default::default(),
        stream: StreamId(stream as u64),
        decode: NodeId(0),
        decode_address: Default::default(),
        cached_tokens: 0,
        began_on: None,
        engine: None,
        other_streams: None,
        class: None,
        rendering: None,
        is_sampled: None,
    }
}

const PAIR: Search = Search {
    gateways: 2,
    streams_max: 2,
    swaps_max: 3,
    has_backups: false,
    has_retries: true,
    mistake: None,
};
const BACKED_UP: Search = Search { has_backups: true, has_retries: false, ..PAIR };

fn expect_one_answer(search: Search) {
    let states = search.run().expect("a client got a second answer");
    println!("{} gateways: {states} states", search.gateways);
}

#[test]
fn in_every_order_of_events_an_id_has_one_answer() {
    expect_one_answer(PAIR);
}

#[test]
fn likewise_with_backups_whose_holder_restarts_and_a_table_that_is_lost() {
    expect_one_answer(BACKED_UP);
}

#[test]
#[ignore = "it takes minutes"]
fn likewise_with_a_third_gateway_or_a_third_stream() {
    expect_one_answer(Search { streams_max: 3, ..PAIR });
    expect_one_answer(Search { gateways: 3, ..PAIR });
}

#[test]
fn each_planted_mistake_gives_a_second_answer() {
    for mistake in [
        Mistake::NoSwap,
        Mistake::ReconnectsWithNoSwap,
        Mistake::KeepsAnOldLog,
        Mistake::DecodeGoesOnSending,
        Mistake::GatewayGoesOnTaking,
    ] {
        assert_eq!(Search { mistake: Some(mistake), ..PAIR }.run(), None, "{mistake:?}");
    }
}

#[test]
fn each_planted_mistake_with_backups_gives_a_second_answer() {
    for mistake in [
        Mistake::DeliversPastItsBackup,
        Mistake::RecallDoesNotFreeze,
        Mistake::ChangesHoldersWithNoSwap,
        Mistake::VouchesWithoutTheHolder,
    ] {
        assert_eq!(Search { mistake: Some(mistake), ..BACKED_UP }.run(), None, "{mistake:?}");
    }
}
