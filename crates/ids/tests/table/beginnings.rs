//! An ID and body have one beginning, and an ID's kept answer stays until another body's has begun.

use baton_protocol::table::Command::{Delivered, Release};
use baton_protocol::table::Outcome::{Done, Expired, Waiting};
use baton_protocol::table::{Append, Beginning, Command, Extras, Id, StreamId};
use baton_protocol::{BodyDigest, Finish, Form, NameDigest, Parsers, TokenId, packed};

use crate::log::{Log, WON, appends, beginning, close, first, lost, open, opened, slot};
use crate::{BODY, OTHER_BODY, id, lease, seconds};

fn choice(body: Option<BodyDigest>, index: u8) -> Id {
    Id { key: id("a").key.of_choice(body.unwrap(), index), ..id("a") }
}

fn of_a_choice(name: u64) -> Beginning {
    let form = Form {
        model: NameDigest::of("m"),
        parsers: Parsers::default(),
        has_siblings: true,
        needs_key: None,
    };
    Beginning { form: Some(form), max_tokens: Some(9), ..beginning(name) }
}

/// The first token of one of several choices.
fn begin(id: Id, name: u64) -> Command {
    let extras = Some(Box::new(Extras { beginning: Some(of_a_choice(name)), ..Extras::default() }));
    let tokens = &packed::pack(&[TokenId(7)]);
    appends(&[Append { slot: slot(id), is_first: true, tokens, extras, ..Append::default() }])
}

#[test]
fn a_choice_begins_only_under_the_name_that_its_body_has_begun_with() {
    let (a, second, of_another) = (id("a"), choice(BODY, 1), choice(OTHER_BODY, 1));
    let mut log = Log::lasting();
    log.check([
        (0, 1, open(second, BODY), opened(0)),
        (0, 2, open(a, BODY), opened(0)),
        (0, 1, begin(second, 1), WON),
    ]);
    for mut log in [log.copy(), log] {
        assert_eq!(log.table.summary(a.key).unwrap().sibling, Some(Box::new(of_a_choice(1))));
        log.check([
            (0, 2, begin(a, 2), lost()),
            (0, 2, begin(a, 1), WON),
            (0, 3, open(of_another, OTHER_BODY), opened(0)),
            (0, 3, begin(of_another, 3), WON),
        ]);
    }
}

#[test]
fn a_body_that_was_refused_leaves_no_beginning() {
    let (a, second) = (id("a"), choice(BODY, 1));
    Log::lasting().check([
        (0, 1, open(second, BODY), opened(0)),
        (0, 1, begin(second, 1), WON),
        (0, 1, close(second, false), Done),
        (0, 2, open(a, BODY), opened(0)),
        (0, 2, begin(a, 2), WON),
    ]);
}

/// Gateway 2 has opened another body under an ID whose answer is past its minute.
fn contended() -> Log {
    let mut log = Log::lasting();
    log.serve(id("a"), Some(Finish::Stop));
    log.check([(70, 2, open(id("a"), OTHER_BODY), opened(0))]);
    log.copy()
}

#[test]
fn a_body_that_is_refused_leaves_its_ids_kept_answer() {
    let a = id("a");
    contended().check([
        (0, 3, open(a, OTHER_BODY), opened(0)),
        (0, 2, close(a, false), Done),
        (0, 1, open(a, BODY), Waiting),
        (0, 3, close(a, false), Done),
        (0, 1, open(a, BODY), opened(1)),
    ]);
}

#[test]
fn a_kept_answer_goes_once_another_body_has_a_token_or_was_admitted() {
    let a = id("a");
    for (command, outcome, length) in
        [(first(a, 0, &[8, 9]).into(), WON, 2), (close(a, true), Done, 0)]
    {
        contended().check([
            (0, 2, command, outcome),
            (0, 1, open(a, BODY), Expired),
            (0, 3, open(a, OTHER_BODY), opened(length)),
        ]);
    }
}

#[test]
fn what_only_a_limit_has_counted_is_not_billed() {
    let (mut log, a) = (Log::lasting(), id("a"));
    log.run(1, open(a, BODY));
    log.run(1, first(a, 0, &[7, 8, 9]).into());
    log.run(2, Delivered { key: a.key, name: StreamId(7), tokens: 3, is_billed: None });
    log.run(3, Release(lease(1)));
    assert_eq!((log.renew(2).unbilled, log.table.summary(a.key).unwrap().delivered), (vec![], 3));
}

/// A replica of 0.2.0 reads neither a successor nor a form in its copy, and must apply entries as the others do.
#[test]
fn when_the_rules_go_back_no_outcome_depends_on_what_an_old_replica_lacks() {
    let (a, [second, third]) = (id("a"), [1, 2].map(|it| choice(OTHER_BODY, it)));
    let mut log = contended();
    log.check([(0, 2, open(second, OTHER_BODY), opened(0)), (0, 2, begin(second, 1), WON)]);
    log.settings.rules = 3;
    log.pass(seconds(1));
    log.check([(0, 1, open(a, BODY), Expired), (0, 2, first(a, 0, &[8]).into(), WON)]);
    log.settings.rules = 4;
    log.check([(0, 3, open(third, OTHER_BODY), opened(0)), (0, 3, begin(third, 2), WON)]);
}
