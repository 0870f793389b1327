//! Links to a replica. Its one port serves gateways, operators and the other replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::Reply;
use baton_runtime::{
    Connection, Frame, Link, OtherReplica, Purpose, Secret, TAG_BYTES, Trouble, net,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

/// The wait after a link that worked. It doubles with each failure, up to one of those below.
const REDIAL_AFTER_MIN: Duration = Duration::from_millis(5);

/// Each dial looks the name up again, and a fleet may have hundreds of gateways.
const CLIENT_REDIAL_AFTER: Duration = Duration::from_millis(200);

/// A replica that has restarted waits for the others to reach it.
const REPLICA_REDIAL_AFTER: Duration = Duration::from_millis(50);

/// A wrong secret or a wrong list is logged each time, and is not mended soon.
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// Who has dialled, which is the first thing that it says. It decides what messages follow.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dialler {
    /// A gateway, or an operator with an order for the table. It learns of shards from the replica.
    Client,
    /// Another replica of the shard, which is one of so many.
    Replica(u16),
    /// `baton ids init` or `trust`, with so many shards.
    Surveyor(u16),
}

impl Dialler {
    pub async fn dial(
        self,
        address: &str,
        secret: &Secret,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        let mut connection = net::dial_urgently(address, secret, purpose).await?;
        let mut bytes = self.bytes();
        let tag = connection.session.sending.encrypt(&mut bytes);
        connection.stream.write_all(&[&bytes[..], &tag].concat()).await?;
        Ok(connection)
    }

    /// Who has dialled a replica that has so many shards.
    pub async fn of(connection: &mut Connection, shards: u16) -> io::Result<Self> {
        let (mut bytes, mut tag) = (Self::Client.bytes(), [0; TAG_BYTES]);
        connection.stream.read_exact(&mut bytes).await?;
        connection.stream.read_exact(&mut tag).await?;
        connection.session.receiving.decrypt(&mut bytes, tag)?;
        let known = [Self::Client, Self::Replica(shards), Self::Surveyor(shards)];
        known.into_iter().find(|it| it.bytes() == bytes).ok_or_else(|| {
            let its = u16::from_le_bytes([bytes[1], bytes[2]]);
            let text = format!("it has --shards {its}, and this replica has --shards {shards}");
            io::Error::new(io::ErrorKind::InvalidData, text)
        })
    }

    fn bytes(self) -> [u8; 3] {
        let (kind, [low, high]) = match self {
            Self::Client => (0, [0; 2]),
            Self::Replica(shards) => (1, shards.to_le_bytes()),
            Self::Surveyor(shards) => (2, shards.to_le_bytes()),
        };
        [kind, low, high]
    }
}

pub enum LinkEvent<M = Reply> {
    /// Dropping it hangs up.
    Up(Link),
    Messages(Vec<M>),
    Down,
}

/// The handshake proves the ordinal, and the length of the list. Replicas that disagreed on
/// either would disagree on what a majority is.
pub(super) fn purpose(ordinal: usize, replicas: usize) -> Purpose {
    Purpose::Replica((replicas << 16 | ordinal) as u64)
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
    mut on_error: impl FnMut(&io::Error),
) {
    let (address, mut back_off, mut has_worked) = (&addresses[ordinal], REDIAL_AFTER_MIN, false);
    let wrong_replica = Trouble::default();
    loop {
        let mut dialled = dialler.dial(address, secret, purpose(ordinal, addresses.len())).await;
        let other =
            dialled.as_ref().err().and_then(|it| it.get_ref()?.downcast_ref::<OtherReplica>());
        match other {
            Some(error) => _ = wrong_replica.report(format!("{address}: {error}")),
            None => wrong_replica.clear(),
        }
        // The list has another length now, so a running gateway must meet the new table, and exit if a
        // majority has that. One that starts with a wrong length is only told so.
        if let Some(&OtherReplica(identity)) = other
            && (dialler, has_worked, identity as u16) == (Dialler::Client, true, ordinal as u16)
        {
            dialled = dialler.dial(address, secret, Purpose::Replica(identity)).await;
        }
        let error = match dialled {
            Ok(connection) => {
                let (link, pump) = Link::new();
                has_worked = true;
                on_event(LinkEvent::Up(link));
                let began = Instant::now();
                let error = pump.run(connection, |it| on_event(LinkEvent::Messages(it))).await;
                if began.elapsed() > back_off {
                    back_off = REDIAL_AFTER_MIN;
                }
                net::report(address, &error);
                on_event(LinkEvent::Down);
                error
            }
            Err(error) => error,
        };
        on_error(&error);
        let longest = match dialler {
            _ if error.kind() == io::ErrorKind::InvalidData => REDIAL_AFTER_REFUSAL,
            Dialler::Client => CLIENT_REDIAL_AFTER,
            Dialler::Replica(_) | Dialler::Surveyor(_) => REPLICA_REDIAL_AFTER,
        };
        sleep(back_off.min(longest)).await;
        back_off = (2 * back_off).min(longest);
    }
}
