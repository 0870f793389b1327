//! TLS, by rustls. The handshake chooses between HTTP/2 and HTTP/1.1.

use std::path::Path;
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::{ServerConfig, crypto::ring};

use super::chunks::Socket;
use super::http1::HypersEnd;
use super::routes::Api;
use super::{CLIENT_SILENCE_MAX, Closing, http1, http2};

#[derive(Clone)]
pub struct Tls(TlsAcceptor);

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
        Ok(Self(Arc::new(config).into()))
    }

    pub(super) async fn serve(
        self,
        stream: TcpStream,
        api: Arc<Api>,
        mut closing: Closing,
    ) -> Option<()> {
        let socket = Socket::new(stream);
        let stream = HypersEnd::new(socket.clone());
        let stream = tokio::select! {
            shaken = timeout(CLIENT_SILENCE_MAX, self.0.accept(stream)) => shaken.ok()?.ok()?,
            _ = closing.changed() => return None,
        };
        if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
            http2::serve(stream, api, closing).await
        } else {
            http1::serve_encrypted(stream, &socket, api, closing).await
        }
    }
}
