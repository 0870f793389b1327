//! Holds back a request whose ID is open here with another body, until the table has judged that one.
//! It may be about to be refused, and this one may be the ID's own.

use std::time::Duration;

use super::Gateway;
use super::from_clients::Arrival;
use crate::Chat;

/// Each waits for one answer from the table. Further ones are told to try again.
const CONTENDERS_MAX: usize = 64;

impl Gateway {
    /// Opens the request once no other body that the table has yet to grant has its ID.
    pub(super) fn open_in_turn(&mut self, now: Duration, arrival: Arrival) {
        if !self.is_contended(&arrival.chat) || self.contenders.len() == CONTENDERS_MAX {
            return self.open_within_limit(now, arrival);
        }
        // It is refused with the other if the table is silent.
        self.hold_back(now, &arrival);
        self.contenders.push(arrival);
    }

    pub(super) fn is_contended(&self, chat: &Chat) -> bool {
        let open = self.request_with(chat.key);
        open.is_some_and(|it| it.body() != chat.body) && !self.ids.has_granted_body(chat.key)
    }

    /// Opens one whose wait is over. False if there is none.
    pub(super) fn release_contender(&mut self, now: Duration) -> bool {
        let Some(index) = self.contenders.iter().position(|it| !self.is_contended(&it.chat)) else {
            return false;
        };
        let arrival = self.contenders.remove(index);
        self.let_go(now, arrival, Self::open_within_limit);
        true
    }
}
