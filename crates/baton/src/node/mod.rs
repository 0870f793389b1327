//! One node as a process: how each role starts, and how it drains.

mod address;
mod args;
mod config;
mod log;
mod process;

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_cluster::membership::Membership;
use baton_gateway::api::{self, ApiKeys, Tls};
use baton_gateway::otlp::Tracer;
use baton_protocol::Role;
use clap::ValueEnum;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

pub use self::address::Advertised;
use self::args::Model;
pub use self::args::{DecodeArgs, GatewayArgs, PrefillArgs};
pub use self::config::with_settings;
use self::process::{Listed, Node, advertise, run};

/// Time for a drained node's last bytes to leave, and to have their effect.
const LAST_WORDS: Duration = Duration::from_millis(250);

pub fn gateway(args: GatewayArgs) -> Result<()> {
    run(args.common.supervised, async {
        let node = Node::bind(&args.common, Role::Gateway)?;
        let address = args.http.unwrap_or((node.ports.first.ip(), 8000).into());
        let (keys, tls) = (api_keys(&args, address)?, tls(&args)?);
        let http = node.ports.listen("--http", address)?;
        let membership = match (node.etcd.clone(), args.members) {
            (Some(etcd), None) => Membership::Etcd(etcd),
            (None, Some(path)) => {
                // `baton up` can write the file only once its nodes have started.
                if !path.exists() && !args.common.supervised {
                    tracing::warn!(path = %path.display(), "no --members file: waiting for it");
                }
                Membership::File(path)
            }
            _ => bail!("a gateway needs one list of the fleet: give either --etcd or --members"),
        };
        let tracer = args.otlp_endpoint.map(|collector| {
            Tracer::start(collector, args.otlp_percent / 100.0, node.me.name.clone())
        });
        let driver = baton_gateway::shell::start(node.me.clone(), node.secret.clone(), tracer)?;
        node.announcer(json!({"http": http.local_addr()?}))?(None);
        let (close, closing) = oneshot::channel();
        let api = tokio::spawn(api::serve(http, tls, keys, driver.clone(), closing));
        let watcher = driver.clone();
        tokio::spawn(membership.watch(move |members| {
            watcher.with(|shell, now| shell.gateway.set_members(now, members));
        }));

        let listed = node.serve_until_stopped(&driver).await?;
        driver.with(|shell, _| shell.gateway.drain());
        let finish = async {
            driver.until(|shell| shell.gateway.open_requests() == 0).await;
            // Every answer has been made, but a slow reader does not have all of it yet.
            _ = close.send(());
            api.await
        };
        _ = timeout(args.common.drain_timeout, finish).await;
        driver.with(|shell, now| shell.gateway.stop(now));
        // Only now, because a gateway that joins must send its cancels here too.
        tokio::join!(listed.leave(), sleep(LAST_WORDS));
        Ok(())
    })
}

fn api_keys(args: &GatewayArgs, address: SocketAddr) -> Result<ApiKeys> {
    let Some(path) = &args.api_keys else {
        ensure!(
            address.ip().is_loopback() || args.insecure_without_api_keys,
            "--http {address}: other machines could reach it, and there are no API keys: give \
             --api-keys, or say --insecure-without-api-keys"
        );
        return Ok(ApiKeys::default());
    };
    (fs::read_to_string(path).map_err(|error| error.to_string()))
        .and_then(|text| text.parse())
        .map_err(|error| anyhow!("--api-keys {}: {error}", path.display()))
}

fn tls(args: &GatewayArgs) -> Result<Option<Tls>> {
    match (&args.tls_cert, &args.tls_key) {
        (None, None) => Ok(None),
        (Some(chain), Some(key)) => Tls::from_files(chain, key).map(Some).map_err(|error| {
            anyhow!("--tls-cert {} --tls-key {}: {error}", chain.display(), key.display())
        }),
        _ => bail!("TLS needs both --tls-cert and --tls-key"),
    }
}

pub fn prefill(PrefillArgs { common, model }: PrefillArgs) -> Result<()> {
    run(common.supervised, async {
        let node = Node::bind(&common, Role::Prefill)?;
        let Model { pages, page_bytes: layout, profile } = model;
        let settings = baton_prefill::Settings { layout, profile, pages };
        let driver = baton_prefill::shell::start(settings, node.secret.clone())?;
        node.announcer(json!({}))?(None);

        let listed = node.serve_until_stopped(&driver).await?;
        driver.with(|shell, _| shell.prefill.drain());
        let drained = driver.until(|shell| shell.prefill.is_drained());
        retire(listed, common.drain_timeout, drained).await;
        Ok(())
    })
}

pub fn decode(args: DecodeArgs) -> Result<()> {
    #[cfg(feature = "sabotage")]
    let sabotage = args.sabotage.unwrap_or_default();
    #[cfg(not(feature = "sabotage"))]
    let sabotage = baton_decode::Sabotage::default();

    run(args.common.supervised, async {
        let node = Node::bind(&args.common, Role::Decode)?;
        let nic_listen = args.nic_listen.unwrap_or(node.ports.after_first(2));
        let nic_listener = node.ports.listen("--nic-listen", nic_listen)?;
        let host = args.common.advertise.as_ref().map(Advertised::without_port);
        let nic_address = advertise(&nic_listener, args.nic_advertise.or(host).as_ref())?.into();
        let announce = node.announcer(json!({"nic": nic_listener.local_addr()?}))?;
        let Model { pages, page_bytes: layout, profile } = args.model;
        let (driver, keeper) = baton_decode::shell::start(baton_decode::shell::Options {
            settings: baton_decode::Settings { layout, profile, nic_address, sabotage },
            pages,
            fence: args.fence,
            allow_faults: args.faults,
            secret: node.secret.clone(),
            nic_listener,
        })?;

        let name = format!("{}/nic", node.me.name);
        let serve = async {
            let listed = node.serve_until_stopped(&driver).await?;
            driver.with(|shell, _| shell.decode.drain());
            let drained = driver.until(|shell| shell.decode.is_drained());
            retire(listed, args.common.drain_timeout, drained).await;
            Ok(())
        };
        tokio::select! {
            result = serve => result,
            result = keeper.run(|| nic_command(&name, args.common.log_format), |pid| announce(Some(pid))) => result.context("cannot run the NIC"),
        }
    })
}

/// A worker leaves the list at once. Gateways keep it for as long as its links answer.
async fn retire(listed: Listed, limit: Duration, drained: impl Future<Output = ()>) {
    _ = tokio::join!(listed.leave(), timeout(limit, drained));
    sleep(LAST_WORDS).await;
}

pub fn nic() -> Result<()> {
    // The kernel would name it after the link that it was started through.
    rustix::thread::set_name(c"baton")?;
    // Decode says how, through the environment.
    let format = env::var("BATON_LOG_FORMAT").ok();
    let format = format.and_then(|format| log::Format::from_str(&format, false).ok());
    log::start(&env::var("BATON_NAME").unwrap_or_default(), format.unwrap_or(log::Format::Text));
    run(true, async {
        // A supervisor may signal a whole group. The NIC must serve until its decode has drained.
        let _ignored = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        Ok(baton_fabric::process::run().await?)
    })
}

fn nic_command(name: &str, log_format: log::Format) -> tokio::process::Command {
    // This very program, even if an upgrade has replaced its file since.
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("baton").arg("nic").stdout(Stdio::null());
    let log_format = log_format.to_possible_value().expect("no format is hidden");
    command.envs([("BATON_NAME", name), ("BATON_LOG_FORMAT", log_format.get_name())]);
    command
}
