//! `baton ids init` and `baton ids trust`: words to the replicas themselves, which need no leader.
//!
//! Each surveys a shard's replicas and directs them, again and again, until they have a leader. It keeps
//! nothing that a later survey would not show, so it may be interrupted and repeated.

use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use baton_protocol::table::{Shard, TableId};
use baton_runtime::{Link, Mutex, Secret};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::TIMEOUT;
use super::links::{self, Dialler, LinkEvent};
use crate::replica::{Directive, Forked, Survey, Word};

const POLL: Duration = Duration::from_millis(4);

/// A replica that has not answered by then is one of those that will not return.
const ABSENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Init {
    Founded(TableId),
    Exists(TableId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trusted {
    /// The table had a leader, and nothing was done.
    Needless(TableId),
    /// It goes on without the replicas at those places of the whole list.
    Without(TableId, Vec<usize>),
}

/// Founds a table in each shard that has none, or with `discard` in every one.
pub async fn init(
    addresses: &[String],
    shards: u16,
    secret: &Secret,
    discard: bool,
) -> io::Result<Vec<Init>> {
    let mut surveyors = Surveyor::of_each(addresses, shards, secret);
    if discard {
        // No shard is lost unless all can be replaced.
        for surveyor in &mut surveyors {
            while surveyor.poll(ALL_MUST_ANSWER).await?.len() < surveyor.replicas() {}
        }
    }
    let mut outcomes = Vec::new();
    for surveyor in &mut surveyors {
        outcomes.push(surveyor.init(discard).await?);
    }
    Ok(outcomes)
}

/// Lets the replicas that answer go on without the rest, in each shard that has no leader.
pub async fn trust(addresses: &[String], shards: u16, secret: &Secret) -> io::Result<Vec<Trusted>> {
    let mut outcomes = Vec::new();
    for surveyor in &mut Surveyor::of_each(addresses, shards, secret) {
        outcomes.push(surveyor.trust().await?);
    }
    Ok(outcomes)
}

const ALL_MUST_ANSWER: &str = "a new table needs every replica: check --ids, --shards, the cluster \
                               secret, and that all of them run";

/// Links to one shard's replicas.
struct Surveyor {
    shard: Shard,
    /// The first one's place in the whole list.
    first: usize,
    contacts: Arc<Mutex<Vec<Contact>>>,
    /// When it was first polled.
    began: Option<Instant>,
    _links: JoinSet<()>,
}

#[derive(Default)]
struct Contact {
    link: Option<Link>,
    survey: Option<Survey>,
    /// Why it has no survey.
    cause: String,
}

impl Surveyor {
    fn of_each(addresses: &[String], count: u16, secret: &Secret) -> Vec<Self> {
        (0..count)
            .map(|index| Self::new(addresses.into(), Shard { index, count }, secret))
            .collect()
    }

    fn new(addresses: Arc<[String]>, shard: Shard, secret: &Secret) -> Self {
        let ordinals = super::ordinals_of(shard, &addresses);
        let contact = |it| Contact { cause: format!("{it}: no answer"), ..Contact::default() };
        let contacts = addresses[ordinals.clone()].iter().map(contact).collect::<Vec<_>>();
        let (contacts, mut links) = (Arc::new(Mutex::new(contacts)), JoinSet::new());
        for (place, ordinal) in ordinals.clone().enumerate() {
            let (addresses, secret, contacts) =
                (addresses.clone(), secret.clone(), contacts.clone());
            links.spawn(async move {
                let on_event = |event| {
                    let contact = &mut contacts.lock()[place];
                    match event {
                        LinkEvent::Up(link) => contact.link = Some(link),
                        LinkEvent::Messages(mut surveys) => contact.survey = surveys.pop(),
                        LinkEvent::Down => (contact.link, contact.survey) = (None, None),
                    }
                };
                let on_error = |error: &io::Error| {
                    contacts.lock()[place].cause = format!("{}: {error}", addresses[ordinal]);
                };
                let me = Dialler::Surveyor(shard.count);
                links::keep(me, &addresses, ordinal, &secret, on_event, on_error).await;
            });
        }
        Self { shard, first: ordinals.start, contacts, began: None, _links: links }
    }

    async fn init(&mut self, discard: bool) -> io::Result<Init> {
        let (fresh, mut has_begun) = (TableId(rand::random()), false);
        self.began = None;
        loop {
            let failure =
                if has_begun { "the new table has elected no leader" } else { ALL_MUST_ANSWER };
            let surveys = self.poll(failure).await?;
            let used = surveys.iter().filter(|it| it.is_used).find_map(|it| it.table);
            if let Some(table) = used.filter(|_| !discard && !has_begun) {
                return Ok(Init::Exists(table));
            }
            if surveys.len() < self.replicas() {
                continue;
            }
            has_begun = true;
            let Some(table) = (if discard { Some(fresh) } else { self.only_table(&surveys)? })
            else {
                // The first alone takes a new name, so that two commands at once found one table.
                self.direct(Directive::Found(surveys[0], fresh));
                continue;
            };
            if surveys.iter().all(|it| it.table == Some(table) && it.has_leader) {
                return Ok(Init::Founded(table));
            }
            let lacking = surveys.into_iter().filter(|it| it.table != Some(table));
            lacking.for_each(|it| self.direct(Directive::Found(it, table)));
        }
    }

    async fn trust(&mut self) -> io::Result<Trusted> {
        let leaders_table = |surveys: &[Survey]| surveys.iter().find(|it| it.has_leader)?.table;
        let surveys = loop {
            let surveys = self.poll("").await?;
            if let Some(table) = leaders_table(&surveys) {
                return Ok(Trusted::Needless(table));
            }
            if self.began.is_some_and(|it| it.elapsed() > ABSENT_AFTER) {
                break surveys;
            }
        };
        let table = self.only_table(&surveys)?;
        let date = UNIX_EPOCH.elapsed().unwrap_or_default();
        let Word { trust, directives } =
            Word::among(&surveys, date, rand::random()).map_err(|Forked(one, other)| {
                self.error(&format!(
                    "--ordinal {} and --ordinal {} have gone on apart, each after its own `baton ids \
                     trust`: give the one that is out of date an empty --data-dir",
                    self.first + one,
                    self.first + other
                ))
            })?;
        if directives.len() <= self.replicas() / 2 {
            return Err(self.error(
                "a majority of the replicas must run: start new ones, each with an empty \
                 --data-dir, in place of those that are gone, or that an earlier trust gave up",
            ));
        }
        let table = table.ok_or_else(|| {
            self.error("none of the replicas that answer has a table: `baton ids init` founds one")
        })?;
        loop {
            let failure =
                "the replicas are trusted, but have no leader yet: their /health says why";
            let surveys = self.poll(failure).await?;
            if leaders_table(&surveys).is_some() {
                let absent = (0..self.replicas()).filter(|&it| !trust.includes(it));
                return Ok(Trusted::Without(table, absent.map(|it| self.first + it).collect()));
            }
            directives.iter().for_each(|&it| self.direct(it));
        }
    }

    fn replicas(&self) -> usize {
        self.contacts.lock().len()
    }

    /// The latest surveys of those that answer. Once its time is up, it fails in those words.
    async fn poll(&mut self, failure: &str) -> io::Result<Vec<Survey>> {
        if self.began.get_or_insert_with(Instant::now).elapsed() > TIMEOUT {
            return Err(self.error(failure));
        }
        for link in self.contacts.lock().iter().flat_map(|it| &it.link) {
            link.send(&None::<Directive>);
        }
        sleep(POLL).await;
        Ok(self.contacts.lock().iter().filter_map(|it| it.survey).collect())
    }

    fn direct(&self, directive: Directive) {
        if let Some(link) = &self.contacts.lock()[directive.ordinal()].link {
            link.send(&Some(directive));
        }
    }

    fn only_table(&self, surveys: &[Survey]) -> io::Result<Option<TableId>> {
        let mut tables = surveys.iter().filter_map(|it| Some((self.first + it.ordinal, it.table?)));
        let Some((one, table)) = tables.next() else { return Ok(None) };
        match tables.find(|&(_, its)| its != table) {
            None => Ok(Some(table)),
            Some((other, its)) => Err(self.error(&format!(
                "--ordinal {one} has table {table}, and --ordinal {other} has table {its}: give the \
                 one that is wrong an empty --data-dir, or replace both with `baton ids init --discard`"
            ))),
        }
    }

    fn error(&self, text: &str) -> io::Error {
        let shard = (self.shard.count > 1).then(|| format!("{}: ", self.shard));
        let contacts = self.contacts.lock();
        let silent = contacts.iter().filter(|it| it.survey.is_none());
        let causes = String::from_iter(silent.map(|it| format!("; {}", it.cause)));
        io::Error::other(format!("{}{text}{causes}", shard.unwrap_or_default()))
    }
}
