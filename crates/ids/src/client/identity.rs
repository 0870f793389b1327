//! Which table a shard's addresses lead to.
//!
//! An address may lead to a stranger: a replica of another shard or fleet that has taken over an IP, or
//! one with an old disk. So only a majority of the addresses chooses a table, or ends a lease. A
//! stranger is a link that is down.

use baton_protocol::table::{Leader, Shard, Standing, TableId};

use super::output::LeaseLoss;

#[derive(Clone, Debug)]
pub(super) struct Identity {
    shard: Shard,
    /// The table that has given the lease, or is about to, and its count of rollbacks.
    own: Option<(TableId, u32)>,
    /// By ordinal, what each link that is up last said.
    claims: Vec<Option<Standing>>,
}

impl Identity {
    pub(super) fn new(shard: Shard, replicas: usize) -> Self {
        Self { shard, own: None, claims: vec![None; replicas] }
    }

    pub(super) fn hear(&mut self, ordinal: usize, standing: Option<Standing>) {
        self.claims[ordinal] = standing;
    }

    /// Takes the table that a majority has for its own, if there is one. Call it only before the lease.
    pub(super) fn choose(&mut self) {
        let claims = self.claims.iter().flatten().filter(|it| it.shard == self.shard);
        let tables = claims.map(|it| (it.table, it.rollbacks));
        let count = |table| tables.clone().filter(|&it| it == table).count();
        let chosen = tables.clone().find(|&it| count(it) > self.claims.len() / 2);
        self.own = chosen.or(self.own);
    }

    pub(super) fn table(&self) -> Option<TableId> {
        self.own.map(|(table, _)| table)
    }

    pub(super) fn is_stranger(&self, ordinal: usize) -> bool {
        self.claims[ordinal].is_some_and(|it| {
            it.shard != self.shard || self.own.is_some_and(|own| own != (it.table, it.rollbacks))
        })
    }

    /// Why the lease must end, if a majority gives a reason.
    pub(super) fn loss(&self) -> Option<LeaseLoss> {
        self.claims.iter().flatten().filter_map(|it| self.loss_by(it)).nth(self.claims.len() / 2)
    }

    fn loss_by(&self, claim: &Standing) -> Option<LeaseLoss> {
        if claim.shard != self.shard {
            return Some(LeaseLoss::OtherShard { expected: self.shard, found: claim.shard });
        }
        let (table, rollbacks) = self.own?;
        if claim.table != table {
            // Those with no leader may only have come back with the disks of an earlier table.
            (claim.leader != Leader::Unknown).then_some(LeaseLoss::OtherTable)
        } else {
            // The table may have lost tokens that this gateway has delivered, and be given others.
            (claim.rollbacks > rollbacks).then_some(LeaseLoss::RolledBack)
        }
    }
}
