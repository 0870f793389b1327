//! A gateway's links to the replicas: which of them answer, and which to send to.
//!
//! The shell dials each replica, and dials again whenever a link is down.

use std::time::Duration;

use baton_protocol::table::{Call, Leader, LeaseId, Standing, TableId};

use super::congestion::LATE_AFTER;
use super::output::Action;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Once a heartbeat has had no answer for this long, any replica that does answer is preferred.
const DOUBTED_AFTER: Duration = Duration::from_millis(250);

/// While commands have had no outcome for this long, heartbeats are this far apart. They never wait for a disk, so
/// they tell a table that is slow from one that is out of reach.
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

/// A replica is out of reach once a heartbeat has had no answer for this long. With the interval, that
/// leaves time for a refusal to reach its client within 150 ms.
const OUT_OF_REACH_AFTER: Duration = Duration::from_millis(75);

/// That silence is counted by ticks, which are this far apart meanwhile. A tick that comes late counts for little
/// more: the heartbeat or its answer may be waiting for the same thread. Each is a round of the shell's
/// run queue, and a heartbeat needs three.
const LISTENING_TICK: Duration = Duration::from_millis(10);
const LISTENING_TICK_MAX: Duration = Duration::from_millis(15);

/// Longer than an election on slow disks. Replicas that have no leader by then do not reach each other.
const LEADERLESS_MAX: Duration = Duration::from_millis(1500);

const REPEATED_AFTER: Duration = Duration::from_millis(500);

/// Time for TCP to send a packet again several times. After that, a new connection is quicker.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct Links {
    lease: LeaseId,
    /// By ordinal. None while it is down.
    links: Vec<Option<Link>>,
    /// By ordinal, each link that has broken, until another has been answered. It is in reach for as long as a
    /// silent one would be, since dialling again takes only a moment.
    broken: Vec<Option<Link>>,
    /// When a link last broke.
    pub(super) broke_at: Duration,
    dials: u64,
    /// When a replica last said that there is a leader.
    led_at: Option<Duration>,
    ticked_at: Duration,
    /// For how long the gateway had been listening by then.
    listened: Duration,
    actions: Vec<Action>,
}

#[derive(Clone, Debug)]
struct Link {
    dial: u64,
    standing: Option<Standing>,
    heard_at: Duration,
    /// When the heartbeat that is still unanswered was sent.
    asked_at: Option<Duration>,
    /// With no answer to that, it is out of reach once the gateway has listened for so long in all.
    lost_after: Duration,
    /// That one has been sent again. If the far end has gone, only a write finds that out.
    is_repeated: bool,
    is_doubted: bool,
    /// Its last heartbeat was answered in time to open an ID.
    is_near: bool,
}

impl Link {
    fn is_heard(&self, now: Duration) -> bool {
        self.asked_at.is_none_or(|at| now <= at + DOUBTED_AFTER)
    }

    fn is_in_reach(&self, listened: Duration) -> bool {
        self.asked_at.is_none() || listened < self.lost_after
    }

    fn begin_wait(&mut self, now: Duration, listened: Duration) {
        (self.asked_at, self.lost_after) = (Some(now), listened + OUT_OF_REACH_AFTER);
    }

    /// When its next heartbeat is due, while outcomes have been awaited since then. None if one is on its way.
    fn probe_at(&self, waiting_since: Duration) -> Option<Duration> {
        self.asked_at.is_none().then(|| self.heard_at.max(waiting_since) + PROBE_INTERVAL)
    }
}

/// A way to a table's log. What was sent by one route may be lost when another takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) ordinal: usize,
    dial: u64,
    pub(super) standing: Standing,
}

impl Links {
    pub(super) fn new(lease: LeaseId, replicas: usize) -> Self {
        Self {
            lease,
            links: vec![None; replicas],
            broken: vec![None; replicas],
            broke_at: Duration::ZERO,
            dials: 0,
            led_at: None,
            ticked_at: Duration::ZERO,
            listened: Duration::ZERO,
            actions: Vec::new(),
        }
    }

    fn listened_by(&self, now: Duration) -> Duration {
        self.listened + now.saturating_sub(self.ticked_at).min(LISTENING_TICK_MAX)
    }

    pub(super) fn handle_up(&mut self, now: Duration, ordinal: usize) {
        self.dials += 1;
        self.links[ordinal] = Some(Link {
            dial: self.dials,
            standing: None,
            heard_at: now,
            asked_at: Some(now),
            lost_after: self.listened_by(now) + OUT_OF_REACH_AFTER,
            is_repeated: false,
            is_doubted: false,
            is_near: false,
        });
        self.send(ordinal, Call::Hello(self.lease));
    }

    pub(super) fn handle_down(&mut self, now: Duration, ordinal: usize) {
        if let Some(mut link) = self.links[ordinal].take().filter(|it| it.standing.is_some()) {
            if link.asked_at.is_none() {
                link.begin_wait(now, self.listened_by(now));
            }
            (self.broken[ordinal], self.broke_at) = (Some(link), now);
        }
    }

    pub(super) fn hear(&mut self, now: Duration, ordinal: usize, standing: Option<Standing>) {
        if let Some(link) = &mut self.links[ordinal] {
            self.broken[ordinal] = None;
            // A change is sent unasked, and so answers no heartbeat.
            let is_answer = link.standing.is_none() || link.standing == standing;
            if let Some(asked_at) = link.asked_at.take_if(|_| is_answer) {
                link.is_near = now <= asked_at + LATE_AFTER;
            }
            (link.standing, link.heard_at, link.is_doubted) = (standing, now, false);
            if standing.is_some_and(|it| it.leader != Leader::Unknown) {
                self.led_at = Some(now);
            }
        }
    }

    /// Sends heartbeats, and gives up the links that do not answer them. It has been
    /// `waiting_since` then for any outcome.
    pub(super) fn tick(&mut self, now: Duration, waiting_since: Option<Duration>) {
        (self.listened, self.ticked_at) = (self.listened_by(now), now);
        for (ordinal, slot) in self.links.iter_mut().enumerate() {
            let Some(link) = slot else { continue };
            let probe_at = waiting_since.and_then(|it| link.probe_at(it));
            match link.asked_at {
                Some(at) if now > at + GIVEN_UP_AFTER => {
                    *slot = None;
                    self.actions.push(Action::HangUp(ordinal));
                }
                Some(at) if now > at + REPEATED_AFTER && !link.is_repeated => {
                    link.is_repeated = true;
                    self.actions.push(Action::Send(ordinal, Call::Hello(self.lease)));
                }
                Some(at) if now > at + LATE_AFTER => link.is_near = false,
                None if now >= link.heard_at + HEARTBEAT_INTERVAL
                    || probe_at.is_some_and(|at| now >= at) =>
                {
                    link.begin_wait(now, self.listened);
                    link.is_repeated = false;
                    self.actions.push(Action::Send(ordinal, Call::Hello(self.lease)));
                }
                _ => {}
            }
        }
    }

    /// When to tick, while a replica that is in reach has yet to answer its heartbeat.
    pub(super) fn listen_at(&self) -> Option<Duration> {
        let links = self.links.iter().chain(&self.broken).flatten();
        let awaited = links.filter(|it| it.asked_at.is_some() && it.is_in_reach(self.listened));
        let left = awaited.map(|it| it.lost_after - self.listened).min()?;
        Some(self.ticked_at + left.min(LISTENING_TICK))
    }

    pub(super) fn probe_at(&self, waiting_since: Duration) -> Option<Duration> {
        self.links.iter().flatten().filter_map(|it| it.probe_at(waiting_since)).min()
    }

    /// Prefers any other replica, if that one has yet to answer a heartbeat, and until it does.
    pub(super) fn doubt(&mut self, now: Duration, ordinal: usize) {
        if let Some(link) = &mut self.links[ordinal] {
            link.is_doubted = link.asked_at.is_some_and(|at| now >= at + PROBE_INTERVAL / 2);
        }
    }

    /// Begins every wait for an answer again, since this process has not been listening.
    pub(super) fn excuse_silence(&mut self, now: Duration) {
        let listened = self.listened_by(now);
        for link in self.links.iter_mut().flatten().filter(|it| it.asked_at.is_some()) {
            link.begin_wait(now, listened);
        }
        self.led_at = self.led_at.map(|_| now);
    }

    /// The replica of that table that is most likely to lead or, failing that, to reach the leader.
    pub(super) fn best(&self, now: Duration, table: TableId) -> Option<Route> {
        self.best_of(now, |it| it.standing.table == table)
    }

    /// The best other way to the same table.
    pub(super) fn best_besides(&self, now: Duration, route: Route) -> Option<Route> {
        self.best_of(now, |it| {
            it.standing.table == route.standing.table && it.ordinal != route.ordinal
        })
    }

    /// Whether a majority of that table's replicas answer and have lately had a leader, or else a leader
    /// answers, which it does only while it hears a majority.
    pub(super) fn reaches_a_majority(&self, now: Duration, table: TableId) -> bool {
        let reached = || {
            let links = self.links.iter().chain(&self.broken).flatten();
            links
                .filter(|it| it.is_in_reach(self.listened_by(now)))
                .filter_map(|it| it.standing)
                .filter(|it| it.table == table)
        };
        let is_led = self.led_at.is_some_and(|at| now < at + LEADERLESS_MAX);
        reached().any(|it| it.leader == Leader::Me)
            || (is_led && reached().count() > self.links.len() / 2)
    }

    pub(super) fn is_near_a_majority(&self) -> bool {
        self.links.iter().flatten().filter(|it| it.is_near).count() > self.links.len() / 2
    }

    fn best_of(&self, now: Duration, is_allowed: impl Fn(&Route) -> bool) -> Option<Route> {
        let routes = self.routes().filter(|(it, _)| is_allowed(it));
        let best = routes.max_by_key(|(Route { standing, .. }, link)| {
            let is_answering = !link.is_doubted && link.is_heard(now);
            (is_answering, standing.leader != Leader::Unknown, standing.term, standing.leader)
        });
        best.map(|(route, _)| route)
    }

    pub(super) fn hears_of_a_leader(&self, now: Duration, table: TableId) -> bool {
        self.routes().any(|(Route { standing, .. }, link)| {
            standing.table == table && standing.leader != Leader::Unknown && link.is_heard(now)
        })
    }

    /// The replicas that know of a leader.
    pub(super) fn to_leaders(&self) -> Vec<Route> {
        self.routes().map(|(it, _)| it).filter(|it| it.standing.leader != Leader::Unknown).collect()
    }

    pub(super) fn table_of(&self, ordinal: usize) -> Option<TableId> {
        Some(self.links[ordinal].as_ref()?.standing?.table)
    }

    fn routes(&self) -> impl Iterator<Item = (Route, &Link)> {
        self.links.iter().enumerate().filter_map(|(ordinal, link)| {
            let link = link.as_ref()?;
            Some((Route { ordinal, dial: link.dial, standing: link.standing? }, link))
        })
    }

    pub(super) fn send(&mut self, ordinal: usize, call: Call) {
        self.actions.push(Action::Send(ordinal, call));
    }

    pub(super) fn send_to_all(&mut self, call: &Call) {
        let up = self.links.iter().enumerate().filter(|(_, link)| link.is_some());
        self.actions.extend(up.map(|(ordinal, _)| Action::Send(ordinal, call.clone())));
    }

    pub(super) fn poll_actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }
}
