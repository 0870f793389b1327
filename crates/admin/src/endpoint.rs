//! A server's URL, resolved.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use http::Uri;

/// Where a gateway, or any OpenAI-compatible server, listens.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub address: SocketAddr,
    pub host: String,
    /// What comes before `/v1` in a path.
    pub root: String,
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(url: &str) -> Result<Self> {
        let uri: Uri = url.parse()?;
        ensure!(uri.scheme_str() == Some("http"), "must start with http://");
        let host =
            format!("{}:{}", uri.host().context("has no host")?, uri.port_u16().unwrap_or(80));
        let addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
        let address = addresses.min_by_key(SocketAddr::is_ipv6).context("has no address")?;
        let root = uri.path().trim_end_matches('/').trim_end_matches("/v1").to_owned();
        Ok(Self { address, host, root })
    }
}
