//! Names a model in a tenant's limits.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

/// Tells a tenant's requests for one model from its others, in its limits. The default is for a request
/// whose model is not known, or is the only one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ModelKey(u64);

impl ModelKey {
    pub(crate) fn of(name: &str) -> Self {
        Self(FxBuildHasher.hash_one(name))
    }
}
