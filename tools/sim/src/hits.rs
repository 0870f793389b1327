//! The nodes' own counters: proof that the faults hit something.

use std::fmt;
use std::ops::AddAssign;

/// Totals over all the processes of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hits {
    pub tickets_quarantined: u64,
    pub stale_writes_refused: u64,
    pub streams_moved: u64,
    pub streams_preempted: u64,
    pub streams_migrated: u64,
    pub migrations_called_off: u64,
    pub streams_adopted: u64,
    pub runs_lost: u64,
    pub pages_reused: u64,
    pub pages_sent: u64,
    pub pages_fetched: u64,
    pub host_pages_saved: u64,
    pub host_pages_loaded: u64,
    pub host_seal_failures: u64,
    pub passes_lent: u64,
    pub role_changes: u64,
    pub nic_restarts: u64,
    pub seal_failures: u64,
    /// After each shard's first.
    pub elections: u64,
    pub power_cuts: u64,
    pub disks_lost: u64,
    pub disks_full: u64,
    pub trusts: u64,
    pub requests_unlogged: u64,
    pub leases_lost: u64,
    /// The network's counts.
    pub page_bytes: u64,
    pub page_bytes_across_zones: u64,
    pub frames_damaged: u64,
    pub page_bits_flipped: u64,
    pub host_bits_flipped: u64,
}

impl AddAssign for Hits {
    fn add_assign(&mut self, other: Self) {
        self.tickets_quarantined += other.tickets_quarantined;
        self.stale_writes_refused += other.stale_writes_refused;
        self.streams_moved += other.streams_moved;
        self.streams_preempted += other.streams_preempted;
        self.streams_migrated += other.streams_migrated;
        self.migrations_called_off += other.migrations_called_off;
        self.streams_adopted += other.streams_adopted;
        self.runs_lost += other.runs_lost;
        self.pages_reused += other.pages_reused;
        self.pages_sent += other.pages_sent;
        self.pages_fetched += other.pages_fetched;
        self.host_pages_saved += other.host_pages_saved;
        self.host_pages_loaded += other.host_pages_loaded;
        self.host_seal_failures += other.host_seal_failures;
        self.passes_lent += other.passes_lent;
        self.role_changes += other.role_changes;
        self.nic_restarts += other.nic_restarts;
        self.seal_failures += other.seal_failures;
        self.elections += other.elections;
        self.power_cuts += other.power_cuts;
        self.disks_lost += other.disks_lost;
        self.disks_full += other.disks_full;
        self.trusts += other.trusts;
        self.requests_unlogged += other.requests_unlogged;
        self.leases_lost += other.leases_lost;
        self.page_bytes += other.page_bytes;
        self.page_bytes_across_zones += other.page_bytes_across_zones;
        self.frames_damaged += other.frames_damaged;
        self.page_bits_flipped += other.page_bits_flipped;
        self.host_bits_flipped += other.host_bits_flipped;
    }
}

impl fmt::Display for Hits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} tickets quarantined, {} stale writes refused, {} streams moved, {} preempted, \
             {} migrated, {} called off, {} adopted, {} runs lost, {} pages reused, {} sent, {} fetched, \
             {} saved to host memory, {} loaded, {} loads failed, {} passes lent, {} changes of role, \
             {} NICs replaced, {} seal failures, {} elections, {} replicas lost power, \
             {} their disks, {} failed a write, {} trusts, {} requests unlogged, {} leases lost, \
             {} frames damaged, {} bits of pages flipped on links, {} in host memory",
            self.tickets_quarantined,
            self.stale_writes_refused,
            self.streams_moved,
            self.streams_preempted,
            self.streams_migrated,
            self.migrations_called_off,
            self.streams_adopted,
            self.runs_lost,
            self.pages_reused,
            self.pages_sent,
            self.pages_fetched,
            self.host_pages_saved,
            self.host_pages_loaded,
            self.host_seal_failures,
            self.passes_lent,
            self.role_changes,
            self.nic_restarts,
            self.seal_failures,
            self.elections,
            self.power_cuts,
            self.disks_lost,
            self.disks_full,
            self.trusts,
            self.requests_unlogged,
            self.leases_lost,
            self.frames_damaged,
            self.page_bits_flipped,
            self.host_bits_flipped
        )
    }
}
