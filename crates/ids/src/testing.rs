//! For tests: a table with no Raft, and mistakes to plant between a gateway and its replicas.

use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{
    Call, Leader, Order, Outcome, Proposal, Reply, Shard, Standing, TableId,
};

use crate::{Action, Client, Output, Service, Settings, Table};

/// A stand-in for a group of replicas: one leader, at ordinal 0, that commits at once.
#[derive(Clone, Debug)]
pub struct Group {
    service: Service,
    table: Table,
    settings: Settings,
    term: u64,
}

impl Group {
    /// A table that is new, and so has both restrictions.
    pub fn new(now: Duration, table: TableId, settings: Settings) -> Self {
        Self::leading(now, Table::new(table), settings, 1)
    }

    /// Starts again in a later term, with only what a snapshot's bytes hold. Its links must have been closed.
    pub fn restart(&mut self, now: Duration) {
        let (mut table, mut cursor) = (Table::new(self.table.id()), Some(Default::default()));
        self.table.begin_view(0);
        while let Some((chunks, next)) = cursor.and_then(|at| self.table.chunks(0, at, 4096)) {
            for chunk in chunks {
                table.absorb(minicbor::decode(&chunk).expect("it has just been encoded"));
            }
            cursor = next;
        }
        *self = Self::leading(now, table, self.settings, self.term + 1);
    }

    fn leading(now: Duration, table: Table, settings: Settings, term: u64) -> Self {
        let mut service = Service::new(settings);
        let (leader, shard) = (Leader::Me, Shard::ONLY);
        let standing = Standing { table: table.id(), term, leader, shard, rollbacks: 0 };
        service.set_standing(now, Some(standing));
        Self { service, table, settings, term }
    }

    /// A table with no restrictions, and a lease of ten minutes.
    pub fn confirmed(now: Duration) -> Self {
        let mut group = Self::new(now, TableId(1), Settings::with_lease(Duration::from_secs(600)));
        group.order(now, Order::Confirm { none_lost: true });
        group
    }

    /// Carries out an operator's order.
    pub fn order(&mut self, now: Duration, order: Order) {
        self.service.handle_forwarded(Proposal::Order(0, order));
        self.tick(now);
    }

    pub fn handle_call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.service.handle_call(caller, call, Some(&self.table));
        self.tick(now);
    }

    pub fn handle_hang_up(&mut self, caller: CallerId) {
        self.service.handle_hang_up(caller);
    }

    /// Lets table time catch up with `now`, however long ago the last call was.
    pub fn tick(&mut self, now: Duration) {
        while let Some(at) = self.service.wake_at()
            && let Some(entry) = self.service.propose(at.min(now))
        {
            self.service.apply(&mut self.table, entry).expect("it wrote the entry itself");
        }
    }

    pub fn poll_replies(&mut self) -> impl Iterator<Item = (CallerId, Reply)> {
        self.service.poll_outputs().map(|output| match output {
            Output::Reply(caller, reply) => (caller, reply),
            Output::Forward(_) => unreachable!("it leads"),
        })
    }

    /// Passes messages both ways until there are none. A client's caller is its index, and its link
    /// must be [up](Client::handle_link_up).
    pub fn exchange(&mut self, now: Duration, clients: &mut [&mut Client]) {
        self.tick(now);
        loop {
            for (index, client) in clients.iter_mut().enumerate() {
                for action in Vec::from_iter(client.poll_actions(now)) {
                    match action {
                        Action::Send(_, call) => {
                            self.handle_call(now, CallerId(index as u64), call)
                        }
                        Action::HangUp(ordinal) => client.handle_link_up(now, ordinal),
                    }
                }
            }
            let replies = Vec::from_iter(self.poll_replies());
            if replies.is_empty() {
                return;
            }
            for (CallerId(index), reply) in replies {
                if let Some(client) = clients.get_mut(index as usize) {
                    client.handle_reply(now, 0, reply);
                }
            }
        }
    }

    #[cfg(feature = "sabotage")]
    pub fn plant(&mut self, mistake: crate::RuleMistake) {
        self.service.plant(mistake);
    }

    pub fn table(&self) -> &Table {
        &self.table
    }
}

/// Plants a mistake in a reply: the gateway that gets it never stops for its lease.
pub fn ignore_lease(reply: &mut Reply) {
    if let Reply::Applied { outcomes, .. } = reply {
        for outcome in outcomes {
            if let Outcome::Renewed(renewal) = outcome {
                renewal.lasts *= 1_000_000;
            }
        }
    }
}
