//! One node of a running fleet, and calls to its admin port.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::{endpoint::Endpoint, exchange::Exchange, metrics::Metrics};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(2);

/// An entry of `fleet.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub zone: Option<String>,
    /// A worker's, if it names one.
    pub model: Option<String>,
    pub pid: u32,
    /// Where gateways call it.
    pub address: String,
    /// The URL of its admin port.
    pub admin: String,
    /// Where clients call, if it is a gateway.
    pub url: Option<String>,
    pub nic_pid: Option<u32>,
    /// Where its NIC takes writes.
    pub nic_address: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Gateway,
    Prefill,
    Decode,
    /// A replica of the ID table.
    Ids,
}

/// A way for a NIC to misbehave. The admin port and `baton fault` spell them alike.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NicFaultKind {
    /// Apply no write, and then all of them in one burst.
    HoldWrites,
    /// Delay each write at random.
    DelayWrites,
    /// Gather writes, and apply them last first.
    ReorderWrites,
    /// Apply each write again later.
    DuplicateWrites,
    /// Copy half of each page, and the other half later.
    TearWrites,
    /// Check each write now and copy it later: without --up-to, at the end.
    StallCopies,
    /// Delay each fence at random.
    DelayFences,
    /// Break the connection of a refused write, as reliable RDMA does.
    BreakOnRefusal,
}

/// What is done to a NIC, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct NicFault {
    pub kind: NicFaultKind,
    pub lasts: Duration,
    pub up_to: Option<Duration>,
}

impl Role {
    pub fn name(self) -> &'static str {
        self.into()
    }

    pub fn is_worker(self) -> bool {
        matches!(self, Self::Prefill | Self::Decode)
    }
}

impl Node {
    pub fn metrics(&self) -> Result<Metrics> {
        Ok(Metrics::parse(&self.call("GET /metrics", "")?))
    }

    pub fn status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&self.call("GET /status", "")?)?)
    }

    pub fn inject(&self, fault: NicFault) -> Result<()> {
        let body = serde_json::json!({
            "kind": fault.kind,
            "for_ms": fault.lasts.as_millis(),
            "up_to_ms": fault.up_to.map(|up_to| up_to.as_millis()),
        });
        self.call("POST /fault", &body.to_string()).map(drop)
    }

    /// Has each of a replica's syncs take that long. If that is longer than the fault lasts, its disk
    /// hangs until the end.
    pub fn slow_disk(&self, sync: Duration, lasts: Duration) -> Result<()> {
        let body = serde_json::json!({"sync_ms": sync.as_millis(), "for_ms": lasts.as_millis()});
        self.call("POST /fault", &body.to_string()).map(drop)
    }

    /// Whether it is a replica that leads its shard of the ID table.
    pub fn is_leader(&self) -> bool {
        self.role == Role::Ids && self.status().is_ok_and(|it| it["table"]["is_leader"] == true)
    }

    fn call(&self, request: &str, body: &str) -> Result<String> {
        call_admin(&self.admin, request, body).with_context(|| format!("{}: {request}", self.name))
    }
}

/// Makes a `request` such as `GET /status`, and returns the body of a success.
pub fn call_admin(admin: &str, request: &str, body: &str) -> Result<String> {
    let address = admin.parse::<Endpoint>()?.address;
    let (status, body) = Exchange::begin(address, request, &[], body, ADMIN_TIMEOUT)?.finish()?;
    ensure!((200..300).contains(&status), "status {status}: {}", body.trim_end());
    Ok(body)
}
