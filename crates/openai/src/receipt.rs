//! Counts the tokens that have been written to a client, for both its bill and its tenant's limit.
//!
//! A receipt travels with the last of some bytes of an answer, and is dropped with them if they never leave.
//!
//! A client that hangs up in the middle of an event, or of a whole answer, has nothing that it is billed for.
//! But it may have read the text, so its tenant's limit keeps that part too.

use std::sync::Arc;

use baton_gateway::Code;
use baton_gateway::shell::Count;
use baton_runtime::Mutex;
use baton_usage::Meter;
use smallvec::SmallVec;

/// No event or whole answer has any text this early.
const ENVELOPE_BYTES: usize = 32;

/// One connection's. Dropping it ends its lines in the usage log, and gives the limit back what was not written.
pub(crate) struct Tally {
    /// `None` without a usage log. It is dropped first, since each [`Count`] then waits for its last line.
    pub(crate) meter: Option<Meter>,
    pub(crate) choices: SmallVec<[Choice; 1]>,
}

pub(crate) struct Choice {
    pub(crate) written: Count,
    /// Where its last receipt ended.
    pub(crate) rendered: u32,
}

#[derive(Clone)]
pub(crate) struct Receipt {
    pub(crate) tally: Arc<Mutex<Tally>>,
    pub(crate) spans: SmallVec<[Span; 1]>,
    pub(crate) end: End,
    /// They take most of the bytes, and come after the text.
    pub(crate) has_logprobs: bool,
}

/// The tokens of one choice that some bytes hold.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub(crate) choice: usize,
    pub(crate) from: u32,
    pub(crate) to: u32,
}

/// What a receipt's bytes complete.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Nothing,
    Event,
    Answer,
}

impl Receipt {
    /// The receipt for the first `bytes` of its `total`, with their share of its tokens.
    pub(crate) fn part(&self, bytes: usize, total: usize) -> Option<Self> {
        let share = |&span @ Span { from, to, .. }: &Span| {
            let all = to.saturating_sub(from) as usize;
            let tokens =
                if self.has_logprobs { all.min(bytes) } else { (all * bytes).div_ceil(total) };
            Span { to: from + tokens as u32, ..span }
        };
        (bytes > ENVELOPE_BYTES).then(|| {
            let spans = self.spans.iter().map(share).collect();
            Self { tally: self.tally.clone(), spans, end: End::Nothing, ..*self }
        })
    }

    pub(crate) fn confirm(self) {
        self.confirm_as(self.end);
    }

    pub(crate) fn confirm_as(&self, end: End) {
        let Tally { choices, meter } = &mut *self.tally.lock();
        let mut meter = meter.as_mut().filter(|_| end != End::Nothing);
        for &Span { choice, to, .. } in &self.spans {
            let written = &mut choices[choice].written;
            written.place = written.place.max(to);
            if let Some(meter) = &mut meter {
                meter.advance(choice, to);
                written.note_billed(meter, to);
            }
        }
        // The prompt counts with the first choice's first token, whichever choice is written first.
        choices[0].written.place = choices[0].written.place.max(1);
        meter.filter(|_| end == End::Answer).into_iter().for_each(|it| it.set_outcome("ok"));
    }

    /// The gateway may write no more.
    pub(crate) fn void(self) {
        self.tally.lock().set_outcome(Code::Unavailable);
    }
}

impl Tally {
    pub(crate) fn set_outcome(&mut self, code: Code) {
        self.meter.iter_mut().for_each(|it| it.set_outcome(code.as_str()));
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    #[test]
    fn text_that_comes_before_its_log_probabilities_counts_in_full() {
        for (has_logprobs, counted) in [(false, 10), (true, 500)] {
            let tally = Arc::new(Mutex::new(Tally { choices: smallvec![], meter: None }));
            let spans = smallvec![Span { choice: 0, from: 0, to: 500 }];
            let receipt = Receipt { tally, spans, end: End::Answer, has_logprobs };
            assert_eq!(receipt.part(4000, 200_000).unwrap().spans[0].to, counted);
        }
    }
}
