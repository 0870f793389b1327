//! The ID table's disks come back empty or old, or never.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

use crate::support::stage::{Stage, assert_normal, wait_for_trouble};
use crate::support::{Chat, ENDLESS, Lone, Streams, Table, complaint, output, wait_until};

/// Five replicas, workers that sample, and a gateway.
fn five() -> (Stage, Lone) {
    let stage = Stage::sampled(Table::of(5, ""));
    let gateway = stage.start("a");
    assert_normal(&gateway);
    (stage, gateway)
}

/// The leader, and then the others.
fn from_the_leader(table: &Table) -> Vec<usize> {
    let leader = table.status().leader.unwrap() as usize;
    (0..5).map(|step| (leader + step) % 5).collect()
}

#[track_caller]
fn assert_stopped(gateway: &Lone) {
    sleep(Duration::from_secs(3));
    assert_eq!(gateway.api().ask(&Chat::sampled(1, 1)).ending, "unavailable");
    assert_eq!(gateway.api().cancel(&Chat::sampled(1, 1)), 503);
}

#[test]
fn nothing_is_lost_with_one_or_two_disks_that_are_emptied_or_rolled_back() {
    for harm in [Table::empty_disk, Table::roll_back] {
        for count in [1, 2] {
            let (mut stage, gateway) = five();
            let (order, cancelled) = (from_the_leader(&stage.table), Chat::sampled(1, 1));
            order[..count].iter().for_each(|&ordinal| stage.table.back_up(ordinal));
            assert_eq!(gateway.api().cancel(&cancelled), 200);
            let mut streams = Streams::open(&[gateway.api()]);
            let hit = &order[..count];
            stage.table.restart(hit, |table| hit.iter().for_each(|&it| harm(table, it)));
            streams.assert_finish();

            // They have caught up, so the table can do without two of the others.
            stage.table.wait_until_all_vote();
            stage.table.kill(&order[3..]);
            streams.assert_kept(gateway.api());
            assert_eq!(gateway.api().ask(&cancelled).ending, "cancelled");
        }
    }
}

/// Only three replicas have the answers, and two of those forget them. With the two that never had
/// them, those two are a majority.
#[test]
fn old_or_empty_disks_do_not_outvote_the_only_one_that_has_an_answer() {
    for harm in [Table::empty_disk, Table::roll_back] {
        let (mut stage, gateway) = five();
        let order = from_the_leader(&stage.table);
        let (forgetful, keeper, absent) = (&order[..2], order[2], &order[3..]);
        forgetful.iter().for_each(|&ordinal| stage.table.back_up(ordinal));
        stage.table.kill(absent);
        let mut streams = Streams::open(&[gateway.api()]);

        stage.table.replicas[keeper].freeze();
        stage.table.restart(forgetful, |table| forgetful.iter().for_each(|&it| harm(table, it)));
        absent.iter().for_each(|&it| stage.table.replicas[it] = stage.table.replica(it));
        assert_stopped(&gateway);
        stage.table.replicas[keeper].thaw();
        streams.assert_finish();
        streams.assert_kept(gateway.api());
    }
}

#[test]
fn three_lost_disks_stop_the_table_until_an_operator_discards_it() {
    let ((mut stage, mut gateway), chat) = (five(), Chat::sampled(1, ENDLESS));
    let (old, stream) = (stage.table.status().id, gateway.api().open(&chat));
    stage.table.restart(&[0, 2, 4], |table| [0, 2, 4].iter().for_each(|&it| table.empty_disk(it)));
    assert_stopped(&gateway);
    wait_for_trouble(
        &Vec::from_iter(&stage.table.replicas),
        "only 2 of the 5 disks have the table",
    );
    _ = stage.table.command("ids init").output().unwrap();
    assert_stopped(&gateway);

    output(&mut stage.table.command("ids init --discard"));
    chat.assert_cut_short(&stream.answer(), "unavailable");
    wait_until("the gateway to exit", || !gateway.is_running());
    assert_ne!(stage.table.status().id, old);
    // The new table knows of no earlier cancel.
    let gateway = stage.start("a");
    assert_eq!(gateway.ready_api().ask(&chat).ending, "unavailable");
    assert_eq!(gateway.api().cancel(&chat), 503);
    output(&mut stage.table.command("ids confirm --none-lost"));
    assert_normal(&gateway);
}

/// Only the three that are lost have the streams' last tokens.
#[test]
fn a_gateway_stops_when_a_minority_of_the_disks_is_trusted() {
    let ((mut stage, mut gateway), chat) = (five(), Chat::sampled(1, ENDLESS));
    let (order, stream) = (from_the_leader(&stage.table), gateway.api().open(&chat));
    let (lost, behind) = order.split_at(3);
    stage.table.kill(behind);
    sleep(Duration::from_secs(1));
    stage.table.restart(lost, |table| lost.iter().for_each(|&it| table.empty_disk(it)));
    behind.iter().for_each(|&it| stage.table.replicas[it] = stage.table.replica(it));
    assert_stopped(&gateway);

    output(&mut stage.table.command("ids trust"));
    wait_until("the gateway to exit", || !gateway.is_running());
    chat.assert_cut_short(&stream.answer(), "unavailable");
    assert_normal(&stage.start("a"));
}

/// Only those three have the cancel. Their logs lose it, and look no different from the other two.
#[test]
fn three_logs_that_are_cut_short_are_noticed_and_take_a_new_tables_waits() {
    let (mut stage, mut gateway) = five();
    let (kept, cancelled) = (Chat::sampled(1, 5), Chat::sampled(1, 1));
    let (order, answer) = (from_the_leader(&stage.table), gateway.api().ask(&kept));
    let (cut, behind) = order.split_at(3);
    stage.table.kill(behind);
    let files = cut.iter().flat_map(|&it| fs::read_dir(stage.table.disk(it)).unwrap());
    let logs = files.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
    let lengths = Vec::from_iter(logs.map(|it| (it.path(), it.metadata().unwrap().len())));
    assert_eq!(gateway.api().cancel(&cancelled), 200);
    stage.table.restart(cut, |_| {
        for (path, length) in lengths {
            File::options().write(true).open(path).unwrap().set_len(length).unwrap();
        }
    });
    behind.iter().for_each(|&it| stage.table.replicas[it] = stage.table.replica(it));
    wait_until("the gateway to exit", || !gateway.is_running());
    let troubles = || stage.table.replicas[0].metrics().unwrap().get("baton_troubles");
    stage.table.replicas[0].wait_for_log("its table has gone back");
    assert_eq!(troubles(), 1.0);

    let gateway = stage.start("a");
    assert_eq!(gateway.ready_api().ask(&cancelled).ending, "unavailable");
    assert_eq!(gateway.api().cancel(&Chat::sampled(1, 1)), 503);
    output(&mut stage.table.command("ids confirm --none-lost"));
    assert_normal(&gateway);
    assert_eq!(gateway.api().ask(&kept).text, answer.text);
    wait_until("the trouble to end", || troubles() == 0.0);
}

#[test]
fn after_a_power_cut_a_majority_waits_for_the_rest_or_for_an_operators_trust() {
    let (mut stage, gateway) = five();
    let mut streams = Streams::open(&[gateway.api()]);
    stage.table.kill(&[3, 4]);
    stage.table.restart(&[0, 1, 2], Table::cut_power);
    assert_stopped(&gateway);
    wait_for_trouble(&Vec::from_iter(&stage.table.replicas[..3]), "baton ids trust");

    output(&mut stage.table.command("ids trust"));
    streams.assert_finish();
    streams.assert_kept(gateway.api());
}

#[test]
fn a_majority_whose_processes_merely_restart_waits_for_nobody() {
    let (mut stage, gateway) = five();
    let mut streams = Streams::open(&[gateway.api()]);
    stage.table.kill(&[3, 4]);
    stage.table.restart(&[0, 1, 2], |_| {});
    streams.assert_finish();
    streams.assert_kept(gateway.api());
}

#[test]
fn a_minority_cannot_be_trusted() {
    let mut table = Table::of(5, "");
    table.kill(&[2, 3, 4]);
    table.restart(&[0, 1], Table::cut_power);
    let said = complaint(&mut table.command("ids trust"));
    assert!(said.contains("majority"), "{said}");
}

#[test]
fn no_table_founds_itself_and_init_leaves_one_alone_that_exists() {
    let stage = Stage::sampled(Table::unfounded(3, ""));
    let gateway = stage.start("a");
    wait_for_trouble(&Vec::from_iter(&stage.table.replicas), "baton ids init");
    assert_stopped(&gateway);

    output(&mut stage.table.command("ids init"));
    output(&mut stage.table.command("ids confirm --none-lost"));
    assert_normal(&gateway);
    let mut streams = Streams::open(&[gateway.api()]);
    output(stage.table.command("ids init").env("BATON_DISCARD", "true"));
    streams.assert_finish();
    streams.assert_kept(gateway.api());
}
