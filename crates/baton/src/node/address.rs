//! The address that a node gives to others, which need not be the one that it listens on.

use std::fmt;
use std::net::{Ipv6Addr, SocketAddr};
use std::str::FromStr;

/// `HOST[:PORT]`. A name is resolved by whoever dials it, each time.
#[derive(Clone, Debug, PartialEq)]
pub struct Advertised {
    /// An IPv6 address is kept in its brackets.
    pub host: String,
    pub port: Option<u16>,
}

impl Advertised {
    pub fn without_port(&self) -> Self {
        Self { host: self.host.clone(), port: None }
    }

    /// `HOST:PORT` for a socket that is bound to `bound`.
    pub fn of(&self, bound: SocketAddr) -> String {
        format!("{}:{}", self.host, self.port.unwrap_or(bound.port()))
    }

    pub fn is_ipv6(&self) -> bool {
        self.host.starts_with('[')
    }
}

impl FromStr for Advertised {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const ADVICE: &str = "must be a host name or an IP address, with or without a `:PORT`";
        if let Ok(ip) = text.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            return Ok(Self { host: format!("[{ip}]"), port: None });
        }
        if let Ok(SocketAddr::V6(address)) = text.parse() {
            return Ok(Self { host: format!("[{}]", address.ip()), port: Some(address.port()) });
        }
        let (host, port) = match text.split_once(':') {
            Some((host, port)) => (host, Some(port.parse().map_err(|_| ADVICE)?)),
            None => (text, None),
        };
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if host.is_empty() || !host.bytes().all(is_allowed) {
            return Err(ADVICE);
        }
        Ok(Self { host: host.into(), port })
    }
}

impl fmt::Display for Advertised {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.host)?;
        self.port.map_or(Ok(()), |port| write!(formatter, ":{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_is_the_bound_one_unless_another_is_given() {
        let bound = "0.0.0.0:7".parse().unwrap();
        let advertised = |text: &str| text.parse::<Advertised>().map(|it| it.of(bound)).ok();
        for (text, address) in [
            ("rack-1.example", "rack-1.example:7"),
            ("10.0.0.1:9", "10.0.0.1:9"),
            ("fd00::2", "[fd00::2]:7"),
            ("[fd00::2]:9", "[fd00::2]:9"),
        ] {
            assert_eq!(advertised(text).as_deref(), Some(address));
        }
        assert_eq!(["", ":9", "host:", "http://host"].map(advertised), [const { None }; 4]);
    }
}
