//! Which gateways lived when, and which were told of each cancel and ID. The contract lets a fleet
//! forget only what has died with them.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Connection};
use baton_protocol::RequestKey;

use crate::ids::ProcessId;

/// For how long a cancel must be remembered, and an ID after its request has ended.
pub(crate) const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct History {
    tenures: Vec<Tenure>,
    pub(crate) heard: Vec<Hearing>,
    /// Each time that a gateway read the list, with whether each gateway on it was retired.
    pub(crate) lists_read: Vec<(ProcessId, Duration, BTreeMap<ProcessId, bool>)>,
    /// So the last gateway to drain can leave what it knows with them.
    pub(crate) are_workers_spared: bool,
}

/// One life of a gateway. What has yet to happen is at [`Duration::MAX`].
#[derive(PartialEq)]
struct Tenure {
    gateway: ProcessId,
    during: Range<Duration>,
    drained_at: Duration,
    /// When it said goodbye, if it did not die first.
    left_at: Duration,
}

impl Tenure {
    /// Or may yet.
    fn has_left(&self) -> bool {
        self.left_at <= self.during.end
    }

    /// After its goodbye nobody listens to it, though its process lingers.
    fn over_at(&self) -> Duration {
        self.left_at.min(self.during.end)
    }
}

/// What one gateway tells another, which then knows it for the rest of its life.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum News {
    Hello,
    Goodbye(ProcessId),
    Cancel(RequestKey),
    /// A request with that ID has been served.
    Id(RequestKey),
}

pub(crate) struct Hearing {
    pub(crate) news: News,
    pub(crate) gateway: ProcessId,
    pub(crate) at: Duration,
}

/// What has happened.
impl History {
    pub(crate) fn started(&mut self, gateway: ProcessId, at: Duration) {
        let (during, drained_at, left_at) = (at..Duration::MAX, Duration::MAX, Duration::MAX);
        self.tenures.push(Tenure { gateway, during, drained_at, left_at });
    }

    pub(crate) fn drained(&mut self, gateway: ProcessId, at: Duration) {
        let tenure = self.latest(gateway);
        tenure.drained_at = tenure.drained_at.min(at);
    }

    pub(crate) fn left(&mut self, gateway: ProcessId, at: Duration) {
        self.latest(gateway).left_at = at;
    }

    pub(crate) fn ended(&mut self, gateway: ProcessId, at: Duration) {
        self.latest(gateway).during.end = at;
    }

    pub(crate) fn hear(&mut self, news: News, gateway: ProcessId, at: Duration) {
        self.heard.push(Hearing { news, gateway, at });
    }

    fn latest(&mut self, gateway: ProcessId) -> &mut Tenure {
        self.tenures.iter_mut().rfind(|it| it.gateway == gateway).expect("it has started")
    }
}

/// What follows from it.
impl History {
    /// When the process that was running in all that time started, if one was.
    pub(crate) fn start_of(&self, gateway: ProcessId, time: Range<Duration>) -> Option<Duration> {
        let tenure = self
            .tenure(gateway, time.start)
            .filter(|it| it.during.start < time.start && time.end < it.during.end)?;
        Some(tenure.during.start)
    }

    /// Whether `other` was retired in each list that the process of that time had read by then. None
    /// for a list that lacked it.
    pub(crate) fn records_read_by(
        &self,
        gateway: ProcessId,
        other: ProcessId,
        at: Duration,
    ) -> impl DoubleEndedIterator<Item = Option<bool>> {
        let time = self.tenure(gateway, at).map_or(at, |it| it.during.start)..at;
        self.lists_read
            .iter()
            .filter(move |it| it.0 == gateway && time.contains(&it.1))
            .map(move |it| it.2.get(&other).copied())
    }

    /// Whether its last life said goodbye, and a gateway that heard it was running in all that time.
    pub(crate) fn is_goodbye_known(&self, gone: ProcessId, time: &Range<Duration>) -> bool {
        let Some(last) = self.tenures.iter().rfind(|it| it.gateway == gone) else { return false };
        let mut witnesses = self.told(News::Goodbye(gone), last.left_at..=time.start);
        witnesses.any(|(_, it)| time.end < it.over_at())
    }

    /// Whether it has said goodbye, and has yet to exit.
    pub(crate) fn has_left(&self, gateway: ProcessId, at: Duration) -> bool {
        self.tenure(gateway, at).is_some_and(|it| it.left_at <= at)
    }

    /// Whether a connection that is sent then may find the cancel forgotten: after its minute, or
    /// when every gateway that knew of it has died. Unless it was alone, that is never one gateway.
    pub(crate) fn may_forget(&self, key: RequestKey, cancel: Cancel, sent: Duration) -> bool {
        let Some(taker) = self.tenure(ProcessId(cancel.gateway), cancel.sent) else { return false };
        let told = self.told(News::Cancel(key), cancel.sent..=sent).map(|(_, it)| it);
        let knowers = Vec::from_iter(told.chain([taker]));
        let last = knowers.iter().max_by_key(|it| it.over_at()).expect("one took it");
        let is_shared = knowers.iter().any(|&it| it != taker);
        let have_died = last.during.end <= sent + CANCEL_LIMIT
            && self.has_died(last)
            && (is_shared || self.is_alone(taker, cancel.sent..cancel.answered));
        sent > cancel.sent + MEMORY || (sent > cancel.sent && have_died)
    }

    /// For how long a connection that has had a token makes its ID known: until a minute after it
    /// ends, unless it is lost.
    pub(crate) fn known_by(
        &self,
        key: RequestKey,
        connection: &Connection,
    ) -> Option<Range<Duration>> {
        let from = connection.first_token?;
        let holder = self.tenure(ProcessId(connection.gateway), from)?;
        let lost_at = self.loss_of(key, holder, from);
        // The gateway has ended an answer a moment before its client has.
        Some(from..lost_at.min(connection.last_token + MEMORY - CANCEL_LIMIT))
    }

    /// An ID dies with the gateway that served it. If that one drains, it dies with the last of those
    /// that have been told of it since.
    fn loss_of(&self, key: RequestKey, holder: &Tenure, since: Duration) -> Duration {
        let told = self.told(News::Id(key), since..=Duration::MAX).filter(|_| holder.has_left());
        let last = told.fold(holder, |last, (at, heir)| {
            if at <= last.over_at() && last.over_at() < heir.over_at() { heir } else { last }
        });
        if self.has_died(last) { last.over_at() } else { Duration::MAX }
    }

    /// A drain is not a death, unless there is no gateway to hand over to, and no worker.
    fn has_died(&self, tenure: &Tenure) -> bool {
        !tenure.has_left()
            || (!self.are_workers_spared
                && self.is_alone(tenure, tenure.drained_at..tenure.during.end))
    }

    /// Whether no other gateway was a serving member in all that time.
    fn is_alone(&self, tenure: &Tenure, time: Range<Duration>) -> bool {
        !self.tenures.iter().any(|it| {
            it.gateway != tenure.gateway
                && it.during.start <= time.start
                && time.end < it.during.end.min(it.drained_at)
                && self.is_member(it.gateway, time.start)
        })
    }

    /// Whether another has met it, and since its last goodbye.
    fn is_member(&self, gateway: ProcessId, at: Duration) -> bool {
        let has_left = |it: &&Tenure| it.gateway == gateway && it.left_at <= at;
        let since = self.tenures.iter().rfind(has_left).map_or(Duration::ZERO, |it| it.during.end);
        self.told(News::Hello, since..=at).any(|(_, it)| it.gateway == gateway)
    }

    /// Those that heard it in that time, in order, and when.
    fn told(
        &self,
        news: News,
        time: RangeInclusive<Duration>,
    ) -> impl Iterator<Item = (Duration, &Tenure)> {
        let heard = self.heard.iter().filter(move |it| it.news == news && time.contains(&it.at));
        heard.filter_map(|it| Some((it.at, self.tenure(it.gateway, it.at)?)))
    }

    fn tenure(&self, gateway: ProcessId, at: Duration) -> Option<&Tenure> {
        let has_begun = |it: &&Tenure| it.gateway == gateway && it.during.start <= at;
        self.tenures.iter().rfind(has_begun).filter(|it| at <= it.during.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: RequestKey = RequestKey([0; 16]);
    const AT: fn(u64) -> Duration = Duration::from_millis;

    /// The first of three takes a cancel at 1,000 ms. Each of `ends` is back 100 ms later.
    fn excuses(told: &[(usize, u64)], ends: &[(usize, u64)], is_drain: bool, sent_ms: u64) -> bool {
        let mut history = History::default();
        (0..3).for_each(|gateway| history.started(ProcessId(gateway), Duration::ZERO));
        (0..3).for_each(|gateway| history.hear(News::Hello, ProcessId(gateway), Duration::ZERO));
        told.iter().for_each(|&(it, at)| history.hear(News::Cancel(KEY), ProcessId(it), AT(at)));
        for &(gateway, at) in ends {
            history.drained(ProcessId(gateway), AT(at));
            if is_drain {
                history.left(ProcessId(gateway), AT(at));
            }
            history.ended(ProcessId(gateway), AT(at));
            history.started(ProcessId(gateway), AT(at + 100));
        }
        let cancel = Cancel { gateway: 0, sent: AT(1000), answered: AT(1000), status: Some(200) };
        history.may_forget(KEY, cancel, AT(sent_ms))
    }

    #[test]
    fn one_death_does_not_excuse_a_forgotten_cancel() {
        let excuses = |deaths, sent_ms| excuses(&[(1, 1000)], deaths, false, sent_ms);
        assert!(!excuses(&[(0, 2000)], 5000));
        assert!(!excuses(&[(1, 2000)], 5000));
        assert!(!excuses(&[(1, 500), (0, 2000)], 5000));
        assert!(!excuses(&[(0, 2000), (1, 6000)], 5000));
        assert!(!excuses(&[(0, 1050), (1, 1050)], 990));
        assert!(excuses(&[(0, 2000), (1, 2000)], 5000));
        assert!(!self::excuses(&[], &[(0, 2000)], false, 5000));
    }

    #[test]
    fn nor_do_two_while_a_gateway_that_was_told_of_it_lives() {
        let excuses = |told| excuses(told, &[(0, 2000), (1, 3000)], false, 5000);
        assert!(excuses(&[(1, 1000)]));
        assert!(!excuses(&[(2, 1000)]));
        assert!(!excuses(&[(1, 1000), (2, 1000)]));
        // Its successor has been handed the cancel.
        assert!(!excuses(&[(1, 1000), (0, 2200)]));
    }

    #[test]
    fn nor_does_a_drain() {
        assert!(!excuses(&[(1, 1000)], &[(0, 2000), (1, 3000)], true, 5000));
    }

    /// The first of four has served it, and leaves at 2,000 ms.
    #[test]
    fn only_the_deaths_of_all_who_were_told_excuse_a_drained_gateways_id() {
        let lost_at = |told: &[(usize, u64)], deaths: &[(usize, u64)]| {
            let mut history = History::default();
            (0..4).for_each(|gateway| history.started(ProcessId(gateway), Duration::ZERO));
            told.iter().for_each(|&(it, at)| history.hear(News::Id(KEY), ProcessId(it), AT(at)));
            history.drained(ProcessId(0), AT(1900));
            history.left(ProcessId(0), AT(2000));
            history.ended(ProcessId(0), AT(2250));
            deaths.iter().for_each(|&(it, at)| history.ended(ProcessId(it), AT(at)));
            let holder = history.tenure(ProcessId(0), AT(1000)).unwrap();
            history.loss_of(KEY, holder, AT(1000))
        };
        let heirs = [(1, 1950), (2, 1950)];
        assert_eq!(lost_at(&heirs, &[(3, 3000)]), Duration::MAX);
        assert_eq!(lost_at(&heirs, &[(1, 3000), (3, 3000)]), Duration::MAX);
        assert_eq!(lost_at(&heirs, &[(1, 3000), (2, 4000)]), AT(4000));
        // It has yet to exit, but nobody listens to it.
        assert_eq!(lost_at(&heirs, &[(1, 2100), (2, 2100)]), AT(2100));
        assert_eq!(lost_at(&[(1, 1950), (3, 2500)], &[(1, 3000)]), Duration::MAX);
    }
}
