//! Links to a replica. Its one port serves gateways, operators and the other replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::{Call, Reply};
use baton_runtime::{Frame, Link, Purpose, Secret, net};
use minicbor::{Decode, Encode};
use tokio::time::sleep;

use crate::replica::PeerMessage;

/// Each dial looks the name up again, and a fleet may have hundreds of gateways.
const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// A wrong secret or a wrong list is logged each time, and is not mended soon.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// What a replica's port takes.
#[derive(Encode, Decode)]
pub(super) enum Inbound {
    #[n(0)]
    Call(#[n(0)] Call),
    #[n(1)]
    Peer(#[n(0)] PeerMessage),
}

/// The sending end of a link to a replica. Dropping it hangs up.
pub struct ReplicaLink(pub(super) Link);

impl ReplicaLink {
    pub fn send(&self, call: Call) {
        self.0.send(&Inbound::Call(call));
    }
}

pub enum LinkEvent<M = Reply> {
    Up(ReplicaLink),
    Messages(Vec<M>),
    Down,
}

/// The handshake proves the ordinal, and the length of the list. Replicas that disagreed on
/// either would disagree on what a majority is.
pub(super) fn purpose(ordinal: usize, replicas: usize) -> Purpose {
    Purpose::Replica((replicas << 8 | ordinal) as u64)
}

/// Keeps a link to the replica with that ordinal, and never returns. Its address may change.
pub async fn keep_link(
    addresses: Arc<[String]>,
    ordinal: usize,
    secret: Secret,
    on_event: impl FnMut(LinkEvent),
) {
    keep(&addresses, ordinal, &secret, REDIAL_AFTER, on_event).await;
}

pub(super) async fn keep<M: Frame>(
    addresses: &[String],
    ordinal: usize,
    secret: &Secret,
    redial_after: Duration,
    mut on_event: impl FnMut(LinkEvent<M>),
) {
    let (address, purpose) = (&addresses[ordinal], purpose(ordinal, addresses.len()));
    loop {
        let error = match net::dial_urgently(address, secret, purpose).await {
            Ok(connection) => {
                let (link, pump) = Link::new();
                on_event(LinkEvent::Up(ReplicaLink(link)));
                let error = pump.run(connection, |it| on_event(LinkEvent::Messages(it))).await;
                net::report(address, &error);
                on_event(LinkEvent::Down);
                error
            }
            Err(error) => error,
        };
        let is_refusal = error.kind() == io::ErrorKind::InvalidData;
        sleep(if is_refusal { REDIAL_AFTER_REFUSAL } else { redial_after }).await;
    }
}
