//! `baton up`: a whole fleet on loopback, or one host's share of a larger one.

mod host;
mod live;
mod supervisor;

use std::env;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_lab::fleet::call_admin;
use baton_model::{PageLayout, Profile};
use clap::value_parser;
use rustix::process::{Signal, getpid, set_child_subreaper, set_parent_process_death_signal};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use self::host::Host;
use self::live::Live;
use self::supervisor::{Addresses, Node, Roster};
use crate::state_dir::{self, Entry, Role, StateDir};

const START_PATIENCE: Duration = Duration::from_secs(120);
/// After a restart the new process must be listed even if the fleet cannot serve.
const RESTART_PATIENCE: Duration = Duration::from_secs(1);
const HEALTH_POLL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Args {
    /// How many gateways.
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: u16,

    /// How many prefill machines.
    #[arg(long, value_name = "N", default_value_t = 1)]
    prefill: u16,

    /// How many decode machines, each with a NIC process.
    #[arg(long, value_name = "N", default_value_t = 4)]
    decode: u16,

    /// The first gateway's port; the others follow it. 0 picks free ports.
    #[arg(long, default_value_t = 8000)]
    port: u16,

    /// The live page's port, which is always on loopback. 0 picks a free one.
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    live_port: u16,

    /// The size of each machine's pool.
    #[arg(long, value_name = "N", default_value_t = 250_000, value_parser = value_parser!(u32).range(1..))]
    pages: u32,

    /// The size of a page: a multiple of 128.
    #[arg(long, value_name = "BYTES", default_value_t)]
    page_bytes: PageLayout,

    /// How long the model takes: `quillmark` or `instant`.
    #[arg(long, default_value_t)]
    profile: Profile,

    /// How a NIC shuts out late writes: ticket by ticket, or a connection at a time.
    #[arg(long, default_value = "revoke", value_parser = ["revoke", "drain"])]
    fence: String,

    /// Where to write fleet.json, which lists every node's process and addresses.
    #[arg(long, value_name = "DIR", default_value_os_t = state_dir::default_path())]
    state_dir: PathBuf,

    /// Accept only these keys: one `TENANT KEY` a line.
    #[arg(long, value_name = "FILE")]
    api_keys: Option<PathBuf>,

    /// Speak only TLS to clients, with this PEM chain of certificates.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert.
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,

    /// Send traces to this OpenTelemetry collector, over HTTP.
    #[arg(long, value_name = "URL")]
    otlp_endpoint: Option<String>,

    /// Accept `baton fault`, and the live page's buttons for load and faults.
    #[arg(long)]
    faults: bool,

    /// Switch off safeguards, to prove that the tests can fail.
    #[cfg(feature = "sabotage")]
    #[arg(long, value_name = "WHAT", value_parser = ["no-fence", "no-fence,no-seals"])]
    sabotage: Option<String>,

    /// Leave this node dead if it dies.
    #[arg(long, value_name = "NAME", hide = true)]
    no_restart: Vec<String>,

    /// Stop when the thread that started this process exits.
    #[arg(long, hide = true)]
    supervised: bool,

    #[command(flatten)]
    host: Host,
}

impl Args {
    fn nodes(&self, members: &Path) -> Result<Vec<Node>> {
        let program = env::current_exe().context("cannot find this program's file")?;
        let secret = self.host.made_up_secret();
        let counts = [
            (Role::Gateway, "--gateways", self.gateways),
            (Role::Prefill, "--prefill", self.prefill),
            (Role::Decode, "--decode", self.decode),
        ];

        let mut nodes = Vec::new();
        for (role, flag, count) in counts {
            ensure!(
                count > 0 || self.host.is_one_of_many(),
                "{flag} 0: a fleet needs at least one, unless --etcd lists others"
            );
            for index in 0..count {
                let name = self.host.name(format!("{role}-{index}"));
                let mut command = Command::new(&program);
                command.args([&role.to_string(), "--name", &name]);
                command.envs(secret.iter().map(|secret| ("BATON_SECRET", secret)));
                self.host.flags(&mut command);
                let [listen, admin, nic] = self.host.internal_addresses(nodes.len())?;
                let mut addresses = Addresses { listen, admin, http: None, nic: None };
                match role {
                    Role::Gateway => {
                        addresses.http = Some(self.gateway_address(index)?);
                        self.gateway_flags(&mut command, members);
                    }
                    Role::Prefill => self.pool_flags(&mut command),
                    Role::Decode => {
                        addresses.nic = Some(nic);
                        self.pool_flags(&mut command);
                        self.decode_flags(&mut command);
                    }
                }
                let restart = !self.no_restart.contains(&name);
                let host = self.host.advertised();
                let scheme = if self.tls_cert.is_some() { "https" } else { "http" };
                nodes.push(Node { name, role, command, addresses, host, scheme, restart });
            }
        }
        ensure!(!nodes.is_empty(), "every count is 0, so there is nothing to run");
        for name in &self.no_restart {
            let known = nodes.iter().any(|node| node.name == *name);
            ensure!(known, "--no-restart {name}: the fleet has no node of that name");
        }
        Ok(nodes)
    }

    fn gateway_address(&self, index: u16) -> Result<SocketAddr> {
        let port = match self.port {
            0 => 0,
            first => first.checked_add(index).with_context(|| {
                format!("--port {first}: too high for {} gateways", self.gateways)
            })?,
        };
        let address = self.host.address(port);
        // The gateway would find this out too, but would blame a flag that `up` does not have.
        match TcpListener::bind(address) {
            Ok(_) => Ok(address),
            Err(error) => bail!("{address}: {error}: choose another --port, or 0 for a free one"),
        }
    }

    fn gateway_flags(&self, command: &mut Command, members: &Path) {
        if !self.host.is_one_of_many() {
            command.arg("--members").arg(members);
        }
        command.args(self.host.insecure_without_api_keys.then_some("--insecure-without-api-keys"));
        if let Some(file) = &self.api_keys {
            command.arg("--api-keys").arg(file);
        }
        if let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) {
            command.arg("--tls-cert").arg(chain).arg("--tls-key").arg(key);
        }
        if let Some(url) = &self.otlp_endpoint {
            command.args(["--otlp-endpoint", url]);
        }
    }

    fn pool_flags(&self, command: &mut Command) {
        command.args(["--pages", &self.pages.to_string()]);
        command.args(["--page-bytes", &self.page_bytes.to_string()]);
        command.args(["--profile", &self.profile.to_string()]);
    }

    fn decode_flags(&self, command: &mut Command) {
        command.args(["--fence", &self.fence]);
        if self.faults {
            command.arg("--faults");
        }
        #[cfg(feature = "sabotage")]
        if let Some(what) = &self.sabotage {
            command.args(["--sabotage", what]);
        }
    }
}

// One thread, because the kernel kills a supervised node when the thread that started it exits.
#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // A NIC whose decode dies then becomes our child, so that we can wait for it to go.
    set_child_subreaper(Some(getpid()))?;
    if args.supervised {
        set_parent_process_death_signal(Some(Signal::TERM))?;
    }

    let directory = StateDir::claim(&args.state_dir)
        .with_context(|| format!("--state-dir {}", args.state_dir.display()))?;
    let nodes = args.nodes(&directory.members_path())?;
    let live = Live::bind(&args).await?;
    let live_url = live.url()?;

    let roster = Roster::new(vec![None; nodes.len()]);
    let stop = watch::Sender::new(());
    let mut supervisors = JoinSet::new();
    for (place, node) in nodes.into_iter().enumerate() {
        supervisors.spawn(node.supervise(roster.clone(), place, stop.subscribe()));
    }

    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => {
            // Other hosts can take this one's work over. A second signal does not wait for that.
            if args.host.is_one_of_many() {
                stop.send_replace(());
                tokio::select! {
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
                    () = async { while supervisors.join_next().await.is_some() {} } => {}
                }
            }
            Ok(())
        }
        Some(failure) = supervisors.join_next() => failure?,
        failure = publish(&args, &directory, &live_url, roster.subscribe()) => failure,
        never = live.serve() => match never {},
    };
    drop(stop);
    supervisors.join_all().await;
    outcome
}

/// Introduces the nodes to each other, and then keeps `fleet.json` up to date.
async fn publish(
    args: &Args,
    directory: &StateDir,
    live_url: &str,
    mut roster: watch::Receiver<Vec<Option<Entry>>>,
) -> Result<()> {
    let start = async {
        roster.wait_for(|nodes| nodes.iter().all(Option::is_some)).await?;
        let nodes = latest(&mut roster);
        directory.write_members(&nodes)?;
        until_serving(&nodes).await;
        anyhow::Ok(nodes)
    };
    // This host's gateways may be waiting for etcd or for other hosts, which can come at any time.
    let patience = if args.host.is_one_of_many() { Duration::MAX } else { START_PATIENCE };
    let nodes = timeout(patience, start)
        .await
        .map_err(|_| anyhow!("the fleet could not serve within {START_PATIENCE:?}"))??;
    directory.write_fleet(latest(&mut roster), live_url)?;
    // Nobody need be reading.
    let _ = greet(args, directory, live_url, &nodes);

    loop {
        roster.changed().await?;
        let _ = timeout(RESTART_PATIENCE, until_serving(&nodes)).await;
        directory.write_fleet(latest(&mut roster), live_url)?;
    }
}

fn latest(roster: &mut watch::Receiver<Vec<Option<Entry>>>) -> Vec<Entry> {
    roster.borrow_and_update().iter().flatten().cloned().collect()
}

async fn until_serving(nodes: &[Entry]) {
    for gateway in nodes.iter().filter(|node| node.role == Role::Gateway) {
        let health = |admin: String| spawn_blocking(move || call_admin(&admin, "GET /health", ""));
        while !matches!(health(gateway.admin.clone()).await, Ok(Ok(_))) {
            sleep(HEALTH_POLL).await;
        }
    }
}

fn greet(args: &Args, directory: &StateDir, live_url: &str, nodes: &[Entry]) -> io::Result<()> {
    let Args { gateways, prefill, decode, .. } = args;
    let urls: Vec<_> = nodes.iter().filter_map(|node| node.url.as_deref()).collect();
    let fleet = directory.fleet_path();
    if urls.is_empty() {
        let fleet = fleet.display();
        return writeln!(
            io::stdout(),
            "{prefill} prefill and {decode} decode nodes are listed in {fleet}\n\
             Watch them live at {live_url}"
        );
    }
    let body = format!(
        r#"{{"model": "{}", "stream": true, "messages": [{{"role": "user", "content": "Hello there"}}]}}"#,
        baton_model::NAME
    );
    writeln!(
        io::stdout(),
        "Baton is serving at {urls}\n\
         {gateways} gateway, {prefill} prefill and {decode} decode nodes are listed in {fleet}\n\
         Watch them live at {live_url}\n\
         Ctrl-C stops them all. Try:\n\n  \
         curl -N {url}/v1/chat/completions -H 'Content-Type: application/json' -d '{body}'\n",
        urls = urls.join(" "),
        url = urls[0],
        fleet = fleet.display(),
    )
}
