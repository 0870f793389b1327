//! For tests of what serves clients: a gateway with no workers, and an ID table in the same process.

use std::sync::Arc;
use std::time::Duration;

use baton_ids::Client;
use baton_ids::testing::Group;
use baton_protocol::table::{Call, LeaseId, Lessee, Reply};
use baton_protocol::{BodyDigest, CallerId, Member, RequestKey, Role, TtftObjective};
use baton_runtime::{Driver, Mutex, Secret};

use super::{GatewayShell, start};
use crate::{ClientId, Cursor, Gateway, Update};

const GATEWAY: CallerId = CallerId(0);

pub struct LoneGateway {
    pub driver: Driver<GatewayShell>,
    table: Arc<Mutex<Group>>,
}

impl LoneGateway {
    /// It has a lease, and confirms cancels.
    pub fn start() -> Self {
        let me = Member::new("g0", Role::Gateway, "127.0.0.1:1");
        let lessee = Lessee { name: me.name.clone(), address: me.address.clone(), seat: None };
        let (mut ids, now) = (Client::new(LeaseId::new(1), lessee, 1, 1), Duration::ZERO);
        let mut table = Group::confirmed(now);
        ids.handle_link_up(now, 0);
        table.exchange(now, &mut [&mut ids]);

        let secret = Secret::new("");
        let gateway = Gateway::new(me, ids, "model", TtftObjective::default());
        let driver = start(gateway, secret, None).expect("a timer can be had");
        let lone = Self { driver: driver.clone(), table: Arc::new(Mutex::new(table)) };
        let table = lone.table.clone();
        let send = move |call| {
            let mut table = table.lock();
            // Its time must catch up first, as a real table's would have run on.
            table.tick(driver.now());
            table.handle_call(driver.now(), GATEWAY, call);
            for (_, reply) in table.poll_replies() {
                driver.post(move |shell, now| shell.gateway.handle_table_reply(now, 0, reply));
            }
        };
        lone.driver.inspect(|shell| shell.replicas.insert(0, Box::new(send)));
        lone
    }

    /// Tells a client what a request would. With one dispatcher, they are numbered from 0.
    pub fn tell(&self, client: ClientId, update: Update) {
        self.driver.with(|shell, _| shell.outboxes.push(client, update));
    }

    /// Whether the table will have that ID as cancelled at `time`, on the driver's clock.
    pub fn will_be_cancelled(&self, time: Duration, key: RequestKey) -> bool {
        let mut table = self.table.lock().clone();
        table.tick(time);
        table.handle_call(time, GATEWAY, Call::LookUp(vec![(0, key)]));
        table
            .poll_replies()
            .any(|(_, reply)| matches!(reply, Reply::LookedUp { cancelled, .. } if cancelled == [(0, true)]))
    }
}

/// The start of an answer whose prompt had so many tokens in a cache.
pub fn start_with_cached(tokens: u32) -> Update {
    let mut cursor = Cursor::start(RequestKey([1; 16]), BodyDigest([2; 16]));
    cursor.origin.cached_tokens = tokens;
    Update::Start(cursor)
}
