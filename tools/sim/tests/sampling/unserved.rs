//! What becomes of an ID whose request is refused, or is still waiting to be parsed.

use super::*;

#[test]
fn a_bad_body_that_waited_to_be_parsed_leaves_its_id_free_at_once() {
    let mut fleet = Fleet::new(&NODES);
    fleet.ask_in_vain("g0", &chat_of("id", TokenId(10)));
    assert_eq!(fleet.whole("g1", &chat()).ending, Some(Ok(())), "a mended body was refused");
}

/// The others would confirm its cancel. Its wait does not begin again once it has been parsed.
#[test]
fn a_body_that_waits_to_be_parsed_at_a_gateway_that_is_cut_off_is_refused_in_time() {
    for is_parsed in [false, true] {
        let mut fleet = Fleet::new(&NODES);
        fleet.severed.extend([("g0", "g1"), ("g0", "g2"), ("g0", TABLE)]);
        fleet.cut_off("g0");
        fleet.cut_off.clear();
        let mut client = fleet.ask_early("g0", &chat());
        fleet.run(10 * STEP);
        if is_parsed {
            client = fleet.ask("g0", &chat());
        }
        fleet.run(3 * STEP);
        fleet.clients[&client].assert_failed_with("table does not answer");
    }
}

/// The request asks for its claim again, since a holder has shown no log. It may be barred just then.
#[test]
fn a_duplicate_that_waits_to_be_parsed_hears_its_cancel_however_its_twins_open_ends() {
    let (poison, mut barred) = (chat_of("id", KILLS_PREFILL), 0);
    for steps in (0..60).step_by(4) {
        let mut fleet = Fleet::new(&MANY);
        ["p0", "p1", "p2", "p3"].into_iter().for_each(|it| fleet.sever("g0", it));
        let (request, duplicate) = (fleet.ask("g0", &poison), fleet.ask_early("g0", &poison));
        fleet.run(STEP);
        // Another gateway takes the turn, and does nothing with it.
        ["p0", "p1", "p2", "p3"].into_iter().for_each(|it| fleet.sever("g1", it));
        fleet.ask("g1", &poison);
        fleet.run(STEP);
        fleet.severed.retain(|(one, other)| ![*one, *other].contains(&"g0"));
        fleet.run(steps * STEP);
        fleet.whole("g2", &chat_of("other", KILLS_PREFILL));
        let error = fleet.read_all(request).ending.and_then(Result::err);
        barred += usize::from(error.is_some_and(|it| it.message.contains(HARMFUL)));
        fleet.cancel("g2", &poison);
        fleet.run(20 * STEP);
        fleet.clients[&duplicate].assert_failed_with("cancelled");
    }
    assert!(barred > 0);
}

/// Each comes before the last has gone, as they do at a gateway that is sent long prompts.
#[test]
fn bodies_that_wait_to_be_parsed_do_not_hold_up_a_drain() {
    let mut fleet = Fleet::new(&NODES);
    fleet.gateways.get_mut("g0").unwrap().drain();
    let client = fleet.ask_early("g0", &chat());
    fleet.drain("g0", 10 * STEP);
    assert!(matches!(fleet.clients[&client].ending, Some(Err(_))));
}

/// The prefill has restarted too, and two of the three decodes are slow to answer.
#[test]
fn a_gateway_that_starts_serves_no_id_that_its_predecessor_cancelled() {
    let decodes = ["d0", "d1", "d2"];
    let chat = chat();
    for first in decodes {
        let mut fleet = Fleet::repeatable(&["g0", "p0", "d0", "d1", "d2"]);
        let cancel = fleet.cancel("g0", &chat);
        assert_eq!(fleet.read_all(cancel).ending, Some(Ok(())));
        fleet.drain("g0", SECOND);
        fleet.start("p0");
        fleet.stalled.extend(decodes.into_iter().filter(|&it| it != first).map(|it| (it, "g0")));
        fleet.start("g0");
        fleet.run(5 * STEP);
        let early = fleet.ask("g0", &chat);
        fleet.run(30 * STEP);
        fleet.heal();
        assert_eq!(fleet.read_all(early).tokens, [], "{first} answered first");
        fleet.run(SECOND);
        fleet.whole("g0", &chat).assert_failed_with("cancelled");
    }
}

/// Of six gateways, only one hears of the cancel.
#[test]
fn a_refusal_of_a_cancelled_id_says_so_at_any_gateway_though_one_is_silent() {
    let names = ["g0", "g1", "g2", "g3", "g4", "g5", "p0", "d0"];
    let mut fleet = Fleet::new(&names);
    let (cancelled, other) = (chat(), chat_of("other", TokenId(10)));
    let cancel = fleet.cancel("g0", &cancelled);
    assert_eq!(fleet.read_all(cancel).ending, Some(Ok(())));
    for silent in &names[..6] {
        fleet.unplugged = Some(silent);
        for gateway in names[..6].iter().filter(|it| *it != silent) {
            let clients = [&cancelled, &other].map(|it| fleet.refuse(gateway, it, Duration::ZERO));
            fleet.run(STEP);
            let endings = clients.map(|it| fleet.clients[&it].ending.clone());
            assert_eq!(endings, [Some(Err(Error::CANCELLED)), Some(Err(Error::BUSY))]);
        }
    }
}

/// A cancel may have missed it, so it has no longer than an open, however that time was spent.
#[test]
fn a_refusal_does_not_wait_long_for_a_silent_table() {
    let mut fleet = Fleet::new(&NODES);
    fleet.unplugged = Some("g0");
    for waited in [0, 10, 20].map(|steps| steps * STEP) {
        let client = fleet.refuse("g0", &chat(), waited);
        fleet.run((13 * STEP).saturating_sub(waited).max(STEP));
        assert_eq!(fleet.clients[&client].ending, Some(Err(Error::BUSY)));
    }
}
