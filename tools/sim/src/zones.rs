//! What can befall a whole zone, as faults of its machines.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::zones::{LAG, ZoneFailure};

use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::Setup;

/// A silent worker stays on the list of members for this long.
const LIST_LEASE: Duration = Duration::from_secs(3);

impl Setup {
    /// The nodes of each role are dealt in turn, as `baton up` deals them. A NIC has none of its own.
    pub(crate) fn zone_of(&self, machine: ProcessId) -> usize {
        let firsts = [0, self.gateways, self.gateways + self.prefill];
        let firsts = firsts.into_iter().chain(self.replicas().take(1).map(|it| it.0));
        (machine.0 - firsts.filter(|&first| first <= machine.0).max().unwrap_or(0)) % self.zones
    }

    pub(crate) fn in_zone(&self, zone: usize) -> BTreeSet<ProcessId> {
        self.machines().filter(|&it| self.zone_of(it) == zone).collect()
    }

    pub(crate) fn fail_zone(
        &self,
        zone: usize,
        failure: ZoneFailure,
        during: Range<Duration>,
    ) -> Vec<Fault> {
        let inside = self.in_zone(zone);
        let part = |to, both_ways| Harm::Partition { from: inside.clone(), to, both_ways };
        let gateways = inside.iter().copied().filter(|&it| self.is_gateway(it));
        let (harms, is_isolated) = match failure {
            ZoneFailure::Killed => (inside.iter().copied().map(Harm::Kill).collect(), false),
            ZoneFailure::Lost => {
                let kills = inside.iter().copied().map(Harm::Kill);
                (gateways.map(Harm::CutFromClients).chain(kills).collect(), true)
            }
            ZoneFailure::CutOff => (gateways.map(Harm::CutFromClients).collect(), true),
            ZoneFailure::Island => (Vec::new(), true),
            ZoneFailure::HalfCutOff => {
                (vec![part(&self.in_zone((zone + 1) % self.zones) - &inside, true)], false)
            }
            ZoneFailure::Slow => (inside.iter().copied().map(Harm::Starve).collect(), false),
            ZoneFailure::Lagging => (vec![Harm::Lag { zone, delay: LAG }], false),
        };
        let mut faults = if is_isolated { self.isolate(&inside, &during) } else { Vec::new() };
        if failure == ZoneFailure::Killed {
            faults.extend(self.unlist(&inside, &during));
        }
        faults.extend(harms.into_iter().map(|harm| Fault { during: during.clone(), harm }));
        faults
    }

    /// Cuts these off from all other machines, and from the list of members.
    pub(crate) fn isolate(
        &self,
        machines: &BTreeSet<ProcessId>,
        during: &Range<Duration>,
    ) -> Vec<Fault> {
        // One partition for them all, since every frame is held against every partition.
        let to = &BTreeSet::from_iter(self.machines()) - machines;
        let silence = Harm::Partition { from: machines.clone(), to, both_ways: true };
        let gateways = machines.iter().copied().filter(|&it| self.is_gateway(it));
        let harms = [silence].into_iter().chain(gateways.map(Harm::CutFromList));
        let faults = harms.map(|harm| Fault { during: during.clone(), harm });
        faults.chain(self.unlist(machines, during)).collect()
    }

    /// Those among them whose records have leases leave the list, if they are away for long enough.
    fn unlist(&self, machines: &BTreeSet<ProcessId>, away: &Range<Duration>) -> Option<Fault> {
        let leased = machines.iter().copied().filter(|&it| self.is_worker(it)).collect();
        let during = away.start + LIST_LEASE..away.end;
        (!during.is_empty()).then_some(Fault { during, harm: Harm::Unlist(leased) })
    }
}
