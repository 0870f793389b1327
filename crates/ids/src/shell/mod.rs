//! A [`Replica`] on real sockets and a real disk, and the links by which others reach it.

mod admin;
mod founding;
mod links;
pub mod operator;
mod writers;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{Call, Shard, Standing};
use baton_runtime::{Connection, Driver, Link, Secret, Shell, Trouble, net, set_nap};
use tokio::net::TcpListener;

use self::links::Dialler;
pub use self::links::{LinkEvent, keep_link};
use self::writers::Writers;
use crate::disk::Directory;
use crate::replica::{Action, Directive, PeerMessage, Replica, Settings};

/// Time enough for replicas that have just been started to elect a leader.
const TIMEOUT: Duration = Duration::from_secs(10);

/// A link to another replica is dialled again once its messages have gone unanswered for so long.
/// After a cut or a change of address, TCP would take seconds to notice.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// Messages of any kind are answered this often, since on a slow link a hello may wait long behind others.
const ANSWER_INTERVAL: Duration = Duration::from_millis(200);

/// Troubles are looked for this often.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

pub struct Options<'a> {
    pub settings: Settings,
    /// Of all replicas of all shards.
    pub addresses: Arc<[String]>,
    pub data_dir: &'a Path,
    /// Where the [proof](crate::disk::Proof) is kept.
    pub run_dir: &'a Path,
    pub allow_faults: bool,
}

pub struct ReplicaShell {
    pub replica: Replica,
    settings: Settings,
    writers: Writers,
    allow_faults: bool,
    /// The links that it has dialled, by ordinal, each with the time of its last answer.
    peers: Vec<Option<(Link, Duration)>>,
    /// The links of gateways and operators.
    callers: HashMap<CallerId, Link>,
    logged: Option<Standing>,
    other_table: Trouble,
    small_disk: Trouble,
    gone_back: Trouble,
    review_at: Duration,
}

/// Reads the disk and starts the replica, which must also be [served](serve). The future resolves if a
/// write fails, and the process must then end.
pub fn start(
    Options { settings, addresses, data_dir, run_dir, allow_faults }: Options<'_>,
    secret: &Secret,
) -> io::Result<(Driver<ReplicaShell>, impl Future<Output = io::Error> + use<>)> {
    let (directory, stored) = Directory::open(data_dir, run_dir)?;
    if let Some(damage) = stored.damage() {
        tracing::warn!("--data-dir {}: {damage}, so the disk counts as empty", data_dir.display());
    }
    let replica = Replica::new(settings, rand::random(), stored).map_err(io::Error::other)?;
    let (writers, threads) = Writers::new();
    let driver = Driver::start(ReplicaShell {
        replica,
        settings,
        writers,
        allow_faults,
        peers: (0..settings.replicas).map(|_| None).collect(),
        callers: HashMap::new(),
        logged: None,
        other_table: Trouble::default(),
        small_disk: Trouble::default(),
        gone_back: Trouble::default(),
        review_at: Duration::ZERO,
    })?;
    let failure = threads.start(directory.into(), &driver)?;
    for ordinal in (0..settings.replicas).filter(|&it| it != settings.ordinal) {
        let (addresses, secret, driver) = (addresses.clone(), secret.clone(), driver.clone());
        tokio::spawn(async move {
            let on_event = |event| {
                let now = driver.now();
                driver.inspect(|shell| shell.handle_peer_link(now, ordinal, event));
            };
            let (me, its) =
                (Dialler::Replica(settings.shard.count), settings.place_in_list(ordinal));
            links::keep(me, &addresses, its, &secret, on_event, |_| ()).await;
        });
    }
    Ok((driver, failure))
}

/// The places of that shard's replicas in the whole list.
fn ordinals_of(shard: Shard, addresses: &[String]) -> Range<usize> {
    let replicas = addresses.len() / usize::from(shard.count);
    let first = usize::from(shard.index) * replicas;
    first..first + replicas
}

/// Answers gateways, operators and the other replicas, for ever.
pub async fn serve(listener: TcpListener, secret: Secret, driver: Driver<ReplicaShell>) {
    let settings = driver.inspect(|shell| shell.settings);
    let shards = settings.shard.count;
    let answer = move |mut connection| async move {
        match Dialler::of(&mut connection, shards).await {
            Ok(Dialler::Replica(_)) => answer_replica(connection, driver).await,
            Ok(Dialler::Client) => answer_client(connection, driver).await,
            Ok(Dialler::Surveyor(_)) => answer_surveyor(connection, driver).await,
            Err(error) => error,
        }
    };
    let listed = usize::from(shards) * settings.replicas;
    let purpose = links::purpose(settings.place_in_list(settings.ordinal), listed);
    net::serve(listener, secret, purpose, answer).await;
}

async fn answer_surveyor(connection: Connection, driver: Driver<ReplicaShell>) -> io::Error {
    let (link, pump) = Link::new();
    let deliver = |directives: Vec<Option<Directive>>| {
        link.send(&driver.with(|shell, _| {
            directives.into_iter().flatten().for_each(|it| shell.replica.obey(it));
            shell.replica.survey()
        }));
    };
    pump.run(connection, deliver).await
}

async fn answer_replica(connection: Connection, driver: Driver<ReplicaShell>) -> io::Error {
    let (link, pump) = Link::new();
    let mut answer_at = Duration::ZERO;
    let deliver = |messages: Vec<PeerMessage>| {
        let now = driver.now();
        if now >= answer_at {
            answer_at = now + ANSWER_INTERVAL;
            link.send(&());
        }
        // What all links have read is settled together, and links get to write in between.
        driver.post(|shell, now| {
            messages.into_iter().for_each(|it| shell.replica.handle_peer(now, it))
        });
    };
    pump.run(connection, deliver).await
}

async fn answer_client(connection: Connection, driver: Driver<ReplicaShell>) -> io::Error {
    static CALLERS: AtomicU64 = AtomicU64::new(0);
    let (caller, (link, pump)) = (CallerId(CALLERS.fetch_add(1, Ordering::Relaxed)), Link::new());
    driver.post(move |shell, _| _ = shell.callers.insert(caller, link));
    let deliver = |calls| driver.post(move |shell, _| shell.handle_calls(caller, calls));
    let error = pump.run(connection, deliver).await;
    driver.post(move |shell, _| {
        shell.callers.remove(&caller);
        shell.replica.handle_hang_up(caller);
    });
    error
}

impl ReplicaShell {
    fn handle_peer_link(&mut self, now: Duration, ordinal: usize, event: LinkEvent<()>) {
        match (event, &mut self.peers[ordinal]) {
            (LinkEvent::Up(link), peer) => *peer = Some((link, now)),
            (LinkEvent::Messages(_), Some((_, heard_at))) => *heard_at = now,
            (LinkEvent::Messages(_) | LinkEvent::Down, peer) => *peer = None,
        }
    }

    fn handle_calls(&mut self, caller: CallerId, calls: Vec<Call>) {
        if self.callers.contains_key(&caller) {
            calls.into_iter().for_each(|call| self.replica.handle_call(caller, call));
        }
    }

    fn log_changes(&mut self) {
        let standing = self.replica.standing();
        if standing != self.logged
            && let Some(Standing { table, term, leader, .. }) = standing
        {
            tracing::info!(%table, term, ?leader, "its table or its leader has changed");
        }
        self.logged = standing;
    }
}

impl Shell for ReplicaShell {
    fn tick(&mut self, now: Duration) {
        for peer in &mut self.peers {
            peer.take_if(|(_, heard_at)| now > *heard_at + SILENCE_MAX);
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.review_troubles();
        }
    }

    fn settle(&mut self, now: Duration, _: &Driver<Self>) -> Option<Duration> {
        for action in self.replica.poll_actions(now) {
            match action {
                Action::Send(ordinal, message) => {
                    if let Some((link, _)) = &self.peers[ordinal] {
                        link.send(&message);
                    }
                }
                Action::Reply(caller, reply) => {
                    if let Some(link) = self.callers.get(&caller) {
                        link.send(&reply);
                    }
                }
                Action::Write(write) => self.writers.submit(write),
            }
        }
        self.log_changes();
        set_nap(self.replica.nap());
        Some(self.replica.wake_at())
    }
}
