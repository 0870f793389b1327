//! One node as a process: its flags, its ports, and how it starts and stops.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow};
use baton_cluster::membership::Membership;
use baton_cluster::{Callee, answer_calls};
use baton_fabric::FenceKind;
use baton_gateway::api::ApiKeys;
use baton_model::{PageLayout, Profile};
use baton_protocol::{Member, Role};
use baton_runtime::{Driver, Secret, admin, net};
use rustix::process::{self, Resource, Rlimit, Signal};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tracing_subscriber::EnvFilter;

const DRAIN_MAX: Duration = Duration::from_secs(30);

/// Time for a drained node's last bytes to leave, and to have their effect.
const LAST_WORDS: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
struct Common {
    /// Unique in the fleet, and the same after a restart.
    #[arg(long)]
    name: String,
    /// Where gateways call this node.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Where /metrics, /health and /status are served.
    #[arg(long, value_name = "ADDRESS")]
    admin: SocketAddr,
    /// Die with the parent process, and tell it this node's addresses on standard output.
    #[arg(long, hide = true)]
    supervised: bool,
}

#[derive(clap::Args)]
struct Model {
    /// The size of the pool.
    #[arg(long, default_value_t = 250_000, value_parser = clap::value_parser!(u32).range(1..))]
    pages: u32,
    /// The size of a page of 16 tokens. It must be the same on every node.
    #[arg(long, default_value_t)]
    page_bytes: PageLayout,
    /// How long the model sleeps: `quillmark` or `instant`.
    #[arg(long, default_value_t)]
    profile: Profile,
}

#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(flatten)]
    common: Common,
    /// Where clients send requests.
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// A JSON list of the fleet's nodes. It is read again whenever it changes.
    #[arg(long, value_name = "FILE")]
    members: PathBuf,
    /// One `TENANT KEY` a line.
    #[arg(long, value_name = "FILE")]
    api_keys: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct PrefillArgs {
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    model: Model,
}

#[derive(clap::Args)]
pub struct DecodeArgs {
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    model: Model,
    /// Where this node's NIC takes writes.
    #[arg(long, value_name = "ADDRESS")]
    nic_listen: SocketAddr,
    /// How the NIC closes a ticket: `revoke` or `drain`.
    #[arg(long, default_value_t)]
    fence: FenceKind,
    /// Accept injected faults on the admin port.
    #[arg(long)]
    faults: bool,
    /// Switch defences off: `no-fence`, `no-seals` or both.
    #[cfg(feature = "sabotage")]
    #[arg(long)]
    sabotage: Option<baton_decode::Sabotage>,
}

pub fn gateway(args: GatewayArgs) -> anyhow::Result<()> {
    let keys = match &args.api_keys {
        None => ApiKeys::default(),
        Some(path) => (fs::read_to_string(path).map_err(|error| error.to_string()))
            .and_then(|text| text.parse())
            .map_err(|error| anyhow!("--api-keys {}: {error}", path.display()))?,
    };
    run(Builder::new_multi_thread(), args.common.supervised, async {
        let node = Node::bind(&args.common, Role::Gateway)?;
        let http = net::listen("--http", args.http)?;
        let driver = baton_gateway::shell::start(node.me.clone(), node.secret.clone())?;
        node.announcer(json!({"http": http.local_addr()?}))?(None);
        tokio::spawn(baton_gateway::api::serve(http, keys, driver.clone()));
        let watcher = driver.clone();
        tokio::spawn(Membership::File(args.members).watch(move |members| {
            watcher.with(|shell, now| shell.gateway.set_members(now, members));
        }));

        node.serve_until_stopped(&driver).await?;
        driver.with(|shell, _| shell.gateway.drain());
        _ = timeout(DRAIN_MAX, driver.until(|shell| shell.gateway.open_requests() == 0)).await;
        driver.with(|shell, now| shell.gateway.stop(now));
        sleep(LAST_WORDS).await;
        Ok(())
    })
}

pub fn prefill(PrefillArgs { common, model }: PrefillArgs) -> anyhow::Result<()> {
    run(Builder::new_current_thread(), common.supervised, async {
        let node = Node::bind(&common, Role::Prefill)?;
        let Model { pages, page_bytes: layout, profile } = model;
        let settings = baton_prefill::Settings { layout, profile, pages };
        let driver = baton_prefill::shell::start(settings, node.secret.clone())?;
        node.announcer(json!({}))?(None);

        node.serve_until_stopped(&driver).await?;
        driver.with(|shell, _| shell.prefill.drain());
        _ = timeout(DRAIN_MAX, driver.until(|shell| shell.prefill.is_drained())).await;
        sleep(LAST_WORDS).await;
        Ok(())
    })
}

pub fn decode(args: DecodeArgs) -> anyhow::Result<()> {
    #[cfg(feature = "sabotage")]
    let sabotage = args.sabotage.unwrap_or_default();
    #[cfg(not(feature = "sabotage"))]
    let sabotage = baton_decode::Sabotage::default();

    run(Builder::new_current_thread(), args.common.supervised, async {
        let node = Node::bind(&args.common, Role::Decode)?;
        let nic_listener = net::listen("--nic-listen", args.nic_listen)?;
        let nic_address = nic_listener.local_addr()?.to_string();
        let announce = node.announcer(json!({"nic": nic_address}))?;
        let Model { pages, page_bytes: layout, profile } = args.model;
        let (driver, keeper) = baton_decode::shell::start(baton_decode::shell::Options {
            settings: baton_decode::Settings {
                layout,
                profile,
                nic_address: nic_address.into(),
                sabotage,
            },
            pages,
            fence: args.fence,
            allow_faults: args.faults,
            secret: node.secret.clone(),
            nic_listener,
        })?;

        let serve = async {
            node.serve_until_stopped(&driver).await?;
            driver.with(|shell, _| shell.decode.drain());
            _ = timeout(DRAIN_MAX, driver.until(|shell| shell.decode.is_drained())).await;
            sleep(LAST_WORDS).await;
            Ok(())
        };
        tokio::select! {
            result = serve => result,
            result = keeper.run(nic_command, |pid| announce(Some(pid))) => result.context("cannot run the NIC"),
        }
    })
}

pub fn nic() -> anyhow::Result<()> {
    // The kernel would name it after the link that it was started through.
    rustix::thread::set_name(c"baton")?;
    run(Builder::new_current_thread(), true, async {
        // A supervisor may signal a whole group. The NIC must serve until its decode has drained.
        let _ignored = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        Ok(baton_fabric::process::run().await?)
    })
}

fn nic_command() -> tokio::process::Command {
    // This very program, even if an upgrade has replaced its file since.
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("baton").arg("nic").stdout(Stdio::null());
    command
}

fn run(
    mut runtime: Builder,
    dies_with_parent: bool,
    node: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    if dies_with_parent {
        let parent = process::getppid();
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        anyhow::ensure!(process::getppid() == parent, "the parent process has gone");
    }
    // Test builds unwind, and a node would go on without the task that broke an invariant.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let files = process::getrlimit(Resource::Nofile);
    _ = process::setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let filter = EnvFilter::try_from_env("BATON_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .init();
    runtime.enable_all().build()?.block_on(node)
}

/// What every role has: a name, the cluster secret, a port for gateways and one for operators.
struct Node {
    me: Member,
    secret: Secret,
    calls: TcpListener,
    admin: TcpListener,
    supervised: bool,
}

impl Node {
    fn bind(common: &Common, role: Role) -> anyhow::Result<Self> {
        let calls = net::listen("--listen", common.listen)?;
        let address = calls.local_addr()?.to_string().into();
        Ok(Self {
            me: Member { name: common.name.as_str().into(), role, address },
            secret: Secret::new(&std::env::var("BATON_SECRET").unwrap_or_default()),
            calls,
            admin: net::listen("--admin", common.admin)?,
            supervised: common.supervised,
        })
    }

    /// Tells a supervisor the addresses that port 0 turned into, and the NIC's process id.
    fn announcer(&self, mut line: Value) -> anyhow::Result<impl Fn(Option<u32>) + use<>> {
        line["listen"] = json!(self.calls.local_addr()?);
        line["admin"] = json!(self.admin.local_addr()?);
        let supervised = self.supervised;
        Ok(move |nic_pid| {
            let mut line = line.clone();
            line["nic_pid"] = json!(nic_pid);
            // A supervisor that has gone before this node could ask to die with it is noticed here.
            if supervised && writeln!(std::io::stdout(), "{line}").is_err() {
                std::process::exit(1);
            }
        })
    }

    /// Returns on SIGTERM or SIGINT. The ports stay open, for the drain.
    async fn serve_until_stopped<S: Callee + admin::Admin>(
        self,
        driver: &Driver<S>,
    ) -> anyhow::Result<()> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::spawn(answer_calls(self.calls, self.secret, driver.clone()));
        tokio::spawn(admin::serve(self.admin, driver.clone()));
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!(name = %self.me.name, "draining");
        Ok(())
    }
}
