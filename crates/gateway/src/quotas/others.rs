//! What replicas have said of one tenant's tokens at the other gateways.
//!
//! A replica may have missed reports, or have restarted. But a token that has been used stays used, unless it was never sent,
//! so the most that any has said is the best that is known. What is set aside comes from the latest.

use std::time::Duration;

use baton_protocol::Forecast;

/// A link that keeps breaking leaves no more replies than this.
const REPLIES_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Others(Vec<Reply>);

struct Reply {
    /// None once that link has broken, so that a replica which has restarted does not replace it.
    replica: Option<usize>,
    number: u64,
    at: Duration,
    forecast: Box<Forecast>,
}

impl Others {
    pub(super) fn hear(
        &mut self,
        now: Duration,
        replica: usize,
        number: u64,
        forecast: Box<Forecast>,
    ) {
        self.0.retain(|it| it.replica != Some(replica) && now < it.at + Forecast::LIFETIME);
        self.0.truncate(REPLIES_MAX - 1);
        self.0.push(Reply { replica: Some(replica), number, at: now, forecast });
    }

    pub(super) fn handle_link_down(&mut self, replica: usize) {
        self.0.iter_mut().for_each(|it| _ = it.replica.take_if(|it| *it == replica));
    }

    pub(super) fn forecast(&self, now: Duration) -> Forecast {
        let (mut most, latest) = (Forecast::default(), self.0.iter().map(|it| it.number).max());
        let mut taken = 0_u64;
        for (index, reply) in self.0.iter().enumerate() {
            // The answer to a question may come after another replica's answer to a later report.
            let is_latest = Some(reply.number) == latest || index + 1 == self.0.len();
            let aged = reply.forecast.aged(now.saturating_sub(reply.at));
            for step in 0..=Forecast::STEPS {
                most.used[step] = most.used[step].max(aged.used[step]);
            }
            if is_latest {
                most.wanted = most.wanted.max(aged.wanted);
                taken = taken.max(aged.taken());
            }
        }
        // A prompt that one reply has as promised may be used in another, and must not count twice.
        most.promised = taken.saturating_sub(most.used[0]);
        most
    }
}
