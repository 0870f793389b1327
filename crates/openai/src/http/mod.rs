//! Connections: HTTP/1.1 and HTTP/2 on one port, with or without TLS.

mod http1;
mod http2;
mod socket;
mod tls;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use baton_runtime::net;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use self::socket::{Greeting, Socket};
pub use self::tls::Tls;
use crate::door::Connection;
use crate::routes::Api;

/// How long a client may take over its headers, stay idle, or leave its stream unread.
const CLIENT_SILENCE_MAX: Duration = Duration::from_secs(60);

/// The kernel would take megabytes for a slow reader, and a cancel would have to queue behind them.
const UNSENT_BYTES_MAX: u32 = 32 << 10;

const FILES_EXPECTED_MAX: u64 = 1 << 15;

trait Io: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Io for T {}

pub(crate) fn prepare(listener: &TcpListener) -> io::Result<()> {
    // In a process with threads, the kernel waits for an RCU grace period whenever it doubles the table
    // of files. So that is done now, and not in an `accept` on the links' thread.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(FILES_EXPECTED_MAX);
    _ = fcntl_dupfd_cloexec(listener, files as i32 - 1);
    // Connections inherit these options, which saves each of them five system calls.
    net::give_up_after(listener, CLIENT_SILENCE_MAX)?;
    SockRef::from(listener).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)
}

/// Returns when the connection has ended. Plain HTTP/1.1 is not boxed, so that a token's state is in
/// the task's own memory, which the scheduler prefetches.
pub(crate) async fn serve(
    stream: TcpStream,
    tls: Option<Tls>,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> Option<()> {
    let socket = Socket::new(stream);
    if let Some(tls) = tls {
        return Box::pin(serve_encrypted(socket, tls, api, connection)).await;
    }
    let greeting = opening(&connection, socket.peek_greeting(&api.keys)).await?.ok()?;
    if greeting == Greeting::LongHead {
        // Reading thousands of those would hold up the newcomers that have come to cancel.
        connection.task.wait_as_stranger().await;
    }
    if greeting == Greeting::Http2 {
        Box::pin(http2::serve(socket.clone(), socket, api, connection)).await
    } else {
        http1::serve(socket.clone(), socket, true, api, connection).await
    }
}

async fn serve_encrypted(
    socket: Socket,
    tls: Tls,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> Option<()> {
    let (stream, is_http2) =
        opening(&connection, tls.accept(socket.clone(), &connection)).await??;
    if is_http2 {
        http2::serve(stream, socket, api, connection).await
    } else {
        http1::serve(stream, socket, false, api, connection).await
    }
}

/// A step before the first request, unless it takes too long or the gateway is closing.
async fn opening<T>(connection: &Connection, step: impl Future<Output = T>) -> Option<T> {
    let closing =
        poll_fn(|_| if connection.is_closing() { Poll::Ready(()) } else { Poll::Pending });
    tokio::select! {
        biased;
        done = timeout(CLIENT_SILENCE_MAX, step) => done.ok(),
        () = closing => None,
    }
}
