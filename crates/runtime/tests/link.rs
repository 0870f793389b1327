use std::time::Duration;

use baton_runtime::{FRAME_BYTES_MAX, Link, Purpose, Secret, net};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

/// A link, and each batch of messages that comes out at its other end.
async fn link() -> (Link, mpsc::Receiver<Vec<u8>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, secret) = (listener.local_addr().unwrap().to_string(), Secret::new("right"));
    let (sender, batches) = mpsc::channel(8);
    let receive = |connection| async move {
        let (_link, pump) = Link::new();
        pump.run(connection, |batch| sender.try_send(batch).unwrap()).await
    };
    tokio::spawn(net::serve(listener, secret.clone(), Purpose::Calls(1), receive));
    let (link, pump) = Link::new();
    let connection = net::dial(&address, &secret, Purpose::Calls(1)).await.unwrap();
    tokio::spawn(pump.run(connection, |_: Vec<u8>| ()));
    (link, batches)
}

#[tokio::test]
async fn messages_that_may_wait_leave_in_order_as_soon_as_one_is_due() {
    let (link, mut batches) = link().await;
    let (soon, never) = (Duration::from_millis(20), Duration::from_secs(3600));
    for delay in [Duration::ZERO, soon] {
        link.send_within(never, &1_u8);
        assert!(timeout(soon, batches.recv()).await.is_err());
        link.send_within(delay, &2_u8);
        link.send_within(never, &3_u8);
        assert_eq!(batches.recv().await.unwrap(), [1, 2, 3]);
    }
}

#[tokio::test]
async fn a_message_that_is_too_large_fails_alone() {
    let (link, mut batches) = link().await;
    link.send(&1_u8);
    // CBOR's head of a long string has five bytes.
    link.send(&"a".repeat(FRAME_BYTES_MAX - 4));
    link.send(&2_u8);
    assert_eq!(timeout(Duration::from_secs(10), batches.recv()).await, Ok(Some(vec![1, 2])));
}
