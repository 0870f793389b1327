//! Which port and which of its addresses to use. Where that is in doubt, the operator must say.

use std::net::Ipv6Addr;
use std::str::FromStr;
use std::{fmt, io};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// `mlx5_0`, or with a port, `mlx5_0:2`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceName {
    pub(super) name: String,
    port: Option<u8>,
}

/// A port that is up.
#[derive(Clone, Debug, Display)]
#[display("{device}:{number}")]
pub(crate) struct Port {
    pub(crate) device: String,
    pub(crate) number: u8,
    pub(crate) lid: u16,
    /// As verbs count it: 1 is 256 bytes, and 5 is 4,096.
    pub(crate) mtu: u32,
    pub(crate) gids: Vec<Gid>,
}

/// One of a port's addresses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Display)]
#[display("{index} ({})", address.to_canonical())]
pub(crate) struct Gid {
    pub(crate) index: u8,
    pub(crate) kind: GidKind,
    pub(crate) address: Ipv6Addr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum GidKind {
    RoceV1,
    RoceV2,
    InfiniBand,
}

/// The port and the address that a worker took as it started. Each of its NICs is given them.
#[derive(Clone, Debug, Serialize, Deserialize, Display)]
#[display("{device}:{port}, GID {gid}")]
pub(crate) struct Choice {
    pub(crate) device: String,
    pub(crate) port: u8,
    pub(crate) gid: Gid,
    /// The operator's.
    gid_index: Option<u8>,
}

/// What a queue pair needs to know of its port. Any of it can change while a worker runs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Path {
    pub(crate) gid: Gid,
    pub(crate) lid: u16,
    pub(crate) mtu: u32,
}

impl Choice {
    /// Finds its address in the port as that is now, at any index. If the address has gone, one that is
    /// as good and in no doubt stands in for it.
    pub(super) fn path(&self, port: Option<Port>) -> Result<Path, String> {
        let port = port.ok_or_else(|| format!("its RDMA port is down: {self}"))?;
        let is_own = |it: &Gid| (it.kind, it.address) == (self.gid.kind, self.gid.address);
        let own = port.gids.iter().copied().filter(is_own).min_by_key(|it| *it != self.gid);
        let other =
            || choose_gid(&port, self.gid_index).ok().filter(|it| it.rank() == self.gid.rank());
        let gid = own
            .or_else(other)
            .ok_or_else(|| format!("its RDMA port has lost its address: {self}"))?;
        Ok(Path { gid, lid: port.lid, mtu: port.mtu })
    }
}

impl Gid {
    /// Routable ones are better, and IPv4 best. On InfiniBand, the first is the port's own.
    fn rank(&self) -> impl Ord + use<> {
        let is_own = self.kind == GidKind::InfiniBand && self.index == 0;
        let is_ipv4 = self.address.to_ipv4_mapped().is_some();
        (self.kind, is_own, is_ipv4, !self.address.is_unicast_link_local())
    }
}

pub(super) fn choose(
    mut ports: Vec<Port>,
    device: Option<&DeviceName>,
    gid_index: Option<u8>,
) -> io::Result<Choice> {
    let number = device.and_then(|device| device.port);
    ports.retain(|port| number.is_none_or(|number| number == port.number));
    let none = match device {
        Some(device) => format!("--rdma-device {device}: no such port is up: see `rdma link`"),
        None => "this machine has no RDMA port that is up: see `rdma link`".into(),
    };
    let port = only(ports, none, "RDMA ports are up: choose one with --rdma-device")?;
    let gid = choose_gid(&port, gid_index)?;
    Ok(Choice { device: port.device, port: port.number, gid, gid_index })
}

fn choose_gid(port: &Port, index: Option<u8>) -> io::Result<Gid> {
    let (mut gids, best) = (port.gids.clone(), port.gids.iter().map(Gid::rank).max());
    gids.retain(|gid| index.map_or(Some(gid.rank()) == best, |it| it == gid.index));
    let none = match index {
        Some(index) => format!("--rdma-gid-index {index}: {port} has none: see `ibv_devinfo -v`"),
        None => format!("{port} has no address: give its network interface one"),
    };
    only(gids, none, &format!("addresses of {port} would do: choose one with --rdma-gid-index"))
}

fn only<T: fmt::Display>(mut all: Vec<T>, none: String, several: &str) -> io::Result<T> {
    if all.len() > 1 {
        let names = Vec::from_iter(all.iter().map(T::to_string)).join(", ");
        return Err(io::Error::other(format!("{} {several}, from {names}", all.len())));
    }
    all.pop().ok_or_else(|| io::Error::other(none))
}

impl FromStr for DeviceName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, port) = text.split_once(':').map_or((text, None), |(name, it)| (name, Some(it)));
        match port.map(str::parse).transpose() {
            Ok(port) if !name.is_empty() => Ok(Self { name: name.into(), port }),
            _ => Err("must be like `mlx5_0`, or with a port, `mlx5_0:1`"),
        }
    }
}

impl fmt::Display for DeviceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As mlx5 lists them: each address for both versions of RoCE.
    fn port(number: u8, addresses: &[&str]) -> Port {
        let gids = addresses.iter().flat_map(|it| [(GidKind::RoceV1, it), (GidKind::RoceV2, it)]);
        let gids = gids.zip(0..).map(|((kind, it), index)| Gid {
            index,
            kind,
            address: it.parse().unwrap(),
        });
        Port { device: "mlx5_0".into(), number, lid: 0, mtu: 5, gids: gids.collect() }
    }

    #[test]
    fn a_chosen_address_is_followed_and_no_worse_one_stands_in_for_it() {
        let (local, own) = ("fe80::1", "::ffff:192.0.2.1");
        let (second, third) = ("::ffff:192.0.2.2", "::ffff:192.0.2.3");
        let choice = choose(vec![port(1, &[local, own])], None, None).unwrap();
        for (port, expected) in [
            (Some(port(1, &[local, second, own])), "5 (192.0.2.1)"),
            (Some(port(1, &[local, second])), "3 (192.0.2.2)"),
            (Some(port(1, &[local, second, third])), "its RDMA port has lost its address"),
            (Some(port(1, &[local])), "its RDMA port has lost its address"),
            (None, "its RDMA port is down"),
        ] {
            let said = choice.path(port).map_or_else(|it| it, |it| it.gid.to_string());
            assert!(said.starts_with(expected), "{said}");
        }
    }

    #[test]
    fn the_one_routable_address_is_chosen_and_any_doubt_is_an_error() {
        let (local, one, other) = ("fe80::1", "::ffff:192.0.2.1", "::ffff:192.0.2.2");
        let two_ports = || vec![port(1, &[local]), port(2, &[local, "2001:db8::1"])];
        for (ports, device, gid_index, expected) in [
            (vec![port(1, &[local, one])], None, None, "mlx5_0:1 3 (192.0.2.1)"),
            (vec![port(1, &[local, one])], None, Some(0), "mlx5_0:1 0 (fe80::1)"),
            (two_ports(), Some("mlx5_0:2"), None, "mlx5_0:2 3 (2001:db8::1)"),
            (two_ports(), None, None, "--rdma-device, from mlx5_0:1, mlx5_0:2"),
            (two_ports(), Some("mlx5_0:3"), None, "mlx5_0:3: no such port is up"),
            (vec![port(1, &[one, other])], None, None, "from 1 (192.0.2.1), 3 (192.0.2.2)"),
            (vec![port(1, &[one])], None, Some(7), "--rdma-gid-index 7: mlx5_0:1 has none"),
            (vec![], None, None, "no RDMA port"),
        ] {
            let device = device.map(|it| it.parse().unwrap());
            let chosen = choose(ports, device.as_ref(), gid_index);
            let said = chosen.map_or_else(
                |it| it.to_string(),
                |it| format!("{}:{} {}", it.device, it.port, it.gid),
            );
            assert!(said.contains(expected), "{said}");
        }
    }
}
