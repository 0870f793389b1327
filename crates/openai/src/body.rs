//! Reading a request's body, within bounds on size, time and memory.

use std::future::pending;
use std::time::Duration;

use baton_gateway::{Code, Error};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::time::timeout;

use crate::door::Lease;

const BODY_BYTES_MAX: usize = 8 << 20;

const PAUSE_MAX: Duration = Duration::from_secs(10);
const READ_MAX: Duration = Duration::from_secs(60);
const DISCARD_MAX: Duration = Duration::from_secs(1);

/// Hyper's, or h2's.
pub(crate) trait RequestBody:
    Body<Data = Bytes, Error: Send> + Unpin + Send + 'static
{
}

impl<B: Body<Data = Bytes, Error: Send> + Unpin + Send + 'static> RequestBody for B {}

pub(crate) async fn read(body: &mut impl RequestBody, lease: &mut Lease) -> Result<Vec<u8>, Error> {
    let too_slow = |_| Error::invalid(None, "The body came too slowly.");

    let read_all = async {
        let mut bytes = Vec::new();
        while let Some(frame) = timeout(PAUSE_MAX, body.frame()).await.map_err(too_slow)? {
            let frame = frame.map_err(|_| Error::invalid(None, "The body was cut short."))?;
            let Ok(chunk) = frame.into_data() else { continue };
            let announced = body.size_hint().lower() as usize;
            if announced.saturating_add(bytes.len() + chunk.len()) > BODY_BYTES_MAX {
                return Err(Code::TooLarge.because("The body is over 8 MiB."));
            }
            lease.grow(chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    timeout(READ_MAX, read_all).await.map_err(too_slow)?
}

/// For a route that waits and has no use for its body, which h2 would hold meanwhile.
pub(crate) async fn discard_during<T>(
    body: &mut impl RequestBody,
    work: impl Future<Output = T>,
) -> T {
    let discard = async {
        while let Some(Ok(_)) = body.frame().await {}
        pending().await
    };
    tokio::select! {
        biased;
        done = work => done,
        never = discard => never,
    }
}

/// Closing on a client that is still sending resets the connection, and it never sees the error.
pub(crate) async fn discard(mut body: impl RequestBody) -> Option<()> {
    timeout(DISCARD_MAX, async { while let Some(Ok(_)) = body.frame().await {} }).await.ok()
}
