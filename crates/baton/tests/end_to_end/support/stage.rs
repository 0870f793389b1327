//! All of a fleet but its gateways, which a test then starts, stops and replaces.

use std::fs;
use std::process::Command;

use baton_lab::fleet::Fleet;
use serde_json::json;
use tempfile::NamedTempFile;

use super::{Chat, Etcd, Lone, Relay, Table, baton, own_loopback, start, wait_until};

/// Two workers, a table, and a list that gateways can join.
pub struct Stage {
    pub list: List,
    pub table: Table,
}

pub enum List {
    Etcd { etcd: Etcd, _workers: Fleet },
    File { file: NamedTempFile, workers: Box<[Lone; 2]> },
}

impl Stage {
    pub fn on_etcd() -> Self {
        let ([etcd], table) = (Etcd::cluster(), Table::start(""));
        let _workers = start(&format!("--gateways 0 --decode 1 {} {}", etcd.flags(), table.flag()));
        Self { list: List::Etcd { etcd, _workers }, table }
    }

    pub fn on_a_file() -> Self {
        Self::with(Table::start(""))
    }

    /// On a file, which lists the workers.
    pub fn with(table: Table) -> Self {
        Self::with_workers(table, "")
    }

    /// The same, with workers that sample.
    pub fn sampled(table: Table) -> Self {
        Self::with_workers(table, "--sampled")
    }

    fn with_workers(table: Table, flags: &str) -> Self {
        let start = |role| Lone::start(&format!("{role} --name {role} {flags}"));
        let workers = ["prefill", "decode"].map(start).into();
        let stage =
            Self { list: List::File { file: NamedTempFile::new().unwrap(), workers }, table };
        stage.list(&[]);
        stage
    }

    pub fn etcd(&self) -> &Etcd {
        let List::Etcd { etcd, .. } = &self.list else { panic!("the list is a file") };
        etcd
    }

    pub fn workers(&mut self) -> &mut [Lone; 2] {
        let List::File { workers, .. } = &mut self.list else { panic!("the list is etcd") };
        workers
    }

    pub fn list_flags(&self) -> String {
        match &self.list {
            List::Etcd { etcd, .. } => etcd.flags(),
            List::File { file, .. } => format!("--members {}", file.path().display()),
        }
    }

    /// A gateway. Its name may be followed by more flags.
    pub fn start(&self, name: &str) -> Lone {
        self.start_with(name, &self.table.flag())
    }

    pub fn start_with(&self, name: &str, ids: &str) -> Lone {
        let flags = format!("--name {name} --drain-timeout 1h {} {ids}", self.list_flags());
        // An address of its own, or another test could have its port once it is dead, and look paused.
        let listen = format!("{}:0", own_loopback());
        let addresses = [("BATON_LISTEN", &*listen), ("BATON_HTTP", "127.0.0.1:0")];
        Lone::run(baton(&format!("gateway {flags}")).envs(addresses))
    }

    /// A path to each replica, and the `--ids` that takes them.
    pub fn relays_to_table(&self) -> (Vec<Relay>, String) {
        let relays = Vec::from_iter(self.table.addresses.iter().map(|address| Relay::to(address)));
        let addresses = Vec::from_iter(relays.iter().map(|relay| relay.address.to_string()));
        (relays, format!("--ids {}", addresses.join(",")))
    }

    /// In etcd they list themselves.
    pub fn list(&self, gateways: &[(&str, &Lone)]) {
        let List::File { file, workers } = &self.list else { return };
        let nodes = workers.iter().map(|it| (it.role.name(), it)).chain(gateways.iter().copied());
        let entry = |(name, node): (&str, &Lone)| json!({"name": name, "role": node.role, "address": node.address("listen")});
        fs::write(file, json!(Vec::from_iter(nodes.map(entry))).to_string()).unwrap();
    }

    /// `a` and `b`, once they serve.
    pub fn pair(&self) -> [Lone; 2] {
        let [a, b] = ["a", "b"].map(|name| self.start(name));
        self.list(&[("a", &a), ("b", &b)]);
        wait_until_whole(&[&a, &b]);
        [a, b]
    }

    pub fn retire(&self, arguments: &str) -> Command {
        self.table.command(&format!("retire {arguments}"))
    }

    /// Waits until `baton status` says that the table does not hear that gateway.
    #[track_caller]
    pub fn wait_for_silence(&self, name: &str) {
        let replicas = Vec::from_iter(&self.table.replicas);
        let advice = format!("`baton retire {name}`");
        wait_until("a silent lease", || status_of(&replicas).1.contains(&advice));
    }
}

/// Whether `baton status` succeeds for those nodes, and what it says.
pub fn status_of(nodes: &[&Lone]) -> (bool, String) {
    let output = baton("status").args(nodes.iter().map(|it| &it.admin)).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[track_caller]
pub fn wait_until_whole(nodes: &[&Lone]) {
    wait_until("status to find no trouble", || status_of(nodes).0);
}

#[track_caller]
pub fn wait_for_trouble(nodes: &[&Lone], words: &str) {
    wait_until(words, || matches!(status_of(nodes), (false, said) if said.contains(words)));
}

/// As a client would see it: it confirms cancels, and serves IDs.
#[track_caller]
pub fn assert_normal(gateway: &Lone) {
    wait_until_whole(&[gateway]);
    wait_until("a cancel to be confirmed", || gateway.api().cancel(&Chat::new(1, 1)) == 200);
    for chat in [(); 8].map(|()| Chat::new(1, 1)) {
        wait_until("a client's ID to be served", || gateway.api().ask(&chat).ending == "length");
    }
}
