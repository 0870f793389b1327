//! Batch work takes what is left and gives it back at once, and shares are by weight.

use std::time::Duration;

use baton_lab::check::promised_first_token;
use baton_lab::record::{Fate, Record};
use baton_lab::score::is_good;
use baton_lab::traffic::{Class, Tenant};
use baton_protocol::Weight;

use super::{Ask, HOG, MODEST, Records, ask, every, fleet};
use crate::Scenario;

fn batch(prompt: u32, answer: u32) -> Ask {
    Ask { class: Class::Batch, ..ask(prompt, answer) }
}

impl Records {
    fn of_class(&self, class: Class) -> impl Iterator<Item = &Record> {
        self.0.iter().filter(move |it| it.class == class)
    }

    fn batch_tokens(&self) -> u32 {
        self.of_class(Class::Batch).flat_map(|it| &it.connections).map(|it| it.tokens).sum()
    }

    #[track_caller]
    fn assert_both_classes_had_their_due(&self) {
        assert_eq!(self.of_class(Class::Interactive).find(|it| is_good(it) == Some(false)), None);
        self.assert_batch_had_its_due();
    }

    #[track_caller]
    fn assert_batch_had_its_due(&self) {
        for record in self.of_class(Class::Batch) {
            assert_eq!(record.failure(), None, "a batch request failed: {record:?}");
            let mut waits =
                record.connections.iter().flat_map(|it| Some(it.first_token? - it.sent));
            assert!(waits.all(|it| it <= promised_first_token(record.prompt_tokens)));
        }
    }
}

#[test]
fn a_tenants_own_batch_flood_takes_only_what_its_interactive_requests_leave() {
    // Each would fill the steps, the passes or the pool. The interactive load takes over half of that.
    for (pages, flood, chat, chat_every_ms, tokens_min) in [
        (100_000, batch(50, 300), ask(50, 100), 16, 50_000),
        (100_000, batch(8000, 1), ask(4000, 2), 45, 120),
        (4000, batch(2000, 300), ask(3000, 20), 50, 3000),
    ] {
        let mut scenario = fleet(pages).sending(HOG, flood, every(10, 500..20_000));
        scenario.setup.prefill_pages = 100_000;
        let records = scenario.sending(HOG, chat, every(chat_every_ms, 6000..20_000)).until(21_000);
        records.assert_overloaded();
        records.assert_both_classes_had_their_due();
        assert!(records.batch_tokens() > tokens_min, "it had {} tokens", records.batch_tokens());
    }
}

#[test]
fn batch_streams_pause_for_as_long_as_interactive_ones_fill_the_steps_or_the_pool() {
    for (pages, chat, chat_every_ms) in
        [(100_000, ask(20, 200), 18), (3000, ask(44_200, 3700), 100_000)]
    {
        let scenario = fleet(pages).sending(MODEST, batch(1000, 1000), every(50, 500..1500));
        let world =
            scenario.sending(HOG, chat, every(chat_every_ms, 2000..85_000)).world_at(130_000);
        assert_eq!(world.hits().streams_moved, 0, "a paused stream was taken for a lost one");
        let records = Records::taken_from(world);
        let pause = records.longest_pause(MODEST);
        assert!(pause > Duration::from_secs(61), "with {pages} pages they paused for {pause:?}");
        assert!(records.of(MODEST).all(|it| it.fate() == Fate::Complete));
    }
}

#[test]
fn an_admitted_batch_prompt_has_its_first_token_though_an_overload_follows() {
    let scenario = fleet(100_000).sending(MODEST, batch(100_000, 2), [1000]);
    let records = scenario.sending(HOG, ask(4000, 1), every(5, 1100..10_000)).until(12_000);
    records.assert_overloaded();
    records.assert_batch_had_its_due();
    assert!(records.of(MODEST).all(|it| it.connections[0].tokens == 2));
}

#[test]
fn batch_prompts_do_not_push_a_long_conversation_out_of_the_cache() {
    let turn = Ask { shared: 50_000, ..ask(100, 2) };
    let scenario = fleet(10_000).sending(MODEST, turn, [1000, 10_000]);
    let records = scenario.sending(HOG, batch(8000, 1), every(100, 2000..9000)).until(12_000);
    assert!(records.batch_tokens() > 60);
    assert!(records.of(MODEST).last().unwrap().cached_tokens >= 49_984);
}

/// A pool's pages, a request and its interval in ms, with which steps, passes or pages run short.
fn shortages() -> impl Iterator<Item = (u32, Ask, usize)> {
    [Class::Interactive, Class::Batch].into_iter().flat_map(|class| {
        [(100_000, ask(20, 100), 10), (100_000, ask(4000, 1), 20), (8000, ask(1500, 100), 25)]
            .map(|(pages, work, every_ms)| (pages, Ask { class, ..work }, every_ms))
    })
}

fn with_weights_of_three_and_one((pages, work, every_ms): (u32, Ask, usize)) -> Scenario {
    let mut scenario = fleet(pages).sending(HOG, work, every(every_ms, 500..40_000));
    scenario.setup.prefill_pages = 100_000;
    scenario.scripts.iter_mut().for_each(|it| it.weight = Weight::new(3).unwrap());
    scenario.sending(MODEST, work, every(every_ms, 503..40_000))
}

#[test]
fn weights_of_three_and_one_get_that_much_of_the_steps_the_passes_and_the_pages() {
    for shortage @ (_, Ask { class, own, .. }, _) in shortages() {
        let records = with_weights_of_three_and_one(shortage).until(40_000);
        let is_settled = |it: &&Record| it.first_token() > Some(Duration::from_secs(10));
        let [large, small] = [HOG, MODEST].map(|it| records.of(it).filter(is_settled).count());
        let ratio = large as f64 / small as f64;
        assert!((2.7..3.3).contains(&ratio), "{class:?} had {large} and {small} of {own}");
    }
}

#[test]
fn a_tenant_whose_weight_has_changed_has_one_share() {
    // Answers are long, so that those of the old weight run on.
    let (work, change) = (ask(20, 4000), Duration::from_secs(10));
    let tokens_by = |end_ms| {
        let mut scenario = with_weights_of_three_and_one((100_000, work, 20));
        let later = scenario.scripts.iter_mut().filter(|it| it.plan.due > change);
        later.for_each(|it| it.weight = Weight::default());
        let records = scenario.until(end_ms);
        [HOG, MODEST].map(|it| {
            records.of(it).flat_map(|it| &it.connections).map(|it| it.tokens).sum::<u32>()
        })
    };
    let (before, after) = (tokens_by(20_000), tokens_by(30_000));
    let ratio = f64::from(after[0] - before[0]) / f64::from(after[1] - before[1]);
    assert!((0.9..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn weights_are_kept_beside_tenants_that_ask_for_little() {
    let ratio_of = |shortage @ (_, work, _): (u32, Ask, usize)| {
        let tokens_by = |end_ms| {
            let mut scenario = with_weights_of_three_and_one(shortage);
            for tenant in 2..6 {
                scenario = scenario.sending(Tenant(tenant), work, every(4000, 500..40_000));
            }
            let records = scenario.until(end_ms);
            [HOG, MODEST].map(|tenant| {
                records.of(tenant).flat_map(|it| &it.connections).map(|it| it.tokens).sum::<u32>()
            })
        };
        let (early, all) = (tokens_by(10_000), tokens_by(40_000));
        f64::from(all[0] - early[0]) / f64::from(all[1] - early[1])
    };
    let ratios = Vec::from_iter(shortages().chain([(100_000, ask(20, 200), 10)]).map(ratio_of));
    println!("{ratios:.2?}");
    assert!(ratios.iter().all(|it| (2.7..3.3).contains(it)), "the weights were not kept");
}

/// Each tenant has a weight, and sends such prompts at random, for about so many times what prefill can do.
#[track_caller]
fn assert_prompts_are_served_by_weight(work: Ask, [first, second]: [(u16, f64); 2]) {
    assert_served_by_weight(work, &[(HOG, first.0, first.1), (MODEST, second.0, second.1)]);
}

fn asking_at_random(work: Ask, tenants: &[(Tenant, u16, f64)]) -> Scenario {
    let (mut scenario, mut random) = (fleet(100_000), u64::from(work.own));
    for &(tenant, weight, machines) in tenants {
        let (mean_ms, mut at_ms) = (f64::from(work.own) / 135.0 / machines, 500.0);
        let times = std::iter::repeat_with(|| {
            random = baton_model::mix(random + 1);
            at_ms -= mean_ms * (random as f64 / u64::MAX as f64).ln();
            at_ms as u64
        });
        scenario = scenario.sending(tenant, work, times.take_while(|&it| it < 70_000));
        let own = scenario.scripts.iter_mut().filter(|it| it.plan.tenant == tenant);
        own.for_each(|it| it.weight = Weight::new(weight).unwrap());
    }
    scenario
}

/// The tenants are of two kinds, in turns.
#[track_caller]
fn assert_served_by_weight(work: Ask, tenants: &[(Tenant, u16, f64)]) {
    let records = asking_at_random(work, tenants).until(70_000);
    let is_settled = |it: &&Record| it.first_token() > Some(Duration::from_secs(10));
    let served = |it: &(Tenant, u16, f64)| records.of(it.0).filter(is_settled).count();
    let [first, second] =
        [0, 1].map(|it| tenants[it..].iter().step_by(2).map(served).sum::<usize>());
    let ratio = first as f64 / second as f64 / f64::from(tenants[0].1) * f64::from(tenants[1].1);
    println!("{first} and {second} of {}, for {tenants:?}", work.own);
    assert!((0.9..1.1).contains(&ratio), "the weights were not kept");
}

#[test]
fn weights_hold_for_long_prompts_that_come_at_random() {
    for tokens in [8000, 20_000, 50_000] {
        assert_prompts_are_served_by_weight(ask(tokens, 1), [(3, 2.0), (1, 2.0)]);
    }
}

#[test]
fn weights_hold_for_long_batch_prompts() {
    assert_prompts_are_served_by_weight(batch(50_000, 1), [(3, 2.0), (1, 2.0)]);
}

#[test]
fn a_tenant_that_asks_for_more_than_another_hog_gets_no_less_for_that() {
    assert_prompts_are_served_by_weight(ask(8000, 1), [(3, 4.0), (1, 1.0)]);
    assert_prompts_are_served_by_weight(ask(50_000, 1), [(1, 1.0), (1, 4.0)]);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it was refused")]
    fn a_tenant_just_under_its_share_is_served_in_its_bursts() {
        let refusals = [16_000, 18_000, 20_000, 22_000, 50_000].map(|tokens| {
            let tenants = [(HOG, 1, 2.2), (MODEST, 1, 0.43)];
            let records = asking_at_random(ask(tokens, 1), &tenants).until(70_000);
            records.of(MODEST).filter(|it| it.fate() == Fate::Busy).count()
        });
        assert_eq!(refusals, [0; 5], "it was refused");
    }

    /// Twelve tenants each ask for a fifth of the worker. A heavy one's share is an eighth.
    #[test]
    #[should_panic(expected = "the weights were not kept")]
    fn weights_hold_among_tenants_that_each_ask_for_under_a_quarter_of_a_worker() {
        let tenants = Vec::from_iter((0..12).map(|it| (Tenant(it), [3, 1][it as usize % 2], 0.2)));
        for tokens in [2000, 8000, 20_000, 50_000] {
            assert_served_by_weight(ask(tokens, 1), &tenants);
        }
    }
}
