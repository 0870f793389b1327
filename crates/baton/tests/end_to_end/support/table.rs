//! An ID table whose replicas are each started by themselves.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use baton_admin::status::{Contact, FleetStatus, TableStatus};
use tempfile::TempDir;

use super::{IN_MEMORY, Lone, baton, output, own_loopback, wait_for, wait_until};

pub struct Table {
    pub replicas: Vec<Lone>,
    /// Their own, so that nobody takes a port while its replica is down.
    pub addresses: Vec<String>,
    flags: String,
    disks: TempDir,
    /// What their machines have in memory.
    memory: TempDir,
}

thread_local! {
    static OF_THIS_TEST: Table = Table::start("");
}

impl Table {
    /// Three replicas, which have been told that no gateway is missing. Each gets `flags`.
    pub fn start(flags: &str) -> Self {
        Self::of(3, flags)
    }

    pub fn of(replicas: usize, flags: &str) -> Self {
        let table = Self::unfounded(replicas, flags);
        table.found();
        output(&mut table.command("ids confirm --none-lost"));
        table
    }

    pub fn unconfirmed(flags: &str) -> Self {
        let table = Self::unfounded(3, flags);
        table.found();
        table
    }

    /// Their disks are empty.
    pub fn unfounded(replicas: usize, flags: &str) -> Self {
        let mut table = Self {
            replicas: Vec::new(),
            addresses: Vec::from_iter((0..replicas).map(|_| format!("{}:7400", own_loopback()))),
            flags: flags.into(),
            disks: TempDir::new_in(IN_MEMORY).unwrap(),
            memory: TempDir::new_in(IN_MEMORY).unwrap(),
        };
        table.start_replicas();
        table
    }

    fn found(&self) {
        output(&mut self.command("ids init"));
        self.wait_until_all_vote();
    }

    #[track_caller]
    pub fn wait_until_all_vote(&self) {
        let is_ready = |replica: &Lone| replica.status().is_ok_and(|it| it["ready"] == true);
        wait_until("every replica to vote", || self.replicas.iter().all(is_ready));
    }

    /// Kills any that run, and starts them all on the disks that they had.
    pub fn start_replicas(&mut self) {
        self.replicas.clear();
        self.replicas = Vec::from_iter((0..self.addresses.len()).map(|it| self.replica(it)));
    }

    pub fn replica(&self, ordinal: usize) -> Lone {
        self.replica_with(ordinal, &format!("{} --listen {}", self.flag(), self.addresses[ordinal]))
    }

    /// With that ordinal and its disk, but with `place` for its `--ids` and `--listen`.
    pub fn replica_with(&self, ordinal: usize, place: &str) -> Lone {
        Lone::start(&self.replica_arguments(ordinal, place))
    }

    pub fn replica_arguments(&self, ordinal: usize, place: &str) -> String {
        format!(
            "ids --name ids-{ordinal} --ordinal {ordinal} {place} --data-dir {} --run-dir {} {}",
            self.disk(ordinal).display(),
            self.memory.path().display(),
            self.flags
        )
    }

    /// Kills those replicas at one moment, and starts them again once `meanwhile` has run.
    pub fn restart(&mut self, ordinals: &[usize], meanwhile: impl FnOnce(&Self)) {
        self.kill(ordinals);
        meanwhile(self);
        ordinals.iter().for_each(|&ordinal| self.replicas[ordinal] = self.replica(ordinal));
    }

    pub fn kill(&mut self, ordinals: &[usize]) {
        ordinals.iter().for_each(|&ordinal| self.replicas[ordinal].freeze());
        ordinals.iter().for_each(|&ordinal| self.replicas[ordinal].kill());
    }

    /// A replica's `--data-dir`.
    pub fn disk(&self, ordinal: usize) -> PathBuf {
        self.disks.path().join(ordinal.to_string())
    }

    pub fn empty_disk(&self, ordinal: usize) {
        fs::remove_dir_all(self.disk(ordinal)).unwrap();
    }

    /// Keeps a copy of the disk of a replica that runs, as a snapshot of its volume would.
    pub fn back_up(&self, ordinal: usize) {
        self.replicas[ordinal].freeze();
        let disk = self.disk(ordinal);
        output(Command::new("cp").arg("-a").arg(&disk).arg(disk.with_extension("old")));
        self.replicas[ordinal].thaw();
    }

    pub fn roll_back(&self, ordinal: usize) {
        self.empty_disk(ordinal);
        fs::rename(self.disk(ordinal).with_extension("old"), self.disk(ordinal)).unwrap();
    }

    /// Forgets what all their machines had in memory, as a power cut does. They must have been killed.
    pub fn cut_power(&self) {
        fs::remove_dir_all(&self.memory).unwrap();
        fs::create_dir(&self.memory).unwrap();
    }

    /// The addresses of the table that a test's gateways use unless they are given another. It is
    /// started when it is first needed.
    pub fn of_this_test() -> String {
        OF_THIS_TEST.with(|table| table.addresses.join(","))
    }

    pub fn flag(&self) -> String {
        format!("--ids {}", self.addresses.join(","))
    }

    /// `baton` with these arguments, and this table.
    pub fn command(&self, arguments: &str) -> Command {
        baton(&format!("{arguments} {}", self.flag()))
    }

    /// Waits for a leader's view.
    pub fn status(&self) -> TableStatus {
        let contact =
            |it: &Lone| Contact { name: None, role: None, zone: None, admin: it.admin.clone() };
        let contacts = Vec::from_iter(self.replicas.iter().map(contact));
        wait_for("a leader", || FleetStatus::take(&contacts).tables.pop().filter(|it| it.is_leader))
    }

    /// How long the gateway of that name has not renewed its lease, if it has one.
    pub fn silence_ms(&self, name: &str) -> Option<u64> {
        let leases = self.status().leases.into_iter();
        leases.filter(|lease| lease.name == name).map(|lease| lease.silent_ms).max()
    }
}
