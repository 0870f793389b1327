//! Joins a step's tokens into one frame for each gateway. vLLM sends each on a connection of its own.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_protocol::{CallerId, Reply, Step};

/// vLLM does not say where a step ends. So its first token waits for every stream's, or for this long.
const WAIT_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Frames {
    steps: BTreeMap<CallerId, Step>,
    runs: usize,
    due_at: Option<Duration>,
}

impl Frames {
    /// Any other reply is sent at once, behind the tokens that came before it.
    pub(super) fn push(
        &mut self,
        now: Duration,
        (caller, reply): (CallerId, Reply),
        mut send: impl FnMut(CallerId, &Reply),
    ) {
        match reply {
            Reply::Step(Step { runs, tokens, logprobs: None }) => {
                self.runs += runs.len();
                self.due_at.get_or_insert(now + WAIT_MAX);
                let step = self.steps.entry(caller).or_default();
                step.runs.extend(runs);
                step.tokens.extend(tokens);
            }
            reply => {
                let earlier = self.steps.remove(&caller).map(Reply::Step);
                earlier.iter().chain([&reply]).for_each(|it| send(caller, it));
            }
        }
    }

    /// Sends the step if it is whole or due, and otherwise returns when it will be due.
    pub(super) fn flush(
        &mut self,
        now: Duration,
        streams: usize,
        mut send: impl FnMut(CallerId, &Reply),
    ) -> Option<Duration> {
        if self.runs >= streams || self.due_at.is_some_and(|at| at <= now) {
            for (caller, step) in mem::take(self).steps {
                send(caller, &Reply::Step(step));
            }
        }
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{AttemptId, Run, TokenId};

    use super::*;

    fn token(number: u32) -> Reply {
        let run = Run { attempt: AttemptId(number.into()), position: 0, count: 1, finish: None };
        Reply::Step(Step { runs: vec![run], tokens: vec![TokenId(number)], logprobs: None })
    }

    /// Takes those replies at once. Returns each frame's gateway and tokens, as sent by `now`.
    fn sent(replies: Vec<(u64, Reply)>, streams: usize, now: Duration) -> Vec<(u64, Vec<u32>)> {
        let (mut frames, mut sent) = (Frames::default(), Vec::new());
        let mut send = |CallerId(caller), reply: &Reply| {
            let tokens = if let Reply::Step(step) = reply { &step.tokens[..] } else { &[] };
            sent.push((caller, tokens.iter().map(|it| it.0).collect()));
        };
        for (caller, reply) in replies {
            frames.push(Duration::ZERO, (CallerId(caller), reply), &mut send);
            frames.flush(Duration::ZERO, streams, &mut send);
        }
        frames.flush(now, streams, send);
        sent
    }

    #[test]
    fn a_whole_step_leaves_at_once_in_one_frame_for_each_gateway() {
        let step = vec![(1, token(1)), (2, token(2)), (1, token(3))];
        assert_eq!(sent(step, 3, Duration::ZERO), [(1, vec![1, 3]), (2, vec![2])]);
    }

    #[test]
    fn a_stream_that_misses_a_step_holds_the_others_only_briefly() {
        assert_eq!(sent(vec![(1, token(1))], 2, WAIT_MAX / 2), []);
        assert_eq!(sent(vec![(1, token(1))], 2, WAIT_MAX), [(1, vec![1])]);
    }

    #[test]
    fn no_reply_overtakes_a_token() {
        let replies = vec![(1, token(1)), (1, Reply::EngineLost)];
        assert_eq!(sent(replies, 9, Duration::ZERO), [(1, vec![1]), (1, vec![])]);
    }
}
