//! The ID table, as its replicas describe it.

use serde::{Deserialize, Serialize};

/// A gateway renews its lease every second. `baton retire` demands 3 s of silence, of whichever
/// replica it asks, and must not refuse what is advised here.
const SILENT_AFTER_MS: u64 = 4_000;

/// One replica's view of its table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TableStatus {
    /// A table that forms after the loss of a majority has another.
    pub id: String,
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
    pub leases: Vec<Lease>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    /// The gateway's.
    pub name: String,
    pub address: String,
    pub silent_ms: u64,
    /// The gateway has told this table all that it knew of a lost one.
    pub has_restored: bool,
}

impl TableStatus {
    /// The view that is most up to date: the leader's, or else that of a replica which hears one.
    pub(super) fn best(views: impl Iterator<Item = Self>) -> Option<Self> {
        views.max_by_key(|view| (view.is_leader, view.leader.is_some()))
    }

    pub fn is_restricted(&self) -> bool {
        self.refuses_ids_for_ms > 0 || self.confirms_no_cancel_for_ms > 0
    }

    pub(super) fn running_gateways(&self) -> impl Iterator<Item = String> {
        self.leases.iter().filter(|it| it.silent_ms < SILENT_AFTER_MS).map(|it| it.name.clone())
    }

    pub(super) fn troubles(&self) -> Vec<String> {
        if self.leader.is_none() {
            return vec![NO_LEADER.into()];
        }
        let lacks = |ordinal| {
            format!(
                "the ID table lacks its replica with --ordinal {ordinal}: bring that back, and \
                 restart no other meanwhile"
            )
        };
        let mut troubles = Vec::from_iter(self.missing.iter().map(lacks));
        let restored = self.leases.iter().filter(|lease| lease.has_restored).count();
        if self.refuses_ids_for_ms > 0 {
            troubles.push(format!(
                "the ID table is new, and refuses clients' own IDs for {} s more: wait, or run \
                 `baton ids confirm --none-lost` if every gateway of the last minute is among the \
                 {restored} that have restored to it",
                self.refuses_ids_for_ms.div_ceil(1000)
            ));
        }
        if self.confirms_no_cancel_for_ms > 0 {
            troubles.push(format!(
                "the ID table is new, and confirms no cancel for {} s more: wait, or run \
                 `baton ids confirm` if every gateway that runs is among the {restored} that have \
                 restored to it",
                self.confirms_no_cancel_for_ms.div_ceil(1000)
            ));
        }
        troubles
    }

    /// A line about the table, and one for each silent gateway. Those are no trouble, since the
    /// fleet serves without them and their leases run out.
    pub fn summary(&self) -> Vec<String> {
        let Self { id, replicas, records, .. } = self;
        let leader = self.leader.map_or("no leader".into(), |it| format!("led by replica {it}"));
        let (leases, mut lines) = (self.leases.len(), Vec::new());
        lines.push(format!(
            "ID table {id}: {replicas} replicas, {leader}, {records} IDs, {leases} gateways' leases"
        ));
        let silent = self.leases.iter().filter(|lease| lease.silent_ms >= SILENT_AFTER_MS);
        lines.extend(silent.map(|Lease { name, address, silent_ms, .. }| {
            let mut quiet = self.leases.iter().filter(|it| it.silent_ms >= SILENT_AFTER_MS / 2);
            let has_namesake = quiet.any(|it| it.name == *name && it.address != *address);
            let which = if has_namesake { address } else { name };
            format!(
                "{name} at {address} has been silent for {} s. Cancels of its requests get 503 for \
                 {} s more, or until you switch it off and run `baton retire {which}`",
                silent_ms / 1000,
                self.lease_ms.saturating_sub(*silent_ms).div_ceil(1000)
            )
        }));
        lines
    }
}

pub(super) const NO_LEADER: &str = "the ID table has no leader, so requests that bring an ID are \
    refused: start a majority of its replicas, and check that they can reach each other";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_has_a_namesake_is_to_be_retired_by_its_address() {
        let leases =
            [("twin", "a:1"), ("twin", "b:1"), ("lone", "c:1")].map(|(name, address)| Lease {
                name: name.into(),
                address: address.into(),
                silent_ms: 9000,
                has_restored: true,
            });
        let lines = TableStatus { leases: leases.into(), ..TableStatus::default() }.summary();
        let advice = lines.iter().filter_map(|it| Some(it.split_once("`baton retire ")?.1));
        assert_eq!(Vec::from_iter(advice), ["a:1`", "b:1`", "lone`"]);
    }
}
