//! An answer that is paused for its gateway's memory, even before its open returns, has one text.

use std::iter::repeat;

use baton_protocol::Class;

use super::*;

const MEMORY_BYTES: usize = 256 << 10;

/// Its first token is large enough to be charged for, and 32 of them fill half of [`MEMORY_BYTES`].
fn heavy(id: &str, class: Class) -> Chat {
    Chat {
        terms: Terms { class, ..Terms::default() },
        sampling: Sampling { logprobs: Some(250), ..chat().sampling },
        max_tokens: 16,
        ..chat_of(id, HARMLESS)
    }
}

fn fleet_with_a_small_gateway() -> Fleet {
    let mut fleet = Fleet::new(&PAIR);
    fleet.start_gateway("g0", MEMORY_BYTES);
    fleet.run(3 * SECOND);
    fleet
}

#[test]
fn a_request_that_is_paused_before_its_open_returns_delivers_only_what_is_committed() {
    let mut fleet = fleet_with_a_small_gateway();
    let unread = fleet.ask("g0", &Chat { max_tokens: 32, ..heavy("unread", Class::Batch) });
    fleet.slow_reader = Some(unread);
    // It has all but filled the memory for batch work.
    fleet.read(unread, 24);
    fleet.stalled.insert((TABLE, "g0"));
    let paused = fleet.ask("g0", &heavy("id", Class::Batch));
    fleet.run(10 * STEP);
    fleet.heal();
    fleet.run(SECOND / 2);

    let duplicate = fleet.ask("g1", &heavy("id", Class::Interactive));
    let start = fleet.read(duplicate, 8);
    let resume = fleet.resume("g0", &start);
    fleet.run(SECOND / 10);
    fleet.hang_up_after(unread, 0);

    let answer = fleet.read_all(duplicate).answer();
    assert_eq!(fleet.read_all(paused).answer(), answer);
    assert_eq!(fleet.read_all(resume).answer(), answer);
}

#[test]
fn answers_with_logprobs_stop_growing_while_they_are_paused() {
    let mut fleet = fleet_with_a_small_gateway();
    let long = |id| Chat { max_tokens: 100, ..heavy(id, Class::Interactive) };
    let clients = ["one", "two", "three", "four"].map(|id| fleet.ask("g0", &long(id)));
    while fleet.clients.values().all(|it| it.ending.is_none()) {
        fleet.run(STEP);
    }
    // The first to end had paid in advance. The others had to wait for it.
    let mut lengths = clients.map(|it| fleet.clients[&it].tokens.len());
    lengths.sort();
    assert!(lengths[..3].iter().sum::<usize>() * 4000 < MEMORY_BYTES, "they have {lengths:?}");
    clients.into_iter().for_each(|it| assert_eq!(fleet.read_all(it).answer().len(), 100));
}

/// The fleet checks every token that is delivered against the table.
#[test]
fn whenever_memory_is_short_and_the_table_is_slow_each_id_has_one_answer() {
    for seed in seeds() {
        let (mut fleet, mut random) = (fleet_with_a_small_gateway(), SmallRng::seed_from_u64(seed));
        for _ in 0..60 {
            let id = random.random_range(0..20).to_string();
            let client = fleet.clients.values().choose(&mut random).cloned();
            match (random.random_range(0..8), client) {
                (0..2, _) => _ = fleet.ask("g1", &heavy(&id, Class::Interactive)),
                (2..4, Some(mut client)) if client.cursor.is_some() => {
                    client.chat.terms = Terms::default();
                    fleet.resume("g0", &client);
                }
                (4, Some(_)) => {
                    let client = *fleet.clients.keys().choose(&mut random).unwrap();
                    fleet.hang_up_after(client, 0);
                }
                _ => {
                    fleet.stalled.insert((TABLE, "g0"));
                    let client = fleet.ask("g0", &heavy(&id, Class::Batch));
                    fleet.slow_reader.get_or_insert(client);
                }
            }
            fleet.run(STEP * random.random_range(0..10));
            fleet.heal();
            fleet.run(STEP * random.random_range(0..3));
        }
        fleet.run(5 * SECOND);
        for (one, other) in
            fleet.clients.values().flat_map(|it| repeat(it).zip(fleet.clients.values()))
        {
            let is_alike = one.tokens.iter().zip(&other.tokens).all(|(one, other)| one == other);
            assert!(is_alike || one.chat.key != other.chat.key, "seed {seed}");
        }
    }
}
