//! What a gateway wants done on its links.

use std::sync::Arc;

use baton_protocol::{Call, CallerId, NodeId, Reply, Role};

use crate::{ClientId, Error};

/// One connection to one node. What comes in over an earlier one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId {
    pub node: NodeId,
    pub(crate) is_to_gateway: bool,
    pub(crate) dial: u64,
}

impl LinkId {
    pub(crate) fn before_any_dial(node: NodeId, role: Role) -> Self {
        Self { node, is_to_gateway: role == Role::Gateway, dial: 0 }
    }
}

#[derive(Debug)]
pub enum Action {
    /// Report the outcome as a link that is up or down.
    Dial(LinkId, Arc<str>),
    HangUp(LinkId),
    Call(LinkId, Call),
    Reply(CallerId, Reply),
    /// The answer to a client's cancel.
    CancelDone(ClientId, Result<(), Error>),
}
