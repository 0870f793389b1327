//! The nodes cannot be cloned or hashed. So a state is the moves that led to it, played again from
//! the start, and two states are the same if all that went into the nodes and came out of them is.

use std::hash::{Hash, Hasher};

#[derive(Clone, Debug)]
pub(crate) struct State<Move> {
    pub(crate) moves: Vec<Move>,
    pub(crate) fingerprint: u64,
}

impl<Move> Hash for State<Move> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

impl<Move> PartialEq for State<Move> {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}
