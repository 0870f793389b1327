//! Tells whether a request that is read now may have lain in its socket while this process was paused.
//!
//! The kernel says only when the last bytes came, and over HTTP/2 those may be a ping behind an old cancel. So
//! a connection looks now and then whether it has read all. After a long pause, that look is due at once.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use baton_runtime::time_since_boot;
use tokio::time::{Instant, Sleep, sleep};

use crate::socket::Socket;

const LOOK_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Freshness {
    /// Every request that has yet to be accepted came after this time since boot.
    since: Duration,
    look: Pin<Box<Sleep>>,
}

impl Freshness {
    pub(super) fn new(socket: &Socket) -> Self {
        Self { since: socket.opened_at(), look: Box::pin(sleep(Duration::ZERO)) }
    }

    /// To be called whenever h2 has no more requests to accept.
    pub(super) fn look_if_due(&mut self, socket: &Socket, context: &mut Context<'_>) {
        while self.look.as_mut().poll(context).is_ready() {
            let now = time_since_boot();
            if !socket.has_read_all() {
                return;
            }
            self.since = now;
            self.look.as_mut().reset(Instant::now() + LOOK_INTERVAL);
        }
    }

    pub(super) fn age_max(&self) -> Duration {
        time_since_boot() - self.since
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use baton_runtime::net;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn bytes_that_have_waited_look_no_newer_for_those_that_follow_them() {
        let listener = net::listen("--test", ([127, 0, 0, 1], 0).into()).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"old").await.unwrap();
        sleep(Duration::from_millis(600)).await;
        client.write_all(b"new").await.unwrap();
        let mut socket = Socket::new(net::accept(&listener).await, Default::default());
        let mut freshness = Freshness::new(&socket);
        let mut age_after_reading = async |bytes| {
            socket.read_exact(&mut vec![0; bytes]).await.unwrap();
            _ = timeout(Duration::from_millis(10), socket.read_u8()).await;
            sleep(Duration::from_millis(10)).await;
            let before = time_since_boot();
            poll_fn(|context| {
                freshness.look_if_due(&socket, context);
                Poll::Ready(before.saturating_sub(freshness.since))
            })
            .await
        };
        assert!(age_after_reading(1).await > Duration::from_millis(500));
        assert_eq!(age_after_reading(4).await, Duration::ZERO);
    }
}
