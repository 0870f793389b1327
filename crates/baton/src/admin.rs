//! One request to a node's admin port.

use std::time::Duration;

use anyhow::{Context, Result};
use http_body_util::BodyExt;
use hyper::{Method, Request, StatusCode, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, time::timeout};

/// A frozen node accepts connections and never answers.
const PATIENCE: Duration = Duration::from_secs(2);

/// `admin` is the node's admin URL. Returns the status and the body.
pub async fn call(
    admin: &str,
    method: Method,
    path: &str,
    json: String,
) -> Result<(StatusCode, String)> {
    let address = admin.trim_start_matches("http://");
    let request = Request::builder()
        .method(method)
        .uri(path)
        .header(header::HOST, address)
        .header(header::CONTENT_TYPE, "application/json")
        .body(json)?;
    let exchange = async {
        let socket = TokioIo::new(TcpStream::connect(address).await?);
        let (mut sender, connection) = http1::handshake(socket).await?;
        tokio::spawn(connection);
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        Ok((head.status, String::from_utf8_lossy(&body).into_owned()))
    };
    timeout(PATIENCE, exchange).await.ok().context("no answer")?
}
