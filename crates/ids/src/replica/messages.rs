//! What replicas say to each other. Any message may be lost, delayed or repeated.

use std::time::Duration;

use baton_protocol::table::{Proposal, TableId};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use raft::prelude::Message;

use crate::Cursor;
use crate::disk::{Lives, Position, State, Trust};
use crate::forecasts::Abandoned;

/// A message from one replica to another of its shard.
#[derive(Clone, Debug, Encode, Decode)]
pub struct PeerMessage {
    /// The sender's ordinal.
    #[n(0)]
    pub(super) from: usize,
    /// None while the sender has no table.
    #[n(1)]
    pub(super) history: Option<History>,
    /// All that the sender knew as it sent this.
    #[n(2)]
    pub(super) lives: Lives,
    #[n(3)]
    pub(super) body: Box<Body>,
}

/// A table, and the last word of trust under which it has gone on. Logs of two histories may differ in
/// what they have committed, so they are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(super) struct History {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub trust: Trust,
}

impl PeerMessage {
    pub fn is_hello(&self) -> bool {
        matches!(*self.body, Body::Hello(_))
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub(super) enum Body {
    #[n(0)]
    Hello(#[n(0)] Hello),
    #[n(1)]
    Raft(#[cbor(n(0), with = "as_protobuf")] Message),
    #[n(2)]
    Fetch(#[n(0)] Fetch),
    #[n(3)]
    Piece(#[n(0)] Piece),
    /// A proposal that reached a follower, for its leader.
    #[n(4)]
    Forward(#[n(0)] Proposal),
}

/// What a replica tells every other, several times a second.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct Hello {
    /// A bit for each ordinal that it has heard from lately.
    #[n(0)]
    pub hears: u8,
    /// What its disk has. This is its answer to a replica that is rejoining.
    #[n(1)]
    pub synced: Option<State>,
    /// None while it has no table.
    #[n(2)]
    pub report: Option<Report>,
    /// The latest rules by which it can apply an entry.
    #[n(3)]
    pub rules: u32,
    /// The copy that it is taking from another.
    #[n(4)]
    pub copying: Option<Copying>,
    #[n(5)]
    pub sync_time: Duration,
    /// How much its files may take.
    #[n(6)]
    pub capacity_bytes: Option<u64>,
    /// Some forecasts of gateways that have fallen silent.
    #[n(7)]
    pub forecasts: Vec<Abandoned>,
    /// The `index` of each copy that it is giving.
    #[n(8)]
    pub giving: Option<Vec<u64>>,
}

/// The copy of which a replica has a part: that of the table as it was after the entry `index`.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(super) struct Copying {
    #[n(0)]
    pub donor: usize,
    #[n(1)]
    pub index: u64,
}

impl Hello {
    /// Whether it says more than that the log has moved on.
    pub fn is_news_after(&self, last: &Self) -> bool {
        let gist = |hello: &Self| {
            let report = hello.report.map(|it| (it.is_leader, it.can_lead));
            let synced = hello.synced.map(|it| (it.table, it.trust, it.lives, it.stage));
            (hello.hears, hello.copying, report, synced)
        };
        gist(self) != gist(last)
    }
}

/// A replica's place in its table.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub(super) struct Report {
    /// The oldest entry that it still has in memory.
    #[n(0)]
    pub first_index: u64,
    /// The last entry that it has applied to its table.
    #[n(1)]
    pub applied: u64,
    #[n(2)]
    pub is_leader: bool,
    /// Whether it would lead. It would not while its table or its disk lags, or it is stopping.
    #[n(4)]
    pub can_lead: bool,
}

/// Asks for a piece of a copy.
#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Fetch {
    /// Where the piece begins.
    #[n(0)]
    pub cursor: Cursor,
    #[n(1)]
    pub bytes: u32,
}

/// A piece of the table as it was at `position`.
#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Piece {
    #[n(0)]
    pub position: Position,
    #[n(1)]
    pub cursor: Cursor,
    /// Where the next piece begins, unless this is the last.
    #[n(2)]
    pub next: Option<Cursor>,
    /// As they lie in a snapshot.
    #[n(3)]
    pub chunks: Vec<ByteVec>,
}

/// The Raft library's own types travel in its own encoding, whose fields are numbered too.
mod as_protobuf {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};

    pub fn encode<C, W: encode::Write>(
        message: &impl protobuf::Message,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&message.write_to_bytes().map_err(encode::Error::message)?)?.ok()
    }

    pub fn decode<C, M: protobuf::Message>(
        decoder: &mut Decoder<'_>,
        _: &mut C,
    ) -> Result<M, decode::Error> {
        M::parse_from_bytes(decoder.bytes()?).map_err(decode::Error::message)
    }
}
