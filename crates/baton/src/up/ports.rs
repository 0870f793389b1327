//! The ports that `baton up` picks for its nodes.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

use super::supervisor::Supervisor;
use crate::node::{Addresses, allow_most_files};

/// Chooses the ports that nodes were to pick for themselves. The sockets never listen. They keep any
/// other program, or fleet, from being given a port before its node has started, or while it restarts.
pub(super) fn reserve(supervisors: &mut [Supervisor]) -> Result<Vec<TcpSocket>> {
    allow_most_files();
    let reserve = |address: &mut SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(*address)?;
        *address = socket.local_addr()?;
        anyhow::Ok(socket)
    };
    let addresses = supervisors.iter_mut().flat_map(|it| {
        let Addresses { listen, admin, http, nic } = &mut it.addresses;
        [listen, admin].into_iter().chain(http).chain(nic)
    });
    let unchosen = addresses.filter(|it| it.port() == 0);
    unchosen.map(reserve).collect::<Result<_>>().context("cannot find a free port")
}
