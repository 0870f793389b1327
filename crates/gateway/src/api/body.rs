//! Reading a request's body, within bounds on size, time and memory.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::{Code, Error};

const BODY_BYTES_MAX: usize = 8 << 20;

/// For all bodies that are being read or parsed, together.
pub(super) const BUFFERED_BYTES_MAX: usize = 512 << 20;

const PAUSE_MAX: Duration = Duration::from_secs(10);
const READ_MAX: Duration = Duration::from_secs(60);
const DISCARD_MAX: Duration = Duration::from_secs(1);

/// Hyper's, or h2's.
pub(super) trait RequestBody:
    Body<Data = Bytes, Error: Send> + Unpin + Send + 'static
{
}

impl<B: Body<Data = Bytes, Error: Send> + Unpin + Send + 'static> RequestBody for B {}

/// The permit holds the body's share of `budget`.
pub(super) async fn read<'a>(
    body: &mut impl RequestBody,
    budget: &'a Semaphore,
) -> Result<(Bytes, SemaphorePermit<'a>), Error> {
    let too_slow = |_| Error::invalid(None, "The body came too slowly.");
    let share = |bytes: usize| budget.try_acquire_many(bytes as u32).map_err(|_| Error::BUSY);
    let read_all = async {
        let (mut bytes, mut permit) = (Vec::new(), share(0)?);
        while let Some(frame) = timeout(PAUSE_MAX, body.frame()).await.map_err(too_slow)? {
            let frame = frame.map_err(|_| Error::invalid(None, "The body was cut short."))?;
            let Ok(chunk) = frame.into_data() else { continue };
            let announced = body.size_hint().lower() as usize;
            if announced.saturating_add(bytes.len() + chunk.len()) > BODY_BYTES_MAX {
                return Err(Code::TooLarge.because("The body is over 8 MiB."));
            }
            permit.merge(share(chunk.len())?);
            if bytes.is_empty() && body.is_end_stream() {
                return Ok((chunk, permit));
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes.into(), permit))
    };
    timeout(READ_MAX, read_all).await.map_err(too_slow)?
}

/// Closing on a client that is still sending resets the connection, and it never sees the error.
pub(super) fn discard(mut body: impl RequestBody) {
    if !body.is_end_stream() {
        tokio::spawn(timeout(
            DISCARD_MAX,
            async move { while let Some(Ok(_)) = body.frame().await {} },
        ));
    }
}
