//! An ID table in several shards.

use baton_admin::status::{Contact, FleetStatus};
use baton_lab::fleet::{Fleet, Node, Role, Signal, signal};

use crate::support::{
    Chat, ENDLESS, Lone, Streams, baton, crash, gateway, output, start, wait_for, wait_until,
};

/// So many IDs leave one of eight shards without any about once in a million runs.
const IDS: usize = 120;

fn status(fleet: &Fleet) -> FleetStatus {
    FleetStatus::take(&Vec::from_iter(fleet.nodes().unwrap().into_iter().map(Contact::from)))
}

fn ids_flag(replicas: &[Node]) -> String {
    format!("--ids {}", Vec::from_iter(replicas.iter().map(|it| &*it.address)).join(","))
}

#[test]
fn eight_shards_share_the_ids_and_outlive_the_restart_of_all_their_replicas() {
    let fleet = start("--shards 8 --gateways 2 --decode 2 --sampled");
    let (a, b) = (gateway(&fleet, 0), gateway(&fleet, 1));
    let cancelled = [(); IDS].map(|()| Chat::sampled(1, 1));
    cancelled.iter().for_each(|chat| assert_eq!(a.cancel(chat), 200));
    let FleetStatus { tables, troubles, .. } = status(&fleet);
    assert_eq!((tables.len(), troubles), (8, Vec::new()));
    assert!(tables.iter().all(|it| it.records > 0 && it.leases.len() == 2), "{tables:?}");
    let said = output(baton("status --state-dir").arg(fleet.state_dir()));
    assert!(said.contains("shard 7 of 8: 3 replicas, led by"), "{said}");

    let mut streams = Streams::open(&[a, b]);
    let replicas = fleet.nodes_of(Role::Ids).unwrap();
    for blow in [Signal::STOP, Signal::KILL] {
        replicas.iter().for_each(|replica| signal(replica.pid, blow).unwrap());
    }
    streams.assert_finish();
    wait_until("all to be well", || status(&fleet).troubles.is_empty());
    crash(&fleet, "gateway-0");
    streams.assert_kept(a);
    cancelled.iter().for_each(|chat| assert_eq!(b.ask(chat).ending, "cancelled"));
}

#[test]
fn a_shard_with_no_majority_refuses_only_its_own_ids() {
    let fleet = start("--shards 2 --decode 1 --profile instant");
    let (api, replicas) = (gateway(&fleet, 0), fleet.nodes_of(Role::Ids).unwrap());
    replicas[4..].iter().for_each(|replica| signal(replica.pid, Signal::STOP).unwrap());
    let lacks = |it: &String| it.starts_with("shard 1 of the ID table has no leader");
    wait_until("status to name it", || status(&fleet).troubles.iter().any(lacks));
    let chats = [(); 40].map(|()| Chat::new(1, 1));
    let endings = chats.each_ref().map(|chat| api.ask(chat).ending);
    let count = |ending| endings.iter().filter(|it| *it == ending).count();
    assert!(count("length") > 0 && count("unavailable") > 0, "{endings:?}");
    assert_eq!(count("length") + count("unavailable"), chats.len());
    (0..20).for_each(|_| api.assert_answers(&Chat::new(1, 1).without("x-request-id")));
}

#[test]
fn a_gateway_is_retired_from_every_shard() {
    let fleet = start("--shards 3 --gateways 2 --decode 1 --no-restart gateway-0");
    let chats = [(); 20].map(|()| Chat::new(1, ENDLESS));
    let _streams = chats.each_ref().map(|chat| gateway(&fleet, 0).open(chat));
    signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();
    let ids = ids_flag(&fleet.nodes_of(Role::Ids).unwrap());
    let mut retire = baton(&format!("retire gateway-0 --shards 3 {ids} --secret-file"));
    retire.arg(fleet.state_dir().join("secret"));
    wait_until("it to be silent", || retire.output().unwrap().status.success());
    chats.iter().for_each(|chat| assert_eq!(gateway(&fleet, 1).cancel(chat), 200));
}

#[test]
fn a_gateway_that_cuts_the_list_otherwise_serves_nothing_and_says_why() {
    let fleet = start("--shards 2 --decode 1");
    let (replicas, state) = (fleet.nodes_of(Role::Ids).unwrap(), fleet.state_dir().display());
    let swapped = [&replicas[3..], &replicas[..3]].concat();
    for table in [ids_flag(&replicas[..3]), format!("{} --shards 2", ids_flag(&swapped))] {
        let files = format!("--members {state}/members.json --secret-file {state}/secret");
        let mut stray = Lone::start(&format!("gateway {table} {files}"));
        wait_for("it to say why", || stray.log().contains("shard").then_some(()));
        if stray.is_running() {
            stray.assert_unready("shard");
        }
    }
}
