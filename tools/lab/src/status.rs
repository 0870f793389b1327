//! A look at every node of a fleet, through its admin port. `baton status` prints it, and the live
//! page draws it.

use std::{cmp::Reverse, collections::BTreeMap, fmt, thread};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fleet::{
    Metrics, Node, Role, call_admin,
    metrics::{SEAL_FAILURES, STALE_WRITES_REFUSED},
};

/// A frozen node keeps its caller waiting, so many are asked at once.
const THREADS_MAX: usize = 32;
const TICKETS_PRINTED_MAX: usize = 20;

#[derive(Serialize)]
pub struct FleetStatus {
    pub nodes: Vec<NodeStatus>,
    /// The oldest first.
    pub quarantine: Vec<Ticket>,
}

/// One node. If it is down, it has no figures.
#[derive(Default, Serialize)]
pub struct NodeStatus {
    pub name: String,
    /// What it does now, as most gateways see it. With elastic roles a worker may do either stage.
    pub stage: Option<Role>,
    pub health: Health,
    /// Why it did not answer.
    pub error: Option<String>,
    /// A gateway has the first, and any worker may have both of the others.
    pub requests: Option<u64>,
    pub prompts: Option<u64>,
    pub streams: Option<u64>,
    pub pages: BTreeMap<String, u64>,
    pub tokens: f64,
    pub stale_writes_refused: f64,
    pub seal_failures: f64,
    /// How many requests have ended in each way.
    pub outcomes: BTreeMap<String, f64>,
    /// How many first tokens came within each number of seconds.
    pub first_tokens: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    #[serde(alias = "healthy")]
    Ready,
    /// It is draining, or lacks workers or a NIC.
    Unready,
    /// These three say that it is ready, and that half or more of the gateways that use it are avoiding it.
    Slow,
    Flapping,
    Corrupting,
    #[default]
    Down,
}

/// A ticket, as decode describes it. Only one in quarantine has a cause.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Ticket {
    pub node: String,
    pub page_count: u64,
    pub age_ms: u64,
    pub cause: String,
    pub waiting_for: String,
}

/// What any role's `/status` may hold.
#[derive(Deserialize)]
struct StatusBody {
    ready: bool,
    requests_open: Option<u64>,
    prompts: Option<u64>,
    streams: Option<u64>,
    #[serde(default)]
    pages: BTreeMap<String, u64>,
    #[serde(default)]
    tickets: Vec<Ticket>,
    name: String,
    role: Role,
    #[serde(default)]
    peers: Vec<Peer>,
}

/// What a gateway thinks of another node.
#[derive(Deserialize)]
struct Peer {
    name: String,
    health: Option<Health>,
    stage: Option<Role>,
}

#[derive(Default)]
struct Answer {
    node: NodeStatus,
    quarantine: Vec<Ticket>,
    peers: Vec<Peer>,
}

/// Whom to ask. A node that answers shows its role anyway.
pub struct Contact {
    pub name: String,
    pub role: Option<Role>,
    pub admin: String,
}

impl From<Node> for Contact {
    fn from(node: Node) -> Self {
        Self { name: node.name, role: Some(node.role), admin: node.admin }
    }
}

impl FleetStatus {
    pub fn take(contacts: &[Contact]) -> Self {
        let mut answers = Vec::from_iter(contacts.iter().map(|_| Answer::default()));
        let queue = Mutex::new(contacts.iter().zip(&mut answers));
        let next = || queue.lock().next();
        thread::scope(|scope| {
            for _ in 0..contacts.len().min(THREADS_MAX) {
                scope.spawn(|| {
                    while let Some((contact, answer)) = next() {
                        *answer = contact.ask().unwrap_or_else(|error| contact.down(&error));
                    }
                });
            }
        });
        let (mut nodes, mut quarantine) = (Vec::new(), Vec::new());
        let mut opinions = BTreeMap::<String, Vec<Peer>>::new();
        for answer in answers {
            nodes.push(answer.node);
            quarantine.extend(answer.quarantine);
            for peer in answer.peers {
                opinions.entry(peer.name.clone()).or_default().push(peer);
            }
        }
        for node in nodes.iter_mut().filter(|node| node.health == Health::Ready) {
            let opinions = opinions.get(&node.name).map_or(&[][..], Vec::as_slice);
            node.health = overrule(Health::Ready, opinions.iter().filter_map(|it| it.health));
            node.stage = overrule(node.stage, opinions.iter().filter_map(|it| it.stage).map(Some));
        }
        quarantine.sort_by_key(|ticket| Reverse(ticket.age_ms));
        Self { nodes, quarantine }
    }

    /// How many nodes are ready.
    pub fn ready(&self) -> usize {
        self.nodes.iter().filter(|node| node.health == Health::Ready).count()
    }
}

/// What a node says of itself stands, unless half or more of the gateways say otherwise.
fn overrule<T: PartialEq>(own: T, opinions: impl Iterator<Item = T> + Clone) -> T {
    let mut others = opinions.clone().filter(|opinion| *opinion != own);
    let is_overruled = 2 * others.clone().count() >= opinions.count();
    others.next().filter(|_| is_overruled).unwrap_or(own)
}

impl Contact {
    fn ask(&self) -> Result<Answer> {
        let status: StatusBody =
            serde_json::from_str(&call_admin(&self.admin, "GET /status", "")?)?;
        let metrics = Metrics::parse(&call_admin(&self.admin, "GET /metrics", "")?);
        let node = NodeStatus {
            name: status.name,
            stage: Some(status.role),
            health: if status.ready { Health::Ready } else { Health::Unready },
            error: None,
            requests: status.requests_open,
            prompts: status.prompts,
            streams: status.streams,
            pages: status.pages,
            tokens: metrics.get("baton_generation_tokens_total"),
            stale_writes_refused: metrics.get(STALE_WRITES_REFUSED),
            seal_failures: metrics.get(SEAL_FAILURES),
            outcomes: metrics.by_label("baton_requests_total", "outcome"),
            first_tokens: metrics.by_label("baton_time_to_first_token_seconds_bucket", "le"),
        };
        let tickets = status.tickets.into_iter().filter(|ticket| !ticket.cause.is_empty());
        let quarantine = tickets.map(|ticket| Ticket { node: node.name.clone(), ..ticket });
        Ok(Answer { quarantine: quarantine.collect(), node, peers: status.peers })
    }

    fn down(&self, error: &anyhow::Error) -> Answer {
        let (name, error) = (self.name.clone(), Some(format!("{error:#}")));
        let node = NodeStatus { name, stage: self.role, error, ..NodeStatus::default() };
        Answer { node, ..Answer::default() }
    }
}

impl fmt::Display for FleetStatus {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.name.len()).fold(4, usize::max);
        self.print_nodes(out, width)?;
        let sum =
            |figure: fn(&NodeStatus) -> f64| self.nodes.iter().map(figure).sum::<f64>() as u64;
        let (refused, seals) = (sum(|it| it.stale_writes_refused), sum(|it| it.seal_failures));
        write!(out, "\n\n{} of {} nodes ready, ", self.ready(), self.nodes.len())?;
        writeln!(out, "{refused} stale writes refused, {seals} seals broken")?;
        self.print_quarantine(out, width)
    }
}

impl FleetStatus {
    fn print_nodes(&self, out: &mut fmt::Formatter<'_>, width: usize) -> fmt::Result {
        const STATES: [&str; 5] = ["free", "receiving", "live", "cached", "quarantined"];
        write!(out, "{:width$}  health     stage   requests prompts streams", "node")?;
        STATES.iter().try_for_each(|state| write!(out, "{state:>12}"))?;
        for node in &self.nodes {
            let health = format!("{:?}", node.health).to_lowercase();
            write!(out, "\n{:width$}  {health:<11}", node.name)?;
            if let Some(error) = &node.error {
                write!(out, "{error}")?;
                continue;
            }
            let cell = |count: Option<u64>| count.map_or("-".into(), |it| it.to_string());
            let [requests, prompts, streams] =
                [node.requests, node.prompts, node.streams].map(cell);
            let stage = node.stage.map_or("-", Role::name);
            write!(out, "{stage:<8}{requests:>8}{prompts:>8}{streams:>8}")?;
            for state in STATES {
                write!(out, "{:>12}", cell(node.pages.get(state).copied()))?;
            }
        }
        Ok(())
    }

    fn print_quarantine(&self, out: &mut fmt::Formatter<'_>, width: usize) -> fmt::Result {
        let pages: u64 = self.quarantine.iter().map(|ticket| ticket.page_count).sum();
        write!(out, "in quarantine: {pages} pages, under {} tickets", self.quarantine.len())?;
        for ticket in self.quarantine.iter().take(TICKETS_PRINTED_MAX) {
            let Ticket { node, page_count, age_ms, cause, waiting_for } = ticket;
            let seconds = *age_ms as f64 / 1e3;
            write!(out, "\n  {node:width$} {page_count:>6} pages for {seconds:>5.1} s: ")?;
            write!(out, "{cause}; waiting for {waiting_for}")?;
        }
        match self.quarantine.len().saturating_sub(TICKETS_PRINTED_MAX) {
            0 => Ok(()),
            more => write!(out, "\n  and {more} younger ones, which --json lists"),
        }
    }
}
