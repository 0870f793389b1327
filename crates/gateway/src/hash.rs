//! For rendezvous hashing and event ids, whose inputs are keyed already.

pub(crate) use baton_protocol::mix;

/// Maps a hash onto `0..count`, keeping its order.
pub(crate) fn scale(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}
