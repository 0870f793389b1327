//! Requests with no ID, at a gateway that cannot reach the ID table.

use std::fs;

use tempfile::NamedTempFile;

use crate::support::stage::{Stage, assert_normal};
use crate::support::{Chat, ENDLESS, Lone, Relay, Reply, Table, wait_until};

const RESUMABLE: &str = "x-baton-resumable";

/// Two gateways, of which `cut_off` has just lost the table.
struct Island {
    well: Lone,
    cut_off: Lone,
    relays: Vec<Relay>,
    _stage: Stage,
}

impl Island {
    fn new(table_flags: &str) -> Self {
        let stage = Stage::sampled(Table::start(table_flags));
        let (relays, ids) = stage.relays_to_table();
        let (well, cut_off) = (stage.start("a"), stage.start_with("b", &ids));
        [&well, &cut_off].into_iter().for_each(assert_normal);
        relays.iter().for_each(|relay| relay.cut(true));
        Self { well, cut_off, relays, _stage: stage }
    }

    /// An unlogged stream, and its request with the ID that it was given.
    #[track_caller]
    fn open(&self, tokens: u32) -> (Chat, Reply) {
        let chat = Chat::sampled(1, tokens).without("x-request-id");
        let reply = self.cut_off.api().open(&chat);
        assert_eq!(reply.header(RESUMABLE), Some("false"));
        (chat.header("x-request-id", reply.header("x-request-id").unwrap()), reply)
    }

    fn heal(&self) {
        self.relays.iter().for_each(|relay| relay.cut(false));
        assert_normal(&self.cut_off);
    }
}

#[test]
fn only_an_answer_that_is_not_logged_says_that_it_cannot_be_resumed() {
    let island = Island::new("");
    let (chat, reply) = island.open(20);
    chat.assert_answered(&reply.answer());
    let whole = Chat::sampled(1, 3).without("x-request-id").with("stream", false);
    assert_eq!(island.cut_off.api().over_http2().open(&whole).header(RESUMABLE), Some("false"));
    assert_eq!(island.cut_off.api().ask(&Chat::sampled(1, 3)).ending, "unavailable");

    island.heal();
    for gateway in [&island.well, &island.cut_off] {
        assert_eq!(gateway.api().open(&whole).header(RESUMABLE), None);
    }
}

#[test]
fn an_unlogged_answer_gets_usage_lines_as_it_goes_since_no_table_can_bill_it() {
    let (stage, log) = (Stage::sampled(Table::start("")), NamedTempFile::new().unwrap());
    let (relays, ids) = stage.relays_to_table();
    let gateway = stage.start_with("a", &format!("{ids} --usage-log {}", log.path().display()));
    assert_normal(&gateway);
    relays.iter().for_each(|relay| relay.cut(true));
    let chat = Chat::sampled(1, 100).without("x-request-id");
    let reply = gateway.api().open(&chat);
    assert_eq!(reply.header(RESUMABLE), Some("false"));
    chat.assert_answered(&reply.answer());
    let lines = || fs::read_to_string(&log).unwrap();
    wait_until("its last line", || lines().contains(r#""event":"end""#));
    assert!(lines().matches(r#""event":"progress""#).count() > 1, "{}", lines());
}

#[test]
fn a_retry_of_an_unlogged_answer_is_an_error_and_never_a_second_text() {
    let island = Island::new("");
    let (chat, mut reply) = island.open(ENDLESS);
    let retries = [chat.resuming(&reply.read_events(2)), chat];
    for retry in &retries {
        assert_eq!(island.well.api().ask(retry).ending, "expired");
        let ending = island.cut_off.api().ask(retry).ending;
        assert!(["expired", "unavailable"].contains(&&*ending), "{ending}");
    }
    reply.read_events(2);

    drop(reply);
    island.heal();
    for retry in &retries {
        assert_eq!(island.cut_off.api().ask(retry).ending, "expired");
    }
}

#[test]
fn its_own_gateway_confirms_its_cancel_with_no_table() {
    let island = Island::new("");
    let (chat, reply) = island.open(ENDLESS);
    assert_eq!(island.cut_off.api().cancel(&chat), 200);
    chat.assert_cut_short(&reply.answer(), "cancelled");
}

#[test]
fn another_gateway_confirms_its_cancel_only_on_its_own_gateways_word() {
    let island = Island::new("");
    let (chat, mut reply) = island.open(ENDLESS);
    island.cut_off.freeze();
    assert_eq!(island.well.api().cancel(&chat), 503);
    island.cut_off.thaw();
    let read = reply.read_events(1);

    island.heal();
    wait_until("the cancel to be confirmed", || island.well.api().cancel(&chat) == 200);
    chat.assert_cut_short(&reply.read_on(read), "cancelled");
}

#[test]
fn or_once_that_ones_lease_has_ended() {
    let mut island = Island::new("--lease 10s");
    let (chat, reply) = island.open(ENDLESS);
    wait_until("the cancel to be confirmed", || island.well.api().cancel(&chat) == 200);
    assert_ne!(reply.answer().ending, "length");
    wait_until("it to exit", || !island.cut_off.is_running());
}
