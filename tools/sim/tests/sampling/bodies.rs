//! Only a body that differs from that of a request which was served gets `conflict`.

use super::*;

#[test]
fn a_resume_is_served_while_another_body_with_its_id_is_being_refused() {
    let mut fleet = Fleet::new(&NODES);
    let first = fleet.ask("g0", &chat());
    let first = fleet.hang_up_after(first, 3);
    let other = fleet.ask("g1", &chat_of("id", TokenId(10)));
    let resume = fleet.resume("g1", &first);
    fleet.read_all(other).assert_failed_with("another body");
    assert_eq!(fleet.read_all(resume).ending, Some(Ok(())));
}

#[test]
fn a_choice_whose_sibling_is_refused_leaves_its_id_unknown_unless_another_client_has_had_it() {
    for earlier_gateway in [None, Some("g0"), Some("g1")] {
        let mut fleet = Fleet::new(&NODES);
        let earlier = earlier_gateway.map(|it| fleet.ask(it, &chat()));
        earlier.into_iter().for_each(|it| drop(fleet.read(it, 2)));
        let choice = fleet.ask("g0", &chat());
        fleet.read(choice, 3);
        earlier.into_iter().for_each(|it| drop(fleet.hang_up_after(it, 2)));
        let (now, gateway) = (fleet.now, fleet.gateways.get_mut("g0").unwrap());
        gateway.handle_sibling_refused(now, choice);
        fleet.run(10 * STEP);
        let other = fleet.whole("g1", &chat_of("id", TokenId(10)));
        match earlier {
            None => assert_eq!(other.ending, Some(Ok(()))),
            Some(_) => other.assert_failed_with("another body"),
        }
    }
}

#[test]
fn a_choice_whose_sibling_was_refused_is_served_when_it_comes_again() {
    for gateway in ["g0", "g1"] {
        let mut fleet = Fleet::new(&NODES);
        let choice = fleet.ask("g0", &chat());
        fleet.read(choice, 3);
        let now = fleet.now;
        fleet.gateways.get_mut("g0").unwrap().handle_sibling_refused(now, choice);
        fleet.run(10 * STEP);
        assert_eq!(fleet.whole(gateway, &chat()).ending, Some(Ok(())));
    }
}

#[test]
fn duplicates_with_choices_that_are_both_refused_leave_their_id_unknown() {
    let mut fleet = Fleet::new(&NODES);
    let choices = [(); 2].map(|()| fleet.ask("g0", &chat()));
    fleet.read(choices[0], 3);
    let (now, gateway) = (fleet.now, fleet.gateways.get_mut("g0").unwrap());
    choices.into_iter().for_each(|it| gateway.handle_sibling_refused(now, it));
    fleet.run(10 * STEP);
    let other = fleet.whole("g1", &chat_of("id", TokenId(10)));
    assert_eq!(other.ending, Some(Ok(())), "its ID stayed known");
}

mod known_issues {
    use super::*;

    /// Its first choice has a token by the time that another is refused.
    #[test]
    #[should_panic(expected = "the kept answer has gone")]
    fn a_refused_body_with_several_choices_leaves_its_ids_kept_answer() {
        let mut fleet = Fleet::new(&PAIR);
        let answer = fleet.whole("g0", &chat()).answer();
        fleet.run(70 * SECOND);
        let choice = fleet.ask("g0", &chat_of("id", TokenId(10)));
        fleet.read(choice, 3);
        fleet.gateways.get_mut("g0").unwrap().handle_sibling_refused(fleet.now, choice);
        fleet.run(SECOND);
        assert!(fleet.whole("g1", &chat()).tokens == answer, "the kept answer has gone");
    }

    /// Neither knows that the other is sent nothing.
    #[test]
    #[should_panic(expected = "its ID stayed known")]
    fn duplicates_with_choices_that_two_gateways_refuse_leave_their_id_unknown() {
        let mut fleet = Fleet::new(&NODES);
        let choices = ["g0", "g1"].map(|gateway| {
            let choice = fleet.ask(gateway, &chat());
            fleet.read(choice, 3);
            (gateway, choice)
        });
        for (gateway, choice) in choices {
            fleet.gateways.get_mut(gateway).unwrap().handle_sibling_refused(fleet.now, choice);
        }
        fleet.run(10 * STEP);
        let other = fleet.whole("g2", &chat_of("id", TokenId(10)));
        assert_eq!(other.ending, Some(Ok(())), "its ID stayed known");
    }
}
