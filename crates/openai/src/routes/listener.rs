//! Listens for the cancel of a request that is still being read or parsed.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::{Dispatcher, Subscription};
use baton_gateway::{Early, Error};
use baton_protocol::Tenant;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::limits::{Lease, Memory};

/// Its mailbox, its hold on its ID, and the task that closes those.
const LISTENER_BYTES: usize = 1 << 10;

/// A head costs its sender next to nothing, and one hang-up can abandon 10,000 uploads. Others' cancels would
/// wait behind such a burst of commands to the table, so only so many are made in each interval.
const TURNS: usize = 128;
const INTERVAL: Duration = Duration::from_millis(5);

/// By a tenant's first byte. Tenants are keyed hashes, so none can choose whose turns it shares.
static OPENS: [Semaphore; 256] = [const { Semaphore::const_new(TURNS) }; 256];
static CLOSES: Semaphore = Semaphore::const_new(TURNS);

/// It holds the request's ID open in the table.
pub(super) struct Listener(Option<(Subscription, Lease)>);

impl Listener {
    /// Returns when one more of the tenant's requests may listen before its body has come.
    pub(super) async fn wait_for_turn(tenant: Tenant) {
        take_turn(&OPENS[usize::from(tenant.0[0])]).await;
    }

    pub(super) fn new(
        gateway: &Arc<Dispatcher>,
        early: Early,
        memory: &Memory,
    ) -> Result<Self, Error> {
        let lease = memory.lease(Some(early.id.tenant), LISTENER_BYTES)?;
        Ok(Self(Some((gateway.listen(early), lease))))
    }

    pub(super) async fn failure(&mut self) -> Error {
        let error = self.0.as_ref().expect("it fails once").0.failure().await;
        self.0 = None;
        error
    }

    /// The request has subscribed, and holds its ID by itself.
    pub(super) fn hand_over(mut self) {
        self.0 = None;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Some(abandoned) = self.0.take()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(async move {
                take_turn(&CLOSES).await;
                drop(abandoned);
            });
        }
    }
}

async fn take_turn(turns: &'static Semaphore) {
    let turn = turns.acquire().await;
    tokio::spawn(async move {
        sleep(INTERVAL).await;
        drop(turn);
    });
}
