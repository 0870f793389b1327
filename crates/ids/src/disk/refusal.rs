//! The reasons not to start on a disk.

use super::{FORMAT, FileName};

/// Why a replica must not start. Its files are left as they are.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "its files have format {0}, and this release reads none after {FORMAT}: run the release \
         that wrote them"
    )]
    LaterFormat(u32),
    #[error("{0} is whole, but this release cannot read it ({1}): run the release that wrote it")]
    Unreadable(FileName, minicbor::decode::Error),
    #[error(
        "it is the disk of {its}, and this replica has {mine}: give each replica its own disk, and \
         the flags that its table was founded with"
    )]
    OtherPlace { its: String, mine: String },
    #[error(
        "its table was founded under another cluster secret, and would know none of its IDs under this \
         one: give it that secret, or that salt. Or empty every replica's --data-dir, for a new table"
    )]
    OtherSalt,
}
