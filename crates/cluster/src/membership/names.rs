//! One process to a name: which had it last, and whether that one still runs.
//!
//! The list may be stale or wiped, so the gateways on it are asked too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use baton_protocol::peer::{self, Sighting};
use baton_protocol::{Call, Life, Member, Reply, Role};
use baton_runtime::{Link, Purpose, Secret, net};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Time for a busy process to answer, or for TCP to send a lost packet again.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);

/// What the list and its gateways say of one name.
pub struct Namesakes {
    listed: Option<Member>,
    /// Each with the name of the gateway that reported it.
    sightings: Vec<(Arc<str>, Sighting)>,
    /// Some gateway has answered, so the secret is the fleet's.
    has_witness: bool,
    has_asked: bool,
}

/// A sign that a process of that name still runs.
#[derive(Debug, PartialEq, Eq)]
pub enum Holder {
    AnswersAt(Arc<str>),
    /// It cannot be reached from here, but that gateway hears it.
    HeardBy(Arc<str>),
    /// Connections to that address are accepted and never answered, as a paused process's are.
    PausedAt(Arc<str>),
    /// Something there refuses the handshake. It may be that process, if our secret is wrong.
    StrangerAt(Arc<str>),
}

impl Holder {
    pub fn is_certain(&self) -> bool {
        matches!(self, Self::AnswersAt(_) | Self::HeardBy(_))
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AnswersAt(address) => write!(out, "answers at {address}"),
            Self::HeardBy(gateway) => write!(out, "answers {gateway}"),
            Self::PausedAt(address) => write!(out, "seems to be paused at {address}"),
            Self::StrangerAt(address) => {
                write!(out, "may be running at {address}, with another secret or wire version")
            }
        }
    }
}

impl Namesakes {
    /// Asks the other gateways on `list`, and waits no longer than `patience` for them.
    pub async fn find(name: &str, list: &[Member], secret: &Secret, patience: Duration) -> Self {
        let is_witness =
            |it: &&Member| it.role == Role::Gateway && !it.is_retired() && &*it.name != name;
        let asks = JoinSet::from_iter(list.iter().filter(is_witness).cloned().map(|witness| {
            let secret = secret.clone();
            async move { (timeout(patience, census(&witness, &secret)).await, witness.name) }
        }));
        let (mut sightings, mut has_witness, has_asked) = (Vec::new(), false, !asks.is_empty());
        for (answer, witness) in asks.join_all().await {
            let Ok(Ok(all)) = answer else { continue };
            has_witness = true;
            let all = all.into_iter();
            sightings
                .extend(all.filter(|it| &*it.member.name == name).map(|it| (witness.clone(), it)));
        }
        let listed = list.iter().find(|it| &*it.name == name).cloned();
        Self { listed, sightings, has_witness, has_asked }
    }

    /// Other gateways are listed, and none has answered. So silence may be the asker's own trouble.
    pub fn asked_in_vain(&self) -> bool {
        self.has_asked && !self.has_witness
    }

    /// The latest life that anybody knows of, other than `me`.
    pub fn last(&self, me: Option<&Member>) -> Option<&Member> {
        self.all().filter(|&it| Some(it) != me).max_by_key(|it| precedence(it))
    }

    /// Whether another process of the name is heard, or was elsewhere and did not give the name up.
    pub fn may_rival(&self, me: &Member) -> bool {
        self.unretired().any(|it| is_elsewhere(it, me)) || self.hearers(Some(me)).next().is_some()
    }

    /// Another process than `me` that has the name. If there is no sign of one, the operator's use of
    /// the name is their word that it is dead.
    pub async fn holder(&self, me: Option<&Member>, secret: &Secret) -> Option<Holder> {
        let is_other = |it: &Member| me.is_none_or(|me| is_elsewhere(it, me));
        let mut probed = BTreeSet::new();
        let others = self.unretired().filter(|it| is_other(it) && probed.insert(&it.address));
        let probes = JoinSet::from_iter(others.cloned().map(|other| {
            let (me, secret) = (me.cloned(), secret.clone());
            async move {
                // Two addresses may lead to one process.
                let ask = timeout(PROBE_TIMEOUT, census(&other, &secret));
                let (holder, answer) = tokio::join!(probe(&other, &secret), ask);
                let is_me = answer.into_iter().flatten().flatten().any(|it| Some(it.member) == me);
                holder.filter(|_| !is_me)
            }
        }));
        let heard = self.hearers(me).map(|witness| Holder::HeardBy(witness.clone()));
        let signs = probes.join_all().await.into_iter().flatten().chain(heard);
        // Addresses are reused, so a stranger must not keep a node from starting.
        let heeds_strangers = me.is_none() && !self.has_witness;
        let signs = signs.filter(|it| heeds_strangers || !matches!(it, Holder::StrangerAt(_)));
        signs.min_by_key(|it| !it.is_certain())
    }

    /// Whether some gateway takes the life of `me` to be over.
    pub fn have_ended(&self, me: &Member) -> bool {
        self.sightings.iter().any(|(_, it)| precedence(&it.member) > precedence(me))
    }

    /// The gateways that hear another life than `me`. Its address may be `me`'s too, since a link
    /// outlasts the turning of a host's name to another machine.
    fn hearers(&self, me: Option<&Member>) -> impl Iterator<Item = &Arc<str>> {
        let is_other = move |it: &Member| {
            me.is_none_or(|me| is_elsewhere(it, me) || ![Life::UNKNOWN, me.life].contains(&it.life))
        };
        let heard =
            self.sightings.iter().filter(move |(_, it)| it.is_answering && is_other(&it.member));
        heard.map(|(witness, _)| witness)
    }

    fn all(&self) -> impl Iterator<Item = &Member> {
        self.listed.iter().chain(self.sightings.iter().map(|(_, it)| &it.member))
    }

    fn unretired(&self) -> impl Iterator<Item = &Member> {
        let ended = self.all().filter(|it| it.is_retired()).map(|it| it.life).max();
        self.all().filter(move |it| {
            !it.is_retired() && (it.life == Life::UNKNOWN || Some(it.life) > ended)
        })
    }
}

fn is_elsewhere(other: &Member, me: &Member) -> bool {
    other.address != me.address && other.life != me.life
}

/// Of two records of one name, the greater is the later news.
pub(super) fn precedence(member: &Member) -> (Life, bool) {
    (member.life, member.is_retired())
}

/// `None` if nothing accepts a connection at its address, which a firewall can cause too.
pub(super) async fn probe(member: &Member, secret: &Secret) -> Option<Holder> {
    let address = member.address.clone();
    let dial = net::dial(&address, secret, Purpose::Calls(member.id().0));
    let connect = baton_runtime::connect(&address);
    match tokio::join!(timeout(PROBE_TIMEOUT, dial), timeout(PROBE_TIMEOUT, connect)) {
        (Ok(Ok(_)), _) => Some(Holder::AnswersAt(address)),
        (Err(_), Ok(Ok(_))) => Some(Holder::PausedAt(address)),
        (Ok(Err(_)), Ok(Ok(_))) => Some(Holder::StrangerAt(address)),
        _ => None,
    }
}

async fn census(gateway: &Member, secret: &Secret) -> io::Result<Vec<Sighting>> {
    let connection = net::dial(&gateway.address, secret, Purpose::Calls(gateway.id().0)).await?;
    let ((link, pump), (answer, mut answered)) = (Link::new(), mpsc::channel(1));
    link.send(&Call::Peer(peer::Call::Census));
    let deliver = |mut replies: Vec<Reply>| {
        if let Some(Reply::Peer(peer::Reply::Census(sightings))) = replies.pop() {
            _ = answer.try_send(sightings);
        }
    };
    tokio::select! {
        error = pump.run(connection, deliver) => Err(error),
        Some(sightings) = answered.recv() => Ok(sightings),
    }
}

/// Judges the list's record of a gateway's own name.
#[derive(Clone)]
pub struct Tenure {
    me: Member,
    /// The life that was found to be over when this one began.
    predecessor: Life,
    was_listed: bool,
}

impl Tenure {
    pub fn new(me: Member, predecessor: Option<&Member>) -> Self {
        Self { me, predecessor: predecessor.map_or(Life::UNKNOWN, |it| it.life), was_listed: false }
    }

    pub fn me(&self) -> &Member {
        &self.me
    }

    /// Whether `record` retires this gateway, or gives its name to another process. Once it has been
    /// listed, an earlier life's record can only be a replay, or from a backup.
    pub fn is_ended_by(&mut self, record: &Member) -> bool {
        if *record == self.me {
            self.was_listed = true;
            false
        } else if record.is_retired() {
            record.life == Life::UNKNOWN || record.life >= self.me.life
        } else if self.was_listed {
            record.life >= self.me.life
        } else {
            record.life > self.predecessor
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gateway(life: u64, address: &str) -> Member {
        Member { name: "g".into(), role: Role::Gateway, address: address.into(), life: Life(life) }
    }

    #[test]
    fn of_two_that_start_at_once_the_one_that_is_listed_first_keeps_the_name() {
        let (predecessor, [early, late]) = (gateway(1, "a"), [gateway(5, "b"), gateway(6, "c")]);
        for (me, first) in [(&early, &late), (&late, &early)] {
            let mut tenure = Tenure::new(me.clone(), Some(&predecessor));
            assert!(!tenure.is_ended_by(&predecessor));
            assert!(tenure.is_ended_by(first));
        }
    }

    #[test]
    fn only_its_retirement_or_a_later_life_ends_a_gateway_that_has_been_listed() {
        let mut tenure = Tenure::new(gateway(5, "here"), None);
        for (life, address, ends_it) in [
            (5, "here", false),
            (4, "there", false),
            (4, Member::RETIRED, false),
            (0, "as a file has it", false),
            (5, Member::RETIRED, true),
            (0, Member::RETIRED, true),
            (6, "there", true),
        ] {
            assert_eq!(tenure.is_ended_by(&gateway(life, address)), ends_it, "{life} {address}");
        }
    }
}
