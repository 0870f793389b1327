//! Which timings say nothing of Baton, because their [control](crate::client::control) was late too.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// A machine's second is void if its control took longer than this, or the generator was later.
const CONTROL_LIMIT: Duration = Duration::from_millis(50);

/// When and where a timing was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// That in which it ended or its limit ran out, whichever came first.
    pub second: u64,
    /// The one that was told, and the one that answered. They differ only for a stream's end.
    gateways: [usize; 2],
}

impl Slot {
    pub fn new(timing: &Range<Duration>, limit: Duration, gateways: [usize; 2]) -> Self {
        Self { second: timing.end.min(timing.start + limit).as_secs(), gateways }
    }
}

/// The void seconds of each gateway, as one generator saw them.
#[derive(Clone, Debug, Default)]
pub struct Void(BTreeSet<(u64, usize)>);

impl Void {
    pub(crate) fn covers(&self, slot: &Slot) -> bool {
        slot.gateways.iter().any(|&gateway| self.0.contains(&(slot.second, gateway)))
    }
}

/// What one generator saw of each gateway, by second and gateway.
#[derive(Clone, Debug, Default)]
pub(crate) struct Controls {
    /// A machine's probes are filed under one of its gateways.
    slowest_echo: BTreeMap<(u64, usize), Duration>,
    loaded: BTreeSet<(u64, usize)>,
}

impl Controls {
    pub fn add_echo(&mut self, gateway: usize, probe: &Range<Duration>) {
        for second in seconds_of(probe) {
            self.raise((second, gateway), probe.end - probe.start);
        }
    }

    fn raise(&mut self, key: (u64, usize), echo: Duration) {
        let slowest = self.slowest_echo.entry(key).or_default();
        *slowest = echo.max(*slowest);
    }

    /// A call to `gateway` was open for this long.
    pub fn add_load(&mut self, gateway: usize, call: &Range<Duration>) {
        self.loaded.extend(seconds_of(call).map(|second| (second, gateway)));
    }

    pub fn merge(&mut self, other: &Self) {
        other.slowest_echo.iter().for_each(|(&key, &echo)| self.raise(key, echo));
        self.loaded.extend(&other.loaded);
    }

    /// Adds this second's void gateways to `void`, given the machine of each gateway. Returns how
    /// many machines were void, and of how many. One counts only if it carried load and had a
    /// control, so that idle spares can neither spoil a run nor dilute its share.
    pub fn judge(
        &self,
        second: u64,
        generator_lag: Duration,
        machines: &[IpAddr],
        void: &mut Void,
    ) -> (u64, u64) {
        let (mut void_machines, mut counted) = (0, 0);
        for machine in BTreeSet::from_iter(machines) {
            let gateways = (0..machines.len()).filter(|&it| machines[it] == *machine);
            let mut keys = gateways.map(|gateway| (second, gateway));
            let echo = keys.clone().filter_map(|key| self.slowest_echo.get(&key)).max();
            let is_void = generator_lag.max(echo.copied().unwrap_or_default()) > CONTROL_LIMIT;
            if is_void {
                void.0.extend(keys.clone());
            }
            if (is_void || echo.is_some()) && keys.any(|key| self.loaded.contains(&key)) {
                void_machines += u64::from(is_void);
                counted += 1;
            }
        }
        (void_machines, counted)
    }
}

pub(crate) fn seconds_of(period: &Range<Duration>) -> RangeInclusive<u64> {
    period.start.as_secs()..=period.end.as_secs()
}
