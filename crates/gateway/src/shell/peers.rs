//! How gateways compare their [`Fitness`]. Only one that lacks something asks, and no request waits for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::peer::{Fitness, GATEWAY, Query};
use baton_runtime::{Driver, Link, Purpose, Secret, awake_timeout, net};
use rand::seq::IteratorRandom;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::GatewayShell;
use super::health::rank;

const PURPOSE: Purpose = Purpose::Calls(GATEWAY.0);

const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

/// A round asks so many at random, and the one that last outdid this gateway.
const PEERS_PER_ROUND: usize = 3;

/// What gateways are taken to say if none answers. It outdoes only a gateway that has nothing, which
/// is then likely to be cut off alone.
const UNHEARD: Fitness = Fitness { models: 0, reaches_table: true, delayed_percent: None };

/// Answers other gateways, and asks them when it must. `address` is this one's on the list. Never returns.
pub async fn serve_peers(listener: TcpListener, address: Arc<str>, driver: Driver<GatewayShell>) {
    let (secret, asked) = (driver.inspect(|shell| shell.secret.clone()), driver.clone());
    let answer = |connection| async move {
        let (link, pump) = Link::new();
        pump.run(connection, |_: Vec<Query>| link.send(&asked.inspect(|it| it.fitness()))).await
    };
    tokio::join!(
        net::serve(listener, secret.clone(), PURPOSE, answer),
        keep_comparing(&address, &secret, &driver)
    );
}

async fn keep_comparing(address: &str, secret: &Secret, driver: &Driver<GatewayShell>) {
    let mut fitter = None;
    loop {
        sleep(PAUSE_BETWEEN_ROUNDS).await;
        let (own, peers) = driver.inspect(|shell| {
            let listed = if shell.lacks_something() { &shell.gateways[..] } else { &[] };
            let others =
                listed.iter().filter(|&it| **it != *address && Some(it) != fitter.as_ref());
            let mut peers = others.cloned().choose_multiple(&mut rand::rng(), PEERS_PER_ROUND);
            peers.extend(fitter.take().filter(|it| listed.contains(it)));
            (shell.fitness(), peers)
        });
        let mut heard = (!peers.is_empty()).then_some(UNHEARD);
        let mut round = BTreeMap::from_iter(peers.iter().map(|it| (it.clone(), None)));
        let mut answers = JoinSet::from_iter(peers.into_iter().map(|it| ask(it, secret.clone())));
        while let Some(answer) = answers.join_next().await {
            let Ok(Some((peer, fitness))) = answer else { continue };
            heard = Some(fitness);
            if rank(fitness) >= rank(own) {
                round.insert(peer.clone(), fitness.delayed_percent.or(Some(0)));
            }
            if rank(fitness) > rank(own) {
                fitter = Some(peer);
                break;
            }
        }
        driver.inspect(|shell| {
            shell.health.peers_fitness = heard;
            let was_aside = shell.health.stalls.is_aside();
            shell.health.stalls.compare(round);
            match (was_aside, shell.health.stalls.is_aside()) {
                (false, true) => tracing::warn!("it stalls and its peers do not: stepping aside"),
                (true, false) => tracing::info!("back in the rotation after a stall"),
                _ => {}
            }
        });
    }
}

async fn ask(peer: Arc<str>, secret: Secret) -> Option<(Arc<str>, Fitness)> {
    let answer = async {
        let connection = net::dial_aside(&peer, &secret, PURPOSE).await.ok()?;
        Link::ask_once(connection, &Query::Fitness).await
    };
    let fitness = awake_timeout(ANSWER_WAIT_MAX, answer).await.ok()??;
    Some((peer, fitness))
}
