//! The processes of prefill and decode nodes.

use std::time::Duration;

use anyhow::{Context, Result};
use baton_protocol::Role;
use tokio::time::{sleep, timeout};

use super::process::{Listed, Node, advertise, run};
use super::{Advertised, DecodeArgs, LINGER, Model, PrefillArgs, nic};

pub fn prefill(PrefillArgs { common, model }: PrefillArgs) -> Result<()> {
    run(common.supervised, async {
        let node = Node::bind(&common, Role::Prefill)?;
        let Model { pages, page_bytes: layout, profile, .. } = model;
        let settings = baton_prefill::Settings { layout, profile, pages };
        let driver =
            baton_prefill::shell::start(settings, node.secret.clone(), model.encryption())?;
        node.announce();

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
        let mut node = Node::bind(&args.common, Role::Decode)?;
        let nic_listen = args.nic_listen.unwrap_or(node.ports.after_first(2));
        let nic_listener = node.ports.listen("--nic-listen", nic_listen)?;
        let host = args.common.advertise.as_ref().map(Advertised::without_port);
        let nic_address = advertise(&nic_listener, args.nic_advertise.or(host).as_ref())?.into();
        node.addresses.nic = Some(nic_listener.local_addr()?);
        let announce = node.announcer();
        let Model { pages, page_bytes: layout, profile, .. } = args.model;
        let (driver, keeper) = baton_decode::shell::start(baton_decode::shell::Options {
            settings: baton_decode::Settings { layout, profile, nic_address, sabotage },
            pages,
            fence: args.fence,
            allow_faults: args.faults,
            secret: node.secret.clone(),
            encryption: args.model.encryption(),
            nic_listener,
        })?;

        let nic_name = format!("{}/nic", node.me.name);
        let nic_command = || nic::command(&nic_name, args.common.log_format);
        let keep_nic = keeper.run(nic_command, |pid| announce(Some(pid)));
        let serve = async {
            let listed = node.serve_until_stopped(&driver).await?;
            driver.with(|shell, _| shell.decode.drain());
            let drained = driver.until(|shell| shell.decode.is_drained());
            retire(listed, args.common.drain_timeout, drained).await;
            Ok(())
        };
        tokio::select! {
            result = serve => result,
            result = keep_nic => result.context("cannot run the NIC"),
        }
    })
}

/// A worker leaves the list at once. Gateways keep it for as long as its links answer.
async fn retire(listed: Listed, limit: Duration, drained: impl Future<Output = ()>) {
    _ = tokio::join!(listed.leave(), timeout(limit, drained));
    sleep(LINGER).await;
}
