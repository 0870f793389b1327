//! Upgrades under load: a rolling one, to a build with new fields and new messages, and its rollback;
//! and the one from the last release, which takes a second fleet.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};
use std::{env, thread};

use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::support::stage::wait_until_whole;
use crate::support::{
    BATON, Chat, ENDLESS, Etcd, Gateway, Lone, SECRET, complaint, output, own_loopback, wait_until,
};

const ROLES: [&str; 10] =
    ["ids", "ids", "ids", "prefill", "prefill", "decode", "decode", "decode", "gateway", "gateway"];

const CLIENTS: usize = 12;

/// Nodes that each have an address of their own, and are restarted there.
struct Fleet {
    etcd: Etcd,
    hosts: [Ipv4Addr; ROLES.len()],
    nodes: Vec<Lone>,
    /// None for a release whose replicas have no disk.
    disks: Option<TempDir>,
}

/// What the clients share with the operator.
#[derive(Default)]
struct Traffic {
    /// The gateways that a balancer would use.
    gateways: RwLock<Vec<Gateway>>,
    /// The balancer sends no request on that brings an ID.
    holds_ids: AtomicBool,
    answers: AtomicUsize,
    /// The IDs whose cancels have had a 200, and when.
    cancelled: Mutex<Vec<(Chat, Instant)>>,
    is_over: AtomicBool,
}

impl Fleet {
    fn start(program: &str, disks: Option<TempDir>) -> Self {
        let ([etcd], hosts) = (Etcd::cluster(), ROLES.map(|_| own_loopback()));
        let mut fleet = Self { etcd, hosts, nodes: Vec::new(), disks };
        fleet.nodes = (0..ROLES.len()).map(|index| fleet.start_node(program, index)).collect();
        fleet
    }

    /// Runs `baton ids` with those words.
    fn order(&self, program: &str, words: &str) {
        output(&mut command(program, &format!("ids {words} --ids {}", self.ids())));
    }

    fn ids(&self) -> String {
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

    fn wait_until_whole(&self) {
        wait_until_whole(&Vec::from_iter(&self.nodes));
    }

    fn gateways_but(&self, absent: Option<usize>) -> Vec<Gateway> {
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

fn command(program: &str, arguments: &str) -> Command {
    let mut command = Command::new(program);
    command.args(arguments.split_whitespace()).env("BATON_SECRET", SECRET);
    command
}

impl Traffic {
    fn gateway(&self) -> Gateway {
        *self.gateways.read().unwrap().choose(&mut rand::rng()).unwrap()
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

/// Clients of a fleet that is being replaced.
impl Traffic {
    fn ask_without_ids(&self) {
        while !self.is_over.load(Relaxed) {
            let chat = Chat::new(rand::random_range(1..40), 30).without("x-request-id");
            self.gateway().assert_answers(&chat);
            self.answers.fetch_add(1, Relaxed);
        }
    }

    /// None while the balancer holds requests that bring an ID.
    fn gateway_for_ids(&self) -> Option<Gateway> {
        let gateway = self.gateway();
        let is_held = self.holds_ids.load(Relaxed);
        thread::sleep(Duration::from_millis(if is_held { 50 } else { 0 }));
        (!is_held).then_some(gateway)
    }

    /// A cancel may get 503. After a 200 its stream has ended, and its ID is refused for a minute.
    fn cancel_and_retry(&self) {
        while !self.is_over.load(Relaxed) {
            let (Some(gateway), chat) = (self.gateway_for_ids(), Chat::new(2, ENDLESS)) else {
                continue;
            };
            let stream = gateway.open(&chat);
            if self.gateway().cancel(&chat) == 200 {
                chat.assert_cut_short(&stream.answer(), "cancelled");
                self.cancelled.lock().unwrap().push((chat, Instant::now()));
            }
            let is_recent = |(_, at): &(Chat, Instant)| at.elapsed() < Duration::from_secs(59);
            let oldest = self.cancelled.lock().unwrap().iter().find(|it| is_recent(it)).cloned();
            if let Some((gateway, (chat, _))) = self.gateway_for_ids().zip(oldest) {
                assert_eq!(gateway.send(&chat).reply().status, 499, "a cancelled ID was served");
            }
        }
    }

    fn wait_for_answers(&self) {
        let wanted = self.answers.load(Relaxed) + CLIENTS;
        wait_until("more answers", || self.answers.load(Relaxed) >= wanted);
    }

    fn wait_for_cancels(&self) {
        let count = || self.cancelled.lock().unwrap().len();
        let wanted = count() + CLIENTS;
        wait_until("more confirmed cancels", || count() >= wanted);
    }
}

/// Stops the clients, also if the operator panics.
struct Ending<'a>(&'a Traffic);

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

/// The steps are those of `CHANGELOG.md`.
#[test]
#[ignore = "it needs the build that `cargo xtask test-second-fleet` makes"]
fn a_second_fleet_takes_over_from_the_last_release_with_no_wrong_answer_or_false_cancel() {
    let last = env::var("LAST_RELEASE").unwrap();
    let (mut old, traffic) = (Fleet::start(&last, None), Traffic::default());
    old.order(&last, "confirm --none-lost");
    old.wait_until_whole();
    *traffic.gateways.write().unwrap() = old.gateways_but(None);
    let new = Fleet::start(BATON, TempDir::new().ok());
    thread::scope(|scope| {
        let _ending = Ending(&traffic);
        (0..CLIENTS).for_each(|_| _ = scope.spawn(|| traffic.ask_without_ids()));
        scope.spawn(|| traffic.cancel_and_retry());
        traffic.wait_for_cancels();
        new.order(BATON, "init");
        new.nodes[8..].iter().for_each(|gateway| _ = gateway.ready_api());

        let lasting = Chat::new(2, 200);
        let stream = traffic.gateway().open(&lasting);
        traffic.holds_ids.store(true, Relaxed);
        *traffic.gateways.write().unwrap() = new.gateways_but(None);
        old.nodes[8..].iter().for_each(Lone::drain);
        assert_eq!(traffic.gateway().cancel(&lasting), 503);
        lasting.assert_answered(&stream.answer());
        old.nodes[8..].iter_mut().for_each(Lone::wait_for_exit);
        old.nodes.clear();
        traffic.wait_for_answers();

        thread::sleep(Duration::from_secs(61));
        new.order(BATON, "confirm --none-lost");
        new.wait_until_whole();
        traffic.holds_ids.store(false, Relaxed);
        traffic.wait_for_cancels();
        traffic.wait_for_answers();
    });
}

#[test]
#[ignore = "it needs the build that `cargo xtask test-second-fleet` makes"]
fn a_second_fleet_refuses_nodes_of_the_last_release_and_both_say_why() {
    let last = env::var("LAST_RELEASE").unwrap();
    let new = Fleet::start(BATON, TempDir::new().ok());
    new.order(BATON, "init");
    let (ids, etcd, advice) = (new.ids(), new.etcd.flags(), "see CHANGELOG.md for that upgrade");
    let start = |role| {
        let flags = format!("{role} --name old --listen {}:7000 {etcd}", own_loopback());
        Lone::run(command(&last, &flags).env("BATON_IDS", &ids))
    };
    let [gateway, decode] = ["gateway", "decode"].map(start);
    gateway.wait_for_log(advice);
    new.nodes[8].wait_for_log("the peer speaks wire version 11");
    [gateway, decode].iter().for_each(|old| assert_eq!(old.status().unwrap()["ready"], false));
    let said = complaint(&mut command(&last, &format!("ids confirm --ids {ids}")));
    assert!(said.contains(advice), "{said}");
}
