//! A look at every node of a fleet, through its admin port. `baton status` prints it, and the live
//! page draws it.

mod models;
mod print;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, thread};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::models::ModelStatus;
pub use self::table::{Lease, TableStatus};
use crate::{
    metrics::{Metrics, NIC_RESTARTS, SEAL_FAILURES, STALE_WRITES_REFUSED, STREAMS_MOVED},
    node::{Node, Role, call_admin},
};

/// A frozen node keeps its caller waiting, so many are asked at once.
const THREADS_MAX: usize = 32;

/// A NIC gives its word within milliseconds, or a second under the drain fence.
const QUARANTINE_MS_MAX: u64 = 10_000;

#[derive(Serialize)]
pub struct FleetStatus {
    pub nodes: Vec<NodeStatus>,
    /// Empty unless a gateway was asked.
    pub models: Vec<ModelStatus>,
    /// Each shard of the ID table of which a replica was asked, in order.
    pub tables: Vec<TableStatus>,
    /// Empty if all is well.
    pub troubles: Vec<String>,
    /// The oldest first.
    pub quarantine: Vec<Ticket>,
    /// The nodes that were not asked, though others are in touch with them.
    #[serde(skip)]
    pub unasked: BTreeSet<String>,
}

/// One node. If it is down, it has no figures.
#[derive(Default, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub zone: Option<String>,
    /// A worker's, as the gateways know it.
    pub model: Option<String>,
    /// What it does now, as most gateways see it. With elastic roles a worker may do either stage.
    pub stage: Option<Role>,
    pub health: Health,
    /// Why it is unready or down.
    pub reason: Option<String>,
    /// What it serves on in spite of.
    pub troubles: Vec<String>,
    /// What most gateways say that it has run short of.
    pub short_of: Option<String>,
    pub pid: Option<u32>,
    /// Its build, wire version and secrets.
    pub release: Option<String>,
    /// A gateway has the first, and any worker may have both of the others.
    pub requests: Option<u64>,
    pub prompts: Option<u64>,
    pub streams: Option<u64>,
    pub pages: BTreeMap<String, u64>,
    /// Of its second tier, in host memory: `free` and `cached`.
    pub host_pages: BTreeMap<String, u64>,
    pub tokens: f64,
    /// Of the prompts that a gateway has answered, and those of them that were cached.
    pub prompt_tokens: f64,
    pub cached_tokens: f64,
    /// It is a replica, and its disk has no table.
    pub has_empty_disk: bool,
    /// Only a gateway has this.
    pub ids: Option<GatewayIds>,
    /// Only a gateway with `--usage-log` has this.
    pub usage_log: Option<UsageLog>,
    pub requests_stuck: f64,
    pub are_transfers_stalled: bool,
    /// After a fault, or to leave a worker.
    pub streams_moved: f64,
    pub nic_restarts: f64,
    pub stale_writes_refused: f64,
    pub seal_failures: f64,
    /// How many requests have ended in each way.
    pub outcomes: BTreeMap<String, f64>,
    /// How many first tokens came within each number of seconds.
    pub first_tokens: BTreeMap<String, f64>,
}

/// How a gateway's usage log is doing.
#[derive(Serialize, Deserialize)]
pub struct UsageLog {
    pub lines_waiting: u64,
    /// Why its lines are not reaching the disk.
    pub trouble: Option<String>,
}

/// How a gateway stands with the ID table.
#[derive(Serialize, Deserialize)]
pub struct GatewayIds {
    /// Why it refuses requests that bring an ID.
    pub refusing: Option<String>,
    /// Why its cancels get 503.
    pub confirms_no_cancel: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Health {
    #[serde(alias = "healthy")]
    Ready,
    Unready,
    /// These five say that it is ready, and that half or more of the gateways that use it are avoiding it.
    Unreachable,
    Slow,
    Flapping,
    Corrupting,
    Stalled,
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
    reason: Option<String>,
    #[serde(default)]
    troubles: Vec<String>,
    pid: u32,
    build: String,
    wire_version: u16,
    secrets: Vec<String>,
    requests_open: Option<u64>,
    prompts: Option<u64>,
    streams: Option<u64>,
    #[serde(default)]
    pages: BTreeMap<String, u64>,
    #[serde(default)]
    host_pages: BTreeMap<String, u64>,
    /// With vLLM, those of its own pool. `pages` then only pass through on their way there.
    blocks: Option<BTreeMap<String, u64>>,
    #[serde(default)]
    tickets: Vec<Ticket>,
    name: String,
    role: Role,
    zone: Option<String>,
    #[serde(default)]
    peers: Vec<Peer>,
    #[serde(default)]
    models: Vec<ModelStatus>,
    ids: Option<GatewayIds>,
    usage_log: Option<UsageLog>,
    table: Option<TableStatus>,
}

/// What a gateway thinks of another node.
#[derive(Deserialize)]
struct Peer {
    name: String,
    model: Option<String>,
    health: Option<Health>,
    stage: Option<Role>,
    state: String,
    short_of: Option<String>,
}

impl Peer {
    fn health(&self) -> Health {
        match self.state.as_str() {
            "unreachable" | "dead" => Health::Unreachable,
            _ => self.health.unwrap_or(Health::Ready),
        }
    }
}

#[derive(Default)]
struct Answer {
    node: NodeStatus,
    quarantine: Vec<Ticket>,
    peers: Vec<Peer>,
    models: Vec<ModelStatus>,
    table: Option<TableStatus>,
}

/// Whom to ask. A node that answers shows its role and zone anyway.
pub struct Contact {
    /// If it is known, an answer under another name does not count.
    pub name: Option<String>,
    pub role: Option<Role>,
    pub zone: Option<String>,
    pub admin: String,
}

impl From<Node> for Contact {
    fn from(node: Node) -> Self {
        Self { name: Some(node.name), role: Some(node.role), zone: node.zone, admin: node.admin }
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
        let tables = TableStatus::best(answers.iter_mut().filter_map(|it| it.table.take()));
        let mut models = ModelStatus::merged(answers.iter_mut().flat_map(|it| it.models.drain(..)));
        let (mut nodes, mut quarantine) = (Vec::new(), Vec::new());
        let mut opinions = BTreeMap::<String, Vec<Peer>>::new();
        for answer in answers {
            nodes.push(answer.node);
            quarantine.extend(answer.quarantine);
            for peer in answer.peers {
                let model = models.iter_mut().find(|it| Some(&it.name) == peer.model.as_ref());
                if let Some(model) = model.filter(|_| peer.health() != Health::Unreachable) {
                    model.workers.insert(peer.name.clone());
                }
                opinions.entry(peer.name.clone()).or_default().push(peer);
            }
        }
        for node in &mut nodes {
            node.model = opinions.get(&node.name).and_then(|it| it[0].model.clone());
        }
        for node in nodes.iter_mut().filter(|node| node.health == Health::Ready) {
            let opinions = opinions.get(&node.name).map_or(&[][..], Vec::as_slice);
            node.health = overrule(Health::Ready, opinions.iter().map(Peer::health));
            node.short_of = overrule(None, opinions.iter().map(|it| it.short_of.clone()));
            node.stage = overrule(node.stage, opinions.iter().filter_map(|it| it.stage).map(Some));
        }
        quarantine.sort_by_key(|ticket| Reverse(ticket.age_ms));
        let mut troubles = troubles(&nodes, &tables, &quarantine);
        // With one model, the gateways' own health says as much.
        troubles
            .extend(models.iter().filter(|_| models.len() > 1).filter_map(ModelStatus::trouble));
        opinions.retain(|_, opinions| opinions.iter().any(|it| it.state == "up"));
        let mut unasked = BTreeSet::from_iter(opinions.into_keys());
        nodes.iter().for_each(|node| _ = unasked.remove(&node.name));
        // Gateways may share a name.
        let mut gateways = TableStatus::running_gateways(&tables);
        for node in &nodes {
            if let Some(index) = gateways.iter().position(|it| *it == node.name) {
                gateways.swap_remove(index);
            }
        }
        unasked.extend(gateways);
        Self { troubles, nodes, models, tables, quarantine, unasked }
    }

    /// How many nodes are ready.
    pub fn ready(&self) -> usize {
        self.nodes.iter().filter(|node| node.health == Health::Ready).count()
    }
}

/// A fleet that is merely full is not in trouble.
fn troubles(nodes: &[NodeStatus], tables: &[TableStatus], quarantine: &[Ticket]) -> Vec<String> {
    let has_replica = nodes.iter().any(|node| node.stage == Some(Role::Ids));
    let mut troubles = Vec::from_iter(tables.iter().flat_map(TableStatus::troubles));
    if has_replica && tables.is_empty() {
        troubles.push(format!("the ID table {}", table::NO_LEADER));
    }
    if nodes.iter().any(|node| node.are_transfers_stalled) {
        troubles.push("transfers between workers are stalled".into());
    }
    let stuck: f64 = nodes.iter().map(|node| node.requests_stuck).sum();
    if stuck > 0.0 {
        troubles.push(format!("requests are meeting one fault after another ({stuck} now)"));
    }
    if let Some(oldest) = quarantine.first().filter(|it| it.age_ms > QUARANTINE_MS_MAX) {
        troubles.push(format!("pages of {} are stuck in quarantine", oldest.node));
    }
    for node in nodes.iter().filter(|node| node.health != Health::Ready) {
        let reason = node.reason.as_deref().unwrap_or("the gateways are avoiding it");
        troubles.push(format!("{} is {}: {reason}", node.name, node.health));
    }
    troubles.extend(refusals(nodes, "requests that bring an ID are refused", |it| &it.refusing));
    troubles.extend(refusals(nodes, "cancels get 503", |it| &it.confirms_no_cancel));
    let disks = grouped(nodes, |node| node.usage_log.as_ref()?.trouble.as_deref());
    let others = grouped(nodes, |node| node.troubles.iter().map(String::as_str));
    troubles.extend(disks.chain(others).map(|(trouble, nodes)| format!("at {nodes}, {trouble}")));
    troubles
}

/// One line for each cause, with the gateways that give it.
fn refusals(
    nodes: &[NodeStatus],
    what: &str,
    cause: fn(&GatewayIds) -> &Option<String>,
) -> impl Iterator<Item = String> {
    let groups = grouped(nodes, move |node| cause(node.ids.as_ref()?).as_deref());
    groups.map(move |(cause, gateways)| format!("at {gateways}, {what}: {cause}"))
}

/// Each text that some node has, with the first such node's name and how many more there are.
fn grouped<'a, Texts: IntoIterator<Item = &'a str>>(
    nodes: &'a [NodeStatus],
    texts: impl Fn(&'a NodeStatus) -> Texts,
) -> impl Iterator<Item = (&'a str, String)> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        texts(node).into_iter().for_each(|it| names.entry(it).or_default().push(&node.name));
    }
    names.into_iter().map(|(text, names)| match names.len() - 1 {
        0 => (text, names[0].clone()),
        more => (text, format!("{} and {more} more", names[0])),
    })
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
        let is_it = self.name.as_ref().is_none_or(|name| *name == status.name);
        ensure!(is_it, "{} answers at its admin port", status.name);
        let metrics = Metrics::parse(&call_admin(&self.admin, "GET /metrics", "")?);
        let mut pages = status.pages;
        if let Some(blocks) = status.blocks {
            pages.retain(|state, _| state == "quarantined");
            pages.extend(blocks);
        }
        let node = NodeStatus {
            name: status.name,
            zone: status.zone,
            stage: Some(status.role),
            health: if status.reason.is_none() { Health::Ready } else { Health::Unready },
            reason: status.reason,
            troubles: status.troubles,
            model: None,
            short_of: None,
            pid: Some(status.pid),
            release: Some(format!(
                "build {}, wire version {}, secrets {}",
                status.build,
                status.wire_version,
                status.secrets.join(" ")
            )),
            requests: status.requests_open,
            prompts: status.prompts,
            streams: status.streams,
            pages,
            host_pages: status.host_pages,
            tokens: metrics.get("baton_generation_tokens_total"),
            has_empty_disk: status.role == Role::Ids && status.table.is_none(),
            ids: status.ids,
            usage_log: status.usage_log,
            requests_stuck: metrics.get("baton_requests_stuck"),
            are_transfers_stalled: metrics.get("baton_transfers_stalled") > 0.0,
            streams_moved: metrics.get(STREAMS_MOVED) + metrics.get("baton_streams_migrated_total"),
            nic_restarts: metrics.get(NIC_RESTARTS),
            stale_writes_refused: metrics.get(STALE_WRITES_REFUSED),
            seal_failures: metrics.get(SEAL_FAILURES),
            outcomes: metrics.by_label("baton_requests_total", "outcome"),
            prompt_tokens: metrics.get("vllm:prefix_cache_queries_total"),
            cached_tokens: metrics.get("vllm:prefix_cache_hits_total"),
            first_tokens: metrics.by_label("vllm:time_to_first_token_seconds_bucket", "le"),
        };
        let tickets = status.tickets.into_iter().filter(|ticket| !ticket.cause.is_empty());
        let quarantine = tickets.map(|ticket| Ticket { node: node.name.clone(), ..ticket });
        Ok(Answer {
            quarantine: quarantine.collect(),
            node,
            peers: status.peers,
            models: status.models,
            table: status.table,
        })
    }

    fn down(&self, error: &anyhow::Error) -> Answer {
        let name = self.name.as_ref().unwrap_or(&self.admin).clone();
        let reason = Some(error.to_string());
        let node = NodeStatus {
            name,
            zone: self.zone.clone(),
            stage: self.role,
            reason,
            ..NodeStatus::default()
        };
        Answer { node, ..Answer::default() }
    }
}
