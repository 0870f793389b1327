//! A request harms no more than a few engines, and an engine's trouble costs no other request.

use baton_protocol::Cause;
use baton_vllm::worker::Event;

use super::*;

impl Fleet {
    fn end_streams_with(&mut self, event: Option<&Event>) {
        for decode in ["d0", "d1"] {
            self.vllm(decode).ends_streams_with = event.cloned();
        }
    }

    fn set_hung(&mut self, names: &[Name], is_hung: bool) {
        names.iter().for_each(|name| self.vllm(name).is_hung = is_hung);
        self.run(SECOND);
    }

    fn streams_ended(&mut self) -> usize {
        self.vllm("d0").streams_ended + self.vllm("d1").streams_ended
    }
}

#[test]
fn a_request_that_is_at_fault_gets_its_error_and_is_not_tried_again() {
    let rejected = Event::Rejected("its grammar".into());
    let failed = Event::Failed(Cause::Request("its grammar".into()));
    for (event, tokens, code) in [
        (&rejected, 0, Code::InvalidRequest),
        (&rejected, 10, Code::Unavailable),
        (&failed, 0, Code::Unavailable),
        (&failed, 10, Code::Unavailable),
    ] {
        let mut fleet = Fleet::new(&LONE);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, tokens);
        fleet.end_streams_with(Some(event));
        let client = fleet.read_all(client);
        client.assert_failed_with("its grammar");
        assert_eq!(client.ending.unwrap().unwrap_err().code, code, "{event:?} after {tokens}");
        assert_eq!(fleet.streams_ended(), 1);
        fleet.end_streams_with(None);
        fleet.whole("g0", &chat_of("bystander", HARMLESS)).answer();
    }
}

#[test]
fn a_request_with_a_grammar_outlasts_failed_transfers_and_engines() {
    for cause in [Cause::Transfer, Cause::Engine, Cause::Adapter] {
        let (mut fleet, mut chat) = (Fleet::new(&LONE), chat());
        chat.sampling.has_grammar = true;
        fleet.end_streams_with(Some(&Event::Failed(cause)));
        let client = fleet.ask("g0", &chat);
        fleet.run(SECOND / 2);
        assert!(fleet.streams_ended() > 2);
        fleet.end_streams_with(None);
        fleet.read_all(client).answer();
    }
}

#[test]
fn neither_a_request_nor_its_retries_harm_every_engine() {
    for (poison, harmed_max) in [
        (KILLS_PREFILL, 2),
        (KILLS_DECODE, 2),
        (HANGS_PREFILL, 2),
        (HANGS_DECODE, 2),
        (KILLS_LATER, 3),
    ] {
        let mut fleet = Fleet::new(&MANY);
        let retries = [("g0", "id"), ("g0", "id"), ("g1", "new"), ("g2", "newer")];
        let endings = retries.map(|(gateway, id)| fleet.whole(gateway, &chat_of(id, poison)));
        assert_eq!(fleet.harmed_engines(), harmed_max, "{poison:?}");
        endings[3].assert_failed_with(HARMFUL);
        fleet.whole("g0", &chat_of("bystander", HARMLESS)).answer();
    }
}

#[test]
fn a_stream_outlives_three_engines_and_any_number_of_workers() {
    let mut fleet = Fleet::new(&MANY);
    let client = fleet.ask("g0", &chat());
    for fault in 1..10 {
        fleet.read(client, 10 * fault);
        let decode = fleet.busy_decode();
        if fault <= 3 {
            fleet.vllm(decode).is_dead = true;
        } else {
            fleet.start(decode);
        }
    }
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_outlives_a_request_that_kills_its_engines() {
    let mut fleet = Fleet::new(&LONE);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.whole("g0", &chat_of("poison", KILLS_DECODE)).assert_failed_with(HARMFUL);
    fleet.restart_decodes();
    fleet.read_all(client).answer();
}

#[test]
fn a_request_that_begins_beside_a_harmful_one_is_not_barred() {
    let tenant = Tenant::named(b"another");
    let innocent = |id| Chat { tenant, key: RequestKey::new(tenant, id), ..chat() };
    for poison in [KILLS_PREFILL, KILLS_DECODE, HANGS_PREFILL, HANGS_DECODE] {
        let mut fleet = Fleet::new(&["g0", "g1", "g2", "p0", "d0"]);
        for id in ["1", "2"] {
            let harmful = Chat { body: BodyDigest::of(id, &[]), ..chat_of(id, poison) };
            let clients = [harmful, innocent(id)].map(|it| fleet.ask("g0", &it));
            clients.into_iter().for_each(|it| _ = fleet.read_all(it));
            ["p0", "d0"].into_iter().for_each(|name| fleet.start(name));
            fleet.run(SECOND);
        }
        assert_eq!(fleet.whole("g0", &innocent("3")).ending, Some(Ok(())), "{poison:?}");
    }
}

#[test]
fn what_is_admitted_in_overload_is_served_though_the_engine_slows_down() {
    let mut fleet = Fleet::new(&["g0", "p0", "d0"]);
    fleet.objective.base = SECOND * 13 / 4;
    fleet.start("g0");
    fleet.start_worker("p0", Vllm::with_pass_time(SECOND / 4));
    fleet.run(5 * SECOND);
    let mut ask = |number: u32| {
        // The first tenant fills the queue, and then others overfill it.
        let tenant = Tenant::named(&[if number % 100 < 70 { 0 } else { number as u8 % 4 }]);
        let key = RequestKey::new(tenant, &number.to_string());
        let id = fleet.ask("g0", &Chat { tenant, key, has_new_id: true, max_tokens: 2, ..chat() });
        fleet.run(SECOND / 20);
        fleet.vllm("p0").pass_time = if number % 200 < 90 { SECOND / 4 } else { SECOND * 5 / 16 };
        id
    };
    let clients = Vec::from_iter((0..600).map(&mut ask));
    let endings = Vec::from_iter(clients.into_iter().flat_map(|it| fleet.read_all(it).ending));
    assert!(endings.iter().filter(|it| it.is_ok()).count() > 100);
    let errors = endings.iter().filter_map(|it| it.as_ref().err());
    assert_eq!(errors.filter(|it| it.code != Code::Busy).count(), 0);
}

#[test]
fn an_answer_that_ends_well_clears_its_body_at_every_gateway() {
    let mut fleet = Fleet::new(&NODES);
    for id in ["1", "2", "3", "4"] {
        let client = fleet.ask("g0", &chat_of(id, HARMLESS));
        fleet.read(client, 10);
        let decode = fleet.busy_decode();
        fleet.vllm(decode).is_dead = true;
        fleet.read_all(client).answer();
        fleet.restart_decodes();
    }
    fleet.whole("g1", &chat()).answer();
}

#[test]
fn a_request_that_has_stopped_two_engines_stays_barred_when_they_recover() {
    for poison in [HANGS_PREFILL, HANGS_DECODE] {
        let mut fleet = Fleet::new(&MANY);
        fleet.whole("g0", &chat_of("id", poison));
        fleet.whole("g0", &chat_of("retry", poison));
        assert_eq!(fleet.harmed_engines(), 2, "{poison:?}");
        fleet.run(12 * SECOND);
        fleet.set_hung(&MANY[3..], false);
        fleet.whole("g1", &chat_of("later", poison)).assert_failed_with(HARMFUL);
        assert_eq!(fleet.harmed_engines(), 0, "{poison:?}");
    }
}

#[test]
fn a_request_that_has_met_two_paused_engines_is_served_when_they_go_on() {
    let mut fleet = Fleet::new(&LONE);
    fleet.set_hung(&["d0", "d1"], true);
    for id in ["id", "retry"] {
        fleet.whole("g0", &chat_of(id, HARMLESS));
    }
    fleet.whole("g0", &chat_of("barred", HARMLESS)).assert_failed_with(HARMFUL);
    fleet.run(12 * SECOND);
    fleet.set_hung(&["d0", "d1"], false);
    fleet.whole("g0", &chat_of("later", HARMLESS)).answer();
}
