//! The messages of etcd's API that membership uses, each with only the fields that it needs.
//!
//! They are written out, because no client for etcd can be built without `protoc`.

use prost::Message;

#[derive(PartialEq, Message)]
pub(super) struct Login {
    #[prost(string, tag = 1)]
    pub(super) name: String,
    #[prost(string, tag = 2)]
    pub(super) password: String,
}

#[derive(Message)]
pub(super) struct LoggedIn {
    #[prost(string, tag = 2)]
    pub(super) token: String,
}

#[derive(Message)]
pub(super) struct Grant {
    #[prost(int64, tag = 1)]
    pub(super) seconds: i64,
}

/// It is also the request to renew that lease, and to revoke it.
#[derive(Clone, Message)]
pub(super) struct Lease {
    #[prost(int64, tag = 1)]
    pub(super) id: i64,
}

/// The reply to a grant or a renewal.
#[derive(Message)]
pub(super) struct Granted {
    #[prost(int64, tag = 2)]
    pub(super) id: i64,
    /// Zero if the lease has run out.
    #[prost(int64, tag = 3)]
    pub(super) seconds: i64,
}

/// Asks for one key, or for all from it up to `end`.
#[derive(Message)]
pub(super) struct Range {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(string, tag = 2)]
    pub(super) end: String,
}

#[derive(Message)]
pub(super) struct Listing {
    #[prost(message, required, tag = 1)]
    pub(super) header: Header,
    #[prost(message, repeated, tag = 2)]
    pub(super) entries: Vec<Entry>,
}

#[derive(Message)]
pub(super) struct Header {
    #[prost(int64, tag = 3)]
    pub(super) revision: i64,
}

#[derive(Message)]
pub(super) struct Entry {
    #[prost(bytes, tag = 1)]
    pub(super) key: Vec<u8>,
    /// When it was last written.
    #[prost(int64, tag = 3)]
    pub(super) revision: i64,
    /// Empty for a key that has been deleted.
    #[prost(bytes, tag = 5)]
    pub(super) value: Vec<u8>,
}

/// A transaction that has one condition and one write.
#[derive(Message)]
pub(super) struct Swap {
    #[prost(message, required, tag = 1)]
    pub(super) condition: Unchanged,
    #[prost(message, required, tag = 2)]
    pub(super) then: Operation,
}

#[derive(Message)]
pub(super) struct Unchanged {
    /// Always [`Self::BY_REVISION`].
    #[prost(int32, tag = 2)]
    pub(super) target: i32,
    #[prost(string, tag = 3)]
    pub(super) key: String,
    #[prost(int64, required, tag = 6)]
    pub(super) revision: i64,
}

impl Unchanged {
    pub(super) const BY_REVISION: i32 = 2;
}

#[derive(Message)]
pub(super) struct Operation {
    #[prost(message, required, tag = 2)]
    pub(super) put: Put,
}

#[derive(Message)]
pub(super) struct Put {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(bytes, tag = 2)]
    pub(super) value: Vec<u8>,
    #[prost(int64, tag = 3)]
    pub(super) lease: i64,
}

#[derive(Message)]
pub(super) struct Swapped {
    #[prost(bool, tag = 2)]
    pub(super) has_succeeded: bool,
}

#[derive(Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = 1)]
    pub(super) watched: Watched,
}

#[derive(Message)]
pub(super) struct Watched {
    #[prost(string, tag = 1)]
    pub(super) key: String,
    #[prost(string, tag = 2)]
    pub(super) end: String,
    #[prost(int64, tag = 3)]
    pub(super) from_revision: i64,
}

#[derive(Message)]
pub(super) struct Changes {
    /// As when the revision to start from has been compacted away.
    #[prost(bool, tag = 4)]
    pub(super) is_cancelled: bool,
    #[prost(message, repeated, tag = 11)]
    pub(super) events: Vec<Event>,
}

#[derive(Message)]
pub(super) struct Event {
    #[prost(message, required, tag = 2)]
    pub(super) entry: Entry,
}
