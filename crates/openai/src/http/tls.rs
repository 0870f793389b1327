//! TLS, by rustls. The handshake chooses between HTTP/2 and HTTP/1.1.

use std::io;
use std::path::Path;
use std::sync::Arc;

use baton_runtime::Mutex;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ServerConfig, crypto::ring};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

use super::BUFFER_BYTES_MAX;
use crate::limits::Connection;
use crate::socket::Socket;

/// What rustls holds.
const CONNECTION_BYTES: usize = 32 << 10;

/// Clones share their certificate.
#[derive(Clone)]
pub struct Tls(Arc<Mutex<TlsAcceptor>>);

impl Tls {
    /// Both files are PEM. The server's own certificate comes first.
    pub fn from_files(certificates: &Path, key: &Path) -> Result<Self, String> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(certificates)
            .and_then(Iterator::collect)
            .map_err(|error| format!("cannot read the certificates as PEM: {error}"))?;
        let key = PrivateKeyDer::from_pem_file(key)
            .map_err(|error| format!("cannot read the private key as PEM: {error}"))?;
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but is light to build"
        )]
        let provider = Arc::new(ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports them")
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(|error| format!("they must be a certificate and its key: {error}"))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self(Arc::new(Mutex::new(Arc::new(config).into()))))
    }

    /// For new connections. An error changes nothing.
    pub fn replace(&self, certificates: &Path, key: &Path) -> Result<(), String> {
        *self.0.lock() = Self::from_files(certificates, key)?.0.lock().clone();
        Ok(())
    }

    /// Also returns whether the client chose HTTP/2.
    pub(super) async fn accept(
        self,
        connection: &Connection,
    ) -> io::Result<(Box<TlsStream<Socket>>, bool)> {
        connection.grow(CONNECTION_BYTES);
        let (acceptor, socket) = (self.0.lock().clone(), connection.socket.clone());
        let stream = acceptor
            .accept_with(socket, |tls| tls.set_buffer_limit(Some(BUFFER_BYTES_MAX)))
            .await?;
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Box::new(stream), is_http2))
    }
}
