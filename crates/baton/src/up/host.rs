//! The flags that make `baton up` one host of a larger fleet.

use std::env;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use baton_cluster::membership::Servers;
use baton_protocol::{Role, Zone};
use baton_runtime::Secret;

use crate::node::{Addresses, Advertised, read_secret, zone};

/// Below the ports that a kernel gives to outgoing connections, even with a widened range.
const BASE_PORT: u16 = 10_000;
const PORTS_PER_NODE: usize = 3;

#[derive(clap::Args)]
#[command(next_help_heading = "One host of a larger fleet")]
pub struct Host {
    #[command(flatten)]
    etcd: Servers,

    /// Listen on every interface, advertise this name or IP, and start each node's name with it.
    // Lets other machines reach these nodes; there is no gain to measure. Off, since a fleet on one
    // machine is safest on loopback. Turn it on for each host of a larger fleet. See
    // journal/faults-on-separate-machines.md.
    #[arg(long = "host", value_name = "HOST")]
    advertised: Option<Advertised>,

    /// The zone that this host is in.
    // Keeps nearly all page bytes from crossing zones. Off, since only the operator knows where a host
    // is. Turn it on in any fleet that spans zones. See journal/a-grid-in-each-zone.md.
    #[arg(long, value_name = "NAME", value_parser = zone, env = "BATON_ZONE")]
    pub zone: Option<Zone>,

    /// The replicas of the fleet's ID table, each of which is a `baton ids`. With --etcd this is
    /// needed. [default: three for each shard, which this starts]
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', env = "BATON_IDS")]
    pub ids: Vec<String>,

    /// The first of the internal ports, three for each node. 0 picks free ones.
    /// [default: 10000 with --host, otherwise 0]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,

    /// Holds the cluster secret, which otherwise comes from BATON_SECRET.
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,

    /// With --host and no cluster secret, let anyone join and write pages.
    // Saves handing out a secret, and no CPU that was measured. Off, since whoever reaches a port
    // could then give users wrong answers. Turn it on only for a trial on a network of your own.
    // See journal/encrypted-links.md.
    #[arg(long)]
    insecure_without_secret: bool,

    /// With --host and no --api-keys, let anyone use the fleet.
    // Saves handing out keys; no gain in speed was measured. Off, since anyone could then be many
    // tenants, and take every share. Turn it on behind a proxy that checks keys itself. See
    // journal/a-gateway-short-of-cores.md.
    #[arg(long)]
    pub insecure_without_api_keys: bool,
}

impl Host {
    pub fn is_one_of_many(&self) -> bool {
        self.etcd.is_given()
    }

    /// Where other nodes reach a port of this host.
    pub fn reached_at(&self, bound: SocketAddr) -> String {
        self.advertised().map_or(bound.to_string(), |host| host.of(bound))
    }

    pub fn advertised(&self) -> Option<Advertised> {
        self.advertised.as_ref().map(Advertised::without_port)
    }

    pub fn name(&self, node: String) -> String {
        self.advertised().map_or(node.clone(), |host| format!("{host}-{node}"))
    }

    /// Whether a `baton up` on this host gives that name to a gateway.
    pub fn is_own_gateway(&self, name: &str) -> bool {
        name.strip_prefix(&self.name("gateway-".into())).is_some_and(|it| it.parse::<u16>().is_ok())
    }

    /// A fleet that stays on loopback gets a secret of its own, unless it is given one.
    pub fn needs_own_secret(&self) -> bool {
        let is_given = self.secret_file.is_some() || env::var_os("BATON_SECRET").is_some();
        self.advertised.is_none() && !is_given
    }

    pub fn address(&self, port: u16) -> SocketAddr {
        let ip: IpAddr = match &self.advertised {
            None => Ipv4Addr::LOCALHOST.into(),
            Some(host) if host.is_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
            Some(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        (ip, port).into()
    }

    /// All but the public port, for the node at `place` among this host's.
    pub fn internal_addresses(&self, role: Role, place: usize) -> Result<Addresses> {
        let [listen, admin, nic] = self.internal_ports(place)?.map(|port| self.address(port));
        let nic = matches!(role, Role::Prefill | Role::Decode).then_some(nic);
        Ok(Addresses { listen, admin, http: None, nic })
    }

    fn internal_ports(&self, place: usize) -> Result<[u16; PORTS_PER_NODE]> {
        let base = self.base_port.unwrap_or(if self.advertised.is_some() { BASE_PORT } else { 0 });
        if base == 0 {
            return Ok([0; PORTS_PER_NODE]);
        }
        let last = u16::try_from(usize::from(base) + (place + 1) * PORTS_PER_NODE - 1).ok();
        let last =
            last.with_context(|| format!("--base-port {base}: too high for so many nodes"))?;
        Ok([last - 2, last - 1, last])
    }

    pub fn flags(&self, command: &mut Command) {
        command.args(self.etcd.flags());
        command.args(self.advertised().map(|host| format!("--advertise={host}")));
        command.args(self.insecure_without_secret.then_some("--insecure-without-secret"));
    }

    /// The secret that its nodes have.
    pub fn read_secret(&self, own: Option<&str>) -> Result<Secret> {
        let given = read_secret(self.secret_file.as_deref())?;
        Ok(given.unwrap_or_else(|| Secret::new(own.unwrap_or_default())))
    }

    /// Gives a command this fleet's secret.
    pub fn secret(&self, command: &mut Command, own: Option<&str>) {
        command.envs(own.map(|secret| ("BATON_SECRET", secret)));
        if let Some(file) = &self.secret_file {
            command.arg("--secret-file").arg(file);
        }
    }
}
