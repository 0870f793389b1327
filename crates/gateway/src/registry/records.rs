//! The IDs and cancels that this gateway remembers.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use baton_protocol::{BodyDigest, NodeId, RequestKey, Tenant};
use smallvec::SmallVec;

use crate::expiring::{Expiring, MEMORY};

/// A minute of 65,000 requests a second. Beyond it, the oldest are forgotten early.
const IDS_MAX: usize = 4_000_000;

const UNKNOWN_CANCELS_MAX: usize = 1_000_000;
const UNKNOWN_CANCELS_PER_TENANT_MAX: u32 = 100_000;
const HOLDERS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Records {
    ids: Expiring<Known>,
    /// With the tenant, if the cancel counts against its quota.
    cancels: Expiring<Option<Tenant>>,
    unknown_cancels: BTreeMap<Tenant, u32>,
}

pub(super) struct Known {
    pub(super) body: BodyDigest,
    /// The gateways that have run the request, and may have its log.
    pub(super) holders: SmallVec<[NodeId; 2]>,
}

impl Records {
    pub(super) fn known(&self, now: Duration, key: RequestKey) -> Option<&Known> {
        self.ids.get(now, key)
    }

    pub(super) fn is_cancelled(&self, now: Duration, key: RequestKey) -> bool {
        self.cancels.get(now, key).is_some()
    }

    pub(super) fn remember(
        &mut self,
        now: Duration,
        until: Duration,
        key: RequestKey,
        body: BodyDigest,
        holder: Option<NodeId>,
    ) {
        if self.ids.len() >= IDS_MAX {
            self.ids.pop(Duration::MAX);
        }
        let earlier = self.known(now, key).into_iter().flat_map(|known| &known.holders);
        let earlier = earlier.copied().filter(|&other| Some(other) != holder);
        let holders = holder.into_iter().chain(earlier).take(HOLDERS_MAX).collect();
        self.ids.insert(until, key, Known { body, holders });
    }

    /// False if the ID is unknown, and there is no room for another such cancel of this tenant's.
    pub(super) fn remember_cancel(
        &mut self,
        now: Duration,
        tenant: Tenant,
        key: RequestKey,
        is_known: bool,
    ) -> bool {
        let charged = match self.cancels.get(Duration::ZERO, key) {
            Some(&earlier) => earlier,
            None if is_known => None,
            None if self.cancels.len() >= UNKNOWN_CANCELS_MAX => return false,
            None => match self.unknown_cancels.entry(tenant).or_default() {
                &mut UNKNOWN_CANCELS_PER_TENANT_MAX => return false,
                count => {
                    *count += 1;
                    Some(tenant)
                }
            },
        };
        self.cancels.insert(now + MEMORY, key, charged);
        true
    }

    pub(super) fn forget(&mut self, now: Duration) {
        while self.ids.pop(now).is_some() {}
        while let Some(charged) = self.cancels.pop(now) {
            if let Some(Entry::Occupied(mut count)) =
                charged.map(|tenant| self.unknown_cancels.entry(tenant))
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }

    pub(super) fn ids(&self) -> usize {
        self.ids.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everything_is_kept_for_a_minute_and_then_let_go() {
        let (mut records, start, key) = (Records::default(), Duration::ZERO, RequestKey([1; 16]));
        records.remember(start, MEMORY, key, BodyDigest::of(b""), None);
        assert!(records.remember_cancel(start, Tenant::named(b""), key, false));
        for (now, is_kept) in [(Duration::from_secs(60), true), (MEMORY, false)] {
            records.forget(now);
            assert_eq!((records.ids() == 1, records.is_cancelled(now, key)), (is_kept, is_kept));
        }
        assert!(records.unknown_cancels.is_empty());
    }

    #[test]
    fn one_tenants_flood_of_cancels_uses_up_only_its_own_quota() {
        let (mut records, flooder) = (Records::default(), Tenant::named(b"flooder"));
        let mut keys = (0..).map(|serial: u128| RequestKey(serial.to_le_bytes()));
        let mut cancel = |tenant, is_known| {
            records.remember_cancel(Duration::ZERO, tenant, keys.next().unwrap(), is_known)
        };
        assert!((0..UNKNOWN_CANCELS_PER_TENANT_MAX).all(|_| cancel(flooder, false)));
        assert!(!cancel(flooder, false));
        assert!(cancel(flooder, true));
        assert!(cancel(Tenant::named(b"other"), false));
    }
}
