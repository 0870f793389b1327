//! Which worker is to decode from a source's pages.

use std::ops::Range;
use std::time::Duration;

use baton_protocol::{BLOCK_TOKENS, Priority, Role};
use smallvec::{SmallVec, smallvec};

use super::{Candidate, Choice};
use crate::links::Link;
use crate::router::worker::{Penalty, Worker, WorkerLink};
use crate::router::{Demand, NoRoute};

/// A zone or a group has no room once all of its decoding workers are this full. A zone's pages then go to those of
/// other zones that are under the second share, so none cross in a fleet that is full everywhere.
pub(super) const FULL_FROM_SHARE: f32 = 0.97;
const OTHER_ZONE_FULL_FROM_SHARE: f32 = 0.85;

/// A stream favours the decoding worker that had its prefix, if its prompt is long or prefill is short.
/// Otherwise it favours that of its connection's other streams, so that their tokens leave in one write.
const CACHE_FAVOURED_FROM_TOKENS: usize = 4096;

/// A stream away from its connection's others costs a write for each token, so its prompt must be longer.
const CACHE_OVER_CONNECTION_FROM_TOKENS: usize = 16_384;

/// It keeps to its favourite while that one's tokens are at most this much slower.
const DECODE_CACHE_WORTH: Duration = Duration::from_millis(5);
const CONNECTION_WORTH: Duration = Duration::from_millis(2);

/// Where engines have a second tier, a conversation of this length keeps to one decoding worker, while
/// that has few more streams than the lightest: an eighth, and this many besides.
const ENGINE_CACHE_FAVOURED_FROM_TOKENS: usize = 1024;
const FEW_MORE_STREAMS: u32 = 2;

/// A stream cannot join a step that has begun, so it goes to the worker whose next step follows its pages
/// soonest. It has a choice of this many of its connection's workers, since each costs that connection writes.
const AIMED_AMONG: usize = 3;

/// Pages come this long after their pass should end, and so many round trips. It errs on the late side,
/// since pages that just miss a step wait longest.
const PAGES_LAG: Duration = Duration::from_millis(4);
const PAGES_LAG_ROUND_TRIPS: u32 = 3;

type Decodes<'a> = SmallVec<[&'a Link<Worker>; 64]>;

impl<'a> Choice<'a> {
    /// The demand's favourite among the least loaded.
    pub(super) fn choose_decode(
        self,
        source: Candidate<'a>,
        column: Option<usize>,
    ) -> Result<&'a Link<Worker>, NoRoute> {
        let Demand { priority, tokens, affinity, connection, .. } = *self.demand;
        let decodes = self.decodes(source, column)?;
        let is_willing = |decode: &&Link<Worker>| {
            let (worker, load) = (&decode.node, decode.node.load_for(self.class()));
            (worker.window.has_room(worker.transfers_for(self.class())) || !self.demand.can_wait)
                && load.streams.is_willing(self.now, priority, tokens, self.is_over_share)
        };
        let cost = |decode: &Link<Worker>| {
            let load = decode.node.load_for(self.class());
            let fitness = (self.penalty(decode), load.reported.free_tokens < tokens as u64);
            // One that has just stopped prefilling has the widest gap of all, and the most room.
            let gap = match self.demand.is_often_refused {
                true => load.reported.step_time,
                false => decode.node.token_gap(self.class()),
            };
            (fitness, gap, load.reported.streams)
        };
        // A receiver's link is taken to be like the sender's. One whose queue is far the longer is passed
        // over. Any finer balance would cost more in lost prefixes than it gained.
        let token_time = source.0.node.load_for(self.class()).reported.link_token_time;
        let inbound_time =
            |decode: &Link<Worker>| decode.node.load_for(self.class()).inbound_time(token_time);
        let shortest = decodes.iter().copied().filter(is_willing).map(inbound_time).min();
        let inbound_max = shortest.unwrap_or_default() + self.demand.objective.base;
        let is_willing = |it: &&Link<Worker>| is_willing(it) && inbound_time(it) <= inbound_max;
        let willing = decodes.iter().copied().filter(is_willing);
        let lightest = willing.clone().min_by_key(|it| cost(it)).ok_or(NoRoute::Busy)?;
        let (fitness, gap, streams) = cost(lightest);
        let streams_max = streams.saturating_add(streams / 8 + FEW_MORE_STREAMS);
        let keeps_conversations =
            source.1.capabilities.is_measured && source.1.capabilities.caches_answers;
        let is_within = |gap_max| move |decode: &&Link<Worker>| matches!(cost(decode), (its, gap, _) if its == fitness && gap <= gap_max);
        let long = match connection {
            Some(_) => CACHE_OVER_CONNECTION_FROM_TOKENS,
            None => CACHE_FAVOURED_FROM_TOKENS,
        };
        let favours_cache = self.is_prefill_short || self.are_links_short || tokens >= long;
        let is_holder = |it: &&Link<Worker>| self.holders().any(|node| node == it.id.node);
        let holder = willing.clone().filter(is_holder).find(|it| cost(it).0 == fitness);
        let favourite = match connection {
            // An engine's step time says little: it is zero while idle, and grows slowly after.
            _ if keeps_conversations
                && tokens >= ENGINE_CACHE_FAVOURED_FROM_TOKENS
                && affinity.leads_to_cache() =>
            {
                willing
                    .filter(|it| cost(it).0 == fitness && cost(it).2 <= streams_max)
                    .max_by_key(|it| (is_holder(it), affinity.rank(it.id.node)))
            }
            _ if favours_cache && holder.is_some() => holder,
            // Its favourites would be asked again and again, while others have room.
            _ if self.demand.is_often_refused => None,
            // Where steps take no time, they say nothing of the load. Long prompts are still spread over
            // the lightest, or the first of those would keep every conversation.
            _ if gap < CONNECTION_WORTH => willing
                .filter(|it| tokens >= long && cost(it) == cost(lightest))
                .max_by_key(|it| affinity.rank(it.id.node)),
            _ if favours_cache
                && affinity.leads_to_cache()
                && !self.demand.is_short_and_recorded =>
            {
                willing
                    .filter(is_within(gap + DECODE_CACHE_WORTH))
                    .max_by_key(|it| affinity.rank(it.id.node))
            }
            _ => {
                // The connection's preferred worker may be a third slower, if well within the
                // objective.
                let relaxed = lightest.node.itl_objective().relaxed();
                let gap_max = (gap + gap / 3).min(relaxed).max(gap + CONNECTION_WORTH);
                let link = |node| decodes.iter().copied().find(|it| it.id.node == node);
                let earlier = connection.into_iter().flat_map(|it| self.connections.workers_of(it));
                let earlier =
                    earlier.filter_map(link).filter(is_willing).filter(is_within(gap_max));
                // A longer prompt's pass ends at no time that can be foreseen.
                let aims = tokens < CACHE_FAVOURED_FROM_TOKENS && gap + CONNECTION_WORTH <= relaxed;
                let mut few = Decodes::from_iter(earlier.take(if aims { AIMED_AMONG } else { 1 }));
                if aims && few.len() < AIMED_AMONG {
                    let light = willing.filter(is_within(gap + CONNECTION_WORTH));
                    few.push(lightest);
                    few.extend(light.filter(|it| cost(it).2 <= streams_max));
                }
                let due_at = self.pages_due_at(source);
                few.into_iter()
                    .min_by_key(|it| it.node.wait_for_step(self.now, due_at).unwrap_or(gap / 2))
            }
        };
        Ok(favourite.unwrap_or(lightest))
    }

    /// When a short prompt's pages should reach its decode, by the clock of that one's frames.
    fn pages_due_at(self, (source, _): Candidate<'a>) -> Duration {
        let pass_time = source.node.load_for(self.class()).pass_time(self.now, self.demand.tokens);
        self.now + pass_time + PAGES_LAG + PAGES_LAG_ROUND_TRIPS * self.round_trip
    }

    /// The workers that could decode from that source's pages. There is at least one. They are in its
    /// zone, unless only other zones have a healthy one with room.
    fn decodes(self, source: Candidate<'a>, column: Option<usize>) -> Result<Decodes<'a>, NoRoute> {
        if let Some(only) = self.last_worker {
            let only = self.usable(only).filter(|&it| self.can_send(source, it));
            let only = only.filter(|&it| self.could_hold(it));
            return only.map(|(it, _)| smallvec![it]).ok_or(NoRoute::NoWorkers);
        }
        let zone = &source.0.member.zone;
        let (in_zone, all) = (self.teams.columns_in(zone), 0..self.teams.decoding.len());
        let near = self.decodes_in(source, column.map_or(in_zone.clone(), |it| it..it + 1), true);
        let has_room = |it: &&Link<Worker>| self.has_room(it, FULL_FROM_SHARE);
        if in_zone == all || near.as_ref().is_ok_and(|near| near.iter().any(has_room)) {
            return near;
        }
        match (near, self.decodes_in(source, all, false)) {
            (Ok(near), Ok(mut far)) => {
                let is_ailing = near.iter().all(|it| self.penalty(it) >= Penalty::Unhealthy);
                let share_max = if is_ailing { f32::MAX } else { OTHER_ZONE_FULL_FROM_SHARE };
                far.retain(|it| self.has_room(it, share_max));
                Ok(if far.is_empty() { near } else { far })
            }
            (Err(near), Err(far)) => Err(near.max(far)),
            (near, far) => near.or(far),
        }
    }

    /// Whether pages would leave the source's zone only because its decoding workers are full.
    pub(super) fn overflows(self, source: Candidate<'a>, decode: &Link<Worker>) -> bool {
        let zone = &source.0.member.zone;
        let near = || self.decodes_in(source, self.teams.columns_in(zone), true);
        *zone != decode.member.zone
            && near().is_ok_and(|near| near.iter().any(|it| self.penalty(it) < Penalty::Unhealthy))
    }

    fn can_send(self, (source, info): Candidate, (decode, _): Candidate) -> bool {
        if source.id != decode.id {
            return source.node.group == decode.node.group;
        }
        // A new stream may be paused at any length, and must then be computed again.
        let Demand { priority, tokens, tokens_max, .. } = *self.demand;
        let longest = if priority == Priority::New { tokens_max } else { tokens };
        let with_ticket = longest + BLOCK_TOKENS;
        self.last_worker == Some(source.id.node) && info.pool_tokens >= with_ticket as u64
    }

    pub(super) fn has_room(self, decode: &Link<Worker>, share_max: f32) -> bool {
        let (Demand { priority, tokens, .. }, load) =
            (self.demand, decode.node.load_for(self.class()));
        load.reported.decode_share < share_max
            && load.reported.free_tokens >= *tokens as u64
            && load.streams.is_willing(self.now, *priority, *tokens, self.is_over_share)
            && self.penalty(decode) < Penalty::Unhealthy
    }

    /// Those of these columns that are in the source's zone, or else those that are not.
    fn decodes_in(
        self,
        (source, info): Candidate<'a>,
        columns: Range<usize>,
        is_near: bool,
    ) -> Result<Decodes<'a>, NoRoute> {
        let team = self.teams.decoding[columns].iter().flatten();
        let spares =
            self.is_last_resort.then(|| self.teams.shards_for(self.demand.affinity).next());
        let spares = spares.flatten().unwrap_or_default().iter();
        let spares =
            spares.filter_map(|&(node, _)| self.candidate(node)).filter(|(it, _)| it.is_elastic());
        let able = team
            .filter_map(|&node| self.candidate(node))
            .chain(spares)
            .chain(self.goes_anywhere.then(|| self.able_to(Role::Decode)).into_iter().flatten())
            .filter(|(it, _)| (it.member.zone == source.member.zone) == is_near)
            .filter(|&it| self.can_send((source, info), it));
        let (mut decodes, mut no_route) = (SmallVec::new(), NoRoute::NoWorkers);
        for it @ (decode, _) in able {
            no_route = NoRoute::TooLarge;
            decodes.extend(self.could_hold(it).then_some(decode));
        }
        if decodes.is_empty() { Err(no_route) } else { Ok(decodes) }
    }
}
