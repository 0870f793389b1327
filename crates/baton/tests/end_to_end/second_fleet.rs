//! The upgrade from the last release, whose ID table has no disk. It takes a second fleet.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{env, thread};

use tempfile::TempDir;

use crate::support::{BATON, Chat, ENDLESS, Gateway, Lone, complaint, own_loopback, wait_until};
use crate::upgrades::{CLIENTS, Ending, Fleet, Traffic, command};

/// Clients behind a balancer that the operator turns from one fleet to the other.
#[derive(Default)]
struct Clients {
    traffic: Traffic,
    /// The balancer refuses requests that bring an ID.
    holds_ids: AtomicBool,
    /// The IDs whose cancels have had a 200, and when.
    cancelled: Mutex<Vec<(Chat, Instant)>>,
}

impl Clients {
    fn ask_without_ids(&self) {
        while !self.traffic.is_over.load(Relaxed) {
            let chat = Chat::new(rand::random_range(1..40), 30).without("x-request-id");
            self.traffic.gateway().assert_answers(&chat);
            self.traffic.answers.fetch_add(1, Relaxed);
        }
    }

    /// None while the balancer holds requests that bring an ID.
    fn gateway_for_ids(&self) -> Option<Gateway> {
        let gateway = self.traffic.gateway();
        let is_held = self.holds_ids.load(Relaxed);
        thread::sleep(Duration::from_millis(if is_held { 50 } else { 0 }));
        (!is_held).then_some(gateway)
    }

    /// A cancel may get 503. After a 200 its stream has ended, and its ID is refused for a minute.
    fn cancel_and_retry(&self) {
        while !self.traffic.is_over.load(Relaxed) {
            let (Some(gateway), chat) = (self.gateway_for_ids(), Chat::new(2, ENDLESS)) else {
                continue;
            };
            let stream = gateway.open(&chat);
            if self.traffic.gateway().cancel(&chat) == 200 {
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

    fn wait_for_cancels(&self) {
        let count = || self.cancelled.lock().unwrap().len();
        let wanted = count() + CLIENTS;
        wait_until("more confirmed cancels", || count() >= wanted);
    }
}

/// The steps are those of `CHANGELOG.md`.
#[test]
#[ignore = "it needs the build that `cargo xtask test-second-fleet` makes"]
fn it_takes_over_from_the_last_release_with_no_wrong_answer_or_false_cancel() {
    let last = env::var("LAST_RELEASE").unwrap();
    let (mut old, clients) = (Fleet::start(&last, None), Clients::default());
    let traffic = &clients.traffic;
    old.order(&last, "confirm --none-lost");
    old.wait_until_whole();
    *traffic.gateways.write().unwrap() = old.gateways_but(None);
    let new = Fleet::start(BATON, TempDir::new().ok());
    thread::scope(|scope| {
        let _ending = Ending(traffic);
        (0..CLIENTS).for_each(|_| _ = scope.spawn(|| clients.ask_without_ids()));
        scope.spawn(|| clients.cancel_and_retry());
        clients.wait_for_cancels();
        new.order(BATON, "init");
        new.nodes[8..].iter().for_each(|gateway| _ = gateway.ready_api());

        let lasting = Chat::new(2, 200);
        let stream = traffic.gateway().open(&lasting);
        clients.holds_ids.store(true, Relaxed);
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
        clients.holds_ids.store(false, Relaxed);
        clients.wait_for_cancels();
        traffic.wait_for_answers();
    });
}

#[test]
#[ignore = "it needs the build that `cargo xtask test-second-fleet` makes"]
fn it_refuses_nodes_of_the_last_release_and_both_say_why() {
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
