//! Where etcd is, and how to be let in. The files are read for each connection, so they can be renewed.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use baton_text::pem;
use http::Uri;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::messages::Login;
use crate::membership::disk;

/// For TCP, and again for TLS.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default, clap::Args)]
#[group(skip)]
pub struct Servers {
    /// The etcd in which the fleet is listed.
    #[arg(
        id = "etcd",
        long = "etcd",
        value_name = "URL,…",
        value_delimiter = ',',
        env = "BATON_ETCD"
    )]
    pub(super) endpoints: Vec<Endpoint>,
    /// The PEM certificates of the authorities to trust, for an https --etcd.
    // This and the three below reach an etcd that has TLS or a login; there is no gain to measure.
    // Off, since each needs a file from the operator. Turn on those that your etcd asks for. See
    // journal/membership.md.
    #[arg(long, value_name = "FILE", env = "BATON_ETCD_CA")]
    etcd_ca: Option<PathBuf>,
    /// A PEM chain of certificates, for an etcd that asks its clients for one.
    #[arg(long, value_name = "FILE", env = "BATON_ETCD_CERT")]
    etcd_cert: Option<PathBuf>,
    /// The PEM private key of --etcd-cert. [default: in the same file]
    #[arg(long, value_name = "FILE", env = "BATON_ETCD_KEY")]
    etcd_key: Option<PathBuf>,
    /// Holds `USER:PASSWORD`, for an etcd that asks for a login.
    #[arg(long, value_name = "FILE", env = "BATON_ETCD_LOGIN")]
    etcd_login: Option<PathBuf>,
}

/// One etcd server.
#[derive(Clone)]
pub(super) struct Endpoint {
    is_tls: bool,
    host: String,
    port: u16,
}

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

impl Servers {
    pub fn is_given(&self) -> bool {
        !self.endpoints.is_empty()
    }

    /// `None` if there is no etcd. Fails if a file that it needs cannot be used.
    pub fn checked(&self) -> io::Result<Option<Self>> {
        if self.endpoints.iter().any(|it| it.is_tls) {
            self.tls()?;
        }
        if self.etcd_ca.is_some() && self.endpoints.iter().any(|it| !it.is_tls) {
            return Err(io::Error::other(
                "--etcd-ca would not be used: begin --etcd with https://",
            ));
        }
        self.is_given().then(|| self.read_login().map(|_| self.clone())).transpose()
    }

    /// The flags that give another process these settings.
    pub fn flags(&self) -> Vec<OsString> {
        let Self { endpoints, etcd_ca, etcd_cert, etcd_key, etcd_login } = self;
        let mut flags = Vec::from_iter(endpoints.iter().map(|it| format!("--etcd={it}").into()));
        for (name, file) in
            [("ca", etcd_ca), ("cert", etcd_cert), ("key", etcd_key), ("login", etcd_login)]
        {
            flags.extend(
                file.iter().flat_map(|file| [format!("--etcd-{name}").into(), file.into()]),
            );
        }
        flags
    }

    pub(super) async fn connect(&self, endpoint: &Endpoint) -> io::Result<Box<dyn Stream>> {
        let stream = baton_runtime::connect_within(CONNECT_TIMEOUT, &endpoint.authority()).await?;
        stream.set_nodelay(true)?;
        if !endpoint.is_tls {
            return Ok(Box::new(stream));
        }
        let name = ServerName::try_from(endpoint.host.trim_matches(['[', ']']).to_owned());
        let servers = self.clone();
        let shake_hands = async {
            let tls = disk::run(move || servers.tls()).await?;
            tls.connect(name.map_err(io::Error::other)?, stream).await
        };
        Ok(Box::new(timeout(CONNECT_TIMEOUT, shake_hands).await??))
    }

    pub(super) async fn login(&self) -> io::Result<Option<Login>> {
        if self.etcd_login.is_none() {
            return Ok(None);
        }
        let servers = self.clone();
        disk::run(move || servers.read_login()).await
    }

    fn read_login(&self) -> io::Result<Option<Login>> {
        let Some(path) = &self.etcd_login else { return Ok(None) };
        let text = read("login", path)?;
        let login = text.trim().split_once(':');
        let login = login.map(|(name, word)| Login { name: name.into(), password: word.into() });
        login.map(Some).ok_or_else(|| blame("login", path, "must be `USER:PASSWORD`"))
    }

    fn tls(&self) -> io::Result<TlsConnector> {
        let ca =
            self.etcd_ca.as_ref().ok_or(io::Error::other("an https --etcd needs --etcd-ca"))?;
        let mut roots = RootCertStore::empty();
        if roots.add_parsable_certificates(certificates("ca", ca)?).0 == 0 {
            return Err(blame("ca", ca, "has no certificate"));
        }
        #[allow(deprecated, reason = "the other provider needs a C toolchain")]
        let builder = ClientConfig::builder_with_provider(ring::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
        let builder = builder.with_root_certificates(roots);
        let mut config = match &self.etcd_cert {
            None => builder.with_no_client_auth(),
            Some(chain) => {
                let path = self.etcd_key.as_ref().unwrap_or(chain);
                let key = PrivateKeyDer::from_pem_slice(pem(&read("key", path)?).as_bytes())
                    .map_err(|it| blame("key", path, it))?;
                let config = builder.with_client_auth_cert(certificates("cert", chain)?, key);
                config.map_err(|error| blame("cert", chain, error))?
            }
        };
        config.alpn_protocols = vec![b"h2".into()];
        Ok(Arc::new(config).into())
    }
}

fn certificates(flag: &str, path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_slice_iter(pem(&read(flag, path)?).as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|it| blame(flag, path, it))
}

fn read(flag: &str, path: &Path) -> io::Result<String> {
    baton_text::read(path).map_err(|error| blame(flag, path, error))
}

fn blame(flag: &str, path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::other(format!("--etcd-{flag} {}: {error}", path.display()))
}

impl Endpoint {
    pub(super) fn authority(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }
}

impl FromStr for Endpoint {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let uri = url.parse::<Uri>().unwrap_or_default();
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
            return Err("must be like http://HOST:2379 or https://HOST:2379");
        };
        let has_port = uri.authority().is_some_and(|it| !it.as_str().ends_with(host));
        let port = if has_port { uri.port_u16() } else { Some(2379) };
        let port = port.ok_or("its port must be a number up to 65535")?;
        Ok(Self { is_tls: scheme == "https", host: host.into(), port })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}", if self.is_tls { "https" } else { "http" }, self.authority())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_port_gets_the_default() {
        let port = |host| format!("http://{host}").parse::<Endpoint>().ok().map(|it| it.port);
        assert_eq!(["etcd", "[::1]/", "[::1]:7"].map(port), [Some(2379), Some(2379), Some(7)]);
        assert_eq!(["etcd:99999", "etcd:23z9", "etcd:"].map(port), [None; 3]);
    }
}
