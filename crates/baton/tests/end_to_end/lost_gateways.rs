//! Gateways that are killed, replaced or share a name, and what an operator is told meanwhile.

use std::net::TcpListener;
use std::thread::sleep;
use std::time::Duration;

use baton_lab::fleet::{Signal, signal};
use baton_runtime::Secret;
use serde_json::{Value, json};

use crate::support::stage::{List, Stage, assert_normal, status_of, wait_until_whole};
use crate::support::{
    Chat, ENDLESS, Etcd, Lone, Relay, SECRET, Table, baton, complaint, gateway, output,
    own_loopback, start, wait_for, wait_until,
};

/// A start that no clock has reached.
const FUTURE_LIFE: u64 = 1 << 46;

/// The key of that name, and its record.
fn record(etcd: &Etcd, name: &str) -> (String, String) {
    let text = etcd.control(&format!("get --prefix baton/members/{name}/")).unwrap();
    let (key, record) = text.split_once('\n').unwrap_or_default();
    (key.into(), record.trim().into())
}

/// The name and the flags of a gateway that restarts in place.
fn in_place(name: &str) -> String {
    format!("{name} --listen {}:7000", own_loopback())
}

/// A stream at `holder` is ended by a cancel at `other`, and its ID is then refused at both.
#[track_caller]
fn assert_cancel_reaches(holder: &Lone, other: &Lone) {
    let chat = Chat::new(1, ENDLESS);
    let stream = holder.ready_api().open(&chat);
    wait_until("the cancel to be confirmed", || other.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
    assert_eq!([holder, other].map(|it| it.ready_api().ask(&chat).ending), ["cancelled"; 2]);
}

#[test]
fn a_killed_gateway_is_named_and_holds_up_only_its_own_cancels_until_it_is_retired() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let ([a, b], chat) = (stage.pair(), Chat::new(1, ENDLESS));
        let _stream = b.api().open(&chat);
        drop(b);
        stage.wait_for_silence("b");
        assert_normal(&a);
        assert_eq!(a.api().cancel(&chat), 503);
        assert_eq!(a.api().ask(&chat).ending, "cancelled");

        output(&mut stage.retire("b"));
        assert_eq!(stage.table.silence_ms("b"), None);
        wait_until("its cancel to be confirmed", || a.api().cancel(&chat) == 200);
        output(&mut stage.retire("b --force"));
    }
}

#[test]
fn a_killed_gateway_needs_no_operator_since_its_lease_runs_out() {
    let stage = Stage::with(Table::start("--lease 10s"));
    let ([a, b], chat) = (stage.pair(), Chat::new(1, ENDLESS));
    let _stream = b.api().open(&chat);
    drop(b);
    wait_until("its cancel to be confirmed", || a.api().cancel(&chat) == 200);
    assert_eq!(stage.table.silence_ms("b"), None);
}

#[test]
fn a_gateway_that_restarts_in_place_ends_its_predecessors_lease() {
    let (stage, chat, flags) = (Stage::on_a_file(), Chat::new(1, ENDLESS), in_place("b"));
    let b = stage.start(&flags);
    let _stream = b.ready_api().open(&chat);
    drop(b);
    let b = stage.start(&flags);
    wait_until("its cancel to be confirmed", || b.api().cancel(&chat) == 200);
    assert_eq!(stage.table.status().leases.len(), 1);
}

#[test]
fn one_of_a_pair_resumes_every_stream_of_the_other_and_serves_all_new_requests() {
    let stage = Stage::on_etcd();
    let [a, b] = stage.pair();
    let streams = [(); 20].map(|()| Chat::new(1, 100)).map(|chat| {
        let mut stream = b.api().open(&chat);
        (stream.read_events(2), chat, stream)
    });
    signal(b.pid, Signal::STOP).unwrap();
    let resumes = streams.each_ref().map(|(read, chat, _)| {
        a.api().open(&chat.header("last-event-id", &read.event_ids.last().unwrap().0))
    });
    for ((read, chat, _), resume) in streams.iter().zip(resumes) {
        let rest = resume.answer();
        assert_eq!(
            (format!("{}{}", read.text, rest.text), &*rest.ending),
            (chat.expected(), "length")
        );
    }
    a.api().assert_answers(&Chat::new(1, 2).without("x-request-id"));
    a.api().assert_answers(&Chat::new(1, 2));
}

#[test]
fn a_gateway_that_drains_gives_up_its_lease_and_its_record_though_etcd_stalls() {
    let stage = Stage::on_etcd();
    let (etcd, mut a) = (stage.etcd(), stage.start("a"));
    wait_until_whole(&[&a]);
    signal(etcd.pid(), Signal::STOP).unwrap();
    a.drain();
    sleep(Duration::from_secs(2));
    signal(etcd.pid(), Signal::CONT).unwrap();
    a.wait_for_exit();
    assert_eq!(stage.table.silence_ms("a"), None);
    etcd.wait_for_members(2);
}

#[test]
fn a_gateway_that_drains_gives_up_its_lease_and_its_record_though_etcd_restarts() {
    let mut stage = Stage::on_etcd();
    let mut a = stage.start("a");
    wait_until_whole(&[&a]);
    let List::Etcd { etcd, .. } = &mut stage.list else { unreachable!() };
    etcd.kill();
    a.drain();
    sleep(Duration::from_secs(2));
    etcd.start();
    a.wait_for_exit();
    assert_eq!(stage.table.silence_ms("a"), None);
    etcd.wait_for_members(2);
}

#[test]
fn a_gateway_that_is_left_alone_exits_at_its_drain_timeout() {
    for has_table in [true, false] {
        let mut stage = Stage::on_a_file();
        let flags = format!("--drain-timeout 100ms {} {}", stage.list_flags(), stage.table.flag());
        let [mut a, b] = ["a", "b"].map(|it| Lone::start(&format!("gateway --name {it} {flags}")));
        stage.list(&[("a", &a), ("b", &b)]);
        assert_normal(&a);
        drop(b);
        if !has_table {
            stage.table.replicas.clear();
        }
        a.drain();
        // Without the table, it waits 2 s to give its lease back.
        sleep(Duration::from_secs(if has_table { 2 } else { 5 }));
        assert!(!a.is_running(), "a gateway outstayed its --drain-timeout");
    }
}

#[test]
fn a_host_whose_start_fails_leaves_no_gateway_to_be_waited_for() {
    let (stage, directory) = (Stage::on_etcd(), tempfile::tempdir().unwrap());
    let a = stage.start("a");
    wait_until_whole(&[&a]);
    // A worker waits 30 s for its NIC's port, so the gateway has joined by the time that it fails.
    let (ports, taken) = wait_for("free ports", || {
        let ports = rand::random_range(20_000..30_000);
        let mut all = Vec::from_iter(
            (ports..ports + 6).map_while(|port| TcpListener::bind(("127.0.0.1", port)).ok()),
        );
        (all.len() == 6).then(|| (ports, all.pop()))
    });
    let up =
        format!("up --prefill 0 --decode 1 --port 0 --base-port {ports} {}", stage.list_flags());
    complaint(stage.table.command(&up).arg("--state-dir").arg(directory.path()));
    drop(taken);
    assert_eq!(stage.table.silence_ms("gateway-0"), None);
    assert_eq!(record(stage.etcd(), "gateway-0").1, "");
    assert_normal(&a);
}

/// `new` starts under the name of `old`, which drains with a stream open.
#[track_caller]
fn assert_takes_over_at_once(stage: &Stage, a: &Lone, mut old: Lone, new: impl FnOnce() -> Lone) {
    let chat = Chat::new(1, ENDLESS);
    let stream = old.ready_api().open(&chat);
    old.drain();
    let new = new();
    stage.list(&[("a", a), ("b", &new)]);
    assert_normal(&new);

    wait_until("the cancel to be confirmed", || new.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
    old.wait_for_exit();
    assert_normal(&new);
    assert_eq!([a, &new].map(|it| it.ready_api().ask(&chat).ending), ["cancelled"; 2]);
}

#[test]
fn a_successor_serves_while_its_namesake_drains_and_cancels_that_ones_streams() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let [a, old] = stage.pair();
        assert_takes_over_at_once(&stage, &a, old, || stage.start("b"));
    }
}

#[test]
fn so_does_one_that_advertises_the_same_address() {
    let (stage, alias) = (Stage::on_etcd(), Relay::to(""));
    let start = || {
        let listen = format!("{}:7000", own_loopback());
        alias.turn_to(&listen);
        stage.start(&format!("b --listen {listen} --advertise {}", alias.address))
    };
    assert_takes_over_at_once(&stage, &stage.start("a"), start(), start);
}

#[test]
fn gateways_of_one_name_serve_side_by_side_and_hear_each_others_cancels() {
    for stage in [Stage::on_etcd(), Stage::on_a_file()] {
        let [first, second] = [(); 2].map(|()| stage.start("a"));
        stage.list(&[("a", &first)]);
        assert_cancel_reaches(&first, &second);
        assert_cancel_reaches(&second, &first);
        if let List::Etcd { etcd, .. } = &stage.list {
            etcd.wait_for_members(2 + 2);
        }

        drop(first);
        let ip = own_loopback();
        assert_normal(&stage.start(&format!("a --listen {ip}:7100 --advertise localhost")));
    }
}

#[test]
fn a_gateway_that_was_replaced_and_is_on_no_list_still_hears_cancels() {
    let [stage, apart] = [(); 2].map(|()| Stage::on_a_file());
    let [a, new] = stage.pair();
    // It knows other workers and no gateway, as one that was cut off and replaced may.
    let old = apart.start_with("b", &stage.table.flag());
    drop(new);
    let new = stage.start("b");
    stage.list(&[("a", &a), ("b", &new)]);
    assert_cancel_reaches(&old, &a);
    assert_cancel_reaches(&old, &new);
}

#[test]
fn a_worker_may_have_a_gateways_name_and_neither_displaces_the_other() {
    let stage = Stage::on_etcd();
    let [a, b] = stage.pair();
    let worker = Lone::start(&format!("decode --name b {}", stage.list_flags()));
    stage.etcd().wait_for_members(2 + 3);
    wait_until("both to use the worker", || worker.metrics().unwrap().get("baton_links") == 2.0);
    assert_cancel_reaches(&b, &a);

    drop(b);
    wait_until("the worker to be used", || worker.status().unwrap()["ready"] == true);
    assert_normal(&a);
}

#[test]
fn an_old_record_that_is_put_back_hides_no_stream_and_is_overwritten() {
    let (stage, flags) = (Stage::on_etcd(), in_place("b"));
    let (etcd, a, b) = (stage.etcd(), stage.start("a"), stage.start(&flags));
    etcd.wait_for_members(2 + 2);
    let (key, old) = record(etcd, "b");
    drop(b);
    let (b, chat) = (stage.start(&flags), Chat::new(1, ENDLESS));
    let new = wait_for("its record", || Some(record(etcd, "b").1).filter(|it| *it != old));
    let stream = b.ready_api().open(&chat);

    etcd.control(&format!("put {key} {old}")).unwrap();
    wait_until("the record to be mended", || record(etcd, "b").1 == new);
    wait_until("the cancel to be confirmed", || a.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
}

#[test]
fn nor_does_one_with_an_address_that_is_dead() {
    let stage = Stage::on_etcd();
    let (etcd, [a, b]) = (stage.etcd(), stage.pair());
    etcd.wait_for_members(2 + 2);
    let (key, old) = record(etcd, "b");
    drop(b);
    etcd.control(&format!("del {key}")).unwrap();
    let (b, chat) = (stage.start("b"), Chat::new(1, ENDLESS));
    let stream = b.ready_api().open(&chat);
    etcd.wait_for_members(2 + 2);
    let (new_key, new) = record(etcd, "b");

    // Under its own key, and in place of the successor's record.
    for key in [&key, &new_key] {
        etcd.control(&format!("put {key} {old}")).unwrap();
    }
    let stored = || etcd.control(&format!("get --print-value-only {new_key}")).unwrap();
    wait_until("the record to be mended", || stored().trim() == new);
    wait_until("the cancel to be confirmed", || a.api().cancel(&chat) == 200);
    chat.assert_cut_short(&stream.answer(), "cancelled");
}

/// Kills `b`, and leaves its record as a process whose clock was far ahead would have.
fn end_in_the_future(etcd: &Etcd, b: Lone) {
    etcd.wait_for_members(2 + 1);
    let (key, text) = record(etcd, "b");
    drop(b);
    let mut last: Value = serde_json::from_str(&text).unwrap();
    let signed = json!([last["name"], last["role"], last["address"], FUTURE_LIFE]).to_string();
    last["life"] = FUTURE_LIFE.into();
    last["signature"] = Secret::new(SECRET).proofs(signed.as_bytes())[0].to_string().into();
    etcd.control(&format!("put {key} {last}")).unwrap();
}

#[test]
fn a_gateway_whose_clock_has_gone_back_can_start_even_while_etcd_is_paused() {
    for is_paused in [false, true] {
        let (stage, flags) = (Stage::on_etcd(), in_place("b"));
        let etcd = stage.etcd();
        end_in_the_future(etcd, stage.start(&flags));

        signal(etcd.pid(), if is_paused { Signal::STOP } else { Signal::CONT }).unwrap();
        let b = stage.start(&flags);
        sleep(Duration::from_secs(2));
        signal(etcd.pid(), Signal::CONT).unwrap();
        assert_normal(&b);
        let later = format!(r#""life":{}"#, FUTURE_LIFE + 1);
        wait_until("a later record", || record(etcd, "b").1.contains(&later));
        assert_cancel_reaches(&b, &stage.start("a"));
    }
}

#[test]
fn an_id_that_a_lost_life_made_up_can_be_cancelled_though_the_clock_has_gone_back() {
    let (stage, flags) = (Stage::on_etcd(), in_place("b"));
    let (b, chat) = (stage.start(&flags), Chat::new(1, 2).without("x-request-id"));
    let reply = b.ready_api().open(&chat);
    let chat = chat.header("x-request-id", reply.header("x-request-id").unwrap());
    end_in_the_future(stage.etcd(), b);
    let b = stage.start(&flags);
    assert_normal(&b);
    let is_confirmed = (0..10).any(|_| b.api().cancel(&chat) == 200);
    assert!(is_confirmed, "a healthy fleet cannot confirm a cancel");
}

#[test]
fn a_rolling_restart_fails_no_id_and_goes_on_while_a_gateway_is_silent() {
    let fleet = start("--gateways 3 --decode 1");
    let node = |index| fleet.node(&format!("gateway-{index}")).unwrap();
    let api = |index| gateway(&fleet, index);
    let cancelled = Chat::new(1, 1);
    assert_eq!(api(0).cancel(&cancelled), 200);
    let roll = |gateways: &[usize]| {
        for &index in gateways {
            let old = node(index).pid;
            signal(old, Signal::TERM).unwrap();
            wait_until("a new process", || node(index).pid != old);
            wait_until("health", || api(index).get("/health").status == 200);
            for &index in gateways {
                api(index).assert_answers(&Chat::new(1, 2));
                assert_eq!(api(index).ask(&cancelled).ending, "cancelled");
                assert_eq!(api(index).cancel(&cancelled), 200);
            }
        }
    };
    roll(&[0, 1, 2]);
    signal(node(2).pid, Signal::STOP).unwrap();
    roll(&[0, 1]);
}

#[test]
fn a_gateway_demands_the_table() {
    let mut command = baton("gateway --listen 127.0.0.1:0 --http 127.0.0.1:0 --members /dev/null");
    let said = complaint(command.env_remove("BATON_IDS"));
    assert!(said.contains("it needs --ids"), "{said}");
}

#[test]
fn a_silent_gateway_is_no_trouble_for_status() {
    let stage = Stage::on_a_file();
    let [a, b] = stage.pair();
    drop(b);
    stage.wait_for_silence("b");
    let (is_well, said) = status_of(&Vec::from_iter(stage.table.replicas.iter().chain([&a])));
    assert!(is_well && said.contains("2 gateways' leases"), "{said}");
}
