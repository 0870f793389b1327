//! What a replica's admin port says.

use std::time::Duration;

use baton_protocol::table::{LeaseStatus, Restrictions};
use baton_runtime::Metrics;
use baton_runtime::admin::Admin;
use serde_json::{Value, json};

use super::ReplicaShell;
use crate::Table;

const GONE_BACK: &str = "its table has gone back, as from backups or logs that were cut short, so a retry \
                         may get another text. It has taken a new table's waits: run `baton ids \
                         confirm` once every gateway has been restarted";

impl Admin for ReplicaShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let is_leader = u8::from(self.replica.is_leader());
        metrics.gauge("table_is_leader", "Whether this replica leads the ID table", is_leader);
        metrics.gauge("table_shard", "The shard that it keeps", self.settings.shard.index);
        let help = "How long a write to its log takes, or has waited for so far";
        metrics.gauge("table_sync_seconds", help, self.replica.sync_time(now).as_secs_f64());
        let Some((table, raft)) = self.replica.table().zip(self.replica.overview()) else { return };
        let status = table.status();
        metrics.gauge("table_term", "Raft's term, which rises with each election", raft.term);
        metrics.gauge("table_applied_index", "The last entry that it has applied", raft.applied);
        metrics.gauge("table_log_bytes", "The size of the log on its disk", raft.log_bytes);
        metrics.gauge("table_snapshot_bytes", "The size of its snapshot", raft.snapshot_bytes);
        if let Some(bytes) = raft.free_bytes {
            metrics.gauge("table_disk_free_bytes", "The room that is left on its disk", bytes);
        }
        let help = "The room that IDs and answers take, with what is reserved";
        metrics.gauge("table_memory_used_bytes", help, status.used_bytes);
        let help = "The room that they have: --memory, or less if the disks are small";
        metrics.gauge("table_memory_bytes", help, status.room_bytes);
        let help = "Replicas that are out of touch with this one, or have yet to rejoin";
        metrics.gauge("table_replicas_missing", help, raft.missing.len());
        metrics.gauge("table_records", "Request IDs that are known", status.records);
        metrics.gauge("table_leases", "Gateways that have a lease", status.leases.len());
        let Restrictions { refuses_ids_for, confirms_no_cancel_for } = status.restrictions;
        let help = "For how much longer a new table refuses clients' own IDs";
        metrics.gauge("table_refuses_ids_seconds", help, refuses_ids_for.as_secs_f64());
        let help = "For how much longer a new table confirms no cancel";
        metrics.gauge(
            "table_confirms_no_cancel_seconds",
            help,
            confirms_no_cancel_for.as_secs_f64(),
        );
    }

    fn status(&self, _: Duration) -> Value {
        let (settings, shard) = (&self.settings, self.settings.shard);
        let in_list = |ordinal| settings.place_in_list(ordinal);
        let table = self.replica.table().zip(self.replica.overview()).map(|(table, raft)| {
            let status = table.status();
            json!({
                "id": status.table.to_string(),
                "shard": shard.index,
                "shards": shard.count,
                "ordinal": in_list(settings.ordinal),
                "replicas": settings.replicas,
                "is_leader": self.replica.is_leader(),
                "leader": raft.leader.map(in_list),
                "term": raft.term,
                "missing": Vec::from_iter(raft.missing.into_iter().map(in_list)),
                "refuses_ids_for_ms": ms(status.restrictions.refuses_ids_for),
                "confirms_no_cancel_for_ms": ms(status.restrictions.confirms_no_cancel_for),
                "lease_ms": ms(status.lease),
                "records": status.records,
                "memory_used_bytes": status.used_bytes,
                "memory_bytes": status.room_bytes,
                "leases": Vec::from_iter(status.leases.iter().map(lease)),
            })
        });
        json!({ "table": table, "shard": shard.index })
    }

    fn readiness(&self) -> Result<(), String> {
        self.replica.readiness()
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        self.allow_faults.then(|| serde_json::from_slice(json).map(|it| self.writers.slow_down(it)))
    }
}

impl ReplicaShell {
    pub(super) fn review_troubles(&self) {
        let has_gone_back = self.replica.table().is_some_and(Table::has_gone_back);
        let troubles = [
            (&self.gone_back, has_gone_back.then(|| GONE_BACK.into())),
            (&self.other_table, self.replica.complaint_of_other_table()),
            (&self.small_disk, self.replica.complaint_of_small_disk()),
        ];
        for (trouble, complaint) in troubles {
            match complaint {
                Some(text) if trouble.report(text.clone()) => tracing::warn!("{text}"),
                Some(_) => {}
                None => trouble.clear(),
            }
        }
    }
}

fn lease(status: &LeaseStatus) -> Value {
    json!({
        "lease": status.lease.to_string(),
        "name": *status.lessee.name,
        "address": *status.lessee.address,
        "silent_ms": ms(status.silent_for),
        "held": status.held,
    })
}

/// Rounded up, so that zero means zero.
fn ms(time: Duration) -> u64 {
    time.as_nanos().div_ceil(1_000_000) as u64
}
