//! TLS on the public port, with a client that shares no code with it.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use baton_lab::fleet::Fleet;
use tempfile::TempDir;

use crate::support::{
    Chat, Lone, baton, complaint, installed, output, script, skip_for_want_of, start, wait_until,
};

/// `server.pem`, `server.key`, and the authority that signed them in `client.pem`.
fn certificates() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut trustme = Command::new(installed("python"));
    output(trustme.args(["-m", "trustme", "--dir"]).arg(directory.path()));
    directory
}

fn start_with(certificates: &TempDir) -> Fleet {
    let path = certificates.path().display();
    start(&format!("--tls-cert {path}/server.pem --tls-key {path}/server.key"))
}

/// It succeeds if it gets right answers from a gateway whose certificate one of `trusted` signed.
fn client(fleet: &Fleet, trusted: &[&TempDir]) -> Command {
    let authorities = trusted.iter().map(|it| fs::read_to_string(it.path().join("client.pem")));
    let (chat, mut client) = (Chat::new(300, 20), script("tls_client.py"));
    client
        .env("URL", fleet.node("gateway-0").unwrap().url.unwrap())
        .env("AUTHORITIES", String::from_iter(authorities.map(Result::unwrap)))
        .envs([("CHAT", chat.body.to_string()), ("ANSWER", chat.expected())]);
    client
}

#[test]
fn answers_stream_over_tls_in_both_protocols_and_plain_text_is_refused() {
    let directory = certificates();
    output(&mut client(&start_with(&directory), &[&directory]));
}

#[test]
fn a_cancel_counts_though_its_sender_closes_as_the_handshake_ends() {
    let directory = certificates();
    let (fleet, mut sender) = (start_with(&directory), script("tls_canceller.py"));
    sender.env("URL", fleet.node("gateway-0").unwrap().url.unwrap());
    sender.env("AUTHORITY", directory.path().join("client.pem"));
    output(sender.env("CHAT", Chat::new(1, 1000).body.to_string()));
}

/// Node drops what it has buffered for a stream when the server closes first.
#[test]
fn a_drain_leaves_a_node_client_that_is_behind_all_of_its_answer() {
    if Command::new("node").arg("--version").output().is_err() {
        return skip_for_want_of("node");
    }
    let (directory, chat) = (certificates(), Chat::new(1, 20));
    let fleet = start_with(&directory);
    let (gateway, mut client) = (fleet.node("gateway-0").unwrap(), Command::new("node"));
    client.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/late_reader.mjs"));
    client.env("URL", gateway.url.unwrap()).env("GATEWAY_PID", gateway.pid.to_string());
    client.env("AUTHORITY", directory.path().join("client.pem"));
    let read = output(client.env("CHAT", chat.body.to_string()));
    assert!(read.ends_with("data: [DONE]\n\n"), "it read {read:?}");
}

#[test]
fn handshakes_are_signed_on_a_thread_that_serves_no_streams() {
    let directory = certificates();
    let fleet = start_with(&directory);
    let threads = fs::read_dir(format!("/proc/{}/task", fleet.node("gateway-0").unwrap().pid));
    let mut threads = threads.unwrap().map(|it| it.unwrap().path());
    let is_signer =
        |it: &PathBuf| fs::read_to_string(it.join("comm")).is_ok_and(|it| it == "handshakes\n");
    let signer = threads.find(is_signer).expect("handshakes have a thread");
    // It only ever wakes for a handshake.
    let wakes = || {
        let status = fs::read_to_string(signer.join("status")).unwrap();
        status.lines().find(|line| line.starts_with("voluntary_ctxt_switches")).unwrap().to_owned()
    };
    let before = wakes();
    output(&mut client(&fleet, &[&directory]));
    assert_ne!(wakes(), before);
}

#[test]
fn a_certificate_is_replaced_and_no_request_fails() {
    let (old, new) = (certificates(), certificates());
    let fleet = start_with(&old);
    thread::scope(|scope| {
        let replacing = scope.spawn(|| {
            // For a while the certificate does not match the key.
            for name in ["server.pem", "server.key"] {
                thread::sleep(Duration::from_secs(2));
                fs::rename(new.path().join(name), old.path().join(name)).unwrap();
            }
            let is_trusted = || client(&fleet, &[&new]).output().unwrap().status.success();
            wait_until("the new certificate", is_trusted);
        });
        while !replacing.is_finished() {
            output(&mut client(&fleet, &[&old, &new]));
        }
    });
}

#[test]
fn a_renewed_certificate_is_taken_though_its_key_was_away_when_it_came() {
    let (ours, renewed) = (certificates(), certificates());
    let file = |name| ours.path().join(name);
    // A chain that is longer, and has the same key.
    let chain = [file("server.pem"), renewed.path().join("client.pem")];
    fs::write(file("next"), chain.map(|it| fs::read_to_string(it).unwrap()).concat()).unwrap();
    let [chain, key] = ["server.pem", "server.key"].map(|it| file(it).display().to_string());
    let gateway =
        Lone::start(&format!("gateway --members /dev/null --tls-cert {chain} --tls-key {key}"));
    let lines =
        |is_wanted: &dyn Fn(&str) -> bool| gateway.log().lines().filter(|it| is_wanted(it)).count();
    let taken = || lines(&|it| it.contains("/server.") && !it.contains("keeping the old"));
    wait_until("both to be read", || taken() == 2);

    fs::rename(&key, file("away")).and_then(|()| fs::rename(file("next"), &chain)).unwrap();
    wait_until("the chain to be noticed", || lines(&|it| it.contains(&chain)) > 1);
    fs::rename(file("away"), &key).unwrap();
    wait_until("it to be taken", || taken() > 2);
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

mod known_issues {
    use super::*;

    /// Its second block has lost a line.
    #[test]
    #[should_panic(expected = "the damaged chain was taken")]
    fn a_chain_with_a_damaged_certificate_is_rejected() {
        let directory = certificates();
        let read = |name| fs::read_to_string(directory.path().join(name)).unwrap();
        let (leaf, authority) = (read("server.pem"), read("client.pem"));
        let lost = authority.split_inclusive('\n').nth(2).unwrap();
        let chain = leaf + &authority.replace(lost, "");
        let is_rejected = baton_openai::Tls::from_pem(&chain, &read("server.key")).is_err();
        assert!(is_rejected, "the damaged chain was taken");
    }
}
