//! Tells the ID table how far each billed client has been written, until its last usage line is on disk.
//! Should this gateway die before that, another writes the bill.

use std::time::Duration;

use baton_protocol::StreamId;

use super::Gateway;
use crate::{Chat, ClientId};

impl Gateway {
    pub(super) fn begin_bill(&mut self, client: ClientId, chat: &Chat) {
        if chat.bill.is_some() && chat.unlogged.is_none() {
            self.billed.insert(client, chat.key);
            self.ids.begin_bill(chat.key);
        }
    }

    /// The client has been written the answer with that name up to that place. It may have closed since.
    pub fn handle_written(&mut self, now: Duration, client: ClientId, name: StreamId, place: u32) {
        let slot = self.clients.key_of(client).and_then(|key| self.requests.find(key));
        if let Some(request) = slot.and_then(|it| self.requests.get_mut(it))
            && request.is_settled()
        {
            request.note_written(place);
        } else if let Some(&key) = self.billed.get(&client) {
            self.ids.note_billed(now, key, name, place);
        }
    }

    /// The client's last line is on disk, or it has none.
    pub fn handle_logged(&mut self, client: ClientId) {
        if let Some(key) = self.billed.remove(&client) {
            self.ids.end_bill(key);
        }
    }

    /// It has a usage log, with the lines of every [`Action::Bill`](crate::Action::Bill) so far on disk.
    pub fn take_bills(&mut self) {
        self.ids.take_bills();
    }
}
