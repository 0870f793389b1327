//! Orders of events that are too long to be come upon in a few walks.

use baton_protocol::NodeId;

use super::ledger::ClaimState;
use super::world::{Move, World};
use super::{Fleet, Mistake, NO_LATECOMER, NO_SURVIVOR, ONE_BODY, PROMISES};

struct Plot {
    fleet: Fleet,
    world: World,
    broken: Option<&'static str>,
}

impl Plot {
    /// With the gateways in the order of `letters`.
    fn new<const GATEWAYS: usize>(
        letters: &str,
        mistake: Option<Mistake>,
    ) -> (Self, [NodeId; GATEWAYS]) {
        let fleet = Fleet { mistake, faults: u8::MAX, ..Fleet::for_walks(letters) };
        let gateways = fleet.ranked.clone().try_into().unwrap();
        (Self { world: World::new(&fleet), fleet, broken: None }, gateways)
    }

    fn play(&mut self, moves: &[Move]) {
        for &next in moves {
            assert!(self.world.moves(&self.fleet).contains(&next), "{next:?} is not possible");
            self.world.play(&self.fleet, next);
            let broken = PROMISES.iter().find(|(_, is_broken)| is_broken(&self.world.ledger));
            self.broken = self.broken.or(broken.map(|it| it.0));
        }
    }

    /// False if it is not possible.
    fn try_to(&mut self, next: Move) -> bool {
        let is_possible = self.world.moves(&self.fleet).contains(&next);
        if is_possible {
            self.play(&[next]);
        }
        is_possible
    }

    /// Everything happens that can over those links, each from the gateway that dials.
    fn flow(&mut self, is_open: impl Fn(NodeId, NodeId) -> bool) {
        let is_due = |next: &Move| match *next {
            Move::Dial(from, to) | Move::DeliverCall(from, to) | Move::DeliverReply(from, to) => {
                is_open(from, to)
            }
            next => matches!(next, Move::ReadList(_)),
        };
        while let Some(next) = self.world.moves(&self.fleet).into_iter().find(is_due) {
            self.play(&[next]);
        }
    }
}

fn only_the_mistake_breaks<const GATEWAYS: usize>(
    promise: &'static str,
    mistake: Mistake,
    letters: &str,
    plot: impl Fn(&mut Plot, [NodeId; GATEWAYS]),
) {
    for mistake in [None, Some(mistake)] {
        let (mut run, gateways) = Plot::new(letters, mistake);
        plot(&mut run, gateways);
        assert_eq!(run.broken, mistake.map(|_| promise));
    }
}

/// The old homes never hear that newcomers have taken their place, and still speak when those have gone.
fn cancel_once_the_new_homes_have_gone(
    plot: &mut Plot,
    holder: NodeId,
    newcomers: &[NodeId],
    before_the_claim: impl Fn(&mut Plot),
) {
    let is_open = |from, to| from != holder || newcomers.contains(&to);
    newcomers.iter().for_each(|&new| plot.play(&[Move::Join(new)]));
    plot.flow(|from, _| from == holder);
    plot.flow(is_open);
    before_the_claim(plot);
    plot.flow(is_open);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(is_open);
    newcomers.iter().for_each(|&new| plot.play(&[Move::Kill(new), Move::Retire(new)]));
    plot.flow(is_open);
    plot.play(&[Move::Cancel]);
    plot.flow(|from, to| from != holder && to != holder);
}

#[test]
fn trusting_a_change_of_homes_before_it_is_confirmed_is_found_out() {
    let mistake = Mistake::TrustUnconfirmedDelegation;
    only_the_mistake_breaks(NO_SURVIVOR, mistake, "Ghgc", |plot, [new, holder, _, _]| {
        cancel_once_the_new_homes_have_gone(plot, holder, &[new], |_| {});
    });
}

/// The same, but it is the holder's next life that they speak for.
#[test]
fn forgetting_what_an_earlier_life_delegated_is_found_out() {
    let mistake = Mistake::ForgetEarlierLife;
    only_the_mistake_breaks(
        NO_SURVIVOR,
        mistake,
        "GGgch",
        |plot, [first, second, old, other, holder]| {
            cancel_once_the_new_homes_have_gone(plot, holder, &[first, second], |plot| {
                plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
                plot.try_to(Move::Break(holder, old));
                plot.try_to(Move::Break(holder, other));
            });
        },
    );
}

/// A home takes the cancel and restarts. Another hands over to it, and only then takes the cancel.
/// The canceller restarts too, and so has nothing to hand over.
#[test]
fn counting_a_handover_from_before_a_restart_is_found_out() {
    let mistake = Mistake::AnyEpochWillDo;
    only_the_mistake_breaks(
        NO_LATECOMER,
        mistake,
        "gghc",
        |plot, [first, second, holder, canceller]| {
            plot.play(&[Move::Cancel]);
            plot.flow(|_, to| to == first);
            plot.play(&[Move::Kill(first), Move::Restart(first)]);
            plot.flow(|from, _| from != canceller);
            plot.flow(|from, to| (from, to) == (canceller, second));
            plot.play(&[
                Move::Kill(canceller),
                Move::Restart(canceller),
                Move::Dial(canceller, holder),
            ]);
            plot.play(&[Move::Dial(second, canceller)]);
            plot.flow(|from, to| from != second && to != second);
            plot.play(&[Move::Claim(holder)]);
            plot.flow(|from, to| from != second && to != second);
        },
    );
}

/// The rival's claim is still waiting when the home has caught up.
#[test]
fn letting_a_rival_that_came_first_stay_is_found_out() {
    let mistake = Mistake::FirstRivalStays;
    only_the_mistake_breaks(ONE_BODY, mistake, "hrg", |plot, [holder, rival, home]| {
        plot.play(&[Move::Claim(holder)]);
        plot.flow(|_, to| to == home);
        plot.play(&[Move::Break(holder, rival), Move::Kill(home), Move::Restart(home)]);
        plot.play(&[Move::Dial(rival, home), Move::Claim(rival)]);
        plot.flow(|from, to| (from, to) == (rival, home) || from == home);
        plot.play(&[Move::Dial(holder, rival)]);
        plot.flow(|from, to| (from, to) != (rival, holder) && (from, to) != (holder, rival));
        plot.try_to(Move::Tick(rival));
        plot.flow(|from, to| (from, to) == (rival, home));
    });
}

/// The one that stays has restarted, and neither can reach it.
#[test]
fn leaving_everything_to_a_gateway_that_is_leaving_is_found_out() {
    let mistake = Mistake::AnyHeirWillDo;
    only_the_mistake_breaks(NO_LATECOMER, mistake, "hgc", |plot, [holder, home, canceller]| {
        plot.play(&[Move::Cancel]);
        plot.flow(|_, _| true);
        plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
        plot.flow(|_, _| false);
        plot.play(&[Move::Break(holder, home), Move::Break(holder, canceller)]);
        plot.play(&[Move::Drain(home), Move::Drain(canceller)]);
        plot.flow(|from, to| from != holder && to != holder);
        plot.play(&[Move::Claim(holder)]);
    });
}

#[test]
fn an_answer_from_before_a_bequest_grants_nothing_once_the_gateway_has_left() {
    let (mut plot, [holder, heir, canceller]) = Plot::new("hgc", None);
    plot.play(&[Move::Cancel]);
    plot.flow(|_, _| true);
    for restarted in [holder, heir] {
        plot.play(&[Move::Kill(restarted), Move::Restart(restarted)]);
    }
    plot.play(&[Move::Dial(holder, canceller), Move::Dial(holder, heir), Move::Claim(holder)]);
    plot.flow(|from, to| (from, to) == (holder, heir));
    plot.play(&[Move::Dial(canceller, heir), Move::Drain(canceller)]);
    plot.flow(|from, to| (from, to) == (canceller, heir));
    plot.play(&[Move::Exit(canceller)]);
    assert_eq!(plot.broken, None);
}

#[test]
fn a_newcomer_that_comes_before_a_silence_is_noticed_displaces_no_home() {
    let (mut plot, [new, holder, frozen, _]) = Plot::new("Ghcg", None);
    let is_open = |from, to| from != frozen && to != frozen;
    plot.play(&[Move::Join(new)]);
    plot.flow(is_open);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(is_open);
    assert!(plot.world.ledger.claim(holder) == ClaimState::Granted);
}

#[test]
fn a_cancel_is_confirmed_though_its_homes_hear_of_a_goodbye_late() {
    let (mut plot, [first, second, leaver, canceller]) = Plot::new("hggc", None);
    plot.play(&[Move::Drain(leaver), Move::Hear(canceller, leaver), Move::Cancel]);
    for home in [first, second] {
        while plot.try_to(Move::DeliverCall(canceller, home)) {}
    }
    plot.flow(|_, _| true);
    plot.try_to(Move::Tick(canceller));
    plot.flow(|_, _| true);
    assert!(plot.world.ledger.is_confirmed());
}

#[test]
fn and_though_the_ids_maker_says_goodbye_in_place_of_an_answer() {
    let (mut plot, [_, _, _, maker]) = Plot::new("ggch", None);
    plot.fleet.makes_id_up = true;
    plot.play(&[Move::Claim(maker)]);
    plot.flow(|_, _| true);
    plot.play(&[Move::End(maker), Move::Drain(maker), Move::Cancel]);
    plot.flow(|_, to| to != maker);
    assert!(plot.world.ledger.is_confirmed());
}

#[test]
fn an_id_that_one_of_a_pair_resumes_alone_gets_no_other_body_at_the_other() {
    let (mut plot, [rival, holder]) = Plot::new("rh", None);
    plot.fleet.resumes = true;
    plot.play(&[Move::Claim(holder)]);
    plot.flow(|_, _| true);
    plot.play(&[Move::End(holder)]);
    plot.flow(|_, _| true);
    plot.play(&[Move::Break(holder, rival), Move::Break(rival, holder), Move::Claim(holder)]);
    assert!(plot.world.ledger.claim(holder) == ClaimState::Granted);
    plot.play(&[Move::MinutesPass, Move::Claim(rival)]);
    assert_eq!(plot.broken, None, "a resumed ID was served with another body");
}

#[test]
fn an_id_that_an_unknown_gateway_made_up_gets_no_other_body() {
    let (mut plot, [holder, rival]) = Plot::new("Hr", None);
    plot.fleet.makes_id_up = true;
    plot.play(&[Move::Join(holder), Move::Claim(holder), Move::TimeOut(holder)]);
    plot.play(&[Move::Claim(rival)]);
    assert_eq!(plot.world.ledger.bodies(), 1, "a made-up ID was served with another body");
}

/// The holder answers and restarts, and is granted the ID before any home has heard of the cancel.
#[test]
fn an_answer_from_a_holders_earlier_life_does_not_confirm_a_cancel() {
    let (mut plot, [first, second, _, holder, canceller]) = Plot::new("ggghc", None);
    let is_fast = |from, to| from != canceller || to == holder;
    plot.play(&[Move::Break(canceller, first), Move::Break(canceller, second), Move::Cancel]);
    plot.flow(is_fast);
    plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
    plot.flow(is_fast);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(is_fast);
    assert!(plot.world.ledger.claim(holder) == ClaimState::Granted);
    plot.flow(|_, _| true);
    assert!(plot.world.ledger.is_confirmed());
    assert_eq!(plot.broken, None);
}

/// The same, but the canceller's link to the earlier life still seems to be up.
#[test]
fn an_answer_from_a_holders_earlier_life_does_not_count_behind_a_half_open_link() {
    let (mut plot, [first, second, _, holder, canceller]) = Plot::new("ggghc", None);
    plot.play(&[Move::Break(canceller, first), Move::Break(canceller, second), Move::Cancel]);
    plot.flow(|from, to| from != canceller || to == holder);
    plot.world.lose(&plot.fleet, holder, canceller);
    plot.play(&[Move::Restart(holder)]);
    plot.flow(|from, _| from != canceller);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(|from, _| from != canceller);
    assert!(plot.world.ledger.claim(holder) == ClaimState::Granted);
    plot.flow(|from, to| (from, to) != (canceller, holder));
    assert_eq!(plot.broken, None);
    plot.play(&[Move::Break(canceller, holder)]);
    plot.flow(|_, _| true);
    assert!(plot.world.ledger.is_confirmed());
    assert_eq!(plot.broken, None);
}

#[test]
fn an_answer_from_a_holders_earlier_life_does_not_count_though_its_clock_has_gone_back() {
    let (mut plot, [first, second, _, holder, canceller]) = Plot::new("ggghc", None);
    plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
    plot.flow(|_, _| true);
    plot.play(&[Move::Break(canceller, first), Move::Break(canceller, second), Move::Cancel]);
    plot.flow(|from, to| from != canceller || to == holder);
    plot.world.lose(&plot.fleet, holder, canceller);
    plot.world.forget_life(holder);
    plot.play(&[Move::Restart(holder)]);
    plot.flow(|from, _| from != canceller);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(|from, _| from != canceller);
    assert!(plot.world.ledger.claim(holder) == ClaimState::Granted);
    plot.flow(|from, to| (from, to) != (canceller, holder));
    assert_eq!(plot.broken, None, "an earlier life's answer passed for a later one's");
}

/// The first home still names the holder's earlier life.
#[test]
fn a_cancel_is_confirmed_though_a_home_has_yet_to_be_greeted_by_the_holders_new_life() {
    let (mut plot, [first, _, holder, _]) = Plot::new("gghc", None);
    plot.play(&[Move::Claim(holder)]);
    plot.flow(|_, _| true);
    plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
    plot.flow(|from, to| (from, to) != (holder, first));
    plot.play(&[Move::Cancel]);
    plot.flow(|from, to| (from, to) != (holder, first));
    assert!(plot.world.ledger.is_confirmed());
}

/// One of the two that confirmed the cancel has left, so the holder lacks the answer of only one.
#[test]
fn a_body_that_waits_to_be_parsed_does_not_outlive_its_cancel_as_a_home_leaves() {
    let (mut plot, [holder, leaver, _]) = Plot::new("hgc", None);
    plot.fleet.has_slow_parsers = true;
    let is_apart = |from, to| from != holder && to != holder;
    plot.play(&[Move::Claim(holder), Move::Cancel]);
    plot.flow(is_apart);
    plot.play(&[Move::Break(leaver, holder), Move::Drain(leaver)]);
    plot.flow(is_apart);
    plot.play(&[Move::TimeOut(holder)]);
    assert!(plot.world.ledger.is_confirmed());
    assert_eq!(plot.broken, None);
}

/// The holder is granted the ID, and then turns its request away. Its next link tells a home of that
/// grant only when the rival has been granted the ID with that home's vote.
#[test]
fn late_word_of_a_grant_does_not_make_a_home_forget_a_claim_that_it_has_voted_for() {
    for has_ended in [false, true] {
        let (mut plot, [holder, rival, home]) = Plot::new("hrg", None);
        plot.play(&[Move::Break(holder, home), Move::Claim(holder)]);
        plot.flow(|_, to| to != home);
        plot.play(&[Move::Dial(holder, home), Move::Release(holder)]);
        plot.flow(|_, to| to != home);
        plot.play(&[Move::Claim(rival)]);
        plot.flow(|from, to| (from, to) == (rival, home));
        assert!(plot.world.ledger.claim(rival) == ClaimState::Granted);
        plot.play(&[Move::DeliverCall(holder, home)]);
        if has_ended {
            plot.play(&[Move::End(rival), Move::DeliverCall(rival, home)]);
        }
        plot.play(&[Move::Claim(holder)]);
        plot.flow(|from, to| (from, to) == (holder, home));
        assert_eq!(plot.broken, None);
    }
}

/// Each gateway is a home, and has recorded its own body before it hears of the other.
#[test]
fn one_of_two_bodies_that_race_for_an_id_is_served() {
    let (mut plot, [holder, rival, _]) = Plot::new("hrg", None);
    plot.play(&[Move::Claim(holder), Move::Claim(rival)]);
    plot.play(&[Move::DeliverCall(holder, rival), Move::DeliverCall(rival, holder)]);
    plot.play(&[Move::DeliverReply(holder, rival), Move::DeliverReply(rival, holder)]);
    plot.flow(|_, _| true);
    let claims = [holder, rival].map(|it| plot.world.ledger.claim(it));
    assert!(claims.contains(&ClaimState::Granted), "both bodies were refused");
    assert_eq!(plot.broken, None);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a cancel missed a gateway that the list had lost")]
    fn a_cancel_is_true_though_the_list_is_lost_and_the_size_is_too_low() {
        let (mut plot, [holder, canceller]) = Plot::new("hc", Some(Mistake::SizeIsNotGiven));
        plot.play(&[Move::Claim(holder)]);
        plot.flow(|_, _| true);
        plot.play(&[Move::WipeList, Move::Kill(canceller), Move::Restart(canceller), Move::Cancel]);
        assert_eq!(plot.broken, None, "a cancel missed a gateway that the list had lost");
    }

    #[test]
    #[should_panic(expected = "a refused claim kept another body out")]
    fn a_claim_that_is_refused_as_its_gateway_is_cut_off_leaves_its_id_unknown() {
        let (mut plot, [holder, rival, home]) = Plot::new("hrg", None);
        plot.play(&[Move::Claim(holder), Move::DeliverCall(holder, home)]);
        plot.play(&[Move::Break(holder, home), Move::Break(holder, rival), Move::TimeOut(holder)]);
        plot.play(&[Move::Claim(rival)]);
        plot.flow(|from, to| from != holder && to != holder);
        let is_served = plot.world.ledger.claim(rival) == ClaimState::Granted;
        assert!(is_served, "a refused claim kept another body out");
    }

    /// The home cannot tell a claim that was refused from one that was served.
    #[test]
    #[should_panic(expected = "a refused claim outlived its gateway")]
    fn nor_is_its_id_known_once_that_gateway_has_restarted() {
        let (mut plot, [holder, rival, home]) = Plot::new("hrg", None);
        plot.play(&[Move::Claim(holder), Move::DeliverCall(holder, home)]);
        plot.play(&[Move::Break(holder, home), Move::Break(holder, rival), Move::TimeOut(holder)]);
        plot.play(&[Move::Kill(holder), Move::Restart(holder)]);
        plot.flow(|_, _| true);
        plot.play(&[Move::Claim(rival)]);
        plot.flow(|_, _| true);
        let is_served = plot.world.ledger.claim(rival) == ClaimState::Granted;
        assert!(is_served, "a refused claim outlived its gateway");
    }
}
