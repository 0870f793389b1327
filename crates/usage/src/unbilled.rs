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
