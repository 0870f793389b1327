//! What a replica's admin port says.

use std::time::Duration;

use baton_protocol::table::{LeaseStatus, Restrictions};
use baton_runtime::Metrics;
use baton_runtime::admin::Admin;
use serde_json::{Value, json};

use super::ReplicaShell;

impl Admin for ReplicaShell {
    fn metrics(&self, _: Duration, metrics: &mut Metrics) {
        let is_leader = u8::from(self.replica.is_leader());
        metrics.gauge("table_is_leader", "Whether this replica leads the ID table", is_leader);
        let help = "Tables that this replica has dropped, for a lost majority or its own old state";
        metrics.counter("tables_given_up", help, self.tables_given_up);
        let Some((table, raft)) = self.replica.table().zip(self.replica.overview()) else { return };
        let status = table.status();
        metrics.gauge("table_term", "Raft's term, which rises with each election", raft.term);
        metrics.gauge("table_applied_index", "The last entry that it has applied", raft.applied);
        metrics.gauge("table_log_bytes", "The size of its log", raft.log_bytes);
        let help = "Replicas that are out of touch with this one, or are no voters";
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
        let table = self.replica.table().zip(self.replica.overview()).map(|(table, raft)| {
            let status = table.status();
            json!({
                "id": status.table.to_string(),
                "ordinal": self.settings.ordinal,
                "replicas": self.settings.replicas,
                "is_leader": self.replica.is_leader(),
                "leader": raft.leader,
                "term": raft.term,
                "missing": raft.missing,
                "refuses_ids_for_ms": ms(status.restrictions.refuses_ids_for),
                "confirms_no_cancel_for_ms": ms(status.restrictions.confirms_no_cancel_for),
                "lease_ms": ms(status.lease),
                "records": status.records,
                "leases": Vec::from_iter(status.leases.iter().map(lease)),
            })
        });
        json!({ "table": table })
    }

    fn readiness(&self) -> Result<(), String> {
        Ok(self.replica.readiness()?)
    }
}

fn lease(status: &LeaseStatus) -> Value {
    json!({
        "lease": status.lease.to_string(),
        "name": *status.lessee.name,
        "address": *status.lessee.address,
        "silent_ms": ms(status.silent_for),
        "has_restored": status.has_restored,
        "held": status.held,
    })
}

/// Rounded up, so that zero means zero.
fn ms(time: Duration) -> u64 {
    time.as_nanos().div_ceil(1_000_000) as u64
}
