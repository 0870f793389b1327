//! Reading a request's body, within bounds on size, time and memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::Tenant;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Code, Error};

const BODY_BYTES_MAX: usize = 8 << 20;

/// For the bodies that are being read or parsed: one tenant's, and everyone's. Small bodies may go
/// to twice these, so that unfinished uploads cannot keep ordinary requests out.
const TENANT_BYTES_MAX: usize = 96 << 20;
const TOTAL_BYTES_MAX: usize = 384 << 20;
const SMALL_BODY_BYTES_MAX: usize = 256 << 10;

const PAUSE_MAX: Duration = Duration::from_secs(10);
const READ_MAX: Duration = Duration::from_secs(60);
const DISCARD_MAX: Duration = Duration::from_secs(1);

/// Hyper's, or h2's.
pub(super) trait RequestBody:
    Body<Data = Bytes, Error: Send> + Unpin + Send + 'static
{
}

impl<B: Body<Data = Bytes, Error: Send> + Unpin + Send + 'static> RequestBody for B {}

#[derive(Default)]
pub(super) struct Budget(Mutex<Held>);

#[derive(Default)]
struct Held {
    total: usize,
    by_tenant: HashMap<Tenant, usize>,
}

/// One body's part of the [`Budget`], until it is dropped.
pub(super) struct Share {
    budget: Arc<Budget>,
    tenant: Tenant,
    bytes: usize,
}

impl Budget {
    pub(super) fn share(self: &Arc<Self>, tenant: Tenant) -> Share {
        Share { budget: self.clone(), tenant, bytes: 0 }
    }
}

impl Share {
    /// The bytes of all its tenant's bodies, this one included.
    pub(super) fn tenant_bytes(&self) -> usize {
        self.budget.0.lock().by_tenant.get(&self.tenant).copied().unwrap_or(0)
    }

    pub(super) fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        let Held { total, by_tenant } = &mut *self.budget.0.lock();
        let tenants = by_tenant.entry(self.tenant).or_default();
        let slack = if self.bytes + bytes <= SMALL_BODY_BYTES_MAX { 2 } else { 1 };
        if *tenants + bytes > slack * TENANT_BYTES_MAX || *total + bytes > slack * TOTAL_BYTES_MAX {
            return Err(Error::BUSY);
        }
        [total, tenants, &mut self.bytes].into_iter().for_each(|held| *held += bytes);
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let Held { total, by_tenant } = &mut *self.budget.0.lock();
        *total -= self.bytes;
        let left = by_tenant.remove(&self.tenant).unwrap_or(0) - self.bytes;
        by_tenant.extend((left > 0).then_some((self.tenant, left)));
    }
}

pub(super) async fn read(body: &mut impl RequestBody, share: &mut Share) -> Result<Vec<u8>, Error> {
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
            share.grow(chunk.len())?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_uploads_keep_out_neither_other_tenants_nor_small_bodies() {
        let (budget, hog) = (Arc::<Budget>::default(), Tenant::named(b"hog"));
        let upload = |tenant, bytes| {
            let mut share = budget.share(tenant);
            share.grow(bytes).ok().map(|()| share)
        };
        let held: Vec<_> = std::iter::from_fn(|| upload(hog, BODY_BYTES_MAX)).collect();
        assert!(upload(hog, 10_000).is_some());
        assert!(upload(Tenant::named(b"other"), BODY_BYTES_MAX).is_some());
        drop(held);
        assert!(budget.0.lock().by_tenant.is_empty());
    }
}
