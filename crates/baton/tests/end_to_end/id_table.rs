//! The ID table as a fleet sees it: new, without some or all of its replicas, and out of reach.

use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_admin::status::{Contact, FleetStatus, TableStatus};
use baton_lab::fleet::{Fleet, Role, Signal, signal};

use crate::support::stage::{Stage, assert_normal, wait_for_trouble, wait_until_whole};
use crate::support::{
    Chat, ENDLESS, Etcd, Table, baton, complaint, crash, gateway, output, own_loopback, start,
    wait_for, wait_until,
};

/// Waits for a leader's view.
fn table_of(fleet: &Fleet) -> TableStatus {
    let replicas = fleet.nodes_of(Role::Ids).unwrap();
    let contacts = Vec::from_iter(replicas.into_iter().map(Contact::from));
    wait_for("a leader", || FleetStatus::take(&contacts).tables.pop().filter(|it| it.is_leader))
}

/// Returns once `baton up` has started them all again.
fn kill_every_replica(fleet: &Fleet) {
    let replicas = fleet.nodes_of(Role::Ids).unwrap();
    // Or one that is back could copy the table from one that has yet to die.
    for blow in [Signal::STOP, Signal::KILL] {
        replicas.iter().for_each(|replica| signal(replica.pid, blow).unwrap());
    }
    for old in replicas {
        wait_until("a new process", || fleet.node(&old.name).unwrap().pid != old.pid);
    }
}

/// Whether `baton status` succeeds, and what it says.
fn status(fleet: &Fleet) -> (bool, String) {
    let output = baton("status --state-dir").arg(fleet.state_dir()).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn up_starts_a_table_that_is_confirmed_and_has_the_lease_that_was_asked_for() {
    for (flags, lease_ms) in [("", 600_000), ("--lease 42s", 42_000)] {
        let fleet = start(&format!("--decode 1 {flags}"));
        let (table, (is_well, said)) = (table_of(&fleet), status(&fleet));
        assert_eq!((table.replicas, table.lease_ms, table.is_restricted()), (3, lease_ms, false));
        assert!(is_well && said.contains("3 replicas, led by replica"), "{said}");
    }
}

#[test]
fn the_table_outlives_each_of_its_leaders_in_turn() {
    let fleet = start("--gateways 2 --decode 1");
    let (id, running, cancelled) = (table_of(&fleet).id, Chat::new(1, ENDLESS), Chat::new(1, 1));
    let stream = gateway(&fleet, 0).open(&running);
    assert_eq!(gateway(&fleet, 0).cancel(&cancelled), 200);
    for _ in 0..4 {
        crash(&fleet, &format!("ids-{}", table_of(&fleet).leader.unwrap()));
        wait_until("it to vote again", || status(&fleet).0);
    }
    assert_eq!(table_of(&fleet).id, id);
    assert_eq!(gateway(&fleet, 1).ask(&cancelled).ending, "cancelled");
    assert_eq!(gateway(&fleet, 1).cancel(&running), 200);
    running.assert_cut_short(&stream.answer(), "cancelled");
}

/// The wait is shorter than either restriction of a table that nobody confirms.
#[test]
fn up_restarts_every_replica_and_no_id_or_cancel_is_forgotten() {
    let fleet = start("--gateways 2 --decode 1");
    let (first, other) = (gateway(&fleet, 0), gateway(&fleet, 1));
    for _ in 0..2 {
        let [running, cancelled, ended] = [ENDLESS, 1, 2].map(|tokens| Chat::new(1, tokens));
        let stream = first.open(&running);
        assert_eq!(first.cancel(&cancelled), 200);
        first.assert_answers(&ended);
        kill_every_replica(&fleet);

        wait_until("all to be well", || status(&fleet).0);
        other.assert_answers(&Chat::new(1, 2));
        assert_eq!(other.ask(&cancelled).ending, "cancelled");
        assert_eq!(other.ask(&ended.with("max_tokens", 3)).ending, "conflict");
        assert_eq!(other.cancel(&running), 200);
        running.assert_cut_short(&stream.answer(), "cancelled");
    }
}

#[test]
fn a_cancel_outlives_its_gateway_and_every_replica_and_no_id_is_refused() {
    for flags in ["", "--no-restart gateway-0"] {
        let fleet = start(&format!("--gateways 2 --decode 1 {flags}"));
        let (cancelled, other) = (Chat::new(1, 1), gateway(&fleet, 1));
        assert_eq!(gateway(&fleet, 0).cancel(&cancelled), 200);
        signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();
        kill_every_replica(&fleet);

        wait_until("cancels to be confirmed", || other.cancel(&Chat::new(1, 1)) == 200);
        assert_eq!(other.ask(&cancelled).ending, "cancelled");
        other.assert_answers(&Chat::new(1, 2).without("x-request-id"));
        other.assert_answers(&Chat::new(1, 2));
    }
}

#[test]
fn a_frozen_gateway_holds_up_only_its_own_cancels_after_every_replica_has_restarted() {
    let fleet = start("--gateways 2 --decode 1");
    let (chat, frozen) = (Chat::new(1, ENDLESS), fleet.node("gateway-0").unwrap().pid);
    let stream = gateway(&fleet, 0).open(&chat);
    signal(frozen, Signal::STOP).unwrap();
    kill_every_replica(&fleet);
    sleep(Duration::from_secs(6));
    assert_eq!(gateway(&fleet, 1).cancel(&chat), 503);
    gateway(&fleet, 1).assert_answers(&Chat::new(1, 1));

    signal(frozen, Signal::CONT).unwrap();
    chat.assert_cut_short(&stream.answer(), "cancelled");
    wait_until("all to be well", || status(&fleet).0);
    assert_eq!(gateway(&fleet, 1).cancel(&chat), 200);
}

#[test]
fn one_host_of_many_demands_a_table_and_neither_starts_nor_confirms_one() {
    let ([etcd], table) = (Etcd::cluster(), Table::unconfirmed(""));
    let directory = tempfile::tempdir().unwrap();
    let mut up = baton(&format!("up --supervised --port 0 {} --state-dir", etcd.flags()));
    let said = complaint(up.arg(directory.path()));
    assert!(said.contains("--ids") && said.contains("baton ids"), "{said}");

    let fleet = start(&format!("--decode 1 {} {}", etcd.flags(), table.flag()));
    assert!(fleet.nodes_of(Role::Ids).unwrap().is_empty());
    sleep(Duration::from_secs(2));
    assert_eq!(gateway(&fleet, 0).cancel(&Chat::new(1, 1)), 503);
}

#[test]
fn a_new_table_says_what_it_refuses_until_an_operator_confirms_it() {
    let stage = Stage::with(Table::unconfirmed(""));
    let (a, replicas) = (stage.start("a"), Vec::from_iter(&stage.table.replicas));
    a.ready_api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
    let mut refusal = a.api().send(&Chat::new(1, 2)).reply();
    let message = refusal.json()["error"]["message"].to_string();
    assert!(refusal.status == 503 && message.contains("table is new"), "{message}");
    assert_eq!(a.api().cancel(&Chat::new(1, 1)), 503);
    assert_eq!(a.metrics().unwrap().get("baton_ids_refusing"), 1.0);
    wait_for_trouble(&[&a], "at a, requests that bring an ID are refused: ");
    wait_for_trouble(&[&a], "at a, cancels get 503: ");
    wait_for_trouble(&replicas, "run `baton ids confirm --none-lost` if");
    wait_for_trouble(&replicas, "confirm` if every gateway that runs is among the 1 that have");

    output(&mut stage.table.command("ids confirm"));
    wait_until("a cancel to be confirmed", || a.api().cancel(&Chat::new(1, 1)) == 200);
    assert_eq!(a.api().ask(&Chat::new(1, 2)).ending, "unavailable");
    output(&mut stage.table.command("ids confirm --none-lost"));
    assert_normal(&a);
    wait_until_whole(&replicas);
}

#[test]
fn status_names_a_missing_replica_and_then_the_want_of_a_leader() {
    let mut stage = Stage::on_a_file();
    let a = stage.start("a");
    stage.table.replicas.truncate(2);
    wait_for_trouble(&Vec::from_iter(&stage.table.replicas), "its replica with --ordinal 2");
    assert_normal(&a);

    stage.table.replicas.truncate(1);
    wait_for_trouble(&[&stage.table.replicas[0]], "the ID table has no leader");
    wait_for_trouble(&[&a], "at a, requests that bring an ID are refused: ");
    wait_for_trouble(&[&a], "Check its --ids");
    assert_eq!(a.api().ask(&Chat::new(1, 2)).ending, "unavailable");
    assert_eq!(a.api().cancel(&Chat::new(1, 1)), 503);
    a.ready_api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
}

#[test]
fn status_finds_the_table_in_etcd_past_servers_that_are_frozen_or_dead() {
    let ([etcd], [frozen]) = (Etcd::cluster(), Etcd::cluster());
    let table = Table::start(&etcd.flags());
    let fleet = start(&format!("--decode 1 {} {}", etcd.flags(), table.flag()));
    etcd.wait_for_members(3 + 3);
    gateway(&fleet, 0).assert_answers(&Chat::new(1, 2));
    signal(frozen.pid(), Signal::STOP).unwrap();
    let dead = own_loopback();
    let said = output(&mut baton(&format!(
        "status --etcd {},http://{dead}:1,{}",
        frozen.url(),
        etcd.url()
    )));
    assert!(said.contains("6 of 6 nodes ready") && said.contains("led by replica"), "{said}");
}

#[test]
fn a_gateway_serves_nothing_until_it_has_reached_the_table() {
    let mut stage = Stage::on_a_file();
    stage.table.replicas.clear();
    let a = stage.start("a");
    a.assert_unready("ID table");
    assert_eq!(a.api().ask(&Chat::new(1, 2).without("x-request-id")).ending, "unavailable");
    assert_eq!(a.api().cancel(&Chat::new(1, 1)), 503);
    stage.table.start_replicas();
    a.ready_api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
}

#[test]
fn a_gateway_that_is_cut_off_from_the_table_ends_its_streams_resumably_before_its_lease() {
    let stage = Stage::with(Table::start("--lease 10s"));
    let ((relays, ids), chat) = (stage.relays_to_table(), Chat::new(1, ENDLESS));
    let (a, mut b) = (stage.start("a"), stage.start_with("b", &ids));
    let stream = b.ready_api().open(&chat);
    relays.iter().for_each(|relay| relay.cut(true));
    assert_eq!(b.api().ask(&Chat::new(1, 2)).ending, "unavailable");
    b.api().assert_answers(&Chat::new(1, 2).without("x-request-id"));

    let before = stream.answer();
    chat.assert_cut_short(&before, "unavailable");
    wait_until("it to exit", || !b.is_running());
    let resumed = chat.resuming(&before);
    let after = a.ready_api().open(&resumed).read_events(2);
    assert!(chat.expected().starts_with(&(before.text + &after.text)));
}

#[test]
fn a_stream_waits_half_a_minute_for_the_table_with_pings_and_can_then_be_resumed() {
    let mut stage = Stage::sampled(Table::start(""));
    let (a, chat) = (stage.start("a"), Chat::sampled(1, 200));
    let mut stream = a.ready_api().open(&chat);
    let (before, lost_at) = (stream.read_events(1), Instant::now());
    let mut other = a.api().open(&Chat::sampled(1, ENDLESS));
    stage.table.kill(&[0, 1, 2]);
    let mut heard_at = Instant::now();
    while other.paragraph().is_some() {
        assert!(heard_at.elapsed() < Duration::from_secs(15), "it had no ping");
        heard_at = Instant::now();
    }
    assert!(lost_at.elapsed() > Duration::from_secs(29), "{:?}", lost_at.elapsed());
    let before = stream.read_on(before);
    chat.assert_cut_short(&before, "unavailable");

    stage.table.start_replicas();
    assert_normal(&a);
    let mut whole = a.api().ask(&chat.resuming(&before));
    whole.text.insert_str(0, &before.text);
    chat.assert_answered(&whole);
}

#[test]
fn an_answer_that_is_no_longer_kept_is_expired_and_never_made_again() {
    let fleet = start("--decode 1 --sampled --keep-answers 1m");
    let (api, chat) = (gateway(&fleet, 0), Chat::sampled(1, 20));
    let (answer, ended_at) = (api.ask(&chat), Instant::now());
    // A retry would keep it for another minute.
    sleep(Duration::from_secs(30));
    wait_until("it to go", || table_of(&fleet).records == 0);
    assert!(ended_at.elapsed() > Duration::from_secs(59));
    kill_every_replica(&fleet);
    wait_until("all to be well", || status(&fleet).0);
    for retry in [chat.clone(), chat.resuming(&answer)] {
        assert_eq!(api.ask(&retry).ending, "expired");
    }
    api.assert_answers(&chat.with("max_tokens", 21));
}

#[test]
fn a_gateway_that_was_paused_past_its_lease_writes_no_more_of_a_cancelled_answer() {
    let stage = Stage::with(Table::start("--lease 10s"));
    let ([a, mut b], chat) = (stage.pair(), Chat::new(1, ENDLESS));
    let mut stream = b.api().open(&chat);
    stream.read_events(2);
    signal(b.pid, Signal::STOP).unwrap();
    wait_until("its lease to run out", || a.api().cancel(&chat) == 200);
    stream.take_what_has_come();

    signal(b.pid, Signal::CONT).unwrap();
    wait_until("it to exit", || !b.is_running());
    let late = stream.take_what_has_come();
    assert!(!late.contains("content"), "{late}");
}
