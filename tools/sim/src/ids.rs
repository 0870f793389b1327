//! What the parts of a world call each other.

/// A node or a NIC. It keeps its number when it is restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ProcessId(pub(crate) usize);

/// One run of a process. What was meant for an earlier one is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub(crate) process: ProcessId,
    pub(crate) number: u32,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Socket(pub(crate) usize);

impl Socket {
    /// The two ends are made together, so their numbers differ in the last bit.
    pub(crate) fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// Unlike the ID that the gateway sees, it is never used twice.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RequestNumber(pub(crate) u64);
