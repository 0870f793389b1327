//! Measures the ID table on real processes, disks and encrypted links: its rate, and the loss of its leader.
//!
//! ```text
//! cargo run --release -p baton-ids --example replicas -- --rate 120000
//! cargo run --release -p baton-ids --example replicas -- --fault kill
//! ```
//!
//! Each request is three commands: an open, an append and a close. Every outcome is checked.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{self, Child};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result};
use baton_ids::replica::Settings;
use baton_ids::shell::{self, LinkEvent, Options, ReplicaLink, keep_link, operator};
use baton_protocol::table::{Append, Appends, Batch, Call, Command, Id, Leader, LeaseId, Lessee};
use baton_protocol::table::{
    Open, Order, Outcome, Proposal, Reply, Shard, Slot, Standing, TableId,
};
use baton_protocol::{BodyDigest, RequestKey, Tenant};
use baton_runtime::{Mutex, Secret, net, single_threaded_runtime};
use clap::Parser;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::time::{interval, sleep};

const BATCH_EVERY: Duration = Duration::from_millis(5);

/// A gateway sends no more while so many commands are unanswered.
const WINDOW: u64 = 4096;
const SECRET: &str = "a benchmark";

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 5)]
    replicas: usize,
    #[arg(long, default_value_t = 50)]
    gateways: u64,
    /// Commands a second.
    #[arg(long, default_value_t = 120_000)]
    rate: u64,
    /// How many tokens each request appends.
    #[arg(long, default_value_t = 1)]
    tokens: u32,
    /// On the disk to be measured. [default: the directory for temporary files]
    #[arg(long, default_value_os_t = env::temp_dir(), hide_default_value = true)]
    dir: PathBuf,
    /// How long to measure for, with no --fault.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// What befalls the leader, 20 times.
    #[arg(long)]
    fault: Option<Fault>,
    /// Be the replica with this ordinal, of those at --ids.
    #[arg(long, hide = true)]
    ordinal: Option<usize>,
    #[arg(long, hide = true, value_delimiter = ',')]
    ids: Vec<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    Kill,
    Freeze,
}

/// Every gateway's side of the load.
struct Load {
    table: TableId,
    gateways: Vec<Gateway>,
    /// For each batch since it was last taken: from its sending to its last outcome.
    latencies: Vec<Duration>,
    commands: u64,
}

struct Gateway {
    lease: LeaseId,
    links: Vec<Option<ReplicaLink>>,
    /// The newest leader's term and ordinal.
    leader: Option<(u64, usize)>,
    is_acquired: bool,
    unanswered: VecDeque<(Instant, Batch)>,
    acknowledged: u64,
    next: u64,
}

impl Gateway {
    fn propose(&self, table: TableId, proposal: Proposal) {
        if let Some(link) = self.leader.and_then(|(_, ordinal)| self.links[ordinal].as_ref()) {
            link.send(Call::Propose(table, proposal));
        }
    }

    fn send_batch(&mut self, table: TableId, requests: u64, tokens: &[u8]) {
        let (lease, address) = (self.lease, Arc::<str>::from("10.0.0.1:7100"));
        if !self.is_acquired {
            let lessee = Lessee { name: "gateway".into(), address, seat: None };
            return self.propose(table, Proposal::Acquire { lease, lessee });
        }
        if self.next + 3 * requests > self.acknowledged + WINDOW {
            return;
        }
        let request = |_| {
            let key = RequestKey(rand::random());
            let id = Id { tenant: Tenant([key.0[0]; 16]), key, unlogged: None };
            let (slot, body, tokens_max) =
                (Slot(0), Some(BodyDigest(key.0)), tokens.len() as u32 / 4);
            let mut appends = Appends::default();
            appends.push(&Append { slot, is_first: true, tokens, ..Append::default() });
            [
                Command::Open(Open { slot, id, body, tokens_max, is_new: true }),
                Command::Append(appends),
                Command::Close { slot, was_admitted: true },
            ]
        };
        let renewal = (self.next == 0).then_some(Command::Renew(Vec::new()));
        let commands = Vec::from_iter(renewal.into_iter().chain((0..requests).flat_map(request)));
        let batch = Batch {
            lease,
            acknowledged: self.acknowledged,
            first: self.next,
            commands,
            sent_at: None,
        };
        self.next += batch.commands.len() as u64;
        self.propose(table, Proposal::Batch(batch.clone()));
        self.unanswered.push_back((Instant::now(), batch));
    }
}

impl Load {
    fn handle_event(&mut self, gateway: usize, ordinal: usize, event: LinkEvent) {
        match event {
            LinkEvent::Up(link) => {
                link.send(Call::Hello(self.gateways[gateway].lease));
                self.gateways[gateway].links[ordinal] = Some(link);
            }
            LinkEvent::Down => self.gateways[gateway].links[ordinal] = None,
            LinkEvent::Messages(replies) => {
                replies.into_iter().for_each(|reply| self.handle_reply(gateway, ordinal, reply));
            }
        }
    }

    fn handle_reply(&mut self, gateway: usize, ordinal: usize, reply: Reply) {
        let gateway = &mut self.gateways[gateway];
        match reply {
            Reply::Standing(Some(Standing { table, term, leader: Leader::Me, .. }))
                if Some((term, ordinal)) > gateway.leader =>
            {
                assert_eq!(table, self.table, "the table was lost");
                gateway.leader = Some((term, ordinal));
                for (_, batch) in &gateway.unanswered {
                    gateway.propose(table, Proposal::Batch(batch.clone()));
                }
            }
            Reply::Acquired(_) => gateway.is_acquired = true,
            Reply::Applied { first, outcomes, .. } if first <= gateway.acknowledged => {
                for outcome in outcomes.iter().skip((gateway.acknowledged - first) as usize) {
                    let is_right = match outcome {
                        Outcome::Appended(rejected) => rejected.is_empty(),
                        it => {
                            matches!(it, Outcome::Done | Outcome::Opened(_) | Outcome::Renewed(_))
                        }
                    };
                    assert!(is_right, "a command got {outcome:?}");
                    gateway.acknowledged += 1;
                    self.commands += 1;
                }
                let is_answered = |(_, it): &mut (_, Batch)| {
                    it.first + it.commands.len() as u64 <= gateway.acknowledged
                };
                while let Some((sent_at, _)) = gateway.unanswered.pop_front_if(is_answered) {
                    self.latencies.push(sent_at.elapsed());
                }
            }
            _ => {}
        }
    }

    /// Of the batches since the last [`Self::take`], whether or not they have been answered.
    fn longest_wait(&self) -> Option<Duration> {
        let oldest = self.gateways.iter().filter_map(|it| it.unanswered.front());
        oldest.map(|(sent_at, _)| sent_at.elapsed()).chain(self.latencies.iter().copied()).max()
    }

    /// The commands and the sorted latencies since the last call.
    fn take(&mut self) -> (u64, Vec<Duration>) {
        self.latencies.sort();
        (std::mem::take(&mut self.commands), std::mem::take(&mut self.latencies))
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let runtime = single_threaded_runtime()?;
    match args.ordinal {
        Some(ordinal) => runtime.block_on(replica(ordinal, args.ids, &args.dir)),
        None => {
            let (disks, mut replicas) = (tempfile::tempdir_in(&args.dir)?, Vec::new());
            let outcome = runtime.block_on(measure(args, disks.path(), &mut replicas));
            replicas.iter_mut().for_each(|it| _ = it.kill().and_then(|()| it.wait()));
            outcome
        }
    }
}

async fn replica(ordinal: usize, ids: Vec<String>, dir: &Path) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let (secret, listener) = (Secret::new(SECRET), net::listen("--ids", ids[ordinal].parse()?)?);
    let options = Options {
        settings: Settings::new(ordinal, ids.len()),
        addresses: ids.into(),
        data_dir: &dir.join(ordinal.to_string()),
        run_dir: Path::new("/dev/shm"),
        allow_faults: false,
    };
    let (driver, failure) = shell::start(options, &secret)?;
    tokio::spawn(shell::serve(listener, secret, driver.clone()));
    driver.until(|shell| shell.replica.readiness().is_ok()).await;
    println!();
    Err(failure.await.into())
}

fn spawn(ordinal: usize, ids: &[String], dir: &Path) -> Result<Child> {
    let flags = [format!("--ordinal={ordinal}"), format!("--ids={}", ids.join(","))];
    Ok(process::Command::new(env::current_exe()?)
        .args(flags)
        .args([Path::new("--dir"), dir])
        .stdout(process::Stdio::piped())
        .spawn()?)
}

async fn until_ready(replica: &mut Child) -> Result<()> {
    let mut output = replica.stdout.take().context("it was waited for")?;
    let read = move || std::io::Read::read_exact(&mut output, &mut [0]);
    Ok(tokio::task::spawn_blocking(read).await??)
}

/// Kills that replica, and says how long its successor took to be ready.
async fn restart(
    replica: &mut Child,
    ordinal: usize,
    ids: &[String],
    dir: &Path,
) -> Result<Duration> {
    replica.kill()?;
    while replica.try_wait()?.is_none() {
        sleep(BATCH_EVERY).await;
    }
    let began = Instant::now();
    *replica = spawn(ordinal, ids, dir)?;
    until_ready(replica).await?;
    Ok(began.elapsed())
}

/// How long that process's main thread has run on a core.
fn cpu_time(replica: &Child) -> Result<Duration> {
    let text = fs::read_to_string(format!("/proc/{}/schedstat", replica.id()))?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

async fn start_load(args: &Args, ids: Arc<[String]>) -> Result<Arc<Mutex<Load>>> {
    let secret = Secret::new(SECRET);
    let table = operator::status(&ids, Shard::ONLY, &secret).await?.table;
    operator::order(&ids, Shard::ONLY, &secret, table, Order::Confirm { none_lost: true }).await?;
    let gateway = |number| Gateway {
        lease: LeaseId::new(number),
        links: ids.iter().map(|_| None).collect(),
        leader: None,
        is_acquired: false,
        unanswered: VecDeque::new(),
        acknowledged: 0,
        next: 0,
    };
    let gateways = (1..=args.gateways).map(gateway).collect();
    let load = Arc::new(Mutex::new(Load { table, gateways, latencies: Vec::new(), commands: 0 }));
    let requests =
        (args.rate as f64 * BATCH_EVERY.as_secs_f64() / 3.0 / args.gateways as f64).ceil();
    for gateway in 0..args.gateways as usize {
        for ordinal in 0..ids.len() {
            let load = load.clone();
            let on_event = move |event| load.lock().handle_event(gateway, ordinal, event);
            tokio::spawn(keep_link(ids.clone(), ordinal, secret.clone(), on_event));
        }
        let (load, tokens) = (load.clone(), vec![1; 4 * args.tokens as usize]);
        tokio::spawn(async move {
            sleep(BATCH_EVERY.mul_f64(rand::random())).await;
            let mut batches = interval(BATCH_EVERY);
            loop {
                batches.tick().await;
                load.lock().gateways[gateway].send_batch(table, requests as u64, &tokens);
            }
        });
    }
    Ok(load)
}

async fn measure(args: Args, dir: &Path, replicas: &mut Vec<Child>) -> Result<()> {
    let ports =
        (0..args.replicas).map(|_| TcpListener::bind(SocketAddr::from(([127, 0, 0, 1], 0))));
    let ports = ports.collect::<Result<Vec<_>, _>>()?.into_iter();
    let ids = ports.map(|it| Ok(it.local_addr()?.to_string())).collect::<Result<Arc<[_]>>>()?;
    *replicas = (0..args.replicas).map(|it| spawn(it, &ids, dir)).collect::<Result<Vec<_>>>()?;
    operator::init(&ids, 1, &Secret::new(SECRET), false).await?;
    for replica in &mut *replicas {
        until_ready(replica).await?;
    }
    let load = start_load(&args, ids.clone()).await?;
    sleep(Duration::from_secs(1)).await;
    let leader = || load.lock().gateways[0].leader.context("nobody leads");

    let Some(fault) = args.fault else {
        let (before, term) =
            (replicas.iter().map(cpu_time).collect::<Result<Vec<_>>>()?, leader()?.0);
        load.lock().take();
        let began = Instant::now();
        sleep(Duration::from_secs(args.seconds)).await;
        let ((commands, latencies), took) = (load.lock().take(), began.elapsed());
        let [p50, p99, worst] = [50, 99, 100].map(|it| latencies[(latencies.len() - 1) * it / 100]);
        let rate = commands as f64 / took.as_secs_f64();
        println!(
            "{rate:.0} commands a second; commit p50 {p50:.1?}, p99 {p99:.1?}, worst {worst:.1?}"
        );
        println!("replica {} leads, after {} elections", leader()?.1, leader()?.0 - term);
        for (ordinal, (replica, before)) in replicas.iter().zip(before).enumerate() {
            let cores = (cpu_time(replica)? - before).div_duration_f64(took);
            println!("replica {ordinal}: {cores:.2} of a core, on its main thread");
        }
        let follower = (leader()?.1 + 1) % args.replicas;
        let records = operator::status(&ids, Shard::ONLY, &Secret::new(SECRET)).await?.records;
        let took = restart(&mut replicas[follower], follower, &ids, dir).await?;
        let wait = load.lock().longest_wait().unwrap_or_default();
        println!(
            "a restarted replica was ready after {took:.1?}, with {records} records; longest wait {wait:.0?}"
        );
        return Ok(());
    };

    let mut waits = Vec::new();
    for _ in 0..20 {
        let (_, ordinal) = leader()?;
        let pid = Pid::from_child(&replicas[ordinal]);
        load.lock().take();
        kill_process(pid, if matches!(fault, Fault::Kill) { Signal::KILL } else { Signal::STOP })?;
        sleep(Duration::from_secs(1)).await;
        waits.extend(load.lock().longest_wait());
        if matches!(fault, Fault::Kill) {
            restart(&mut replicas[ordinal], ordinal, &ids, dir).await?;
        } else {
            kill_process(pid, Signal::CONT)?;
        }
        sleep(Duration::from_millis(500 + rand::random_range(0..10))).await;
    }
    waits.sort();
    println!(
        "{fault:?}, the longest wait of any batch: median {:.0?}, worst {:.0?}",
        waits[10], waits[19]
    );
    Ok(())
}
