//! The tasks that carry a gateway's links, to workers and to the ID table.

use std::io;
use std::sync::Arc;

use baton_ids::shell::{LinkEvent, keep_link};
use baton_protocol::{MessageKind, Reply};
use baton_runtime::{Driver, Pump, Purpose, Secret, net};

use super::GatewayShell;
use super::replica_watch::ReplicaWatch;
use crate::LinkId;

pub(super) async fn run_worker_link(
    id: LinkId,
    address: Arc<str>,
    pump: Pump,
    secret: Secret,
    driver: Driver<GatewayShell>,
) {
    let error = match net::dial_aside(&address, &secret, Purpose::Calls(id.node.0)).await {
        Ok(connection) => {
            driver.with(|shell, now| shell.gateway.handle_link_up(now, id));
            let deliver = |replies: Vec<Reply>| {
                driver.feed(|shell, now| {
                    for reply in replies {
                        shell.received.add_reply(&reply);
                        shell.gateway.handle_reply(now, id, reply);
                    }
                });
            };
            let error = pump.run(connection, deliver).await;
            match error.kind() {
                io::ErrorKind::InvalidData => tracing::warn!(%address, %error, "link dropped"),
                // This gateway closed it, as it does every link that it dialled for one prompt.
                io::ErrorKind::ConnectionAborted => tracing::debug!(%address, "link closed"),
                _ => tracing::info!(%address, %error, "link lost"),
            }
            error
        }
        Err(error) => error,
    };
    let refused = error.kind() == io::ErrorKind::ConnectionRefused;
    driver.with(|shell, now| shell.gateway.handle_link_down(now, id, refused));
}

/// Keeps a link to each of the ID table's replicas, which are at these addresses, by ordinal.
pub fn dial_replicas(addresses: Arc<[String]>, driver: &Driver<GatewayShell>) {
    driver.with(|shell, _| shell.replica_watch = ReplicaWatch::new(&addresses));
    for ordinal in 0..addresses.len() {
        let (secret, driver) = (driver.inspect(|shell| shell.secret.clone()), driver.clone());
        let on_event = move |event| match event {
            LinkEvent::Up(link) => driver.with(|shell, now| {
                shell.replicas.insert(ordinal, Box::new(move |call| link.send(&call)));
                shell.gateway.handle_table_up(now, ordinal);
            }),
            LinkEvent::Messages(replies) => driver.feed(|shell, now| {
                for reply in replies {
                    shell.received.add(MessageKind::Table);
                    shell.gateway.handle_table_reply(now, ordinal, reply);
                }
            }),
            LinkEvent::Down => driver.with(|shell, now| {
                shell.replicas.remove(&ordinal);
                shell.gateway.handle_table_down(now, ordinal);
            }),
        };
        tokio::spawn(keep_link(addresses.clone(), ordinal, secret, on_event));
    }
}
