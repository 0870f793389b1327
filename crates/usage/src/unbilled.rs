//! The bill of a gateway that has died, which another gateway writes.
//!
//! A connection's lines are up to 10 s apart, but the ID table hears much sooner how far it has been written.
//! The line that makes that good has an empty span at that place. The [sum](crate::Sum) counts every place
//! before a span as written, so the line adds only what no other has, however often it is repeated.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::log::UsageLog;
use crate::meter::Meter;
use crate::reading::{Origin, Request};

/// One choice of an answer, of which a dead gateway had written so many tokens.
#[derive(Debug)]
pub struct Unbilled {
    /// From [`Request::bill`].
    pub bill: Vec<u8>,
    pub origin: Origin,
    pub tokens: u32,
}

/// The ID table stores it as JSON, so every later release must read it.
#[derive(Serialize, Deserialize)]
struct Bill<Text> {
    tenant: Text,
    model: Text,
    id: Text,
    prompt_tokens: u32,
    choice: u8,
    choices: usize,
}

impl Request {
    /// What another gateway needs to write a line for that choice.
    pub fn bill(&self, choice: u8) -> Vec<u8> {
        let (tenant, model, id) = (&*self.tenant, &*self.model, &*self.id);
        let (prompt_tokens, choices) = (self.prompt_tokens, self.skipped.len());
        let bill = Bill { tenant, model, id, prompt_tokens, choice, choices };
        serde_json::to_vec(&bill).expect("a vector takes any bytes")
    }
}

impl UsageLog {
    /// Logs the tokens that a dead gateway had written.
    pub fn make_good(&self, &Unbilled { ref bill, origin, tokens }: &Unbilled) {
        let read = serde_json::from_slice::<Bill<String>>(bill).ok();
        let Some(bill) = read.filter(|it| usize::from(it.choice) < it.choices) else {
            return tracing::error!(tokens, "cannot read the bill of a gateway that has died");
        };
        let choice = usize::from(bill.choice);
        let mut skipped = SmallVec::from_elem(0, bill.choices);
        skipped[choice] = tokens;
        let (tenant, model, id) = (bill.tenant.into(), bill.model.into(), bill.id.into());
        let request = Request { tenant, model, id, prompt_tokens: bill.prompt_tokens, skipped };
        let mut meter = Meter::new(self, request);
        meter.set_origin(origin);
        meter.set_outcome("gateway_lost");
        meter.advance(choice, tokens);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use smallvec::smallvec;

    use super::*;
    use crate::Sum;

    /// As the first release with a stored table wrote it.
    const BILL: &str =
        r#"{"tenant":"ada","model":"m","id":"a","prompt_tokens":7,"choice":1,"choices":2}"#;

    /// The requests, prompt tokens and answer tokens of an answer whose second choice was logged up to there,
    /// and is then made good twice up to 40.
    fn billed(logged: Option<u32>) -> [u64; 3] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = UsageLog::open(file.path(), "gateway", "process", 100).unwrap();
        let (tenant, model, id) = ("ada".into(), "m".into(), "a".into());
        let request = Request { tenant, model, id, prompt_tokens: 7, skipped: smallvec![0; 2] };
        assert_eq!(request.bill(1), BILL.as_bytes());
        let origin = |answer| Origin { answer, cached_tokens: 0, class: "interactive" };
        let mut meter = Meter::new(&log, request);
        meter.set_origin(origin(1));
        logged.into_iter().for_each(|place| meter.advance(1, place));
        drop(meter);
        let unbilled = Unbilled { bill: BILL.into(), origin: origin(2), tokens: 40 };
        (0..2).for_each(|_| log.make_good(&unbilled));
        while log.lines_waiting() > 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut sum = Sum::new(None, None, |_| [0; 20]);
        std::fs::read_to_string(file)
            .unwrap()
            .lines()
            .for_each(|it| sum.add(it.as_bytes()).unwrap());
        let [total] = &sum.totals()[..] else { panic!("it has one tenant") };
        [total.requests, total.prompt_tokens, total.answer_tokens]
    }

    #[test]
    fn a_dead_gateways_tokens_are_billed_once_however_many_it_had_logged() {
        assert_eq!([None, Some(1), Some(45)].map(billed), [[1, 7, 40], [1, 7, 40], [1, 7, 45]]);
    }
}
