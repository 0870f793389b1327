//! What befalls the replicas' disks, which outlive their processes.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_ids::replica::MemoryDisk;

use super::World;
use super::processes::{Place, Running};
use crate::faults::{DiskLoss, Fault, Harm, Operation};
use crate::ids::ProcessId;
use crate::shells::Shell;

const LARGE_DISK_BYTES: u64 = 1 << 40;

#[derive(Default)]
pub(super) struct Disks {
    /// Of the replicas that are not running. The others' are in their shells.
    pub(super) idle: BTreeMap<ProcessId, MemoryDisk>,
    /// By when they were made.
    copies: BTreeMap<(Duration, ProcessId), MemoryDisk>,
    /// The replicas that have lost a disk, and have not caught up since.
    pub(super) lost: Vec<ProcessId>,
}

impl World {
    pub(crate) fn disk(&mut self, replica: ProcessId) -> &mut MemoryDisk {
        match &mut self.processes[replica.0].running {
            Some(Running { shell: Shell::Replica(shell), .. }) => &mut shell.disk,
            _ => self.disks.idle.get_mut(&replica).expect("every replica has a disk"),
        }
    }

    pub(super) fn copy_disks(&mut self) {
        for replica in self.setup.replicas() {
            let copy = self.disk(replica).clone();
            self.disks.copies.insert((self.now(), replica), copy);
        }
    }

    /// Whether the replica's shard would then have lost no more than a minority of its disks.
    pub(super) fn can_spare_disk(&self, replica: ProcessId) -> bool {
        let shard = self.setup.shard_of(replica).expect("only a replica has a disk");
        let is_lost = |it: &ProcessId| {
            *it == replica
                || self.disks.lost.contains(it)
                || self.processes[it.0].place != Place::Held
        };
        self.setup.replicas_of(shard).filter(is_lost).count() <= self.setup.table.replicas / 2
    }

    /// Its replica must not be running.
    pub(super) fn lose_disk(&mut self, replica: ProcessId, loss: DiskLoss) {
        let Disks { idle, copies, lost } = &mut self.disks;
        let disk = idle.get_mut(&replica).expect("its replica has been killed");
        match loss {
            DiskLoss::Empty => disk.wipe(),
            DiskLoss::Damaged => disk.damage(),
            DiskLoss::Old { copied_at } => disk.roll_back(&copies[&(copied_at, replica)]),
        }
        lost.push(replica);
        self.past_hits.disks_lost += 1;
    }

    /// Slows, hangs or fills the disk from now, and has that undone at the end.
    pub(super) fn afflict_disk(&mut self, replica: ProcessId, until: Duration) {
        self.adjust_disk(replica);
        self.network.agenda.at(until, Operation::AdjustDisk(replica));
    }

    pub(super) fn adjust_disk(&mut self, replica: ProcessId) {
        let (now, table) = (self.now(), self.setup.table);
        let (mut sync_time, mut hangs_until) = (table.sync_time, Duration::ZERO);
        let mut capacity_bytes = table.disk_bytes.unwrap_or(LARGE_DISK_BYTES);
        for Fault { during, harm } in self.history.faults.iter().filter(|it| now < it.during.end) {
            match *harm {
                Harm::SlowDisk(it, time) if it == replica => sync_time = sync_time.max(time),
                Harm::HangDisk(it) if it == replica => hangs_until = hangs_until.max(during.end),
                Harm::FillDisk(it) if it == replica => capacity_bytes = 0,
                _ => {}
            }
        }
        // A disk goes by the clock of its replica, which counts from each start.
        let running = self.processes[replica.0].running.as_ref();
        let hangs_until = running.map_or(Duration::ZERO, |it| it.clock.read(hangs_until.max(now)));
        let disk = self.disk(replica);
        (disk.sync_time, disk.hangs_until, disk.capacity_bytes) =
            (sync_time, hangs_until, capacity_bytes);
    }
}
