//! TLS on the public port, with a client that shares no code with it.

use std::process::Command;

use tempfile::TempDir;

use crate::support::{Chat, baton, complaint, installed, output, script, start};

/// `server.pem`, `server.key`, and the authority that signed them in `client.pem`.
fn certificates() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut trustme = Command::new(installed("python"));
    output(trustme.args(["-m", "trustme", "--dir"]).arg(directory.path()));
    directory
}

#[test]
fn answers_stream_over_tls_in_both_protocols_and_plain_text_is_refused() {
    let directory = certificates();
    let path = directory.path().display();
    // Tokens come one at a time, as they must to tempt the gateway to write them unencrypted.
    let fleet = start(&format!("--tls-cert {path}/server.pem --tls-key {path}/server.key"));
    let chat = Chat::new(300, 20);
    output(
        script("tls_client.py")
            .env("URL", fleet.node("gateway-0").unwrap().url.unwrap())
            .env("AUTHORITY", format!("{path}/client.pem"))
            .envs([("CHAT", chat.body.to_string()), ("ANSWER", chat.expected())]),
    );
}

#[test]
fn a_gateway_does_not_start_with_half_of_tls_or_with_the_wrong_key() {
    let (ours, other) = (certificates(), certificates());
    let (ours, other) = (ours.path().display(), other.path().display());
    for (flags, advice) in [
        (format!("--tls-key {ours}/server.key"), "both --tls-cert and --tls-key"),
        (format!("--tls-cert {ours}/server.pem --tls-key {ours}/server.pem"), "private key as PEM"),
        (format!("--tls-cert {ours}/server.pem --tls-key {other}/server.key"), "and its key"),
    ] {
        let said = complaint(&mut baton(&format!("gateway --listen 127.0.0.1:0 {flags}")));
        assert!(said.contains(advice), "{said}");
    }
}
