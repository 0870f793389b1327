//! The ID table, as its replicas describe it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A gateway renews its lease every second. `baton retire` demands 3 s of silence, of whichever
/// replica it asks, and must not refuse what is advised here.
const SILENT_AFTER_MS: u64 = 4_000;

/// One replica's view of its shard of the table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TableStatus {
    /// Each `baton ids init` makes another.
    pub id: String,
    /// Its place among so many, from 0.
    pub shard: u32,
    pub shards: u32,
    pub replicas: u32,
    pub is_leader: bool,
    /// The leader's ordinal.
    pub leader: Option<u32>,
    /// The ordinals that do not vote, or that the leader does not hear.
    pub missing: Vec<u32>,
    /// What is left of a new table's two restrictions.
    pub refuses_ids_for_ms: u64,
    pub confirms_no_cancel_for_ms: u64,
    /// How long a gateway's lease lasts.
    pub lease_ms: u64,
    pub records: u64,
    /// The room that IDs and answers take, and how much there is.
    pub memory_used_bytes: u64,
    pub memory_bytes: u64,
    pub leases: Vec<Lease>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    /// The gateway's.
    pub name: String,
    pub address: String,
    pub silent_ms: u64,
}

impl TableStatus {
    /// The view of each shard that is most up to date: the leader's, or else that of a replica which
    /// hears one.
    pub(super) fn best(views: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut views = Vec::from_iter(views);
        views.sort_by_key(|view| (view.shard, !view.is_leader, view.leader.is_none()));
        views.dedup_by_key(|view| view.shard);
        views
    }

    pub fn is_restricted(&self) -> bool {
        self.refuses_ids_for_ms > 0 || self.confirms_no_cancel_for_ms > 0
    }

    /// Each gateway's lease, as the shard has it that heard from that gateway last.
    fn leases(shards: &[Self]) -> Vec<&Lease> {
        let mut leases = BTreeMap::<_, &Lease>::new();
        for lease in shards.iter().flat_map(|shard| &shard.leases) {
            let last = leases.entry((&lease.name, &lease.address)).or_insert(lease);
            if lease.silent_ms < last.silent_ms {
                *last = lease;
            }
        }
        leases.into_values().collect()
    }

    pub(super) fn running_gateways(shards: &[Self]) -> Vec<String> {
        let running = Self::leases(shards).into_iter().filter(|it| it.silent_ms < SILENT_AFTER_MS);
        running.map(|it| it.name.clone()).collect()
    }

    fn name(&self) -> String {
        match self.shards {
            0 | 1 => "the ID table".into(),
            _ => format!("shard {} of the ID table", self.shard),
        }
    }

    pub(super) fn troubles(&self) -> Vec<String> {
        let (name, gateways) = (self.name(), self.leases.len());
        if self.leader.is_none() {
            return vec![format!("{name} {NO_LEADER}")];
        }
        let lacks = |ordinal| {
            format!(
                "{name} lacks its replica with --ordinal {ordinal}: bring that back, and restart no \
                 other meanwhile"
            )
        };
        let mut troubles = Vec::from_iter(self.missing.iter().map(lacks));
        if self.refuses_ids_for_ms > 0 {
            troubles.push(format!(
                "{name} is new, and refuses clients' own IDs for {} s more: wait, or run \
                 `baton ids confirm --none-lost` if no gateway of an earlier table has run in the \
                 last minute",
                self.refuses_ids_for_ms.div_ceil(1000)
            ));
        }
        if self.confirms_no_cancel_for_ms > 0 {
            troubles.push(format!(
                "{name} is new, and confirms no cancel for {} s more: wait, or run \
                 `baton ids confirm` if every gateway that runs is among the {gateways} that have \
                 a lease of it",
                self.confirms_no_cancel_for_ms.div_ceil(1000)
            ));
        }
        troubles
    }

    /// A line about each shard, and one for each silent gateway. Those are no trouble, since the
    /// fleet serves without them and their leases run out.
    pub fn summary(shards: &[Self]) -> Vec<String> {
        let mut lines = Vec::from_iter(shards.iter().map(Self::line));
        let leases = Self::leases(shards);
        let silent = leases.iter().filter(|lease| lease.silent_ms >= SILENT_AFTER_MS);
        lines.extend(silent.map(|Lease { name, address, silent_ms }| {
            let mut quiet = leases.iter().filter(|it| it.silent_ms >= SILENT_AFTER_MS / 2);
            let has_namesake = quiet.any(|it| it.name == *name && it.address != *address);
            let which = if has_namesake { address } else { name };
            format!(
                "{name} at {address} has been silent for {} s. Cancels of its requests get 503 for \
                 {} s more, or until you switch it off and run `baton retire {which}`",
                silent_ms / 1000,
                shards[0].lease_ms.saturating_sub(*silent_ms).div_ceil(1000)
            )
        }));
        lines
    }

    fn line(&self) -> String {
        let Self { id, shard, shards, replicas, records, .. } = self;
        let shard =
            if *shards > 1 { format!(", shard {shard} of {shards}") } else { String::new() };
        let leader = self.leader.map_or("no leader".into(), |it| format!("led by replica {it}"));
        let (leases, [used, room]) =
            (self.leases.len(), [self.memory_used_bytes, self.memory_bytes].map(|it| it >> 20));
        format!(
            "ID table {id}{shard}: {replicas} replicas, {leader}, {records} IDs in {used} of {room} MiB, \
             {leases} gateways' leases"
        )
    }
}

pub(super) const NO_LEADER: &str = "has no leader, so streams wait and requests that bring an ID are \
    refused: start a majority of its replicas, and check that they can reach each other";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_has_a_namesake_is_to_be_retired_by_its_address() {
        let leases = [("twin", "a:1"), ("twin", "b:1"), ("lone", "c:1")].map(|(name, address)| {
            Lease { name: name.into(), address: address.into(), silent_ms: 9000 }
        });
        let lines =
            TableStatus::summary(&[TableStatus { leases: leases.into(), ..Default::default() }]);
        let advice = lines.iter().filter_map(|it| Some(it.split_once("`baton retire ")?.1));
        assert_eq!(Vec::from_iter(advice), ["lone`", "a:1`", "b:1`"]);
    }
}
