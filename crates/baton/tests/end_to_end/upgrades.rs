//! A rolling upgrade under load, to a build with new fields and new messages, and the rollback.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::RwLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::{env, thread};

use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::support::stage::wait_until_whole;
use crate::support::{
    BATON, Chat, ENDLESS, Etcd, Gateway, Lone, SECRET, output, own_loopback, wait_until,
};

const ROLES: [&str; 10] =
    ["ids", "ids", "ids", "prefill", "prefill", "decode", "decode", "decode", "gateway", "gateway"];

pub const CLIENTS: usize = 12;

/// Nodes that each have an address of their own, and are restarted there.
pub struct Fleet {
    pub etcd: Etcd,
    hosts: [Ipv4Addr; ROLES.len()],
    pub nodes: Vec<Lone>,
    /// None for a release whose replicas have no disk.
    disks: Option<TempDir>,
}

/// What the clients share with the operator.
#[derive(Default)]
pub struct Traffic {
    /// The gateways that a balancer would use.
    pub gateways: RwLock<Vec<Gateway>>,
    pub answers: AtomicUsize,
    pub is_over: AtomicBool,
}

impl Fleet {
    pub fn start(program: &str, disks: Option<TempDir>) -> Self {
        let ([etcd], hosts) = (Etcd::cluster(), ROLES.map(|_| own_loopback()));
        let mut fleet = Self { etcd, hosts, nodes: Vec::new(), disks };
        fleet.nodes = (0..ROLES.len()).map(|index| fleet.start_node(program, index)).collect();
        fleet
    }

    /// Runs `baton ids` with those words.
    pub fn order(&self, program: &str, words: &str) {
        output(&mut command(program, &format!("ids {words} --ids {}", self.ids())));
    }

    pub fn ids(&self) -> String {
        Vec::from_iter(self.hosts[..3].iter().map(|host| format!("{host}:7000"))).join(",")
    }

    fn start_node(&self, program: &str, index: usize) -> Lone {
        let (role, host, ids) = (ROLES[index], self.hosts[index], self.ids());
        let own_flags = match role {
            "ids" => {
                let disk = |it: &TempDir| {
                    format!("--data-dir {0}/{index} --run-dir {0}", it.path().display())
                };
                format!(
                    "--ids {ids} --ordinal {index} {}",
                    self.disks.as_ref().map(disk).unwrap_or_default()
                )
            }
            "gateway" => format!("--ids {ids} --drain-delay 1s"),
            _ => String::new(),
        };
        let etcd = self.etcd.flags();
        let flags = format!("{role} --name {role}-{index} --listen {host}:7000 {etcd} {own_flags}");
        Lone::run(&mut command(program, &flags))
    }

    pub fn wait_until_whole(&self) {
        wait_until_whole(&Vec::from_iter(&self.nodes));
    }

    pub fn gateways_but(&self, absent: Option<usize>) -> Vec<Gateway> {
        let is_used = |index: &usize| ROLES[*index] == "gateway" && Some(*index) != absent;
        (0..ROLES.len()).filter(is_used).map(|index| self.nodes[index].api()).collect()
    }

    /// Restarts those nodes in turn. Returns how many messages were skipped by the ones that stopped.
    fn roll(&mut self, program: &str, order: [usize; ROLES.len()], traffic: &Traffic) -> f64 {
        let mut skipped = 0.0;
        for index in order {
            skipped += self.nodes[index].metrics().unwrap().get("baton_unknown_messages_total");
            *traffic.gateways.write().unwrap() = self.gateways_but(Some(index));
            self.nodes[index].drain();
            self.nodes[index].wait_for_exit();
            self.nodes[index] = self.start_node(program, index);
            self.wait_until_whole();
            *traffic.gateways.write().unwrap() = self.gateways_but(None);
            traffic.wait_for_answers();
        }
        skipped
    }
}

pub fn command(program: &str, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).env("BATON_SECRET", SECRET);
    command
}

impl Traffic {
    pub fn gateway(&self) -> Gateway {
        *self.gateways.read().unwrap().choose(&mut rand::rng()).unwrap()
    }

    pub fn wait_for_answers(&self) {
        let wanted = self.answers.load(Relaxed) + CLIENTS;
        wait_until("more answers", || self.answers.load(Relaxed) >= wanted);
    }

    fn ask(&self) {
        while !self.is_over.load(Relaxed) {
            self.gateway().assert_answers(&Chat::new(rand::random_range(1..40), 30));
            self.answers.fetch_add(1, Relaxed);
        }
    }

    /// Each stream is cancelled, and then asked for again, wherever the balancer sends those.
    fn cancel(&self) {
        while !self.is_over.load(Relaxed) {
            let chat = Chat::new(2, ENDLESS);
            let stream = self.gateway().open(&chat);
            assert_eq!(self.gateway().cancel(&chat), 200);
            chat.assert_cut_short(&stream.answer(), "cancelled");
            assert_eq!(self.gateway().ask(&chat).ending, "cancelled");
        }
    }
}

/// Stops the clients, also if the operator panics.
pub struct Ending<'a>(pub &'a Traffic);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

#[test]
#[ignore = "it needs the build that `cargo xtask test-upgrade` makes"]
fn no_request_fails_while_a_fleet_is_upgraded_and_rolled_back() {
    let next = env::var("NEXT_RELEASE").unwrap();
    let (mut fleet, traffic) = (Fleet::start(BATON, TempDir::new().ok()), Traffic::default());
    fleet.order(BATON, "init");
    fleet.order(BATON, "confirm --none-lost");
    fleet.wait_until_whole();
    *traffic.gateways.write().unwrap() = fleet.gateways_but(None);
    thread::scope(|scope| {
        let _ending = Ending(&traffic);
        (0..CLIENTS).for_each(|_| _ = scope.spawn(|| traffic.ask()));
        scope.spawn(|| traffic.cancel());
        // Roles are interleaved, so that each kind of link joins old to new, and new to old.
        let order = [8, 0, 5, 3, 1, 6, 9, 4, 7, 2];
        let skipped = fleet.roll(&next, order, &traffic);
        assert!(skipped > 0.0, "the old nodes were sent no new message");
        fleet.roll(BATON, order, &traffic);
    });
}
