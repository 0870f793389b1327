//! Listens for the cancel of a request that is still being read or parsed.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use baton_gateway::shell::{Dispatcher, Subscription};
use baton_gateway::{Error, Stage};
use baton_protocol::Tenant;
use baton_protocol::table::Id;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::limits::{Lease, Memory};
use crate::tenant_queues::TenantQueues;

/// Its mailbox, its hold on its ID, and the task that closes those.
const LISTENER_BYTES: usize = 1 << 10;

/// A head costs its sender next to nothing, and one hang-up can abandon 10,000 uploads. Others' cancels would
/// wait behind such a burst of commands to the table, so only so many are made in each interval.
const TURNS: usize = 128;
const INTERVAL: Duration = Duration::from_millis(5);

static OPENS: LazyLock<TenantQueues> = LazyLock::new(|| TenantQueues::new(TURNS));
static CLOSES: Semaphore = Semaphore::const_new(TURNS);

/// It holds the request's ID open in the table.
pub(super) struct Listener(Option<(Subscription, Lease)>);

impl Listener {
    /// Returns when one more of the tenant's requests may listen before its body has come.
    pub(super) async fn wait_for_turn(tenant: Tenant) {
        keep_for_interval(OPENS.acquire(tenant, 1).await);
    }

    pub(super) fn new(
        gateway: &Arc<Dispatcher>,
        (id, has_new_id): (Id, bool),
        stage: Stage,
        memory: &Memory,
    ) -> Result<Self, Error> {
        let lease = memory.lease(Some(id.tenant), LISTENER_BYTES)?;
        Ok(Self(Some((gateway.listen(id, has_new_id, stage), lease))))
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
                keep_for_interval(CLOSES.acquire().await);
                drop(abandoned);
            });
        }
    }
}

fn keep_for_interval(turn: impl Send + 'static) {
    tokio::spawn(async move {
        sleep(INTERVAL).await;
        drop(turn);
    });
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    async fn time_for_turns(tenant: u128, turns: usize) -> Duration {
        let began = Instant::now();
        for _ in 0..turns {
            Listener::wait_for_turn(Tenant(tenant.to_be_bytes())).await;
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_burst_of_uploads_is_spread_out_and_takes_no_others_turns() {
        let burst = tokio::spawn(time_for_turns(201, 10 * TURNS + 1));
        sleep(INTERVAL / 2).await;
        assert_eq!(time_for_turns(202, TURNS).await, Duration::ZERO);
        assert!(burst.await.unwrap() >= 10 * INTERVAL);
    }

    mod known_issues {
        use super::*;

        #[tokio::test(start_paused = true)]
        #[should_panic(expected = "the last listens late")]
        async fn ten_thousand_uploads_at_once_all_listen_for_their_cancels_in_time() {
            assert!(
                time_for_turns(203, 10_000).await <= Duration::from_millis(200),
                "the last listens late"
            );
        }
    }
}
