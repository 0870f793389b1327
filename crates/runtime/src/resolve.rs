//! Connecting to a host by its name.
//!
//! A look-up cannot be called off, and takes ten seconds or more while the name server is silent.
//! So it has a thread of its own, where it delays nothing else, and callers who want the same name
//! share it. However often they try, there is at most one look-up for each name.
//!
//! Nodes must find each other without a name server too, so their dials fall back on the last answer.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;
use std::{io, thread};

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Mutex;

/// How long a dial waits for the name server, if that name had an answer before.
const FRESH_ANSWER_WAIT: Duration = Duration::from_millis(50);

/// The C library gives each name server 5 s, and knows up to three.
const LOOK_UP_WAIT_MAX: Duration = Duration::from_secs(12);

/// Far more than a fleet has at one time.
const NAMES_MAX: usize = 1 << 16;

type Ask = fn(&str) -> io::Result<Vec<SocketAddr>>;
type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

static UNDER_WAY: LazyLock<Mutex<HashMap<String, watch::Receiver<Option<Found>>>>> =
    LazyLock::new(Mutex::default);

static LAST_ANSWERS: LazyLock<Mutex<HashMap<String, Vec<SocketAddr>>>> =
    LazyLock::new(Mutex::default);

static RELAY: OnceLock<IpAddr> = OnceLock::new();

/// From now on this process dials that IP in place of any other, at the same ports.
pub fn dial_via(relay: IpAddr) {
    RELAY.get_or_init(|| relay);
}

/// `address` is `HOST:PORT`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(&*resolve(address, look_up).await?).await
}

/// Whether `address` is an IP address, or a name that has one now.
pub async fn resolves(address: &str) -> bool {
    resolve(address, look_up).await.is_ok_and(|it| !it.is_empty())
}

/// `limit` begins once the name has been looked up, which takes seconds if a name server is silent.
pub async fn connect_within(limit: Duration, address: &str) -> io::Result<TcpStream> {
    connect_once_resolved(limit, resolve(address, look_up)).await
}

async fn connect_once_resolved(
    limit: Duration,
    addresses: impl Future<Output = io::Result<Vec<SocketAddr>>>,
) -> io::Result<TcpStream> {
    let silent = |_| io::Error::new(io::ErrorKind::TimedOut, "no name server answers");
    let addresses = timeout(LOOK_UP_WAIT_MAX, addresses).await.map_err(silent)??;
    timeout(limit, TcpStream::connect(&*addresses)).await?
}

/// The answer may be stale, so it is only for a caller whose handshake proves who is there.
pub(crate) async fn resolve_node(address: &str) -> io::Result<Vec<SocketAddr>> {
    resolve(address, look_up_or_recall).await
}

async fn resolve<'a, F: Future<Output = io::Result<Vec<SocketAddr>>>>(
    address: &'a str,
    look_up: impl FnOnce(&'a str, Ask) -> F,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return Ok(vec![RELAY.get().map_or(address, |&ip| (ip, address.port()).into())]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.ok_or_else(|| io::Error::other("it must be HOST:PORT"))?;
    let mut addresses =
        look_up(host, |host| (host, 0).to_socket_addrs().map(Vec::from_iter)).await?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

async fn look_up_or_recall(host: &str, ask: Ask) -> io::Result<Vec<SocketAddr>> {
    let last = LAST_ANSWERS.lock().get(host).cloned();
    let Some(last) = last else { return look_up(host, ask).await };
    Ok(timeout(FRESH_ANSWER_WAIT, look_up(host, ask))
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or(last))
}

fn remember(host: &str, addresses: &[SocketAddr]) {
    let mut answers = LAST_ANSWERS.lock();
    if answers.len() >= NAMES_MAX {
        answers.extract_if(|_, _| true).next();
    }
    answers.insert(host.into(), addresses.into());
}

async fn look_up(host: &str, ask: Ask) -> io::Result<Vec<SocketAddr>> {
    let mut answer = {
        let mut under_way = UNDER_WAY.lock();
        if !under_way.contains_key(host) {
            let ((sender, answer), name) = (watch::channel(None), host.to_owned());
            thread::Builder::new().name("look-up".into()).spawn(move || {
                let found = ask(&name).inspect(|it| remember(&name, it)).map_err(Arc::new);
                UNDER_WAY.lock().remove(&name);
                sender.send_replace(Some(found));
            })?;
            under_way.insert(host.into(), answer);
        }
        under_way[host].clone()
    };
    let found = answer.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    found.expect("it was waited for").map_err(|error| io::Error::new(error.kind(), error))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::net::TcpListener;
    use tokio::task::spawn_blocking;

    use super::*;

    #[tokio::test]
    async fn a_node_is_dialled_where_it_last_was_while_its_name_has_no_answer() {
        fn at(last: u8) -> io::Result<Vec<SocketAddr>> {
            Ok(vec![([127, 0, 0, last], 0).into()])
        }
        let fail: Ask = |_| Err(io::ErrorKind::Other.into());
        let hang: Ask = |_| loop {
            thread::park();
        };
        assert!(look_up_or_recall("moved", fail).await.is_err());
        look_up("moved", |_| at(1)).await.unwrap();
        look_up("moved", |_| at(2)).await.unwrap();
        assert!(look_up("moved", fail).await.is_err());
        for ask in [fail, hang] {
            assert_eq!(look_up_or_recall("moved", ask).await.ok(), at(2).ok());
        }
    }

    #[tokio::test]
    async fn a_slow_look_up_takes_none_of_the_time_for_connecting() {
        let (listener, limit) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), LOOK_UP_WAIT_MAX / 6);
        let second_servers_answer = async {
            tokio::time::sleep(limit + FRESH_ANSWER_WAIT).await;
            Ok(vec![listener.local_addr()?])
        };
        connect_once_resolved(limit, second_servers_answer).await.unwrap();
    }

    #[tokio::test]
    async fn look_ups_that_hang_do_not_pile_up_and_delay_nothing_else() {
        static ASKED: AtomicUsize = AtomicUsize::new(0);
        let hang = |_: &str| {
            ASKED.fetch_add(1, Relaxed);
            loop {
                thread::park();
            }
        };
        for dial in 0..600 {
            let host = format!("lost-{}", dial % 20);
            assert!(timeout(Duration::ZERO, look_up(&host, hang)).await.is_err());
        }
        assert!(ASKED.load(Relaxed) <= 20, "{ASKED:?} look-ups for 20 names");

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        connect(&format!("localhost:{}", listener.local_addr().unwrap().port())).await.unwrap();
        spawn_blocking(|| ()).await.unwrap();
    }
}
