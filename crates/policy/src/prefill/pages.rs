//! Who gets pages for a prompt when there are too few: streams in mid-answer, or new requests.
//!
//! Streams come first, but only for the pages that they need. A tenant within an equal share has
//! the rest, and a turn after each stream that is too long to leave it any.

use std::time::Duration;

use baton_protocol::{Account, Class, PerClass, Priority, Refusal};

use crate::{PoolSpace, ROOM_SAVED_FOR, Room};

/// A prompt's part of the pool.
#[derive(Clone, Copy)]
pub struct Holding {
    pub account: Account,
    pub priority: Priority,
    pub pages: usize,
}

#[derive(Default)]
pub struct Pages(PerClass<Waiters>);

/// Who, of one class, is waiting for pages.
#[derive(Default)]
struct Waiters {
    /// For the longest stream that is waiting.
    saved: usize,
    saved_until: Duration,
    prompts_go_first_until: Duration,
}

impl Pages {
    /// Whether there is room for `new`, of which the pool lacks `new_pages`. The streams of the other
    /// class hold `other_pages`.
    pub fn find(
        &self,
        now: Duration,
        new: Holding,
        new_pages: usize,
        (pool, (room, other_pages)): (PoolSpace, (&Room, usize)),
        held: impl Iterator<Item = Holding> + Clone,
    ) -> Result<(), Refusal> {
        let class = new.account.class;
        let others = held.clone().filter(|it| it.account.class != class).map(|it| it.pages);
        let space = room.space_for(class, pool, other_pages + others.sum::<usize>());
        let held = held.filter(move |it| it.account.class == class);
        self.0[class].find(now, new, new_pages, (space, room), held)?;
        // What is missing belongs to batch requests that have yet to have a token.
        if new_pages > pool.available { Err(Refusal::NoRoomYet) } else { Ok(()) }
    }

    /// A stream is waiting for that many.
    pub fn save(&mut self, now: Duration, class: Class, pages: usize) {
        let waiters = &mut self.0[class];
        if now >= waiters.saved_until || pages >= waiters.saved {
            (waiters.saved, waiters.saved_until) = (pages, now + ROOM_SAVED_FOR);
        }
    }

    /// A prompt has had its last pass.
    pub fn computed(&mut self, now: Duration, prompt: Holding, pool_pages: usize) {
        if prompt.priority == Priority::Running && 2 * prompt.pages > pool_pages {
            self.0[prompt.account.class].prompts_go_first_until = now + ROOM_SAVED_FOR;
        }
    }
}

impl Waiters {
    fn find(
        &self,
        now: Duration,
        new: Holding,
        new_pages: usize,
        (pool, room): (PoolSpace, &Room),
        held: impl Iterator<Item = Holding> + Clone,
    ) -> Result<(), Refusal> {
        let Holding { account, priority, pages } = new;
        let holdings = held.clone().map(|it| (it.account, it.pages as f64));
        let is_modest = || {
            room.shares(account.class, pool, holdings.clone(), None)
                .is_within_equal(account, pages as f64)
        };
        let is_kept = || room.is_kept_from(now, account, pages, new_pages, pool, holdings.clone());
        let streams = held.clone().filter(|it| it.priority == Priority::Running);
        let of_streams = || streams.clone().map(|it| it.pages).sum::<usize>();
        let prompts_go_first = now < self.prompts_go_first_until;
        // Once the streams that are here have gone, the one that waits would not fit beside it.
        let is_in_the_way = || pool.available + of_streams() < new_pages + self.saved;
        let (is_saving, is_full) = (now < self.saved_until, new_pages > pool.available);
        match priority {
            Priority::Running if is_full => Err(Refusal::NoRoom),
            // One stream at a time keeps the machine busy, and that one is never kept out for long.
            Priority::Running if (prompts_go_first || of_streams() > 0) && is_kept() => {
                Err(Refusal::OverShare)
            }
            Priority::Running => Ok(()),
            Priority::New if is_saving && !is_modest() => Err(Refusal::OverShare),
            Priority::New if is_saving && !prompts_go_first && is_in_the_way() => {
                Err(Refusal::NoRoomYet)
            }
            Priority::New if is_full && is_modest() => Err(Refusal::NoRoomYet),
            Priority::New if is_full => Err(Refusal::NoRoom),
            Priority::New if is_kept() => Err(Refusal::OverShare),
            Priority::New => Ok(()),
        }
    }
}
