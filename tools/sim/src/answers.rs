//! Holds what clients have read to the one rule: a token is delivered only once the table has it on a
//! majority of its disks. So an ID and body have one text, and one bill.

use std::time::Duration;

use baton_lab::record::Record;

use crate::Scenario;
use crate::excuses::may_be_freed;
use crate::ledger::Logs;
use crate::samples::{Fork, Reading};
use crate::setup::Engine;
use crate::vllm::MAY_BE_EMPTY;
use crate::world::World;

impl Scenario {
    /// The first thing wrong with each record's answer.
    pub(crate) fn check_answers(&self, records: &[Record], world: &World) -> Vec<String> {
        let id = |record: &Record| world.clients.namings[&record.id].id();
        let logged = records.iter().filter(|it| id(it).unlogged.is_none());
        let logs =
            world.ledger.replay(&Vec::from_iter(logged.map(|it| (id(it).key, it.due..it.ended()))));
        let check = |record: &Record| {
            let readings = world.clients.readings.get(&record.id)?;
            let with_its_id = [&self.rivals(record, records)[..], &[record]].concat();
            let problem = (self.find_splice(record, readings))
                .or_else(|| find_second_answer(readings, &with_its_id))
                .or_else(|| find_unsafe_token(readings, logs.get(&id(record).key)?))?;
            Some(format!("{problem}: {record:?}"))
        };
        records.iter().filter_map(check).collect()
    }

    /// Each reading must be one sample, from its first token to its ending.
    fn find_splice(&self, record: &Record, readings: &[Reading]) -> Option<String> {
        let plan = &self.script(record).plan;
        readings.iter().find_map(|reading| {
            let splice = match self.setup.engine {
                Engine::Vllm => reading.splice(&plan.tokens()),
                _ => reading.splice_of_words(plan.answer()),
            };
            let is_whole = reading.tokens.len() == plan.max_tokens as usize
                || (plan.max_tokens == MAY_BE_EMPTY && reading.tokens.is_empty())
                || (self.setup.engine != Engine::Vllm && !plan.ignore_eos);
            let has_wrong_end = reading.is_finished && !is_whole;
            (splice.map(|position| format!("an answer was spliced at token {position}")))
                .or_else(|| has_wrong_end.then(|| "an answer ended too soon or too late".into()))
        })
    }
}

/// Only a cancel's minute may lie between two texts, or two bills. `records` are all that have the ID.
fn find_second_answer(readings: &[Reading], records: &[&Record]) -> Option<String> {
    let is_one_answer = |from: Duration, to: Duration| !may_be_freed(records, from..to);
    let mut forks = readings.iter().enumerate().flat_map(|(index, reading)| {
        readings[..index].iter().filter_map(|earlier| earlier.fork(reading))
    });
    if let Some(Fork { position, earlier, later }) =
        forks.find(|it| is_one_answer(it.earlier.at, it.later.at))
    {
        return Some(format!(
            "one ID had two answers from token {position}: {earlier:?}, {later:?}"
        ));
    }
    let is_outrun = |ended: &Reading| {
        let further = readings.iter().filter_map(|it| it.tokens.get(ended.tokens.len()));
        let mut times = further.flat_map(|it| ended.bills.first().map(|bill| (bill.0, it.at)));
        ended.is_finished && times.any(|(one, other)| is_one_answer(one.min(other), one.max(other)))
    };
    if readings.iter().any(is_outrun) {
        return Some("one ID had two answers, one of which ended where the other went on".into());
    }
    let mut bills = Vec::from_iter(readings.iter().flat_map(|it| &it.bills));
    bills.sort_by_key(|(at, _)| *at);
    let second =
        bills.windows(2).find(|it| it[0].1 != it[1].1 && is_one_answer(it[0].0, it[1].0))?;
    Some(format!("one ID had a second bill at {:?}", second[1].0))
}

fn find_unsafe_token(readings: &[Reading], logs: &Logs<'_>) -> Option<String> {
    let mut tokens = readings.iter().flat_map(|it| it.tokens.iter().enumerate());
    let (position, token) = tokens.find(|&(position, token)| !logs.had(position, token))?;
    Some(format!("token {position} was not on a majority of the disks at {:?}", token.at))
}
