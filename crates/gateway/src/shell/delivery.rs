//! Puts updates into their clients' mailboxes, in order.
//!
//! Another core has written each mailbox last, so this is a quarter of a busy gateway's main thread.
//! While that thread keeps up it delivers for itself, and wakes nobody. Once it is behind, it hands
//! its batches to a second thread, until that one finds nothing waiting.

use std::sync::{Arc, Condvar};
use std::time::Duration;
use std::{io, mem, thread};

use baton_runtime::{Mutex, prefetch};
use tokio::sync::oneshot;

use super::subscription::Mailbox;
use super::{GATHER, place_of};
use crate::{ClientId, Error, Update};

/// With so many waiting, the main thread delivers them itself. A cancel waits behind no more.
const WAITING_MAX: usize = 4096;

/// Work that has waited this long shows that the main thread has no time to spare.
const BEHIND_AFTER: Duration = Duration::from_millis(2);
const WINDOW: Duration = Duration::from_millis(200);

/// Fewer in a window take a few percent of the main thread. If it is late then, it was probably
/// preempted, and a second thread would only add wake-ups.
const PARCELS_WORTH_A_THREAD: usize = 20_000;

pub(super) enum Parcel {
    Open(ClientId, Arc<Mutex<Mailbox>>),
    Update(ClientId, Update),
    /// It keeps its place, so that a stream ends before its cancel is acknowledged.
    CancelDone(oneshot::Sender<Result<(), Error>>, Result<(), Error>),
    Close(ClientId),
}

pub(super) struct Delivery {
    /// Locked first, by whoever takes what is waiting.
    mailboxes: Mutex<Mailboxes>,
    /// None while the second thread is asleep.
    waiting: Mutex<Option<Vec<Parcel>>>,
    has_work: Condvar,
    has_thread: bool,
}

struct Mailboxes {
    by_place: Vec<Option<(ClientId, Arc<Mutex<Mailbox>>)>>,
}

/// How the main thread is keeping up.
#[derive(Default)]
pub(super) struct Pace {
    late_until: Duration,
    window_ends_at: Duration,
    /// In the last window, and in this one.
    parcels: [usize; 2],
}

impl Pace {
    /// `due_at`: when its next work is or was due.
    pub(super) fn is_behind(&mut self, now: Duration, due_at: Duration, parcels: usize) -> bool {
        if now > due_at + BEHIND_AFTER {
            self.late_until = now + WINDOW;
        }
        if now >= self.window_ends_at {
            (self.window_ends_at, self.parcels) = (now + WINDOW, [self.parcels[1], 0]);
        }
        self.parcels[1] += parcels;
        now < self.late_until && self.parcels.iter().any(|&count| count >= PARCELS_WORTH_A_THREAD)
    }
}

impl Delivery {
    pub(super) fn start(has_thread: bool) -> io::Result<Arc<Self>> {
        let mailboxes = Mutex::new(Mailboxes { by_place: Vec::new() });
        let delivery = Arc::new(Self {
            mailboxes,
            waiting: Mutex::default(),
            has_work: Condvar::new(),
            has_thread,
        });
        if has_thread {
            let theirs = delivery.clone();
            thread::Builder::new().name("delivery".into()).spawn(move || theirs.run())?;
        }
        Ok(delivery)
    }

    /// Empties `parcels`. Only one thread calls it at a time.
    pub(super) fn send(&self, parcels: &mut Vec<Parcel>, is_behind: bool) {
        if parcels.is_empty() {
            return;
        }
        let mut guard = self.waiting.lock();
        if guard.is_none() && !(is_behind && self.has_thread) {
            drop(guard);
            return self.mailboxes.lock().deliver(parcels);
        }
        let was_asleep = guard.is_none();
        let waiting = guard.get_or_insert_default();
        waiting.append(parcels);
        let is_full = waiting.len() > WAITING_MAX;
        drop(guard);
        if was_asleep {
            self.has_work.notify_one();
        }
        if is_full {
            self.deliver_waiting(parcels);
        }
    }

    fn run(&self) {
        let mut batch = Vec::new();
        loop {
            let mut waiting = self.waiting.lock();
            waiting.take_if(|waiting| waiting.is_empty());
            drop(self.has_work.wait_while(waiting, |waiting| waiting.is_none()));
            self.deliver_waiting(&mut batch);
            thread::sleep(GATHER);
        }
    }

    fn deliver_waiting(&self, spare: &mut Vec<Parcel>) {
        let mut mailboxes = self.mailboxes.lock();
        if let Some(waiting) = &mut *self.waiting.lock() {
            mem::swap(waiting, spare);
        }
        mailboxes.deliver(spare);
    }
}

impl Mailboxes {
    fn deliver(&mut self, parcels: &mut Vec<Parcel>) {
        let mut parcels = parcels.drain(..);
        while parcels.len() > 0 {
            let count = parcels.len().min(256);
            self.prefetch(&parcels.as_slice()[..count]);
            parcels.by_ref().take(count).for_each(|parcel| self.deliver_one(parcel));
        }
    }

    fn deliver_one(&mut self, parcel: Parcel) {
        match parcel {
            Parcel::Open(client, mailbox) => {
                let place = place_of(client);
                self.by_place.resize_with(self.by_place.len().max(place + 1), || None);
                self.by_place[place] = Some((client, mailbox));
            }
            Parcel::Update(client, update) => {
                if let Some(mailbox) = self.find(client) {
                    mailbox.lock().post(update);
                }
            }
            Parcel::CancelDone(sender, result) => _ = sender.send(result),
            Parcel::Close(client) => self.by_place[place_of(client)] = None,
        }
    }

    fn find(&self, client: ClientId) -> Option<&Mutex<Mailbox>> {
        let (owner, mailbox) = self.by_place.get(place_of(client))?.as_ref()?;
        (*owner == client).then_some(mailbox)
    }

    /// Each loop's cache misses overlap, and the next loop follows the pointers that it has loaded.
    fn prefetch(&self, parcels: &[Parcel]) {
        let mailboxes = parcels.iter().filter_map(|parcel| match parcel {
            Parcel::Update(client, _) => self.find(*client),
            _ => None,
        });
        mailboxes.clone().for_each(prefetch);
        mailboxes.for_each(|mailbox| mailbox.lock().prefetch_reader());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_thread_gets_help_only_while_it_has_much_to_deliver() {
        let (mut pace, late) = (Pace::default(), Duration::ZERO);
        assert!(!pace.is_behind(WINDOW, WINDOW, PARCELS_WORTH_A_THREAD));
        assert!(pace.is_behind(2 * WINDOW, late, 1));
        assert!(!pace.is_behind(3 * WINDOW, late, 1));
    }
}
