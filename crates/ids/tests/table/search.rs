//! An exhaustive search for a second text or a splice, with one ID and the real table.
//!
//! An append or its outcome may be delayed for ever, reordered or repeated, which is more than numbered
//! commands allow. Gateways crash, reads are stale, and the answer expires. Each run draws tokens of its
//! own, or an ending, so two never agree by luck.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;

use baton_protocol::Finish;
use baton_protocol::table::{Command, Outcome};
use stateright::{Checker, Model, Property};

use crate::log::{Log, WON, Write, cancel, close, first, open};
use crate::{BODY, id, seconds};

const GATEWAYS: usize = 2;

/// Tokens, and perhaps the ending.
type Text = Vec<u32>;
const ENDING: u32 = 0;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Append {
    gateway: usize,
    run: u32,
    is_first: bool,
    /// Its one token is the last of these. The others are what that was drawn after.
    text: Text,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Gateway {
    Idle,
    /// With what it knows to be committed.
    Following(Text),
    /// With how much of its text it knows to be committed, and its run's number and start.
    Writing {
        text: Text,
        committed: usize,
        run: u32,
        start: usize,
    },
    Gone {
        has_hold: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// An index into [`Tables`].
    table: usize,
    gateways: [Gateway; GATEWAYS],
    appends: BTreeSet<Append>,
    /// Each has a run, and the length that it has committed.
    outcomes: BTreeSet<(u32, usize)>,
    runs: u32,
    /// The longest text that a client has had.
    delivered: Text,
    is_cancelled: bool,
    is_confirmed: bool,
    breach: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Change {
    Open(usize),
    Append(Append),
    Close(usize),
    Cancel,
    Expire,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Change(Change),
    Become(usize, Gateway),
    BeginRun(usize),
    Draw(usize, u32),
    Deliver(Text),
}

/// Each different table that the search has met, and what each change makes of it.
#[derive(Default)]
struct Tables {
    all: Vec<(Log, Text)>,
    by_records: HashMap<Vec<Vec<u8>>, usize>,
    changes: HashMap<(usize, Change), (usize, Option<Outcome>)>,
}

impl Tables {
    fn add(&mut self, log: Log) -> usize {
        // Its last two chunks have the tombstones and the records. The others count commands and time.
        let (mut chunks, count) = (log.chunks(), self.all.len());
        let index = *self.by_records.entry(chunks.split_off(chunks.len() - 2)).or_insert(count);
        if index == count {
            let ending = log.table.summary(id("a").key).and_then(|it| it.finish).map(|_| ENDING);
            let text = log.tokens(id("a")).into_iter().chain(ending).collect();
            self.all.push((log, text));
        }
        index
    }

    fn change(&mut self, table: usize, change: &Change) -> (usize, Option<Outcome>) {
        if let Some(known) = self.changes.get(&(table, change.clone())) {
            return known.clone();
        }
        let (mut log, a) = (self.all[table].0.clone(), id("a"));
        let mut run = |gateway: usize, command: Command| log.run(gateway as u64 + 1, command);
        let outcome = match change {
            &Change::Open(gateway) => run(gateway, open(a, BODY)),
            &Change::Close(gateway) => run(gateway, close(a, true)),
            Change::Cancel => run(GATEWAYS, cancel(a)),
            &Change::Append(Append { gateway, run: number, is_first, ref text }) => {
                let (position, is_ending) = (text.len() - 1, text.ends_with(&[ENDING]));
                let tokens = if is_ending { &[][..] } else { &text[position..] };
                let finish = is_ending.then_some(Finish::Stop);
                run(
                    gateway,
                    Write { run: number, is_first, finish, ..first(a, position as u32, tokens) }
                        .into(),
                )
            }
            Change::Expire => {
                log.pass(seconds(1800));
                None
            }
        };
        let result = (self.add(log), outcome);
        self.changes.insert((table, change.clone()), result.clone());
        result
    }
}

struct World {
    tables: Mutex<Tables>,
    length_max: usize,
    runs_max: u32,
}

impl World {
    fn text(&self, state: &State) -> Text {
        self.tables.lock().unwrap().all[state.table].1.clone()
    }

    fn steps_of(&self, state: &State, gateway: usize, steps: &mut Vec<Step>) {
        let (log, turn_into) = (self.text(state), |it| Step::Become(gateway, it));
        let may_grow = |text: &Text| text.len() < self.length_max && !text.ends_with(&[ENDING]);
        let committed = match &state.gateways[gateway] {
            Gateway::Idle => return steps.push(Step::Change(Change::Open(gateway))),
            Gateway::Gone { has_hold } => {
                return steps.extend(has_hold.then_some(Step::Change(Change::Close(gateway))));
            }
            Gateway::Following(text) => {
                let reads =
                    (text.len() + 1..=log.len()).map(|end| [text, &log[text.len()..end]].concat());
                steps.extend(reads.map(|it| turn_into(Gateway::Following(it))));
                steps.extend(
                    (state.runs < self.runs_max && may_grow(text))
                        .then_some(Step::BeginRun(gateway)),
                );
                text.clone()
            }
            &Gateway::Writing { ref text, committed, run, start } => {
                let heard = state.outcomes.iter().filter(|it| it.0 == run && it.1 > committed);
                let writing =
                    |committed| Gateway::Writing { text: text.clone(), committed, run, start };
                steps.extend(heard.map(|it| turn_into(writing(it.1))));
                steps.extend(
                    [run, ENDING]
                        .map(|it| Step::Draw(gateway, it))
                        .into_iter()
                        .filter(|_| may_grow(text)),
                );
                steps.push(turn_into(Gateway::Following(text[..committed].to_vec())));
                text[..committed].to_vec()
            }
        };
        steps.push(turn_into(Gateway::Gone { has_hold: true }));
        steps.extend((!committed.is_empty()).then_some(Step::Deliver(committed)));
    }

    fn change(&self, state: &mut State, change: Change) {
        let before = self.text(state);
        let (table, outcome) = self.tables.lock().unwrap().change(state.table, &change);
        state.table = table;
        match (change, outcome) {
            (Change::Open(gateway), Some(Outcome::Opened(_))) => {
                state.gateways[gateway] = Gateway::Following(Text::new());
            }
            (Change::Close(gateway), _) => {
                state.gateways[gateway] = Gateway::Gone { has_hold: false };
                state.appends.retain(|it| it.gateway != gateway);
            }
            (Change::Cancel, outcome) => {
                (state.is_cancelled, state.is_confirmed) = (true, outcome == Some(Outcome::Done));
            }
            (Change::Append(Append { run, text, .. }), outcome) if outcome == Some(WON) => {
                state.outcomes.insert((run, text.len()));
                state.breach = (before != text[..text.len() - 1]).then_some("a splice");
            }
            _ => {}
        }
    }
}

impl Model for World {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            table: 0,
            gateways: [const { Gateway::Idle }; GATEWAYS],
            appends: BTreeSet::new(),
            outcomes: BTreeSet::new(),
            runs: 0,
            delivered: Text::new(),
            is_cancelled: false,
            is_confirmed: false,
            breach: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        (0..GATEWAYS).for_each(|it| self.steps_of(state, it, steps));
        steps.extend(state.appends.iter().cloned().map(Change::Append).map(Step::Change));
        let is_unheld =
            |it: &Gateway| matches!(it, Gateway::Idle | Gateway::Gone { has_hold: false });
        if !state.is_cancelled
            && state.gateways.iter().all(is_unheld)
            && !self.text(state).is_empty()
        {
            steps.push(Step::Change(Change::Expire));
        }
        steps.extend((!state.is_confirmed).then_some(Step::Change(Change::Cancel)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Change(change) => self.change(&mut state, change),
            Step::Become(gateway, it) => state.gateways[gateway] = it,
            Step::BeginRun(gateway) => {
                let Gateway::Following(text) = state.gateways[gateway].clone() else { return None };
                state.runs += 1;
                let (committed, run, start) = (text.len(), state.runs, text.len());
                state.gateways[gateway] = Gateway::Writing { text, committed, run, start };
            }
            Step::Draw(gateway, token) => {
                let Gateway::Writing { text, run, start, .. } = &mut state.gateways[gateway] else {
                    return None;
                };
                text.push(token);
                let is_first = text.len() == *start + 1;
                state.appends.insert(Append { gateway, run: *run, is_first, text: text.clone() });
            }
            Step::Deliver(text) => {
                state.breach = match () {
                    () if state.is_confirmed => Some("a token after the 200"),
                    () if text.iter().zip(&state.delivered).any(|(a, b)| a != b) => {
                        Some("a second text")
                    }
                    () if !state.is_cancelled && !self.text(&state).starts_with(&text) => {
                        Some("a lost token")
                    }
                    () => None,
                };
                state.delivered = state.delivered.max(text);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no promise is broken", |_, state: &State| state.breach.is_none())]
    }
}

/// Returns how many states there are, or the first breach.
fn search(log: Log, length_max: usize, runs_max: u32) -> Result<usize, &'static str> {
    let mut tables = Tables::default();
    tables.add(log);
    let checker =
        World { tables: Mutex::new(tables), length_max, runs_max }.checker().spawn_bfs().join();
    match checker.discoveries().into_values().next() {
        Some(path) => Err(path.last_state().breach.unwrap()),
        None => Ok(checker.unique_state_count()),
    }
}

#[test]
fn an_id_has_one_text_with_one_ending_in_every_order_of_events() {
    for (length_max, runs_max) in [(3, 2), (2, 3)] {
        let states = search(Log::lasting(), length_max, runs_max).unwrap();
        println!("{states} states of {length_max} tokens and {runs_max} runs");
        assert!(states > 10_000);
    }
}

#[test]
#[cfg(feature = "sabotage")]
fn each_planted_mistake_in_the_rule_is_found() {
    use baton_ids::RuleMistake::*;
    let found = [CheckOnlyThePosition, AppendAfterTheEnding, NoTombstone].map(|mistake| {
        let mut log = Log::lasting();
        log.service.plant(mistake);
        search(log, 2, 2)
    });
    assert_eq!(found, [Err("a splice"), Err("a splice"), Err("a second text")]);
}
