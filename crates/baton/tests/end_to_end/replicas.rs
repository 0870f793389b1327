//! The ID table's replicas, each started by itself: killed, frozen, stopped and moved, under load.
//!
//! How long each fault lasts is for `tools/check` and the `replicas` example to judge.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use baton_lab::fleet::{Signal, signal};

use crate::support::stage::{Stage, wait_for_trouble, wait_until_whole};
use crate::support::{
    Chat, ENDLESS, Gateway, Lone, Relay, Table, baton, complaint, output, own_loopback, wait_for,
    wait_until,
};

const CLIENTS: usize = 4;

/// Clients that ask, and cancel at the other gateway. They allow refusals, and nothing that is wrong.
#[derive(Default)]
struct Load {
    is_over: AtomicBool,
    /// The requests whose cancels got 200.
    cancelled: Mutex<Vec<Chat>>,
}

impl Load {
    fn run_client(&self, holder: Gateway, other: Gateway) {
        while !self.is_over.load(Ordering::Relaxed) {
            let short = Chat::new(1, 2);
            match holder.ask(&short) {
                answer if answer.ending == "unavailable" => assert_eq!(answer.text, ""),
                answer => short.assert_answered(&answer),
            }
            let endless = Chat::new(1, ENDLESS);
            let stream = holder.send(&endless).reply();
            if stream.status != 200 {
                assert_eq!(stream.answer().ending, "unavailable");
            } else if other.cancel(&endless) == 200 {
                endless.assert_cut_short(&stream.answer(), "cancelled");
                self.cancelled.lock().unwrap().push(endless);
            }
        }
    }

    /// Waits for some cancels to be confirmed, which takes commits. Then the latest before must hold.
    #[track_caller]
    fn assert_goes_on(&self, gateway: Gateway) {
        let earlier = std::mem::take(&mut *self.cancelled.lock().unwrap());
        wait_until("confirmed cancels", || self.cancelled.lock().unwrap().len() > 2 * CLIENTS);
        for chat in earlier.iter().rev().take(2 * CLIENTS) {
            let retry = || Some(gateway.send(chat).reply().status).filter(|&status| status != 503);
            assert_eq!(wait_for("an answer to a retry", retry), 499);
        }
    }
}

/// Ends the load even if the test fails.
struct Ending<'a>(&'a Load);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Ordering::Relaxed);
    }
}

/// Runs `faults`, which gets the table, and a check that the fleet goes on and has forgotten nothing.
/// One stream outlasts them all.
fn under_load(faults: impl FnOnce(&mut Table, &dyn Fn())) {
    let mut stage = Stage::on_a_file();
    let gateways = stage.pair();
    let ([a, b], load) = (gateways.each_ref().map(Lone::api), Load::default());
    let lasting = Chat::new(1, ENDLESS);
    let stream = a.open(&lasting);
    thread::scope(|scope| {
        let _ending = Ending(&load);
        for (holder, other) in [(a, b), (b, a)].repeat(CLIENTS / 2) {
            let load = &load;
            scope.spawn(move || load.run_client(holder, other));
        }
        load.assert_goes_on(a);
        faults(&mut stage.table, &|| load.assert_goes_on(b));
    });
    wait_until("a confirmed cancel", || b.cancel(&lasting) == 200);
    lasting.assert_cut_short(&stream.answer(), "cancelled");
}

/// Waits until all vote in one table. Returns its ID, and its leader's ordinal.
#[track_caller]
fn whole(table: &Table) -> (String, usize) {
    wait_for("every replica to vote", || {
        let statuses = Vec::from_iter(table.replicas.iter().map(|it| it.status().unwrap()));
        let first = &statuses[0]["table"];
        let agrees =
            |it: &serde_json::Value| it["ready"] == true && it["table"]["id"] == first["id"];
        let leader = first["leader"].as_u64().filter(|_| statuses.iter().all(agrees))?;
        Some((first["id"].as_str()?.to_owned(), leader as usize))
    })
}

fn kill(replica: &mut Lone) {
    signal(replica.pid, Signal::KILL).unwrap();
    wait_until("it to die", || !replica.is_running());
}

/// Confirms a new table, once both gateways have restored what they know to it.
fn confirm(table: &Table) {
    let has_restored = |lease: &&serde_json::Value| lease["has_restored"] == true;
    wait_until("both gateways to restore", || {
        let status = table.replicas[0].status().unwrap();
        status["table"]["leases"].as_array().unwrap().iter().filter(has_restored).count() == 2
    });
    output(&mut table.command("ids confirm --none-lost"));
}

#[test]
fn a_gateway_whose_list_has_another_order_outlives_a_minoritys_loss() {
    let (mut stage, chat) = (Stage::on_a_file(), Chat::new(1, 1));
    let [first, second, third] = &stage.table.addresses;
    let gateway = stage.start_with("a", &format!("--ids {third},{second},{first}"));
    wait_until("a confirmed cancel", || gateway.api().cancel(&chat) == 200);
    drop(stage.table.replicas.remove(1));
    let other = Chat::new(1, 1);
    wait_until("another", || gateway.api().cancel(&other) == 200);
}

#[test]
fn the_fleet_goes_on_without_a_killed_leader_whose_successor_then_votes() {
    under_load(|table, assert_goes_on| {
        let (id, _) = whole(table);
        for _ in 0..3 {
            let (_, leader) = whole(table);
            kill(&mut table.replicas[leader]);
            assert_goes_on();
            table.replicas[leader] = table.replica(leader);
        }
        assert_eq!(whole(table).0, id);
    });
}

#[test]
fn the_fleet_goes_on_without_a_frozen_leader_which_then_follows() {
    under_load(|table, assert_goes_on| {
        let (id, _) = whole(table);
        for _ in 0..3 {
            let leader = &table.replicas[whole(table).1];
            signal(leader.pid, Signal::STOP).unwrap();
            assert_goes_on();
            signal(leader.pid, Signal::CONT).unwrap();
            assert_goes_on();
        }
        assert_eq!(whole(table).0, id);
    });
}

#[test]
fn a_new_table_follows_the_loss_of_every_replica_and_no_cancel_is_forgotten() {
    under_load(|table, assert_goes_on| {
        let (old, _) = whole(table);
        table.start_replicas();
        assert_ne!(whole(table).0, old);
        confirm(table);
        assert_goes_on();
    });
}

#[test]
fn the_survivor_of_a_lost_majority_joins_the_new_table_with_nobody_to_restart_it() {
    under_load(|table, assert_goes_on| {
        let (old, survivor) = whole(table);
        let lost = [1, 2].map(|it| (survivor + it) % 3);
        lost.iter().for_each(|&ordinal| kill(&mut table.replicas[ordinal]));
        lost.iter().for_each(|&ordinal| table.replicas[ordinal] = table.replica(ordinal));
        assert_ne!(whole(table).0, old);
        assert!(
            table.replicas[survivor].metrics().unwrap().get("baton_tables_given_up_total") > 0.0
        );
        confirm(table);
        assert_goes_on();
    });
}

#[test]
fn a_leader_that_is_stopped_hands_over_before_it_exits() {
    let mut table = Table::start("--election-timeout 1s");
    let leader = whole(&table).1;
    let leader = &mut table.replicas[leader];
    leader.drain();
    leader.wait_for_exit();
    let log = leader.log();
    assert!(log.split_once("draining").unwrap().1.contains("leader=Other"), "{log}");
}

/// As a pod does when its machine is lost: its name leads elsewhere, and the old links only fall silent.
#[test]
fn a_replica_may_come_back_at_another_ip() {
    let addresses = [(); 4].map(|()| format!("{}:7400", own_loopback()));
    let names = [0, 1, 2].map(|ordinal| Relay::to(&addresses[ordinal]));
    let ids = names.each_ref().map(|name| name.address.to_string()).join(",");
    let start = |ordinal, listen: &str| {
        Lone::start(&format!("ids --ordinal {ordinal} --ids {ids} --listen {listen}"))
    };
    let replicas = [0, 1, 2].map(|ordinal| start(ordinal, &addresses[ordinal]));
    output(&mut baton(&format!("ids confirm --none-lost --ids {ids}")));
    wait_until_whole(&replicas.each_ref());
    let table = |replica: &Lone| replica.status().unwrap()["table"]["id"].clone();
    let id = table(&replicas[0]);

    signal(replicas[0].pid, Signal::STOP).unwrap();
    names[0].turn_to(&addresses[3]);
    let moved = start(0, &addresses[3]);
    wait_until_whole(&[&moved, &replicas[1], &replicas[2]]);
    assert_eq!(table(&moved), id);
}

#[test]
fn a_replica_with_anothers_ordinal_is_refused_and_founds_no_second_table() {
    let mut table = Table::start("");
    kill(&mut table.replicas[2]);
    let (ids, listen) = (table.flag(), &table.addresses[2]);
    let stray = Lone::start(&format!("ids --ordinal 1 {ids} --listen {listen}"));
    table.replicas[0].wait_for_log("each replica its own --ordinal");
    stray.assert_unready("it has no table");
}

/// A table of three replicas, and two more addresses.
struct Move {
    addresses: [String; 5],
    replicas: Vec<Lone>,
}

impl Move {
    fn begin() -> Self {
        let addresses = [(); 5].map(|()| format!("{}:7400", own_loopback()));
        let mut it = Self { addresses, replicas: Vec::new() };
        it.replicas = (0..3).map(|ordinal| it.start(&[0, 1, 2], ordinal)).collect();
        it.wait_until_ready();
        it
    }

    fn start(&self, list: &[usize], ordinal: usize) -> Lone {
        let ids = Vec::from_iter(list.iter().map(|&it| &*self.addresses[it])).join(",");
        Lone::start(&format!(
            "ids --ordinal {ordinal} --ids {ids} --listen {}",
            self.addresses[list[ordinal]]
        ))
    }

    fn restart(&mut self, list: &[usize], ordinal: usize) {
        kill(&mut self.replicas[ordinal]);
        self.replicas[ordinal] = self.start(list, ordinal);
    }

    #[track_caller]
    fn wait_until_ready(&self) {
        wait_until("every replica to vote", || self.replicas.iter().all(is_ready));
    }
}

fn is_ready(replica: &Lone) -> bool {
    replica.status().unwrap()["ready"] == true
}

#[track_caller]
fn assert_no_table_is_founded(replicas: &[&Lone]) {
    thread::sleep(Duration::from_secs(1));
    replicas.iter().for_each(|it| assert!(it.status().unwrap()["table"].is_null()));
}

const FIVE: &[usize] = &[0, 1, 2, 3, 4];

#[test]
fn replicas_with_a_longer_list_found_no_table_until_the_last_has_it() {
    let mut fleet = Move::begin();
    let added = [3, 4].map(|ordinal| fleet.start(FIVE, ordinal));
    fleet.restart(FIVE, 0);
    assert_no_table_is_founded(&[&fleet.replicas[0], &added[0], &added[1]]);
    fleet.replicas[0].assert_unready("a list of another length");
    (1..3).for_each(|ordinal| fleet.restart(FIVE, ordinal));
    fleet.replicas.extend(added);
    fleet.wait_until_ready();
}

#[test]
fn a_table_that_was_founded_while_another_lists_was_silent_stops_once_that_answers() {
    let mut fleet = Move::begin();
    fleet.replicas[1..].iter().for_each(|it| signal(it.pid, Signal::STOP).unwrap());
    fleet.restart(FIVE, 0);
    let added = [3, 4].map(|ordinal| fleet.start(FIVE, ordinal));
    wait_until("a second table", || added.iter().all(is_ready));
    fleet.replicas[1..].iter().for_each(|it| signal(it.pid, Signal::CONT).unwrap());
    for replica in added.iter().chain(&fleet.replicas[..1]) {
        wait_until("it to notice", || !is_ready(replica));
        replica.assert_unready("a list of another length");
        wait_until("it to have no leader", || {
            replica.status().unwrap()["table"]["leader"].is_null()
        });
    }
}

#[test]
fn replicas_at_new_addresses_found_no_table_beside_the_old_ones() {
    let (mut fleet, list) = (Move::begin(), [0, 3, 4]);
    let added = [1, 2].map(|ordinal| fleet.start(&list, ordinal));
    assert_no_table_is_founded(&added.each_ref());
    added.iter().for_each(|it| it.assert_unready("another address in this place"));
    fleet.restart(&list, 0);
    assert_no_table_is_founded(&[&fleet.replicas[0], &added[0], &added[1]]);
}

#[test]
fn a_replica_with_a_shorter_list_founds_no_table_beside_those_that_it_has_dropped() {
    let mut fleet = Move::begin();
    fleet.restart(&[0], 0);
    wait_until("a complaint", || {
        let status = fleet.replicas[0].status().unwrap();
        assert!(status["table"].is_null(), "a second table");
        status.to_string().contains("a list of another length")
    });
    fleet.replicas.truncate(1);
    fleet.wait_until_ready();
}

#[test]
fn a_table_forms_beside_a_replica_that_answers_and_cannot_call_back() {
    let mut fleet = Move::begin();
    fleet.replicas.clear();
    let _with_stale_names = fleet.start(&[3, 4, 2], 2);
    fleet.replicas = (0..2).map(|ordinal| fleet.start(&[0, 1, 2], ordinal)).collect();
    fleet.wait_until_ready();
}

#[test]
fn gateways_with_two_tables_serve_no_id_and_confirm_no_cancel() {
    let (stage, other) = (Stage::on_a_file(), Table::start(""));
    let (a, b) = (stage.start("a"), stage.start_with("b", &other.flag()));
    stage.list(&[("a", &a), ("b", &b)]);
    for gateway in [&a, &b] {
        wait_for_trouble(&[gateway], "two ID tables");
        let chat = Chat::new(1, 1);
        assert_eq!(gateway.api().ask(&chat).ending, "unavailable");
        assert_eq!(gateway.api().cancel(&chat), 503);
    }
}

#[test]
fn a_running_gateway_restores_its_ids_to_replicas_with_a_longer_list() {
    let (mut stage, chat) = (Stage::on_a_file(), Chat::new(1, 1));
    let before = stage.start("a");
    wait_until("a confirmed cancel", || before.api().cancel(&chat) == 200);
    stage.table.replicas.clear();
    let added = [(); 2].map(|()| format!("{}:7400", own_loopback()));
    let addresses = [&stage.table.addresses[..], &added].concat();
    let ids = format!("--ids {}", addresses.join(","));
    let start =
        |(ordinal, it)| Lone::start(&format!("ids --ordinal {ordinal} {ids} --listen {it}"));
    stage.table.replicas = addresses.iter().enumerate().map(start).collect();
    wait_until("it to restore", || stage.table.status().leases.iter().any(|it| it.has_restored));
    output(&mut baton(&format!("ids confirm --none-lost {ids}")));
    drop(before);
    let after = stage.start_with("b", &ids);
    let retry = || Some(after.api().send(&chat).reply().status).filter(|&status| status != 503);
    assert_eq!(wait_for("an answer to a retry", retry), 499);
}

#[test]
fn bad_flags_are_named() {
    for (flags, words) in [
        ("--ordinal 0", "it needs --ids"),
        ("--ids a:1,b:1,c:1", "from 0 to 2"),
        ("--ids a:1,b:1,c:1 --ordinal 3", "from 0 to 2"),
        ("--ids a:1,b,c:1 --ordinal 0", "`b`: must be HOST:PORT"),
        ("--ids a:1,b:1,a:1 --ordinal 0", "a:1 is there twice"),
        ("--ids a:1 --ordinal 0 --lease 1s", "from 5s to 24h"),
        ("confirm", "it needs --ids"),
    ] {
        let said = complaint(&mut baton(&format!("ids {flags}")));
        assert!(said.contains(words), "{flags}: {said}");
    }
}

#[test]
fn confirm_takes_its_settings_from_the_environment_but_never_the_operators_word() {
    let table = Table::unconfirmed("");
    let confirm = |flags: &str| {
        let mut command = baton(&format!("ids confirm {flags}"));
        command.env("BATON_IDS", table.addresses.join(",")).env("BATON_NONE_LOST", "true");
        command
    };
    assert!(complaint(&mut confirm("--table 1")).contains("the replicas now keep table"));
    assert!(complaint(confirm("").env("BATON_SECRET", "wrong")).contains("another cluster secret"));
    assert!(table.status().confirms_no_cancel_for_ms > 0);
    output(&mut confirm(""));
    wait_until("cancels", || table.status().confirms_no_cancel_for_ms == 0);
    assert!(table.status().refuses_ids_for_ms > 0);
}

mod known_issues {
    use super::{Chat, Stage, Table, wait_until, wait_until_whole};

    #[test]
    #[should_panic(expected = "a cancelled ID was served")]
    fn a_cancel_holds_though_its_only_gateway_moves_to_another_table() {
        let (stage, other, chat) = (Stage::on_a_file(), Table::start(""), Chat::new(1, 1));
        let before = stage.start("a");
        wait_until("a confirmed cancel", || before.api().cancel(&chat) == 200);
        drop(before);
        let after = stage.start_with("a", &other.flag());
        wait_until_whole(&[&after]);
        let ask = || Some(after.api().ask(&chat).ending).filter(|it| it != "unavailable");
        assert_eq!(super::wait_for("an answer", ask), "cancelled", "a cancelled ID was served");
    }
}
