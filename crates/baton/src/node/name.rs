//! How a gateway takes its name, keeps it, and loses it.

use std::time::Duration;

use anyhow::{Error, Result, anyhow, ensure};
use baton_cluster::links::SILENT_AFTER;
use baton_cluster::membership::{Membership, Namesakes, Tenure};
use baton_gateway::shell::GatewayShell;
use baton_protocol::Member;
use baton_runtime::{Driver, Secret};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// A start waits no longer for etcd. If that then has a later life, the gateway exits.
const LIST_PATIENCE: Duration = Duration::from_secs(1);

/// Every start takes this long while another gateway is silent.
const WITNESS_PATIENCE: Duration = SILENT_AFTER;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// How often a gateway that is waiting for others asks whether they have given it up.
const DOUBT_INTERVAL: Duration = Duration::from_secs(5);

/// Within a cancel's 200 ms.
const OUTLIVED_POLL: Duration = Duration::from_millis(100);

pub(super) struct Name {
    pub me: Member,
    membership: Membership,
    secret: Secret,
    /// `None` if the list could not be read.
    namesakes: Option<Namesakes>,
}

impl Name {
    /// Gives `me` a later life than any that is known, since a clock can go back.
    pub async fn look_up(mut me: Member, membership: Membership, secret: Secret) -> Self {
        let is_a_file = matches!(membership, Membership::File(_));
        let patience = if is_a_file { Duration::MAX } else { LIST_PATIENCE };
        let namesakes = match timeout(patience, membership.wait_for_list()).await {
            Ok(list) => Some(Namesakes::find(&me.name, &list, &secret, WITNESS_PATIENCE).await),
            Err(_) => None,
        };
        let last = namesakes.as_ref().and_then(|it| it.last(None));
        me.life = me.life.after(last);
        Self { me, membership, secret, namesakes }
    }

    /// Whether another process may have it. If so, this one must not answer for it yet.
    pub fn is_in_doubt(&self) -> bool {
        self.namesakes.as_ref().is_some_and(|it| it.may_rival(&self.me))
    }

    /// Waits until no other process has it.
    pub async fn take(&mut self, driver: &Driver<GatewayShell>) -> Result<Tenure> {
        let Self { me, membership, secret, namesakes } = self;
        let mut reported = None;
        loop {
            let found = match namesakes.take() {
                Some(found) => found,
                None => {
                    let list = membership.wait_for_list().await;
                    Namesakes::find(&me.name, &list, secret, WITNESS_PATIENCE).await
                }
            };
            let Some(holder) = found.holder(Some(me), secret).await else {
                let last = found.last(Some(me));
                ensure!(last.is_none_or(|it| it.life < me.life), outlived(me));
                driver.inspect(|shell| shell.doubt_name(false));
                return Ok(Tenure::new(me.clone(), last));
            };
            driver.inspect(|shell| shell.doubt_name(true));
            if reported.as_ref() != Some(&holder) {
                tracing::warn!(
                    "another process has this --name, and {holder}: waiting for its end"
                );
                reported = Some(holder);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Gives the gateway each new list, until the list or a peer says that it has lost the name.
    pub async fn keep(self, mut tenure: Tenure, driver: &Driver<GatewayShell>) -> Error {
        let lost = Notify::new();
        let follow = self.membership.clone().watch(|members| {
            if members.iter().any(|it| it.name == self.me.name && tenure.is_ended_by(it)) {
                lost.notify_one();
            } else {
                driver.with(|shell, now| shell.gateway.handle_members(now, &members));
            }
        });
        tokio::select! {
            () = follow => {}
            () = lost.notified() => {}
            () = self.until_given_up(driver) => {}
            () = until_outlived(driver) => return outlived(&self.me),
        }
        let name = self.me.name;
        anyhow!("--name {name}: it is retired, or another process has taken it")
    }

    /// A file does not say that a name has been taken, and the others ignore its old holder.
    async fn until_given_up(&self, driver: &Driver<GatewayShell>) {
        let is_ignored = || {
            driver.inspect(|shell| shell.gateway.awaits_a_gateway() && !shell.gateway.has_left())
        };
        loop {
            sleep(DOUBT_INTERVAL).await;
            if is_ignored() {
                let peers = driver.inspect(|shell| shell.gateway.census()).into_iter();
                let peers = Vec::from_iter(peers.map(|it| it.member));
                let found =
                    Namesakes::find(&self.me.name, &peers, &self.secret, DOUBT_INTERVAL).await;
                if found.have_ended(&self.me) && is_ignored() {
                    return;
                }
            }
        }
    }
}

/// A gateway that did not answer the census may know of a later life, and says so when it is greeted.
async fn until_outlived(driver: &Driver<GatewayShell>) {
    while !driver.inspect(|shell| shell.gateway.is_outlived()) {
        sleep(OUTLIVED_POLL).await;
    }
}

fn outlived(me: &Member) -> Error {
    anyhow!(
        "--name {}: a later process has had this name, or the clock has gone back: start this one \
         again, and if that does not help, set the clock or give it a new name",
        me.name
    )
}
