//! Several models behind the same gateways.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use baton_lab::fleet::{Node, call_admin};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::membership::{gateway_with, list};
use crate::support::{
    Answer, BATON, Chat, ENDLESS, Etcd, Gateway, Lone, Pending, baton, complaint, gateway,
    peers_up, start, wait_until,
};

fn listed(gateway: Gateway) -> Vec<String> {
    let cards = gateway.get("/v1/models").json();
    cards["data"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
}

fn workers(name: &str, flags: &str) -> [Lone; 2] {
    ["prefill", "decode"]
        .map(|role| Lone::start(&format!("{role} --name {name}-{role} --pages 2000 {flags}")))
}

fn status_of(gateway: &Node, model: &str) -> Option<Value> {
    gateway.status().ok()?["models"].as_array()?.iter().find(|it| it["name"] == model).cloned()
}

#[track_caller]
fn wait_until_served(gateway: &Node, model: &str) {
    wait_until("the model", || status_of(gateway, model).is_some_and(|it| it["reason"].is_null()));
}

#[test]
fn each_model_gives_its_own_answer_to_one_prompt_and_they_share_ids_but_no_cache() {
    let fleet = start(
        "--gateways 2 --decode 2,1 --pages 2000 --served-model-name a --served-model-name org/b",
    );
    let (first, second) = (gateway(&fleet, 0), gateway(&fleet, 1).over_http2());
    assert_eq!(listed(second), ["a", "org/b"]);
    assert_eq!(fleet.node("decode-2").unwrap().model.as_deref(), Some("org/b"));

    let chat = Chat::new(20, 30).with("stream_options", serde_json::json!({"include_usage": true}));
    for (name, seed) in [("a", 0), ("org/b", 1)] {
        let chat = chat.of_model(name, seed).header("x-request-id", &format!("id-{seed}"));
        let answer = first.ask(&chat);
        chat.assert_answered(&answer);
        assert_eq!(answer.usage["prompt_tokens_details"]["cached_tokens"], 0);
        let (event, read) = &answer.event_ids[0];
        assert_eq!(second.ask(&chat.header("last-event-id", event)).text, answer.text[*read..]);
    }
    let clash = chat.of_model("org/b", 1).header("x-request-id", "id-0");
    assert_eq!(second.ask(&clash).ending, "conflict");
    assert_eq!(first.ask(&chat).ending, "model_not_found");
    assert_eq!(first.ask(&chat.without("model")).model, "a");
}

#[test]
fn a_model_comes_and_goes_under_a_running_gateway_and_another_is_served_throughout() {
    let [etcd] = Etcd::cluster();
    let flags = |more: &str| format!("{} {more}", etcd.flags());
    let (node, _old) = (Lone::start(&format!("gateway {}", flags(""))), workers("old", &flags("")));
    let api = node.ready_api();
    let (old, new) = (|| Chat::new(2, 5), || Chat::new(2, 5).of_model("new", 7));
    assert_eq!(api.ask(&new()).ending, "model_not_found");

    let its_own = "--served-model-name new --model-seed 7 --max-model-len 100 --ttft-objective 3s";
    let added = workers("new", &flags(its_own));
    wait_until_served(&node, "new");
    assert_eq!(listed(api), ["baton-fake", "new"]);
    api.assert_answers(&new());
    assert_eq!(api.get("/v1/models/new").json()["max_model_len"], 100);
    assert_eq!(api.ask(&Chat::new(7, 5).of_model("new", 7)).ending, "invalid_request");
    api.assert_answers(&Chat::new(7, 5));
    let objectives =
        ["baton-fake", "new"].map(|it| status_of(&node, it).unwrap()["ttft_objective_ms"].clone());
    assert_eq!(objectives, [1000, 3000]);

    drop(added);
    wait_until("the model to leave the list", || listed(api) == ["baton-fake"]);
    assert_eq!(api.ask(&new()).ending, "unavailable");
    node.wait_for_log(r#"model="new""#);
    assert_eq!(api.get("/health").status, 200);
    api.assert_answers(&old());
    let metrics = call_admin(&node.admin, "GET /metrics", "").unwrap();
    for line in [
        r#"baton_workers_wanted{model_name="new"} 2"#,
        r#"baton_model_ready{model_name="baton-fake"} 1"#,
        r#"baton_model_requests_total{outcome="unavailable",model_name="new"} 1"#,
    ] {
        assert!(metrics.lines().any(|it| it == line), "no {line} in {metrics}");
    }
    assert_eq!(metrics.matches("# TYPE baton_workers_wanted ").count(), 1);
    let status = baton(&format!("status {}", etcd.access())).output().unwrap();
    let said = String::from_utf8(status.stdout).unwrap();
    assert!(said.contains("model baton-fake: ready, 2 workers"), "{said}");
    assert!(
        said.contains("TROUBLE: model new needs a worker") && !status.status.success(),
        "{said}"
    );
}

#[test]
fn one_workers_settings_never_narrow_its_models_and_leave_with_it() {
    let [etcd] = Etcd::cluster();
    let node = Lone::start(&format!("gateway {}", etcd.flags()));
    let _workers = workers("usual", &etcd.flags());
    let api = node.ready_api();
    let settings = || {
        let objective = status_of(&node, "baton-fake").unwrap()["ttft_objective_ms"].clone();
        [api.get("/v1/models/baton-fake").json()["max_model_len"].clone(), objective]
    };
    let join = |name: &str, flags: &str| {
        let worker = Lone::start(&format!("decode --name {name} {} {flags}", etcd.flags()));
        wait_until("the worker", || call_admin(&worker.admin, "GET /health", "").is_ok());
        worker
    };

    let _small = join("small", "--pages 100 --max-model-len 100 --ttft-objective 300ms");
    assert_eq!(settings(), [262_144, 1000]);
    api.assert_answers(&Chat::new(20, 5));

    let mut large = join("large", "--pages 20000 --max-model-len 300000 --ttft-objective 3s");
    wait_until("its settings", || settings() == [300_000, 3000]);
    large.drain();
    large.wait_for_exit();
    wait_until("its settings to go", || settings() == [262_144, 1000]);
}

#[test]
fn requests_that_name_no_model_outlast_a_worker_whose_name_was_mistyped_or_forgotten() {
    let [etcd] = Etcd::cluster();
    let node = Lone::start(&format!("gateway {}", etcd.flags()));
    let _workers = workers("chat", &format!("{} --served-model-name chat", etcd.flags()));
    let (api, unnamed) = (node.ready_api(), Chat::new(2, 5).without("model"));
    for (number, name) in ["--served-model-name caht", ""].into_iter().enumerate() {
        let flags = format!("--name stray-{number} --pages 100 {} {name}", etcd.flags());
        let mut stray = Lone::start(&format!("decode {flags}"));
        wait_until("its model", || listed(api).len() == 2 && peers_up(&node).len() == 3);
        stray.drain();
        stray.wait_for_exit();
        wait_until("its model to go", || listed(api) == ["chat"] && peers_up(&node).len() == 2);
        wait_until("its status to go", || node.status().unwrap()["models"][1].is_null());
        assert_eq!(api.ask(&unnamed).model, "chat");
    }
}

#[test]
fn a_retry_that_names_no_model_gets_the_one_that_began_it_where_another_is_the_default() {
    let [etcd] = Etcd::cluster();
    let flags = |name: &str| format!("{} --served-model-name {name}", etcd.flags());
    let _workers = [workers("a", &flags("a")), workers("b", &flags("b --model-seed 1"))];
    let nodes = ["a", "b"].map(|it| Lone::start(&format!("gateway --name {it} {}", flags(it))));
    nodes.iter().for_each(|node| ["a", "b"].into_iter().for_each(|it| wait_until_served(node, it)));
    let [first, second] = nodes.each_ref().map(Lone::ready_api);
    let chat = Chat::new(2, 5).without("model");
    let [answer, retry] = [first, second].map(|it| it.ask(&chat));
    assert_eq!((&retry.text, &*retry.model), (&answer.text, "a"));
    assert_eq!(second.ask(&Chat::new(2, 5).without("model")).model, "b");
}

#[test]
fn a_default_model_that_was_half_down_at_a_gateways_start_gives_no_request_to_another() {
    let [etcd] = Etcd::cluster();
    let _others = workers("other", &format!("{} --served-model-name other", etcd.flags()));
    let mut half = Lone::start(&format!("prefill --roles fixed --pages 100 {}", etcd.flags()));
    etcd.wait_for_members(3);
    let node = Lone::start(&format!("gateway {}", etcd.flags()));
    let api = node.ready_api();
    half.drain();
    half.wait_for_exit();
    wait_until("it to go", || listed(api) == ["other"] && peers_up(&node).len() == 2);
    assert_eq!(api.ask(&Chat::new(2, 5).without("model")).ending, "unavailable");
}

#[test]
fn the_longest_context_is_served_though_only_one_stage_has_set_it() {
    let [etcd] = Etcd::cluster();
    let _workers = ["prefill", "decode --max-model-len 100"]
        .map(|it| Lone::start(&format!("{it} --pages 2000 {}", etcd.flags())));
    etcd.wait_for_members(2);
    let node = Lone::start(&format!("gateway {}", etcd.flags()));
    node.ready_api().assert_answers(&Chat::new(20, 5));
}

#[test]
fn a_list_of_members_need_not_say_which_model_each_worker_serves() {
    let members = NamedTempFile::new().unwrap();
    let [[ap, ad], [bp, bd]] = [("a", 1), ("b", 2)].map(|(name, seed)| {
        workers(name, &format!("--served-model-name {name} --model-seed {seed}"))
    });
    list(&members, &[("a-prefill", &ap), ("a-decode", &ad), ("b-prefill", &bp), ("b-decode", &bd)]);
    let node = gateway_with(&members, "gateway");
    for (name, seed) in [("a", 1), ("b", 2)] {
        wait_until_served(&node, name);
        node.ready_api().assert_answers(&Chat::new(2, 5).of_model(name, seed));
    }
    assert_eq!(node.api().ask(&Chat::new(2, 5)).ending, "model_not_found");
    assert_eq!(node.api().ask(&Chat::new(2, 5).without("model")).ending, "invalid_request");
}

#[test]
fn workers_with_other_weights_are_not_paired_and_continue_no_answer() {
    let members = NamedTempFile::new().unwrap();
    let [[op, od], [np, nd]] =
        [("old", 1), ("new", 2)].map(|(name, seed)| workers(name, &format!("--model-seed {seed}")));
    let node = gateway_with(&members, "gateway");
    list(&members, &[("old-prefill", &op), ("new-decode", &nd)]);
    node.assert_unready("model seed 1, 1 linked with 256 bytes a page and model seed 2");

    list(&members, &[("old-prefill", &op), ("old-decode", &od), ("new-decode", &nd)]);
    let chat = Chat::new(2, ENDLESS).of_model("baton-fake", 1);
    let stream = node.ready_api().open(&chat);
    list(
        &members,
        &[("old-prefill", &op), ("old-decode", &od), ("new-prefill", &np), ("new-decode", &nd)],
    );
    wait_until("the new pair", || peers_up(&node).len() == 4);
    drop([op, od]);
    chat.assert_cut_short(&stream.answer(), "unavailable");
    node.ready_api().assert_answers(&Chat::new(2, 5).of_model("baton-fake", 2));
}

#[test]
fn up_refuses_models_that_do_not_add_up() {
    for (flags, words) in [
        ("--served-model-name a --served-model-name a", "two models are called a"),
        ("--served-model-name a --decode 1,2", "--decode has 2 values"),
        ("--served-model-name a --served-model-name b --prefill 1,0", "--prefill 0"),
        ("--served-model-name=", "must not be empty"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut up = Command::new(BATON);
        let said =
            complaint(up.args(["up", "--state-dir"]).arg(directory.path()).args(flags.split(' ')));
        assert!(said.contains(words), "{said}");
    }
}

#[test]
fn a_tenant_whose_connections_are_all_for_one_model_may_open_more_for_another() {
    assert_a_flood_leaves_room_for_another_model(|api| streams_of(api, "a", 200));
}

fn streams_of(api: Gateway, model: &str, count: usize) -> Vec<(u16, impl Sized + use<>)> {
    let sent =
        Vec::from_iter((0..count).map(|_| api.send(&Chat::new(1, ENDLESS).of_model(model, 0))));
    sent.into_iter().map(|it| it.reply()).map(|it| (it.status, it)).collect()
}

fn assert_a_flood_leaves_room_for_another_model<T>(flood: impl FnOnce(Gateway) -> T) {
    let members = NamedTempFile::new().unwrap();
    let [[ap, ad], [bp, bd]] = ["a", "b"].map(|name| {
        ["prefill", "decode"].map(|role| {
            Lone::start(&format!("{role} --name {name}-{role} --served-model-name {name}"))
        })
    });
    list(&members, &[("a-prefill", &ap), ("a-decode", &ad), ("b-prefill", &bp), ("b-decode", &bd)]);
    let node =
        Lone::start(&format!("gateway --memory-mib 16 --members {}", members.path().display()));
    let api = node.ready_api();
    for model in ["a", "b"] {
        wait_until_served(&node, model);
    }
    let _flood = flood(api);
    assert!(
        streams_of(api, "b", 60).iter().all(|(status, _)| *status == 200),
        "one model's streams kept out another's"
    );
}

fn assert_uploads_leave_room_for_another_model(start_of_body: &str) {
    let start =
        format!("{}Content-Length: 40000\r\n\r\n{start_of_body}", crate::support::CHAT_HEAD);
    assert_a_flood_leaves_room_for_another_model(|api| {
        [(); 200]
            .map(|()| crate::support::connect_and_send(&api.address.to_string(), start.as_bytes()))
    });
}

#[test]
fn a_tenants_uploads_for_one_model_leave_it_room_for_another() {
    assert_uploads_leave_room_for_another_model(r#"{"model":"a","#);
}

/// An answer of the model `own`, whose client has read its start.
struct BegunAnswer {
    chat: Chat,
    start: Answer,
    first: Lone,
    _others: [Lone; 2],
    etcd: Etcd,
}

impl BegunAnswer {
    /// With its model's workers.
    fn beside_another_model() -> (Self, [Lone; 2]) {
        let [etcd] = Etcd::cluster();
        let first = Lone::start(&format!("gateway --name first {}", etcd.flags()));
        let (_others, own) = (workers("other", &etcd.flags()), Self::workers(&etcd));
        wait_until_served(&first, "own");
        let chat = Chat::new(1, ENDLESS).of_model("own", 7);
        let start = first.ready_api().open(&chat).read_events(2);
        (Self { chat, start, first, _others, etcd }, own)
    }

    fn workers(etcd: &Etcd) -> [Lone; 2] {
        workers("own", &format!("{} --served-model-name own --model-seed 7", etcd.flags()))
    }

    /// Returns when a refusal would long have come.
    fn resume_at_a_new_gateway(&self) -> (Lone, Pending) {
        let gateway = Lone::start(&format!("gateway --name second {}", self.etcd.flags()));
        let pending = gateway.ready_api().send(&self.chat.resuming(&self.start));
        sleep(Duration::from_secs(2));
        (gateway, pending)
    }

    fn assert_goes_on(&self, pending: Pending) {
        let mut reply = pending.reply();
        assert_eq!(reply.status, 200, "its resume was refused");
        self.chat.assert_begins_with(&(self.start.text.clone() + &reply.read_events(20).text));
    }
}

#[test]
fn a_resume_waits_for_a_model_that_its_gateway_has_yet_to_meet() {
    let (begun, own) = BegunAnswer::beside_another_model();
    own.iter().for_each(Lone::freeze);
    let (_gateway, pending) = begun.resume_at_a_new_gateway();
    own.iter().for_each(Lone::thaw);
    begun.assert_goes_on(pending);
}

#[test]
fn a_resume_waits_for_a_model_whose_workers_have_all_left_the_list() {
    let (begun, mut own) = BegunAnswer::beside_another_model();
    own.iter().for_each(Lone::drain);
    own.iter_mut().for_each(Lone::wait_for_exit);
    wait_until("the list", || listed(begun.first.api()) == ["baton-fake"]);
    let (_gateway, pending) = begun.resume_at_a_new_gateway();
    let _own = BegunAnswer::workers(&begun.etcd);
    begun.assert_goes_on(pending);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it has no status line")]
    fn a_resume_has_its_200_before_its_gateway_has_met_its_model() {
        let (begun, own) = BegunAnswer::beside_another_model();
        own.iter().for_each(Lone::freeze);
        let (_gateway, pending) = begun.resume_at_a_new_gateway();
        assert!(pending.has_ended(), "it has no status line");
    }

    #[test]
    #[should_panic(expected = "kept out another's")]
    fn a_tenants_uploads_that_have_yet_to_name_their_model_leave_it_room_for_another() {
        assert_uploads_leave_room_for_another_model(r#"{"messages":["#);
    }
}
