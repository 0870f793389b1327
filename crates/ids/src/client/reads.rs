//! A window on a gateway's reads of logs.
//!
//! Their replies share a link with outcomes and heartbeats. With no window, a burst of resumes would delay
//! those until a healthy table seemed to be out of reach.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::Read;

use crate::PIECE_BYTES_MAX;

/// A link of 100 Mbit/s carries so much in about 30 ms, which is well within a heartbeat's time.
const WINDOW_BYTES: usize = 384 << 10;

/// A reply with no more than this is mostly its summary, and waits for no window.
const SMALL_BYTES_MAX: usize = 512;

/// A read that has had no reply for this long is taken to be lost.
const LOST_AFTER: Duration = Duration::from_millis(100);

/// An ID has one read at a time.
#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    asked: BTreeMap<RequestKey, Asked>,
    small: Vec<RequestKey>,
    large: VecDeque<RequestKey>,
    sent: VecDeque<(Duration, RequestKey)>,
    bytes_due: usize,
}

#[derive(Clone, Debug)]
struct Asked {
    read: Read,
    /// What it takes of the window.
    bytes: usize,
    sent_at: Option<Duration>,
}

impl Reads {
    /// `bytes` is about how much the log has from there on.
    pub(super) fn push(&mut self, now: Duration, read: Read, bytes: usize) {
        self.expire(now);
        let key = read.key;
        if self.asked.contains_key(&key) {
            return;
        }
        let bytes = if bytes > SMALL_BYTES_MAX { bytes.min(PIECE_BYTES_MAX) } else { 0 };
        self.asked.insert(key, Asked { read, bytes, sent_at: None });
        if bytes == 0 { self.small.push(key) } else { self.large.push_back(key) }
    }

    /// Its reply has come, or is no longer wanted.
    pub(super) fn end(&mut self, key: RequestKey) {
        if let Some(Asked { bytes, sent_at: Some(_), .. }) = self.asked.remove(&key) {
            self.bytes_due -= bytes;
        }
    }

    /// Those that are to be sent now.
    pub(super) fn take(&mut self, now: Duration) -> Vec<Read> {
        self.expire(now);
        let small = mem::take(&mut self.small);
        let mut reads = Vec::from_iter(small.into_iter().filter_map(|it| self.send(now, it)));
        while self.bytes_due < WINDOW_BYTES
            && let Some(key) = self.large.pop_front()
        {
            reads.extend(self.send(now, key));
        }
        reads
    }

    fn send(&mut self, now: Duration, key: RequestKey) -> Option<Read> {
        let asked = self.asked.get_mut(&key).filter(|it| it.sent_at.is_none())?;
        asked.sent_at = Some(now);
        self.bytes_due += asked.bytes;
        self.sent.push_back((now, key));
        Some(asked.read)
    }

    fn expire(&mut self, now: Duration) {
        while let Some((at, key)) = self.sent.pop_front_if(|(at, _)| *at + LOST_AFTER <= now) {
            if self.asked.get(&key).is_some_and(|it| it.sent_at == Some(at)) {
                self.end(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_logs_are_read_a_few_at_a_time_and_hold_up_no_follower() {
        let (mut reads, now) = (Reads::default(), Duration::ZERO);
        let read = |it| Read { key: RequestKey([it; 16]), answer: Default::default(), from: 0 };
        let take =
            |reads: &mut Reads, now| Vec::from_iter(reads.take(now).iter().map(|it| it.key.0[0]));
        (0..100).chain(0..100).for_each(|it| reads.push(now, read(it), 80_000));
        assert_eq!(take(&mut reads, now), [0, 1, 2, 3, 4, 5]);
        reads.push(now, read(200), 4);
        reads.end(read(0).key);
        assert_eq!(take(&mut reads, now), [200, 6]);
        assert_eq!(take(&mut reads, now + LOST_AFTER), [7, 8, 9, 10, 11, 12]);
    }
}
