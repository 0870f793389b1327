//! The route that cancels a request.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::Error;
use baton_gateway::shell::Dispatcher;
use baton_protocol::Tenant;
use baton_protocol::table::Id;
use serde_json::json;
use tokio::time::Instant;

use super::response::{Response, json};
use crate::limits::Connection;

/// A cancel that arrived earlier may have waited through a pause.
const NEW_FOR: Duration = Duration::from_secs(30);

/// With no 200 to count from, an older one has only the rest of its minute.
const UNANSWERED_NEW_FOR: Duration = Duration::from_secs(1);

/// What is left of a cancel's spare second, if the table's clock is 1% fast.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(350);

/// A cancel whose head has been read. It is made even if it is dropped, since its sender need not wait for the reply.
pub(super) struct Cancel {
    pub(super) tenant: Tenant,
    id: String,
    /// The longest that it may have lain in its socket.
    pub(super) age_max: Duration,
    /// Until it has been made.
    gateway: Option<Arc<Dispatcher>>,
}

impl Cancel {
    pub(super) fn new(tenant: Tenant, id: String, gateway: Arc<Dispatcher>) -> Self {
        Self { tenant, id, age_max: Duration::MAX, gateway: Some(gateway) }
    }

    fn age_unless_under(&self, new_for: Duration) -> Option<Duration> {
        Some(self.age_max).filter(|&it| it >= new_for)
    }

    pub(super) async fn respond(mut self, connection: &Connection) -> Result<Response, Error> {
        let deadline = Instant::now() + WRITE_DELAY_MAX;
        let gateway = self.gateway.take().expect("it is made once");
        let confirmation =
            gateway.cancel(Id::new(self.tenant, &self.id), self.age_unless_under(NEW_FOR)).await?;
        connection.socket.if_written_after(deadline.into_std(), move || confirmation.end_late());
        Ok(json(json!({"id": self.id, "cancelled": true}).to_string()))
    }
}

impl Drop for Cancel {
    fn drop(&mut self) {
        if let Some(gateway) = &self.gateway {
            gateway.cancel_unanswered(
                Id::new(self.tenant, &self.id),
                self.age_unless_under(UNANSWERED_NEW_FOR),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::sync::Arc;
    use std::task::{Context, Poll};
    use std::time::Duration;
    use std::{io, thread};

    use baton_gateway::shell::testing::LoneGateway;
    use baton_protocol::RequestKey;
    use http_body_util::Empty;
    use tokio::io::{AsyncWrite, AsyncWriteExt};
    use tokio::task::yield_now;

    use super::*;
    use crate::http::{Service, serve_as};
    use crate::routes::Api;
    use crate::socket::Socket;
    use crate::testing::{api_of, connect};

    /// The gateway is paused between the making of a cancel's 200 and its write.
    async fn assert_barred_for_a_minute_after_a_late_200(late_by_ms: u64, runs_on: bool) {
        let gateway = LoneGateway::start();
        let driver = &gateway.driver;
        let api = api_of(driver);
        let (_client, mut socket, connection) = connect().await;

        let request = http::Request::post("/v1/requests/id/cancel").body(Empty::new());
        let (head, mut body) = request.unwrap().into_parts();
        let key = RequestKey::new(api.route(&head).tenant.unwrap(), "id");
        // A busy machine can hold it up before its 200 too.
        while api.respond(api.route(&head), &mut body, &connection).await.status() == 503 {}
        thread::sleep(Duration::from_millis(late_by_ms));
        // By a clock that is 1% fast.
        let minute_ends_at = driver.now() + Duration::from_millis(60_600);
        socket.write_all(b"HTTP/1.1 200").await.unwrap();
        if runs_on {
            run_what_is_spawned(&api).await;
        }
        let is_barred = gateway.will_be_cancelled(minute_ends_at, key);
        assert!(is_barred, "the cancel would be forgotten within its minute");
    }

    #[tokio::test]
    async fn a_cancel_lasts_a_minute_from_its_200_though_a_pause_came_before_the_write() {
        assert_barred_for_a_minute_after_a_late_200(1500, true).await;
        assert_barred_for_a_minute_after_a_late_200(600, true).await;
    }

    #[tokio::test]
    async fn a_late_200_has_its_minute_though_its_gateway_can_do_nothing_after_the_write() {
        assert_barred_for_a_minute_after_a_late_200(1500, false).await;
    }

    /// And waits until the table has whatever that has sent, by cancelling another ID after it.
    async fn run_what_is_spawned(api: &Api) {
        yield_now().await;
        while api.gateway.cancel(Id::new(Tenant([1; 16]), "another"), None).await.is_err() {}
    }

    /// Pauses its thread at the write that holds a cancel's 200: after its first byte, or after all of it.
    struct Pausing {
        socket: Socket,
        first_bytes: Option<usize>,
    }

    impl AsyncWrite for Pausing {
        fn poll_write(
            mut self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            let is_200 = bytes.windows(11).any(|it| it == br#""cancelled""#);
            let cut = self.first_bytes.take_if(|_| is_200).map(|it| it.min(bytes.len()));
            let written = Pin::new(&mut self.socket)
                .poll_write(context, &bytes[..cut.unwrap_or(bytes.len())]);
            cut.inspect(|_| thread::sleep(Duration::from_millis(2500)));
            written
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    async fn is_barred_a_minute_after_a_pause_on_http2(first_bytes: usize) -> bool {
        let gateway = LoneGateway::start();
        let driver = &gateway.driver;
        let api = Arc::new(api_of(driver));
        let (client, socket, connection) = connect().await;
        let io =
            tokio::io::join(socket.clone(), Pausing { socket, first_bytes: Some(first_bytes) });
        tokio::spawn(serve_as(true, io, connection, Service::new(api.clone())));
        let (mut client, h2) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(h2);

        let request = http::Request::post("http://baton/v1/requests/id/cancel").body(()).unwrap();
        let key = RequestKey::new(api.route(&request.clone().into_parts().0).tenant.unwrap(), "id");
        while client.send_request(request.clone(), true).unwrap().0.await.unwrap().status() == 503 {
        }
        run_what_is_spawned(&api).await;
        gateway.will_be_cancelled(driver.now() + Duration::from_secs(59), key)
    }

    #[tokio::test]
    async fn a_cancel_whose_stream_was_reset_before_it_was_read_still_counts() {
        let gateway = LoneGateway::start();
        let api = Arc::new(api_of(&gateway.driver));
        run_what_is_spawned(&api).await;
        let (client, socket, connection) = connect().await;
        let (mut client, h2) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(h2);
        let request = http::Request::post("http://baton/v1/requests/id/cancel").body(()).unwrap();
        let key = RequestKey::new(api.route(&request.clone().into_parts().0).tenant.unwrap(), "id");
        let (_response, mut stream) = client.send_request(request, true).unwrap();
        // Otherwise h2 would not send the request at all.
        tokio::time::sleep(Duration::from_millis(100)).await;
        stream.send_reset(h2::Reason::CANCEL);
        tokio::time::sleep(Duration::from_millis(100)).await;

        let service = Service::new(api.clone());
        tokio::spawn(serve_as(true, socket, connection, service));
        let next = http::Request::get("http://baton/v1/models").body(()).unwrap();
        client.send_request(next, true).unwrap().0.await.unwrap();
        run_what_is_spawned(&api).await;
        assert!(gateway.will_be_cancelled(gateway.driver.now(), key));
    }

    #[tokio::test]
    async fn on_http2_a_late_200_has_its_minute_though_an_earlier_write_was_prompt() {
        // A busy machine may also hold up the look at it, by more than its two spare seconds.
        for _ in 0..5 {
            if is_barred_a_minute_after_a_pause_on_http2(1).await {
                return;
            }
        }
        panic!("the cancel would be forgotten within its minute");
    }

    #[tokio::test]
    async fn on_http2_a_pause_after_a_prompt_200_prolongs_nothing() {
        // A busy machine can make the 200 late.
        for _ in 0..5 {
            if !is_barred_a_minute_after_a_pause_on_http2(usize::MAX).await {
                return;
            }
        }
        panic!("the cancel was made again");
    }
}
