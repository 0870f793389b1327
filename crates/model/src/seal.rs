//! Seals: the second line of defence, behind the fence.
//!
//! In the pool a page is followed by its seal:
//!
//! ```text
//! | the model's bytes | origin: the prompt up to this page | checksum of the bytes and the origin |
//! ```
//!
//! The checksum catches a torn or altered page. A stranger's page passes it, but has another
//! origin, and decode holds the origins against the names that came from the gateway.

use baton_protocol::BlockHash;
use twox_hash::XxHash3_64;

use crate::{PageLayout, mix};

const SEAL_BYTES: usize = 16;

/// The size of a page together with its seal.
pub const fn sealed_bytes(layout: PageLayout) -> usize {
    layout.page_bytes() + SEAL_BYTES
}

/// A hash of a page's bytes and of its position in its sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checksum(u64);

impl Checksum {
    pub fn of(page: &[u8], position: usize) -> Self {
        // Above 240 bytes XXH3 switches to a method that takes a kilobyte to pay off.
        let piece_bytes = if page.len() < 1024 { 128 } else { page.len() };
        let pieces = page.chunks(piece_bytes).map(XxHash3_64::oneshot);
        Self(pieces.fold(position as u64, |checksum, piece| mix(checksum) ^ piece))
    }

    fn bound_to(self, short_origin: u64) -> u64 {
        mix(self.0 ^ short_origin)
    }
}

/// Fills in the seal at the end of `sealed`. Do it when the page is computed, not when it is sent,
/// or the seal would bless whatever the memory held by then.
pub fn seal(sealed: &mut [u8], position: usize, origin: BlockHash) {
    let (page, seal) = sealed.split_at_mut(sealed.len() - SEAL_BYTES);
    let checksum = Checksum::of(page, position).bound_to(origin.short());
    seal[..8].copy_from_slice(&origin.short().to_le_bytes());
    seal[8..].copy_from_slice(&checksum.to_le_bytes());
}

/// The page's checksum and its short origin, unless the seal is broken.
pub fn unseal(sealed: &[u8], position: usize) -> Option<(Checksum, u64)> {
    let (page, seal) = sealed.split_last_chunk::<SEAL_BYTES>()?;
    let seal = u128::from_le_bytes(*seal);
    let (short_origin, bound) = (seal as u64, (seal >> 64) as u64);
    let checksum = Checksum::of(page, position);
    (checksum.bound_to(short_origin) == bound).then_some((checksum, short_origin))
}
