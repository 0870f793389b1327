//! Whether load was the cause of a busy reply, or of a pause.
//!
//! It is judged from what the clients offered and the size of the machines, and from nothing that a
//! node says or holds. So it binds any gateway and any scheduler.

use std::ops::Range;
use std::time::Duration;

use baton_lab::record::{Connection, Record};
use baton_lab::traffic::Class;
use baton_model::pages_for;

use crate::Scenario;
use crate::setup::Engine;
use crate::vllm::STEP;

/// A request's pages may outlast its client by this much, while the drain fence waits for a sender.
const PAGES_LINGER: Duration = Duration::from_millis(1100);

/// Batch requests leave room for an interactive one like any that has asked this lately.
const ROOM_KEPT_FOR: Duration = Duration::from_secs(3);

/// Of a pool, in percent. Admission keeps some pages spare.
const POOL_FULL_PERCENT: usize = 90;

/// Half of the second in which a first token is due.
const PREFILL_BACKLOG_FULL: Duration = Duration::from_millis(500);

/// A batch prompt joins no longer queue.
const BATCH_BACKLOG_FULL: Duration = Duration::from_millis(400);

/// A good answer's tokens come 50 ms apart at most.
const STEP_FULL: Duration = Duration::from_millis(45);

/// What a request takes in the ID table besides its tokens, and how many times its table a disk must hold.
const RECORD_BYTES_MAX: u64 = 1000;
const DISK_PER_TABLE: u64 = 4;

impl Scenario {
    /// Whether the requests that were open around then, the refused one included, could have
    /// filled one machine. A fleet has more, but a gateway need not have tried them all.
    pub(crate) fn was_loaded(&self, record: &Record, refused: &Connection, all: &[Record]) -> bool {
        let lengths = self.lengths_open(record, refused.sent..refused.ended, all);
        let pass_time = |&tokens: &usize| match (record.class, self.setup.engine) {
            (Class::Batch, Engine::Vllm) => STEP + STEP * tokens as u32 / 100,
            _ => self.setup.profile.chunk(tokens, 0),
        };
        let full =
            if record.class == Class::Batch { BATCH_BACKLOG_FULL } else { PREFILL_BACKLOG_FULL };
        lengths.iter().map(pass_time).sum::<Duration>() > full || self.could_fill_decode(&lengths)
    }

    /// Whether all that clients had sent by then could have taken half of the room on disks that are small.
    /// - id-table.md: "New requests get `busy` at half of it"
    pub(crate) fn could_fill_the_table(&self, at: Duration, all: &[Record]) -> bool {
        let sent = all.iter().filter(|it| it.due <= at);
        let bytes = sent.map(|it| RECORD_BYTES_MAX + 4 * u64::from(it.max_tokens)).sum::<u64>();
        self.setup.table.disk_bytes.is_some_and(|it| 2 * DISK_PER_TABLE * bytes > it)
    }

    /// Only a lack of room to decode may hold up a stream that has begun. A queue for prefill may not,
    /// unless the stream is batch.
    pub(crate) fn was_decode_full(
        &self,
        record: &Record,
        time: Range<Duration>,
        all: &[Record],
    ) -> bool {
        match record.class {
            Class::Interactive => self.could_fill_decode(&self.lengths_open(record, time, all)),
            Class::Batch => {
                let pause =
                    Connection { sent: time.start, ended: time.end, ..Connection::default() };
                self.was_loaded(record, &pause, all)
            }
        }
    }

    /// The greatest length of each connection that was open in that time, and may be in the way of
    /// `victim`. Another model's load excuses nothing.
    fn lengths_open(&self, victim: &Record, time: Range<Duration>, all: &[Record]) -> Vec<usize> {
        // A retry or a duplicate may hold pages of its own, so each connection counts.
        let lengths = all.iter().filter(|it| it.model == victim.model).flat_map(|record| {
            let tokens = record.prompt_tokens + self.script(record).plan.max_tokens;
            let spans =
                record.connections.iter().flat_map(|it| self.in_the_way(victim, record, it));
            let spans =
                spans.filter(|it| it.start <= time.end && time.start <= it.end + PAGES_LINGER);
            spans.map(move |_| tokens as usize)
        });
        lengths.collect()
    }

    /// When a connection of `record` may keep `victim` out, once for each time that its length counts.
    fn in_the_way(
        &self,
        victim: &Record,
        record: &Record,
        connection: &Connection,
    ) -> Vec<Range<Duration>> {
        let Connection { sent, first_token, ended, .. } = *connection;
        let mut spans = vec![sent..ended; 1];
        match (victim.class, record.class) {
            // Its pages can be taken back, unless they are on their way. After a fault they are again.
            (Class::Interactive, Class::Batch) if self.faults.is_empty() => {
                spans[0].end = first_token.unwrap_or(ended);
            }
            // Room is kept for another like it.
            (Class::Batch, Class::Interactive) => spans.push(sent..ended + ROOM_KEPT_FOR),
            _ => {}
        }
        spans
    }

    fn could_fill_decode(&self, lengths: &[usize]) -> bool {
        let (profile, pool) =
            (self.setup.profile, self.setup.decode_pages.min(self.setup.prefill_pages));
        let pages: usize = lengths.iter().map(|&tokens| pages_for(tokens)).sum();
        100 * pages > POOL_FULL_PERCENT * pool as usize
            || profile.step(lengths.len(), lengths.iter().sum()) > STEP_FULL
    }
}
