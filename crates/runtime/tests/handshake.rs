use std::io;

use baton_runtime::{Connection, Purpose, Secret, TAG_BYTES, net};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, yield_now};

/// "baton", the version, a public key and a tag.
const GREETING_BYTES: usize = 5 + 2 + 32 + TAG_BYTES;
const CONFIRMATION_BYTES: usize = 8 + TAG_BYTES;
const NODE: Purpose = Purpose::Calls(1);
const WELCOME: &[u8] = b"welcome";

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Takes calls, and welcomes whoever gets through the handshake.
async fn node() -> String {
    let (listener, address) = listen().await;
    let welcome = |Connection { mut stream, .. }| async move {
        stream.write_all(WELCOME).await.err().unwrap_or(io::ErrorKind::UnexpectedEof.into())
    };
    tokio::spawn(net::serve(listener, Secret::new("right"), NODE, welcome));
    address
}

async fn dial(address: &str, secret: &str, purpose: Purpose) -> io::Result<Vec<u8>> {
    Ok(rest_of(net::dial(address, &Secret::new(secret), purpose).await?.stream).await)
}

async fn read(stream: &mut TcpStream, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await.unwrap();
    bytes
}

async fn rest_of(mut stream: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    _ = stream.read_to_end(&mut bytes).await;
    bytes
}

/// The three messages of a good handshake, as a wiretap would see them.
async fn record(node: &str) -> [Vec<u8>; 3] {
    let (tap, address) = listen().await;
    let relay = async {
        let (mut dialler, _) = tap.accept().await.unwrap();
        let mut listener = TcpStream::connect(node).await.unwrap();
        let greeting = read(&mut listener, GREETING_BYTES).await;
        dialler.write_all(&greeting).await.unwrap();
        let answer = read(&mut dialler, GREETING_BYTES).await;
        listener.write_all(&answer).await.unwrap();
        let confirmation = read(&mut listener, CONFIRMATION_BYTES).await;
        dialler.write_all(&confirmation).await.unwrap();
        [greeting, answer, confirmation]
    };
    let (messages, dialled) = tokio::join!(relay, dial(&address, "right", NODE));
    dialled.unwrap();
    messages
}

/// What an honest dialler makes of a listener that says this.
async fn complaint_about(script: &[u8]) -> String {
    let (impostor, address) = listen().await;
    let speak = async {
        let (mut stream, _) = impostor.accept().await.unwrap();
        stream.write_all(script).await.unwrap();
        stream.shutdown().await.unwrap();
        rest_of(stream).await
    };
    tokio::join!(speak, dial(&address, "right", NODE)).1.unwrap_err().to_string()
}

/// What a node tells a dialler that says this, after its greeting.
async fn reply_to(node: &str, script: &[u8]) -> Vec<u8> {
    let mut stream = TcpStream::connect(node).await.unwrap();
    read(&mut stream, GREETING_BYTES).await;
    stream.write_all(script).await.unwrap();
    rest_of(stream).await
}

#[tokio::test]
async fn the_right_secret_and_purpose_get_through() {
    assert_eq!(dial(&node().await, "right", NODE).await.unwrap(), WELCOME);
}

#[tokio::test]
async fn another_secret_is_refused() {
    let error = dial(&node().await, "wrong", NODE).await.unwrap_err();
    assert!(error.to_string().contains("another cluster secret"), "{error}");
}

#[tokio::test]
async fn another_purpose_is_refused() {
    let error = dial(&node().await, "right", Purpose::Writes(1)).await.unwrap_err();
    assert!(error.to_string().contains("wrong port"), "{error}");
}

#[tokio::test]
async fn another_node_is_refused() {
    let error = dial(&node().await, "right", Purpose::Calls(2)).await.unwrap_err();
    assert!(error.to_string().contains("another node answers"), "{error}");
}

#[tokio::test]
async fn another_version_is_refused_by_both_ends() {
    let node = node().await;
    let [mut greeting, mut answer, _] = record(&node).await;
    greeting[5] ^= 0x80;
    answer[5] ^= 0x80;
    assert!(complaint_about(&greeting).await.contains("wire version"));
    assert_eq!(reply_to(&node, &answer).await, b"");
}

#[tokio::test]
async fn another_protocol_is_refused_by_both_ends() {
    assert!(complaint_about(b"HTTP/1.1 400").await.contains("does not speak"));
    assert_eq!(reply_to(&node().await, b"GET / HTTP/1.1\r\n\r\n").await, b"");
}

#[tokio::test]
async fn a_recorded_handshake_fools_neither_end() {
    let node = node().await;
    let [greeting, answer, confirmation] = record(&node).await;
    assert_eq!(reply_to(&node, &answer).await, [0; CONFIRMATION_BYTES]);
    assert!(
        complaint_about(&[greeting, confirmation].concat())
            .await
            .contains("another cluster secret")
    );
}

#[tokio::test]
async fn a_crowd_of_dials_leaves_turns_for_the_rest_of_the_thread() {
    const DIALS: usize = 100;
    let (listener, address) = listen().await;
    let listener = listener.into_std().unwrap();
    let mut dials = JoinSet::new();
    for _ in 0..DIALS {
        let address = address.clone();
        dials.spawn(async move { dial(&address, "right", NODE).await });
    }
    let (mut connections, mut most_in_a_round) = (Vec::new(), 0);
    while connections.len() < DIALS {
        let before = connections.len();
        yield_now().await;
        connections.extend(listener.incoming().map_while(Result::ok));
        most_in_a_round = most_in_a_round.max(connections.len() - before);
    }
    assert!(most_in_a_round <= DIALS / 3, "{most_in_a_round} in one round");
}
