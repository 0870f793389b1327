//! What a hostile client does to a gateway. Attackers are processes of their own, so that they
//! share no threads, and no limit on open files, with the bystander's client.

mod floods;
mod hoard;
mod streams;

use std::{
    cell::RefCell,
    env,
    io::{BufRead, BufReader},
    net::SocketAddr,
    process::{Child, Command, Stdio},
    rc::Rc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tokio::task::{LocalSet, spawn_local};

pub use self::hoard::accomplices;
use super::{Counts, names::Attack};
use crate::{
    client::Check,
    client::Endpoint,
    fleet::{Fleet, Node, signal},
    load::allow_all_open_files,
    usage::memory_bytes,
};

/// The attacker's tenant, and its key.
pub const ATTACKER: &str = "attacker";

/// What each attack counts to prove that it reached the fleet.
pub const LANDED: &str = "landed";
pub const CALLED_OFF: &str = "called off at 4 GiB";

/// A gateway that has grown this far has failed already, and must not take the machine with it.
const GATEWAY_BYTES_MAX: u64 = 4 << 30;

/// What an attacker's process is told.
#[derive(Serialize, Deserialize)]
struct Order {
    attack: Attack,
    url: String,
    lasts: Duration,
    check: Check,
}

/// What the tasks of one attacker share.
struct Attacker {
    endpoint: Endpoint,
    check: Check,
    until: tokio::time::Instant,
    counts: RefCell<Counts>,
}

impl Attack {
    /// Returns when it is over, with when it began and what the attackers counted.
    pub fn launch(
        self,
        fleet: &Fleet,
        victim: Node,
        lasts: Duration,
        check: Check,
    ) -> Result<(Instant, Counts)> {
        let gateway = fleet.node("gateway-0")?;
        let (url, processes) = match self {
            Self::AdminFlood => (victim.admin, 1),
            Self::AdminIdle => (victim.admin, 2),
            _ => (victim.url.context("a gateway has a URL")?, 1),
        };
        let mut command = Command::new(env::current_exe()?);
        let order = serde_json::to_string(&Order { attack: self, url, lasts, check })?;
        command.args(["chaos", "--attacker", &order]).stdout(Stdio::piped());
        let mut children: Vec<_> =
            (0..processes).map(|_| command.spawn()).collect::<Result<_, _>>()?;
        let outputs = children.iter_mut().filter_map(|child| child.stdout.take());
        let mut outputs: Vec<_> = outputs.map(|output| BufReader::new(output).lines()).collect();
        for lines in &mut outputs {
            lines.next().context("an attacker could not begin")??;
        }

        let began = Instant::now();
        let is_running = |child: &mut Child| matches!(child.try_wait(), Ok(None));
        while children.iter_mut().any(is_running) {
            if memory_bytes(gateway.pid).is_some_and(|bytes| bytes > GATEWAY_BYTES_MAX) {
                children
                    .iter_mut()
                    .try_for_each(|child| child.kill().and(child.wait().map(drop)))?;
                // What it has already read would make it grow further.
                signal(gateway.pid, Signal::KILL)?;
                return Ok((began, [(LANDED.into(), 1), (CALLED_OFF.into(), 1)].into()));
            }
            sleep(Duration::from_millis(20));
        }
        let mut total = Counts::new();
        for mut lines in outputs {
            let counts: Counts = serde_json::from_str(&lines.next().context("an attacker died")??)?;
            counts.into_iter().for_each(|(name, count)| *total.entry(name).or_default() += count);
        }
        Ok((began, total))
    }
}

/// An attacker's process. It prints a line when it begins, and its counts when it is done.
pub fn run(order: &str) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    allow_all_open_files();
    let Order { attack, url, lasts, check } = serde_json::from_str(order)?;
    let until = (Instant::now() + lasts).into();
    let attacker =
        Rc::new(Attacker { endpoint: url.parse()?, check, until, counts: RefCell::default() });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, attacker.attack(attack))?;
    println!("{}", serde_json::to_string(&attacker.counts)?);
    Ok(())
}

impl Attacker {
    async fn attack(self: &Rc<Self>, attack: Attack) -> Result<()> {
        let replayed = match attack {
            Attack::UnreadReplays => Some(self.finish_answer(16).await?),
            Attack::UnreadLongReplays => Some(self.finish_answer(200_000).await?),
            _ => None,
        };
        println!("begun");
        match attack {
            Attack::HealthFlood => self.flood_health()?,
            Attack::UnreadRefusals => self.leave_unread(200, self.with_wrong_key()?),
            Attack::UnreadReplays | Attack::UnreadLongReplays => {
                self.leave_unread(11, replayed.expect("it has been answered"))
            }
            Attack::AdminFlood => self.repeat(256, Self::pipeline_metrics),
            Attack::AdminIdle => self.repeat(10_000, Self::stay_idle),
            Attack::HalfOpen => self.open_halfway(22_000),
            Attack::JsonFlood => self.flood_json(),
            Attack::Hoard => self.hoard().await,
            Attack::GiantPrompt => return self.ask_once(250_000).await,
            Attack::EndlessStreams => return self.hold_streams(969, 100).await,
            Attack::HugeStreams => return self.hold_streams(38, 100_000).await,
        }
        tokio::time::sleep_until(self.until).await;
        Ok(())
    }

    fn address(&self) -> SocketAddr {
        self.endpoint.address
    }

    fn count(&self, name: &str, more: u64) {
        let mut counts = self.counts.borrow_mut();
        match counts.get_mut(name) {
            Some(count) => *count += more,
            None => _ = counts.insert(name.into(), more),
        }
    }

    /// Keeps so many copies of `connection` going. One that the server ends is begun again.
    fn repeat(
        self: &Rc<Self>,
        copies: usize,
        connection: impl AsyncFn(&Self) -> Result<()> + Clone + 'static,
    ) {
        // All together, they reconnect at most 10,000 times a second.
        let pause = Duration::from_micros(100 * copies as u64).max(Duration::from_millis(10));
        for _ in 0..copies {
            let (attacker, connection) = (self.clone(), connection.clone());
            spawn_local(async move {
                loop {
                    if connection(&attacker).await.is_err() {
                        attacker.count("connections lost", 1);
                    }
                    tokio::time::sleep(pause).await;
                }
            });
        }
    }
}
