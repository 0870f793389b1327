//! The same request again, at the same gateway or another.

use std::fs;

use baton_lab::fleet::{Fleet, Signal, signal};
use tempfile::NamedTempFile;

use crate::support::{
    Answer, Chat, ENDLESS, Gateway, SECRET, crash, gateway, start, wait_until, wait_until_idle,
};

const THREE_GATEWAYS: &str = "--gateways 3 --decode 2";

/// Where a request goes first, and where it goes next.
fn routes(fleet: &Fleet) -> [(Gateway, Gateway); 5] {
    let [a, b, c] = [0, 1, 2].map(|index| gateway(fleet, index));
    [(a, a), (a.over_http2(), a.over_http2()), (a, b.over_http2()), (b.over_http2(), c), (c, a)]
}

/// Resuming after any event of `answer` gives exactly the rest.
#[track_caller]
fn assert_resumes_anywhere(gateway: Gateway, chat: &Chat, answer: &Answer) {
    for (id, length) in &answer.event_ids {
        let rest = gateway.ask(&chat.header("last-event-id", id));
        assert_eq!(rest.text, answer.text[*length..], "after {id}");
        assert_eq!(rest.ending, answer.ending, "after {id}");
    }
}

#[test]
fn a_resume_whose_decode_and_gateway_were_lost_is_served_with_a_usage_log() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let fleet = start(&format!("--decode 1 --roles fixed --usage-log {}", log.path().display()));
    let chat = Chat::new(1, 270);
    let (event, length) =
        gateway(&fleet, 0).ask(&chat).event_ids.iter().rev().nth(1).unwrap().clone();
    ["decode-0", "gateway-0"].into_iter().for_each(|name| crash(&fleet, name));
    wait_until("health", || gateway(&fleet, 0).get("/health").status == 200);
    let resume = chat.header("last-event-id", &event);
    assert_eq!(gateway(&fleet, 0).ask(&resume).text, chat.expected()[length..]);
}

#[test]
fn a_retry_gets_the_same_answer_from_its_first_token() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        for chat in [Chat::new(2, 5), Chat::new(2, 5).with("stream", false)] {
            first.assert_answers(&chat);
            next.assert_answers(&chat);
        }
        let chat = Chat::new(2, 20);
        first.open(&chat).read_events(2);
        next.assert_answers(&chat);
    }
    wait_until_idle(&fleet);
}

#[test]
fn a_stream_that_was_cut_off_resumes_after_its_last_event() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, 40);
        let beginning = first.open(&chat).read_events(1);
        let middle = next.open(&chat.resuming(&beginning)).read_events(1);
        let end = first.ask(&chat.resuming(&middle));
        assert_eq!(beginning.text + &middle.text + &end.text, chat.expected());
        assert_eq!(end.ending, "length");
    }
    wait_until_idle(&fleet);
}

#[test]
fn a_retry_is_refused_as_busy_when_a_new_request_would_be() {
    // The pool has room for one of these prompts, and a minute of its answer.
    let fleet = start("--gateways 2 --decode 1 --pages 400");
    let (first, other) = (gateway(&fleet, 0), gateway(&fleet, 1));
    let (chat, rival) = (Chat::new(250, 2000), Chat::new(250, 2000));
    let beginning = first.open(&chat).read_events(2);
    wait_until_idle(&fleet);

    let rival = first.open(&rival);
    assert_eq!(first.ask(&Chat::new(250, 1)).ending, "busy");
    for gateway in [first, other] {
        assert_eq!(gateway.send(&chat).reply().status, 429);
    }

    // A resume is no new request.
    let mut resume = other.open(&chat.resuming(&beginning));
    drop(rival);
    let more = resume.read_events(2);
    assert!(chat.expected().starts_with(&(beginning.text + &more.text)));
}

#[test]
fn a_finished_answer_resumes_after_any_event_even_the_last() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, 6);
        let answer = first.ask(&chat);
        chat.assert_answered(&answer);
        assert_resumes_anywhere(next, &chat, &answer);

        // The ids of a replay, whose events hold several tokens, are as good.
        let replay = next.ask(&chat);
        assert_resumes_anywhere(first, &chat, &replay);
    }
}

#[test]
fn an_event_id_is_good_at_a_gateway_that_remembers_nothing_and_expired_in_another_table() {
    // Event ids depend on the cluster secret.
    let secret = NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&secret, SECRET).unwrap();
    let flags = format!("--decode 1 --secret-file {}", secret.display());
    let (old, new) = (start(&flags), start(&format!("{flags} --profile instant")));
    let hello = serde_json::json!([{"role": "user", "content": "Hello there"}]);
    let stopping = Chat::new(1, 100).with("messages", hello).with("ignore_eos", false);
    for (chat, ending) in [(Chat::new(2, 6), "length"), (stopping, "stop")] {
        let answer = gateway(&old, 0).ask(&chat);
        assert_eq!(answer.ending, ending);
        for (id, length) in [answer.event_ids.first().unwrap(), answer.event_ids.last().unwrap()] {
            [&old, &new].into_iter().for_each(|fleet| crash(fleet, "gateway-0"));
            let resume = chat.header("last-event-id", id);
            let (rest, elsewhere) = (gateway(&old, 0).ask(&resume), gateway(&new, 0).ask(&resume));
            assert_eq!((&*elsewhere.text, &*elsewhere.ending), ("", "expired"));
            assert_eq!((&*rest.text, &*rest.ending), (&answer.text[*length..], ending));
        }
    }
}

#[test]
fn a_stream_resumes_elsewhere_when_its_gateway_is_gone_for_good() {
    let fleet = start(&format!("{THREE_GATEWAYS} --no-restart gateway-0"));
    let chats = [(); 12].map(|()| Chat::new(2, 100));
    let mut replies = chats.each_ref().map(|chat| gateway(&fleet, 0).open(chat));
    let beginnings = replies.each_mut().map(|reply| reply.read_events(2));
    signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();

    let retries: Vec<_> = (chats.iter().zip(&beginnings).zip([1, 2].into_iter().cycle()))
        .map(|((chat, read), index)| gateway(&fleet, index).send(&chat.resuming(read)))
        .collect();
    for ((chat, beginning), retry) in chats.iter().zip(beginnings).zip(retries) {
        let mut rest = retry.reply().answer();
        rest.text.insert_str(0, &beginning.text);
        chat.assert_answered(&rest);
    }
}

#[test]
fn a_known_id_with_another_body_is_a_conflict() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, 20);
        let reply = first.open(&chat);
        assert_eq!(next.ask(&chat.with("temperature", 1)).ending, "conflict");
        chat.assert_answered(&reply.answer());
        assert_eq!(next.ask(&chat.with("max_tokens", 21)).ending, "conflict");
    }
}

#[test]
fn an_event_id_from_another_answer_is_a_conflict() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let (known, foreign) = (Chat::new(2, 4), first.ask(&Chat::new(2, 8)));
        first.assert_answers(&known);
        let ids = [&foreign.event_ids[0].0, &foreign.event_ids.last().unwrap().0, "nonsense"];
        for id in ids {
            for chat in [&known, &Chat::new(2, 4)] {
                let answer = next.ask(&chat.header("last-event-id", id));
                assert_eq!((&*answer.ending, &*answer.text), ("conflict", ""), "after {id}");
            }
        }
    }
    wait_until_idle(&fleet);
}

#[test]
fn a_request_id_is_private_to_its_tenant() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let nobodys = Chat::new(1, 3);
        first.assert_answers(&nobodys);
        for key in ["alice", "bob"] {
            next.assert_answers(&Chat::new(1, 3).key(key).header("x-request-id", nobodys.id()));
        }
    }
}

#[test]
fn simultaneous_duplicates_all_complete_with_one_text() {
    let fleet = start(&format!("{THREE_GATEWAYS} --sampled"));
    for (first, next) in routes(&fleet) {
        let chat = Chat::sampled(2, 20);
        let pending: Vec<_> =
            [first, next].repeat(6).into_iter().map(|it| it.send(&chat)).collect();
        let answers: Vec<_> = pending.into_iter().map(|it| it.reply().answer()).collect();
        for answer in &answers {
            chat.assert_answered(answer);
            assert_eq!(answer.text, answers[0].text);
        }
    }
    wait_until_idle(&fleet);
}

#[test]
fn a_duplicate_that_gives_up_leaves_the_first_connection_alone() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, 30);
        let reply = first.open(&chat);
        next.open(&chat).read_events(1);
        next.ask(&chat.header("x-request-timeout-ms", "20"));
        chat.assert_answered(&reply.answer());
    }
}

#[test]
fn a_cancel_at_any_gateway_ends_every_connection_and_bars_retries() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let (running, unsent) = (Chat::new(2, ENDLESS), Chat::new(2, 2));
        let replies = [first.open(&running), next.open(&running)];
        for chat in [&running, &unsent] {
            assert_eq!(next.cancel(chat), 200);
            for index in 0..3 {
                assert_eq!(gateway(&fleet, index).ask(chat).ending, "cancelled");
            }
        }
        for reply in replies {
            running.assert_cut_short(&reply.answer(), "cancelled");
        }
    }
    wait_until_idle(&fleet);
}

#[test]
fn a_cancel_that_a_frozen_gateway_misses_says_so_or_holds() {
    let fleet = start("--gateways 2 --decode 1");
    let (awake, frozen) = (gateway(&fleet, 0), gateway(&fleet, 1));
    let chats = [(); 8].map(|()| Chat::new(1, ENDLESS));
    let replies = chats.each_ref().map(|chat| frozen.open(chat));
    let pid = fleet.node("gateway-1").unwrap().pid;
    signal(pid, Signal::STOP).unwrap();
    let statuses = chats.each_ref().map(|chat| awake.cancel(chat));
    signal(pid, Signal::CONT).unwrap();

    for ((chat, reply), status) in chats.iter().zip(replies).zip(statuses) {
        if status != 200 {
            assert_eq!(status, 503);
            wait_until("the cancel to get through", || awake.cancel(chat) == 200);
        }
        chat.assert_cut_short(&reply.answer(), "cancelled");
    }
    wait_until_idle(&fleet);
}

#[test]
fn requests_with_or_without_an_id_are_served_while_every_other_gateway_is_frozen() {
    let fleet = start("--gateways 4 --decode 1");
    let alone = gateway(&fleet, 0);
    let others = [1, 2, 3].map(|index| fleet.node(&format!("gateway-{index}")).unwrap().pid);
    others.iter().for_each(|&pid| signal(pid, Signal::STOP).unwrap());
    // The first find the links still up, and the last find them down.
    let answers = [(); 20].map(|()| {
        let chat = Chat::new(1, 3).without("x-request-id");
        let answer = alone.ask(&chat);
        let retry = alone.ask(&chat.header("x-request-id", &answer.id));
        (chat, [answer, retry])
    });
    let (health, chosen) = (alone.get("/health").status, alone.ask(&Chat::new(1, 1)));
    let endless = Chat::new(1, ENDLESS).without("x-request-id");
    let reply = alone.open(&endless);
    others.iter().for_each(|&pid| signal(pid, Signal::CONT).unwrap());

    for (chat, answers) in answers {
        answers.iter().for_each(|answer| chat.assert_answered(answer));
    }
    assert_eq!((health, &*chosen.ending), (200, "length"));
    // The others have heard nothing of it.
    let endless = endless.header("x-request-id", reply.header("x-request-id").unwrap());
    wait_until("the cancel to get through", || gateway(&fleet, 1).cancel(&endless) == 200);
    endless.assert_cut_short(&reply.answer(), "cancelled");
}

#[test]
fn an_answer_ends_before_its_stop_string_at_every_resume_and_replay() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, ENDLESS);
        // It begins in the fourth word and ends in the sixth. The other is a false start.
        let text = chat.expected();
        let stop = [text[24..38].to_owned(), format!("{}!", &text[3..12])];
        let chat = chat.with("stop", &stop[..]);
        let beginning = first.open(&chat).read_events(1);
        let rest = next.ask(&chat.resuming(&beginning));
        assert_eq!((&*(beginning.text + &rest.text), &*rest.ending), (&text[..24], "stop"));

        let replay = first.ask(&chat);
        assert_eq!((&*replay.text, &*replay.ending), (&text[..24], "stop"));
        assert_resumes_anywhere(next, &chat, &replay);

        let whole = first.ask(&chat.without("x-request-id").with("stream", false));
        assert_eq!((&*whole.text, &whole.usage["completion_tokens"]), (&text[..24], &6.into()));
    }
    wait_until_idle(&fleet);
}

#[test]
fn the_same_id_and_body_at_another_route_is_a_conflict() {
    let fleet = start(THREE_GATEWAYS);
    for (first, next) in routes(&fleet) {
        let chat = Chat::new(2, 5).with("prompt", "another prompt").with("input", "a third");
        let answer = first.ask(&chat);
        for path in ["/v1/completions", "/v1/responses"] {
            for chat in [chat.clone(), chat.resuming(&answer)] {
                let pending = next.request("POST", path, &chat.headers, chat.body.to_string());
                let mut reply = pending.reply();
                assert_eq!(reply.status, 409, "{path}");
                assert_eq!(reply.json()["error"]["code"], "conflict");
            }
        }
    }
}
