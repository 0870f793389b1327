//! A process's login to etcd.
//!
//! A login costs etcd about 70 ms of CPU, also if it fails or its caller has gone. If a fleet gave up on
//! slow logins and tried again, none would ever end in time. So a process has one token, keeps it until
//! etcd refuses it, waits long for a new one, and after a failure waits longer still.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::client::{CALL_TIMEOUT, Connection};
use super::grpc::Status;
use super::messages::{Lease, Login};
use super::servers::{Endpoint, Servers};
use super::{DIRECTORY, jittered};

/// One core of etcd's takes about this long over 1,000 logins.
const LOGIN_TIMEOUT_MIN: Duration = Duration::from_secs(90);

/// The wait after a failed login doubles between these, and is at least as long as that login took.
const BACK_OFF_MIN: Duration = Duration::from_millis(500);
const BACK_OFF_MAX: Duration = Duration::from_secs(60);

/// A call is stuck if one that began this much later has been answered for this long.
const OVERTAKEN_BY: Duration = Duration::from_secs(1);

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

/// Opens connections that have logged in. Clones share one token.
#[derive(Clone)]
pub(super) struct Access {
    servers: Servers,
    session: Arc<Mutex<Session>>,
    /// A login has been given up for another server since the last token. A fleet that did so again
    /// and again would overload each server in turn.
    has_moved: Arc<AtomicBool>,
}

#[derive(Default)]
struct Session {
    /// What the rest is about.
    login: Login,
    token: Option<String>,
    failure: Option<Failure>,
}

struct Failure {
    reason: String,
    back_off: Duration,
    retry_at: Instant,
}

impl Access {
    pub(super) fn to(servers: Servers) -> Self {
        Self { servers, session: Arc::default(), has_moved: Arc::default() }
    }

    pub(super) fn endpoints(&self) -> &[Endpoint] {
        &self.servers.endpoints
    }

    /// It renews `lease` meanwhile: a login may take longer than that lasts, and a renewal needs none.
    pub(super) async fn open(
        &self,
        endpoint: &Endpoint,
        lease: Option<&Lease>,
    ) -> io::Result<Connection> {
        let anonymous = Connection::open(&self.servers, endpoint).await?;
        let Some(login) = timeout(CALL_TIMEOUT, self.servers.login()).await?? else {
            return Ok(anonymous);
        };
        let token = async { self.session.lock().await.token(&anonymous, login).await };
        let renew = async {
            let (mut etcd, lease) = (anonymous.with_token(None), lease?);
            loop {
                _ = etcd.renew(lease).await;
                sleep(RENEWAL_INTERVAL).await;
            }
        };
        let may_move = self.endpoints().len() > 1 && !self.has_moved.load(Relaxed);
        let token = tokio::select! {
            token = token => token?,
            Some(never) = renew => never,
            () = self.until_another_is_better(&anonymous, endpoint), if may_move => {
                self.has_moved.store(true, Relaxed);
                return Err(io::Error::other("it has fallen silent, and another server answers"));
            }
        };
        self.has_moved.store(false, Relaxed);
        Ok(anonymous.with_token(token))
    }

    /// Returns when that server is silent and another is not.
    async fn until_another_is_better(&self, anonymous: &Connection, endpoint: &Endpoint) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if may_read(anonymous).await.is_ok() {
                continue;
            }
            for other in self.endpoints() {
                if other.authority() != endpoint.authority()
                    && let Ok(etcd) = Connection::open(&self.servers, other).await
                    && may_read(&etcd).await.is_ok()
                {
                    return;
                }
            }
        }
    }
}

impl Session {
    /// A token that this server accepts, or `None` if it has no logins, as after losing its disk.
    async fn token(&mut self, anonymous: &Connection, login: Login) -> io::Result<Option<String>> {
        if self.login != login {
            *self = Self { login, ..Self::default() };
        }
        match &self.token {
            Some(token) if accepts(anonymous, token).await? => return Ok(self.token.clone()),
            Some(_) => self.token = None,
            // A server that is frozen must not get a login's patience.
            None => _ = may_read(anonymous).await?,
        }
        self.token = self.log_in(anonymous).await?;
        Ok(self.token.clone())
    }

    async fn log_in(&mut self, etcd: &Connection) -> io::Result<Option<String>> {
        let began = Instant::now();
        if let Some(failure) = self.failure.as_ref().filter(|it| began < it.retry_at) {
            return Err(io::Error::other(failure.reason.clone()));
        }
        let back_off = self.failure.take().map_or(Duration::ZERO, |it| it.back_off);
        let outcome = timeout(LOGIN_TIMEOUT_MIN + back_off, etcd.log_in(&self.login)).await;
        match outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(token) => Ok(Some(token)),
            Err(error) if Status::code_of(&error) == Some(Status::FAILED_PRECONDITION) => Ok(None),
            Err(error) => {
                let doubled = (2 * back_off).clamp(BACK_OFF_MIN, BACK_OFF_MAX);
                let back_off = doubled.max(began.elapsed());
                let retry_at = Instant::now() + jittered(back_off);
                self.failure = Some(Failure { reason: error.to_string(), back_off, retry_at });
                Err(error)
            }
        }
    }
}

/// A token names a place in etcd's log. One that was restored or emptied may not have got that far, and
/// then holds the call until it has.
async fn accepts(anonymous: &Connection, token: &str) -> io::Result<bool> {
    let bearer = anonymous.with_token(Some(token.into()));
    let overtake = async {
        sleep(OVERTAKEN_BY).await;
        may_read(anonymous).await?;
        sleep(OVERTAKEN_BY).await;
        Ok(false)
    };
    tokio::select! {
        is_accepted = may_read(&bearer) => is_accepted,
        is_accepted = overtake => is_accepted,
    }
}

/// Whether the server lets that caller read. An error if it cannot say.
async fn may_read(caller: &Connection) -> io::Result<bool> {
    match caller.get(DIRECTORY).await {
        Ok(_) => Ok(true),
        Err(error) => match Status::code_of(&error) {
            None | Some(Status::DEADLINE_EXCEEDED | Status::UNAVAILABLE) => Err(error),
            // Its versions have several codes for a token that has expired, or is older than a user.
            Some(_) => Ok(false),
        },
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use clap::{Args, Command, FromArgMatches};
    use tokio::net::TcpListener;

    use super::*;

    /// It refuses so many calls on each connection, and then falls silent. Returns its URL.
    async fn server(answers: usize) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let serve = move |stream| async move {
            let (mut calls, mut held) = (h2::server::handshake(stream).await.unwrap(), Vec::new());
            while let Some(Ok((call, mut reply))) = calls.accept().await {
                if held.len() < answers {
                    let refusal = http::Response::builder().header("grpc-status", 3);
                    _ = reply.send_response(refusal.body(()).unwrap(), true);
                }
                held.push((call, reply));
            }
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream));
            }
        });
        url
    }

    #[tokio::test]
    async fn a_login_does_not_wait_for_a_silent_server_beside_one_that_answers() {
        let login = tempfile::NamedTempFile::new().unwrap();
        fs::write(&login, "baton:sesame").unwrap();
        let urls = format!("{},{}", server(1).await, server(usize::MAX).await);
        let flags = ["", "--etcd", &urls, "--etcd-login", login.path().to_str().unwrap()];
        let flags = Servers::augment_args(Command::new("")).get_matches_from(flags);
        let access = Access::to(Servers::from_arg_matches(&flags).unwrap());
        let open = timeout(LOGIN_TIMEOUT_MIN / 3, access.open(&access.endpoints()[0], None));
        assert!(open.await.expect("it still waits").is_err());
    }
}
