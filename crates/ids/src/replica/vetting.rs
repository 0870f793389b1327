//! Which of Raft's messages a replica takes. The library trusts its peers, and panics if one is wrong.

use raft::prelude::{EntryType, Message, MessageType};

use super::consensus::raft_id;

/// No term or index gets so far, and the library may add to any below it.
const NUMBER_MAX: u64 = 1 << 62;

/// Whether a replica with the first ordinal could have sent it to one with the second.
pub(super) fn is_well_formed(message: &Message, from: usize, to: usize) -> bool {
    let &Message { term, index, reject_hint, request_snapshot, .. } = message;
    let is_of_its_kind = match message.msg_type {
        MessageType::MsgAppend => has_entries_in_order(message),
        MessageType::MsgAppendResponse
        | MessageType::MsgHeartbeat
        | MessageType::MsgHeartbeatResponse
        | MessageType::MsgRequestPreVote
        | MessageType::MsgRequestPreVoteResponse
        | MessageType::MsgRequestVote
        | MessageType::MsgRequestVoteResponse
        | MessageType::MsgTimeoutNow => true,
        // Replicas forward proposals and copy tables by messages of their own.
        _ => false,
    };
    is_of_its_kind
        && (message.from, message.to) == (raft_id(from), raft_id(to))
        && (1..NUMBER_MAX).contains(&term)
        && index.max(reject_hint) < NUMBER_MAX
        && request_snapshot == raft::INVALID_INDEX
}

/// Whether its entries follow the one that it names, with no gap and no term that falls.
fn has_entries_in_order(append: &Message) -> bool {
    let (mut index, mut term) = (append.index, append.log_term);
    for entry in &append.entries {
        let follows = Some(entry.index) == index.checked_add(1) && entry.term >= term;
        if !follows || entry.entry_type != EntryType::EntryNormal {
            return false;
        }
        (index, term) = (entry.index, entry.term);
    }
    append.log_term > 0 && term <= append.term
}
