//! Tells the gateway when usage lines have reached the disk, so that the ID table may forget their bills.

use std::collections::VecDeque;

use baton_usage::{Unbilled, UsageLog};

use crate::{ClientId, Gateway};

/// Each number is how many lines the log must have stored.
#[derive(Default)]
pub(super) struct Unsynced {
    clients: VecDeque<(u64, ClientId)>,
    /// For all the bills of dead gateways that this one has been given.
    given: u64,
}

impl Unsynced {
    /// The client's last line has just been made.
    pub(super) fn add_client(&mut self, log: &UsageLog, client: ClientId) {
        self.clients.push_back((log.lines_made(), client));
    }

    pub(super) fn make_good(&mut self, log: &UsageLog, unbilled: &Unbilled) {
        log.make_good(unbilled);
        self.given = log.lines_made();
    }

    /// Every [`Action::Bill`](crate::Action::Bill) so far must have been made good.
    pub(super) fn report(&mut self, log: &UsageLog, gateway: &mut Gateway) {
        let stored = log.lines_stored();
        while let Some((_, client)) = self.clients.pop_front_if(|(lines, _)| *lines <= stored) {
            gateway.handle_logged(client);
        }
        if self.given <= stored {
            gateway.take_bills();
        }
    }
}
