//! A slow engine's queue is as long as a first token's limit allows.

use super::*;

/// As `vllm bench serve --max-concurrency 4`, where a refused client asks again at once.
#[test]
fn four_clients_that_each_wait_for_their_answer_are_all_served() {
    let mut fleet = Fleet::new(&["g0", "p0", "d0"]);
    fleet.objective.base = 5 * SECOND;
    fleet.start("g0");
    fleet.start_worker("p0", Vllm::with_pass_time(SECOND * 17 / 20));
    fleet.run(5 * SECOND);
    let (mut ids, mut open, mut waits) = (0..24, Vec::new(), Vec::new());
    while waits.len() < 24 {
        for id in ids.by_ref().take(4 - open.len()) {
            let chat = chat_of(&id.to_string(), HARMLESS);
            open.push((
                fleet.ask("g0", &Chat { has_new_id: true, max_tokens: 2, ..chat }),
                fleet.now,
            ));
        }
        fleet.run(SECOND / 100);
        for (id, sent_at) in open.extract_if(.., |it| fleet.clients[&it.0].ending.is_some()) {
            assert_eq!(fleet.clients[&id].ending, Some(Ok(())), "after {waits:?}");
            waits.push(fleet.now - sent_at);
        }
    }
    assert!(waits[4..].iter().all(|it| (3..5).contains(&it.as_secs())), "{waits:?}");
}
