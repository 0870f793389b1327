//! Links to a replica. Its one port serves gateways, operators and the other replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::{Call, Reply};
use baton_runtime::{Connection, Frame, Link, OtherReplica, Purpose, Secret, TAG_BYTES, net};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

use crate::replica::{Found, REPLICAS_MAX};

/// The wait after a link that worked. It doubles with each failure, up to one of those below.
const REDIAL_AFTER_MIN: Duration = Duration::from_millis(5);

/// Each dial looks the name up again, and a fleet may have hundreds of gateways.
const CLIENT_REDIAL_AFTER: Duration = Duration::from_millis(200);

/// Replicas that start together must hear of each other before one of them founds a table.
const REPLICA_REDIAL_AFTER: Duration = Duration::from_millis(50);

/// A wrong secret or a wrong list is logged each time, and is not mended soon.
pub(super) const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// Who has dialled, which is the first thing that it says. It decides what messages follow.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialler {
    /// A gateway or an operator.
    Client = 0,
    Replica = 1,
    /// A replica that keeps the table of another list. No message follows.
    Rival = 2,
}

impl Dialler {
    pub async fn dial(
        self,
        addresses: &[String],
        ordinal: usize,
        secret: &Secret,
    ) -> io::Result<Connection> {
        self.dial_for(&addresses[ordinal], secret, purpose(ordinal, addresses.len())).await
    }

    pub async fn dial_for(
        self,
        address: &str,
        secret: &Secret,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let mut connection = net::dial_urgently(address, secret, purpose).await?;
        let mut kind = [self as u8];
        let tag = connection.session.sending.encrypt(&mut kind);
        connection.stream.write_all(&[&kind[..], &tag].concat()).await?;
        Ok(connection)
    }

    pub async fn of(connection: &mut Connection) -> io::Result<Self> {
        let mut bytes = [0; 1 + TAG_BYTES];
        connection.stream.read_exact(&mut bytes).await?;
        let [kind, tag @ ..] = bytes;
        let mut kind = [kind];
        connection.session.receiving.decrypt(&mut kind, tag)?;
        let known =
            [Self::Client, Self::Replica, Self::Rival].into_iter().find(|&it| [it as u8] == kind);
        known.ok_or_else(|| io::ErrorKind::Unsupported.into())
    }
}

/// The sending end of a link to a replica. Dropping it hangs up.
pub struct ReplicaLink(pub(super) Link);

impl ReplicaLink {
    pub fn send(&self, call: Call) {
        self.0.send(&call);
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

/// That of the node which has answered in a replica's place.
pub(super) fn other_identity(error: &io::Error) -> Option<u64> {
    error.get_ref()?.downcast_ref().map(|&OtherReplica(identity)| identity)
}

/// What a dial that has failed so has found, for a list of that length.
pub(super) fn found_by(error: &io::Error, replicas: usize) -> Found {
    match other_identity(error).map(|identity| (identity >> 8) as usize) {
        Some(length) if length == replicas => Found::OtherOrdinal,
        Some(length @ 1..=REPLICAS_MAX) => Found::OtherLength(length),
        _ => Found::Nobody,
    }
}

/// Keeps a link to the replica with that ordinal, and never returns. Its address may change.
pub async fn keep_link(
    addresses: Arc<[String]>,
    ordinal: usize,
    secret: Secret,
    on_event: impl FnMut(LinkEvent),
) {
    keep(Dialler::Client, &addresses, ordinal, &secret, on_event, |_| ()).await;
}

pub(super) async fn keep<M: Frame>(
    dialler: Dialler,
    addresses: &[String],
    ordinal: usize,
    secret: &Secret,
    mut on_event: impl FnMut(LinkEvent<M>),
    mut on_dialled: impl FnMut(Result<(), &io::Error>),
) {
    let (mut back_off, mut has_worked) = (REDIAL_AFTER_MIN, false);
    loop {
        let mut dialled = dialler.dial(addresses, ordinal, secret).await;
        // The list matters only to those who vote. If its length has changed under a running gateway, that
        // has IDs to restore to the new table. One that starts with a wrong length is told so.
        if let (Dialler::Client, Err(error)) = (dialler, &dialled)
            && (has_worked || found_by(error, addresses.len()) == Found::OtherOrdinal)
            && let Some(identity) = other_identity(error)
        {
            dialled =
                dialler.dial_for(&addresses[ordinal], secret, Purpose::Replica(identity)).await;
        }
        let error = match dialled {
            Ok(connection) => {
                let (link, pump) = Link::new();
                has_worked = true;
                on_dialled(Ok(()));
                on_event(LinkEvent::Up(ReplicaLink(link)));
                let began = Instant::now();
                let error = pump.run(connection, |it| on_event(LinkEvent::Messages(it))).await;
                if began.elapsed() > back_off {
                    back_off = REDIAL_AFTER_MIN;
                }
                net::report(&addresses[ordinal], &error);
                on_event(LinkEvent::Down);
                error
            }
            Err(error) => error,
        };
        on_dialled(Err(&error));
        let longest = match dialler {
            _ if error.kind() == io::ErrorKind::InvalidData => REDIAL_AFTER_REFUSAL,
            Dialler::Client => CLIENT_REDIAL_AFTER,
            Dialler::Replica | Dialler::Rival => REPLICA_REDIAL_AFTER,
        };
        sleep(back_off.min(longest)).await;
        back_off = (2 * back_off).min(longest);
    }
}
