//! What a connection's past streams still cost.
//!
//! h2's tables never shrink, so the stream that makes them grow pays until the connection ends. When memory
//! is in demand, a connection that has stopped using most of that is wound up.

use std::mem;
use std::time::Duration;

use baton_gateway::Error;
use baton_protocol::Tenant;

use super::responses::Response;
use crate::limits::{Lease, Memory};

/// A stream's entry in h2's tables.
pub(super) const TABLE_ENTRY_BYTES: usize = 1 << 10;

/// Its place among the [`Responses`](super::Responses).
pub(super) const RESPONSE_BYTES: usize = size_of::<Response>();

/// Memory is given back within two of these after a burst.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

/// A new connection would soon have this much surplus too, in its buffers and its table of headers.
const ORDINARY_SURPLUS_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Tables {
    entries: Vec<Lease>,
    /// The most streams since the last review.
    streams_max: usize,
    /// The least surplus since then. Streams that were refused or reset leave their entries in that.
    surplus_min: usize,
    surplus: usize,
}

impl Tables {
    /// Charges this tenant if `streams` is more than the connection has ever had.
    pub(super) fn make_room(
        &mut self,
        streams: usize,
        tenant: Option<Tenant>,
        memory: &Memory,
    ) -> Result<(), Error> {
        self.streams_max = self.streams_max.max(streams);
        if streams > self.entries.len() {
            self.entries.push(memory.lease(tenant, TABLE_ENTRY_BYTES + RESPONSE_BYTES)?);
        }
        Ok(())
    }

    /// How much of what h2 holds has been paid for.
    pub(super) fn leased_bytes(&self) -> usize {
        self.entries.len() * TABLE_ENTRY_BYTES
    }

    pub(super) fn note_surplus(&mut self, bytes: usize) {
        (self.surplus, self.surplus_min) = (bytes, self.surplus_min.min(bytes));
    }

    pub(super) fn have_grown(&self) -> bool {
        !self.entries.is_empty() || self.surplus > ORDINARY_SURPLUS_BYTES
    }

    pub(super) fn is_payer_near_its_limit(&self) -> bool {
        self.entries.last().is_some_and(Lease::is_owner_near_its_limit)
    }

    /// Whether over half has been unused since the last review. It has so many `streams` now.
    pub(super) fn review(&mut self, streams: usize) -> bool {
        let surplus = mem::replace(&mut self.surplus_min, self.surplus);
        let unleased = surplus.saturating_sub(ORDINARY_SURPLUS_BYTES) / TABLE_ENTRY_BYTES;
        self.entries.len() + unleased > 2 * mem::replace(&mut self.streams_max, streams)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_gateway::shell::testing::LoneGateway;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    use super::*;
    use crate::http::{Service, serve_as};
    use crate::limits::{Connection, Limits};
    use crate::socket::Socket;
    use crate::testing;

    /// Each connection has one burst of so many streams, and is then kept. Returns how many are open
    /// ten seconds later, and their pool.
    async fn after_bursts(connections: usize, streams: usize) -> (usize, Memory) {
        let (gateway, limits) = (LoneGateway::start(), Limits::new(32 << 20));
        let service = Service::new(Arc::new(testing::api_of(&gateway.driver)));
        let (listener, mut kept) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
        for _ in 0..connections {
            let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.set_nonblocking(true).unwrap();
            let socket = Socket::new(TcpStream::from_std(socket).unwrap(), Default::default());
            let connection = Connection::new(limits.clone(), socket, limits.reserve_file().await);
            let ((near, far), memory) = (tokio::io::duplex(1 << 20), connection.memory().clone());
            tokio::spawn(serve_as(true, far, connection, service.clone()));
            let (mut client, driver) = h2::client::handshake(near).await.unwrap();
            let driver = tokio::spawn(driver);
            let request = || http::Request::post("http://baton/v1/completions").body(()).unwrap();
            let burst = Vec::from_iter((0..streams).map(|_| client.send_request(request(), false)));
            sleep(Duration::from_millis(10)).await;
            drop(burst);
            kept.push((client, driver, memory));
        }
        sleep(Duration::from_secs(10)).await;
        (kept.iter().filter(|(_, driver, _)| !driver.is_finished()).count(), kept[0].2.clone())
    }

    #[tokio::test(start_paused = true)]
    async fn past_bursts_keep_little_memory_however_they_were_spread() {
        for (connections, streams) in [(5, 1500), (100, 80)] {
            let (open, memory) = after_bursts(connections, streams).await;
            // An empty pool would give 12 MiB.
            let is_served = memory.lease(Some(Tenant([1; 16])), 10 << 20).is_ok();
            assert!(is_served, "{open} of {connections} connections still hold their memory");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_connection_is_wound_up_while_memory_is_plentiful() {
        assert_eq!(after_bursts(2, 1000).await.0, 2);
    }
}
