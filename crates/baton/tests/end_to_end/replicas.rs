//! The ID table's replicas, each started by itself: killed, frozen, stopped and moved, under load.
//!
//! How long each fault lasts is for `tools/check` and the `replicas` example to judge.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use baton_lab::fleet::{Signal, signal};

use crate::support::stage::{Stage, wait_until_whole};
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

#[test]
fn a_gateway_whose_list_has_another_order_serves_nothing_and_says_why() {
    let (stage, chat) = (Stage::on_a_file(), Chat::new(1, 1));
    let [first, second, third] = stage.table.addresses.as_array().unwrap();
    let gateway = stage.start_with("a", &format!("--ids {third},{second},{first}"));
    gateway.wait_for_log("--ids, in the same order");
    wait_until("its troubles", || {
        gateway.metrics().is_ok_and(|it| it.get("baton_troubles") >= 2.0)
    });
    assert_eq!(gateway.api().cancel(&chat), 503);
    assert_eq!(stage.table.status().leases.len(), 0);
}

#[test]
fn the_fleet_goes_on_without_a_killed_leader_whose_successor_then_votes() {
    under_load(|table, assert_goes_on| {
        let (id, _) = whole(table);
        for _ in 0..3 {
            let (_, leader) = whole(table);
            table.kill(&[leader]);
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
fn the_table_outlives_every_replica_and_no_cancel_is_forgotten() {
    under_load(|table, assert_goes_on| {
        let (id, _) = whole(table);
        table.start_replicas();
        assert_eq!(whole(table).0, id);
        assert_goes_on();
    });
}

#[test]
fn the_survivor_of_a_killed_majority_goes_on_with_it_once_it_is_back() {
    under_load(|table, assert_goes_on| {
        let (id, survivor) = whole(table);
        table.restart(&[1, 2].map(|it| (survivor + it) % 3), |_| {});
        assert_eq!(whole(table).0, id);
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
    let disks = Table::unfounded(0, "");
    let start =
        |ordinal, listen| disks.replica_with(ordinal, &format!("--ids {ids} --listen {listen}"));
    let replicas = [0, 1, 2].map(|ordinal| start(ordinal, &addresses[ordinal]));
    output(&mut baton(&format!("ids init --ids {ids}")));
    output(&mut baton(&format!("ids confirm --none-lost --ids {ids}")));
    wait_until_whole(&replicas.each_ref());
    let table = |replica: &Lone| replica.status().unwrap()["table"]["id"].clone();
    let id = table(&replicas[0]);

    signal(replicas[0].pid, Signal::STOP).unwrap();
    names[0].turn_to(&addresses[3]);
    let new_machine = Table::unfounded(0, "");
    let moved = new_machine.replica_with(0, &format!("--ids {ids} --listen {}", addresses[3]));
    wait_until_whole(&[&moved, &replicas[1], &replicas[2]]);
    assert_eq!(table(&moved), id);
}

#[test]
fn a_replica_with_anothers_ordinal_is_refused_and_founds_no_second_table() {
    let (mut table, new_machine) = (Table::start(""), Table::unfounded(0, ""));
    table.kill(&[2]);
    let place = format!("{} --listen {}", table.flag(), table.addresses[2]);
    let stray = new_machine.replica_with(1, &place);
    table.replicas[0].wait_for_log("each replica its own --ordinal");
    assert_no_vote(&[&stray]);
}

#[track_caller]
fn assert_no_vote(replicas: &[&Lone]) {
    thread::sleep(Duration::from_secs(1));
    replicas.iter().for_each(|it| assert_eq!(it.status().unwrap()["ready"], false));
}

/// A table of three replicas, and two more addresses.
struct Move {
    table: Table,
    addresses: Vec<String>,
    new_machines: Table,
}

impl Move {
    fn begin() -> Self {
        let (table, added) =
            (Table::start(""), [(); 2].map(|()| format!("{}:7400", own_loopback())));
        let addresses = [&table.addresses[..], &added].concat();
        Self { table, addresses, new_machines: Table::unfounded(0, "") }
    }

    fn ids(&self, list: &[usize]) -> String {
        format!("--ids {}", Vec::from_iter(list.iter().map(|&it| &*self.addresses[it])).join(","))
    }

    fn place(&self, list: &[usize], ordinal: usize) -> String {
        format!("{} --listen {}", self.ids(list), self.addresses[list[ordinal]])
    }

    /// With an empty disk.
    fn add(&self, list: &[usize], ordinal: usize) -> Lone {
        self.new_machines.replica_with(ordinal, &self.place(list, ordinal))
    }

    /// What a replica says when it is started again with that list, and its own disk.
    fn refusal(&mut self, list: &[usize], ordinal: usize) -> String {
        self.table.replicas[ordinal].kill();
        complaint(&mut baton(&self.table.replica_arguments(ordinal, &self.place(list, ordinal))))
    }
}

const FIVE: &[usize] = &[0, 1, 2, 3, 4];

#[test]
fn a_replica_refuses_a_longer_or_a_shorter_list_and_keeps_its_disk() {
    let mut fleet = Move::begin();
    let id = whole(&fleet.table).0;
    let added = [3, 4].map(|ordinal| fleet.add(FIVE, ordinal));
    for list in [FIVE, &[0]] {
        let said = fleet.refusal(list, 0);
        assert!(said.contains("the flags that its table was founded with"), "{said}");
    }
    assert_no_vote(&added.each_ref());
    fleet.table.start_replicas();
    assert_eq!(whole(&fleet.table).0, id);
}

#[test]
fn no_table_is_founded_with_a_longer_list_while_another_lists_is_silent() {
    let mut fleet = Move::begin();
    fleet.table.replicas[1..].iter().for_each(Lone::freeze);
    fleet.table.kill(&[0]);
    let added = [0, 3, 4].map(|ordinal| fleet.add(FIVE, ordinal));
    let said = complaint(&mut baton(&format!("ids init {}", fleet.ids(FIVE))));
    assert!(said.contains("a new table needs every replica"), "{said}");
    fleet.table.replicas[1..].iter().for_each(Lone::thaw);
    assert_no_vote(&added.each_ref());
}

#[test]
fn empty_replicas_at_new_addresses_form_no_majority_beside_the_old_ones() {
    let (mut fleet, list) = (Move::begin(), [0, 3, 4]);
    let added = [1, 2].map(|ordinal| fleet.add(&list, ordinal));
    assert_no_vote(&added.each_ref());
    fleet.table.kill(&[0]);
    let moved = fleet.table.replica_with(0, &fleet.place(&list, 0));
    assert_no_vote(&added.each_ref());
    assert_eq!(moved.status().unwrap()["table"]["is_leader"], false);
}

#[test]
fn a_table_goes_on_beside_a_replica_that_answers_and_cannot_call_back() {
    let mut fleet = Move::begin();
    fleet.table.replicas.clear();
    let _with_stale_names = fleet.table.replica_with(2, &fleet.place(&[3, 4, 2], 2));
    fleet.table.replicas = (0..2).map(|ordinal| fleet.table.replica(ordinal)).collect();
    fleet.table.wait_until_all_vote();
}

#[test]
fn a_table_moves_to_other_addresses_with_its_disks() {
    let (mut stage, chat) = (Stage::on_a_file(), Chat::new(1, 1));
    let before = stage.start("a");
    wait_until("a confirmed cancel", || before.api().cancel(&chat) == 200);
    drop(before);
    stage.table.addresses.fill_with(|| format!("{}:7400", own_loopback()));
    stage.table.start_replicas();
    assert_eq!(stage.start("a").ready_api().ask(&chat).ending, "cancelled");
}

/// Only `baton ids init` makes a second table, and only an operator's word lets it serve IDs at once.
#[test]
fn a_cancel_holds_though_its_only_gateway_moves_to_another_table() {
    for other in [Table::unfounded(3, ""), Table::unconfirmed("")] {
        let (stage, chat) = (Stage::on_a_file(), Chat::new(1, 1));
        let before = stage.start("a");
        wait_until("a confirmed cancel", || before.api().cancel(&chat) == 200);
        drop(before);
        let after = stage.start_with("a", &other.flag());
        thread::sleep(Duration::from_secs(2));
        assert_eq!(after.api().ask(&chat).ending, "unavailable", "a cancelled ID was served");
        assert_eq!(after.api().cancel(&chat), 503);
    }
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
        ("--ids a:1 --ordinal 0", "it needs --data-dir"),
        ("--ids a:1,b:1,c:1 --ordinal 0 --shards 2", "into equal groups"),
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
