//! Worlds whose replicas' disks fail, and whose whole fleet loses power or its network.
//!
//! They keep to the contract: of each shard's disks, only a minority is ever lost.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::table::SHORT_LOG_BYTES;
use super::{Dice, Scenario, milliseconds};
use crate::faults::{DiskLoss, Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::{Setup, TableSetup};

/// A few dozen answers fill it.
pub(crate) const SMALL_DISK_BYTES: u64 = 256 << 10;

/// The slowest sync with which the promises of time must hold.
const SLOW_SYNC: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
enum Trouble {
    /// Every machine loses power, or every replica's does.
    PowerCut,
    /// Every replica's process is killed and restarted.
    Restart,
    /// Nothing passes between any two machines for a moment.
    Blip,
    /// Some disks come back empty, damaged or old.
    LostDisks,
    /// Some followers fall behind, the others lose their disks, and the leader stops just as all are back.
    Amnesia,
    /// One disk or all of them are slow.
    SlowDisks,
    /// Some disks hang, or are full.
    StuckDisks,
}

const TROUBLES: [Trouble; 7] = [
    Trouble::PowerCut,
    Trouble::Restart,
    Trouble::Blip,
    Trouble::LostDisks,
    Trouble::Amnesia,
    Trouble::SlowDisks,
    Trouble::StuckDisks,
];

impl Dice {
    pub(super) fn scenario_with_disks(&mut self, seed: u64) -> Scenario {
        let is_sampling = self.one_in(3);
        let (mut setup, span) = self.setup_of_the_table(is_sampling);
        let disk_bytes = self.one_in(8).then_some(SMALL_DISK_BYTES);
        setup.table = TableSetup {
            shards: self.pick([1, 1, 1, 2, 3]),
            keep_answers: Duration::from_mins(self.pick([1, 30, 30])),
            sync_time: Duration::from_micros(self.pick([100, 500, 5000])),
            log_bytes: self.one_in(2).then_some(SHORT_LOG_BYTES),
            disk_bytes,
            ..setup.table
        };
        let scripts = self.scripts_for_gateways(&setup, span);
        let mut faults =
            if self.one_in(3) { self.faults_of_the_table(&setup, span) } else { Vec::new() };
        let mut troubles: Vec<_> = TROUBLES.into_iter().filter(|_| self.one_in(2)).collect();
        if self.one_in(10) {
            // The operator can trust the other disks only if none is lost.
            troubles.retain(|it| !matches!(it, Trouble::LostDisks | Trouble::Amnesia));
            let during = self.during(&faults, span);
            let gone = self.minority(&setup).into_iter();
            faults.extend(gone.map(|it| Fault { during: during.clone(), harm: Harm::Abandon(it) }));
        }
        for _ in 0..if troubles.is_empty() { 0 } else { self.pick([1, 1, 2, 4]) } {
            let (during, trouble) = (self.during(&faults, span), self.pick(&troubles));
            faults.extend(self.unfold_on_disks(trouble, during, &setup));
        }
        faults.sort_by_key(|fault| fault.during.start);
        Scenario { seed, setup, scripts, faults }
    }

    fn unfold_on_disks(
        &mut self,
        trouble: Trouble,
        during: Range<Duration>,
        setup: &Setup,
    ) -> Vec<Fault> {
        let harms = match trouble {
            Trouble::PowerCut if self.one_in(2) => {
                return self.all_at_once(setup.machines().map(Harm::Lose), during);
            }
            Trouble::PowerCut => return self.all_at_once(setup.replicas().map(Harm::Lose), during),
            Trouble::Restart => return self.all_at_once(setup.replicas().map(Harm::Kill), during),
            Trouble::Blip => {
                let during = during.start..during.start + self.time(milliseconds(3000));
                return setup.blip().map(|harm| Fault { during: during.clone(), harm }).collect();
            }
            Trouble::LostDisks => {
                let lost = self.minority(setup).into_iter();
                lost.flat_map(|it| self.loss_of_a_disk(it, during.start)).collect()
            }
            Trouble::Amnesia => return self.amnesia_of_disks(during.start, setup),
            Trouble::SlowDisks => {
                let slow =
                    if self.one_in(2) { setup.replicas().collect() } else { self.minority(setup) };
                let sync_time = self.pick([SLOW_SYNC / 10, SLOW_SYNC]);
                slow.into_iter().map(|it| Harm::SlowDisk(it, sync_time)).collect()
            }
            Trouble::StuckDisks => {
                let stuck =
                    if self.one_in(3) { self.some(setup.replicas()) } else { self.minority(setup) };
                Vec::from_iter(stuck.into_iter().map(self.pick([Harm::HangDisk, Harm::FillDisk])))
            }
        };
        let fault = |harm| Fault { during: during.clone(), harm: Harm::AtLeader(Box::new(harm)) };
        harms.into_iter().map(fault).collect()
    }

    /// They begin together, and in half of the worlds each ends at a time of its own.
    fn all_at_once(
        &mut self,
        harms: impl Iterator<Item = Harm>,
        during: Range<Duration>,
    ) -> Vec<Fault> {
        let spread = milliseconds(self.pick([0, 0, 100, 3000]));
        harms
            .map(|harm| Fault { during: during.start..during.end + self.time(spread), harm })
            .collect()
    }

    /// Of one shard's replicas.
    fn minority(&mut self, setup: &Setup) -> BTreeSet<ProcessId> {
        let shard = self.0.random_range(..setup.table.shards);
        let count = self.0.random_range(1..=setup.table.replicas / 2);
        setup.replicas_of(shard).choose_multiple(&mut self.0, count).into_iter().collect()
    }

    /// Its machine may stay up, with the proof of the disk that it had.
    fn loss_of_a_disk(&mut self, replica: ProcessId, now: Duration) -> Vec<Harm> {
        let copied_at = now.saturating_sub(self.short_time(5000));
        let loss = self.pick([DiskLoss::Empty, DiskLoss::Damaged, DiskLoss::Old { copied_at }]);
        let power_cut = self.one_in(2).then_some(Harm::Lose(replica));
        power_cut.into_iter().chain([Harm::LoseDisk(replica, loss)]).collect()
    }

    /// Only the leader is left with the last entries, and nothing says so on the other disks.
    fn amnesia_of_disks(&mut self, start: Duration, setup: &Setup) -> Vec<Fault> {
        let mut faults = self.amnesia(start, setup);
        for Fault { during, harm } in faults.clone() {
            if let &Harm::Kill(replica) = harm.unaimed() {
                let harms = self.loss_of_a_disk(replica, during.start).into_iter();
                let aimed = harms.map(|it| Harm::AtLeader(Box::new(it)));
                faults.extend(aimed.map(|harm| Fault { during: during.clone(), harm }));
            }
        }
        faults
    }
}

impl Setup {
    /// Nothing passes between any two machines.
    pub(crate) fn blip(&self) -> impl Iterator<Item = Harm> {
        self.machines().map(|machine| {
            let to = self.machines().filter(|&it| it != machine).collect();
            Harm::Partition { from: [machine].into(), to, both_ways: false }
        })
    }
}
