//! A planted mistake, to prove that the tests can fail. Only the `sabotage` feature builds it.

use raft::prelude::{Message, MessageType};

use super::Replica;
use super::messages::{Body, RaftId};

impl Replica {
    /// Makes this replica vote for its ordinal's earlier processes, with none of their logs.
    pub fn vote_before_catching_up(&mut self) {
        self.votes_before_catching_up = true;
    }

    pub(super) fn vote_if_sabotaged(&mut self, body: &Body) {
        let Body::Raft(table, Message { msg_type, from, to, term, .. }) = *body else { return };
        let is_election =
            matches!(msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        if self.votes_before_catching_up && is_election && to != self.id.0 {
            let msg_type = raft::vote_resp_msg_type(msg_type);
            let vote = Message { msg_type, from: to, to: from, term, ..Message::default() };
            self.send(RaftId(from), Body::Raft(table, vote));
        }
    }
}
