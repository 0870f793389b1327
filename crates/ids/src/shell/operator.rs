//! An operator's calls to the ID table, for `baton ids confirm`, `baton retire` and `baton up`.
//!
//! Each takes the whole list of replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::{Call, Leader, Order, Proposal, Reply, Shard, Status, TableId};
use baton_runtime::{Link, Secret};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::TIMEOUT;
pub use super::founding::{Init, Trusted, init, trust};
use super::links::{Dialler, purpose};

const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// The table, as a replica that has a leader knows it.
pub async fn status(addresses: &[String], shard: Shard, secret: &Secret) -> io::Result<Status> {
    let mut has_leader = false;
    let pick = move |reply| match reply {
        Reply::Standing(standing) => {
            has_leader =
                standing.is_some_and(|it| it.shard == shard && it.leader != Leader::Unknown);
            None
        }
        Reply::Status(status) => has_leader.then_some(*status),
        _ => None,
    };
    ask(addresses, shard, secret, Call::Status, pick, "no replica has a table with a leader").await
}

/// Has that table, and no other, commit the order. Says whether it was carried out.
pub async fn order(
    addresses: &[String],
    shard: Shard,
    secret: &Secret,
    table: TableId,
    order: Order,
) -> io::Result<bool> {
    let number = rand::random();
    let pick = move |reply| match reply {
        Reply::Ordered(its, is_done) if its == number => Some(is_done),
        _ => None,
    };
    let call = Call::Propose(table, Proposal::Order(number, order));
    ask(addresses, shard, secret, call, pick, &format!("table {table} did not commit the order"))
        .await
}

/// Repeats a call to every replica of the shard, until `pick` takes a reply. Each link has a clone of `pick`.
async fn ask<T: Send + 'static>(
    addresses: &[String],
    shard: Shard,
    secret: &Secret,
    call: Call,
    pick: impl FnMut(Reply) -> Option<T> + Clone + Send + 'static,
    failure: &str,
) -> io::Result<T> {
    let (found, mut answers) = mpsc::channel(1);
    let causes = Arc::new(baton_runtime::Mutex::new(vec![None; addresses.len()]));
    let mut tasks = JoinSet::new();
    for ordinal in super::ordinals_of(shard, addresses) {
        let (address, secret) = (addresses[ordinal].clone(), secret.clone());
        let purpose = purpose(ordinal, addresses.len());
        let (call, mut pick) = (call.clone(), pick.clone());
        let (found, causes) = (found.clone(), causes.clone());
        tasks.spawn(async move {
            loop {
                let dialled = Dialler::Client.dial(&address, &secret, purpose).await;
                causes.lock()[ordinal] =
                    dialled.as_ref().err().map(|it| format!("; {address}: {it}"));
                if let Ok(connection) = dialled {
                    let (link, pump) = Link::new();
                    let deliver = |replies: Vec<Reply>| {
                        let picked = replies.into_iter().filter_map(&mut pick);
                        picked.for_each(|it| _ = found.try_send(it));
                    };
                    tokio::select! {
                        _ = pump.run(connection, deliver) => {}
                        () = repeat(&link, &call) => {}
                    }
                }
                sleep(REPEAT_AFTER).await;
            }
        });
    }
    timeout(TIMEOUT, answers.recv()).await.ok().flatten().ok_or_else(|| {
        let causes = String::from_iter(causes.lock().iter().flatten().cloned());
        let advice =
            "check --ids, --shards, the cluster secret, and that a majority of the replicas run";
        io::Error::new(io::ErrorKind::TimedOut, format!("{failure}: {advice}{causes}"))
    })
}

async fn repeat(link: &Link, call: &Call) {
    loop {
        link.send(call);
        sleep(REPEAT_AFTER).await;
    }
}
