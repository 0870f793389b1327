//! Shares the gateway's memory and processor among its models.
//!
//! Each model *claims* half as much again as its clients have lately held, and may use whatever the
//! others do not claim. So a flood for one model takes what is idle, and nothing that another is using.
//! A claim may always grow to an equal share. It then takes memory from the flood as that is released.

use super::{ModelId, Models};
use crate::admission::{CLIENTS_MAX, MemoryLimits};

/// A claim that is not needed shrinks by one part in this many at each tick: by half in 14 s.
const CLAIM_DECAY: usize = 1024;

/// A model that has workers always claims one part in this many of an equal share.
const CLAIM_MIN_DIVISOR: usize = 4;

impl Models {
    pub(crate) fn set_memory(&mut self, bytes: usize) {
        self.memory_bytes = bytes;
        self.share_memory();
    }

    /// Whether its streams are an equal share or more, among the models that have any. Only such a
    /// model's requests are refused when the gateway is behind with its tokens.
    pub(crate) fn has_its_share(&self, id: ModelId) -> bool {
        let own = self[id].admission.clients();
        let clients = self.all.iter().map(|model| model.admission.clients()).filter(|&it| it > 0);
        own * clients.clone().count() >= clients.sum()
    }

    pub(super) fn shrink_claims(&mut self) {
        self.iter_mut().for_each(|it| it.claimed_bytes -= it.claimed_bytes.div_ceil(CLAIM_DECAY));
        self.share_memory();
    }

    /// Sets each model's limits. Call it before an admission, or two could be given the same idle memory.
    pub(crate) fn share_memory(&mut self) {
        let in_use = self.all.iter().filter(|it| it.card.has_workers || it.admission.clients() > 0);
        let (total, equal_share) = (self.memory_bytes, self.memory_bytes / in_use.count().max(1));
        let mut claimed: usize = self.all.iter().map(|model| model.claimed_bytes).sum();
        let held: usize = self.all.iter().map(|model| model.admission.bytes()).sum();
        let claim_min = equal_share / CLAIM_MIN_DIVISOR;
        for model in &mut self.all {
            let (own_bytes, others_claim) =
                (model.admission.bytes(), claimed - model.claimed_bytes);
            let entitled = total.saturating_sub(others_claim).max(equal_share);
            let least = if model.card.has_workers { claim_min } else { 0 };
            model.claimed_bytes = model.claimed_bytes.max(own_bytes * 3 / 2).clamp(least, entitled);
            claimed = others_claim + model.claimed_bytes;
            let unheld = total.saturating_sub(held - own_bytes);
            model.admission.limits = MemoryLimits::of(unheld.clamp(claim_min, entitled));
            // What models and tenants are guaranteed can take them past the total, but not to twice it.
            model.admission.client_bytes_min = 2 * total / CLIENTS_MAX;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use baton_protocol::{Account, Member, NodeId, Role, Tenant, TtftObjective};

    use super::*;
    use crate::ClientId;

    const MIB: usize = 1 << 20;
    const TOTAL_MIB: usize = 480;

    /// One tenant, whose clients hold a MiB each.
    struct Gateway {
        models: Models,
        clients: [VecDeque<ClientId>; 4],
        next_client: u64,
    }

    impl Gateway {
        fn new() -> Self {
            let me = Member::new("g", Role::Gateway, "");
            let mut models = Models::new(me, NodeId(0), "a", TtftObjective::default());
            let worker = |name: &str| Member {
                model: Some(name.into()),
                ..Member::new(name, Role::Decode, name)
            };
            models.handle_members(Duration::ZERO, &["a", "b", "c", "d"].map(worker));
            models.set_memory(TOTAL_MIB * MIB);
            Self { models, clients: Default::default(), next_client: 0 }
        }

        /// At each tick every model's oldest client leaves, and new ones come until it has as many as
        /// it wants, or one is refused. Returns how many each has.
        fn run(&mut self, ticks: usize, wanted: [usize; 4]) -> [usize; 4] {
            for _ in 0..ticks {
                self.models.tick(Duration::ZERO);
                for ((id, clients), wanted) in self.models.ids().zip(&mut self.clients).zip(wanted)
                {
                    clients
                        .pop_front()
                        .into_iter()
                        .for_each(|it| self.models[id].admission.release(it));
                    self.models.share_memory();
                    let (admission, account) =
                        (&mut self.models[id].admission, Account::ordinary(Tenant([1; 16])));
                    while clients.len() < wanted
                        && admission
                            .admit(ClientId(self.next_client), account, MIB, 0, Duration::ZERO)
                            .is_ok()
                    {
                        clients.push_back(ClientId(self.next_client));
                        self.next_client += 1;
                    }
                }
                assert!(self.clients.iter().map(VecDeque::len).sum::<usize>() <= TOTAL_MIB);
            }
            self.clients.each_ref().map(VecDeque::len)
        }
    }

    #[test]
    fn a_flood_takes_none_of_the_memory_that_a_large_model_is_using() {
        let mut gateway = Gateway::new();
        gateway.run(10, [250, 0, 0, 0]);
        for _ in 0..1000 {
            assert_eq!(gateway.run(1, [250, usize::MAX, 0, 0])[0], 250);
        }
    }

    #[test]
    fn a_model_that_begins_during_a_flood_is_served_at_once_and_grows_to_its_share() {
        let mut gateway = Gateway::new();
        assert!(gateway.run(10, [usize::MAX, 0, 0, 0])[0] > 300);
        assert_eq!(gateway.run(1, [usize::MAX, 20, 20, 20])[1..], [20; 3]);
        assert_eq!(gateway.run(1000, [usize::MAX, 95, 95, 95])[1..], [95; 3]);
    }

    #[test]
    fn memory_that_a_model_no_longer_uses_goes_to_the_others() {
        let mut gateway = Gateway::new();
        gateway.run(10, [usize::MAX, 0, 0, 0]);
        assert_eq!(gateway.run(4000, [0, 300, 0, 0]), [0, 300, 0, 0]);
    }

    #[test]
    fn models_that_have_gone_take_nothing_from_the_others_guarantee() {
        let mut gateway = Gateway::new();
        let staying = gateway.models.members[..2].to_vec();
        gateway.models.handle_members(Duration::ZERO, &staying);
        gateway.models.iter_mut().for_each(|it| _ = it.router.tick(Duration::from_secs(1)));
        gateway.run(10, [usize::MAX, 0, 0, 0]);
        assert_eq!(gateway.run(1000, [usize::MAX, 190, 0, 0])[1], 190);
    }

    #[test]
    fn no_memory_is_so_large_that_it_admits_more_requests_than_have_places() {
        let Gateway { mut models, .. } = Gateway::new();
        models.set_memory(64 << 30);
        let mut clients = 0;
        for (id, tenant) in models.ids().flat_map(|id| (0..8).map(move |it| (id, it))) {
            models.share_memory();
            let (admission, before) = (&mut models[id].admission, clients);
            let account = Account::ordinary(Tenant([tenant; 16]));
            while admission.admit(ClientId(clients), account, 4096, 0, Duration::ZERO).is_ok() {
                clients += 1;
                assert!(clients < CLIENTS_MAX as u64, "the gateway would panic");
            }
            assert!(clients > before, "a tenant is kept out");
        }
    }

    #[test]
    fn only_a_model_with_its_share_of_the_streams_is_refused_for_want_of_a_processor() {
        let mut gateway = Gateway::new();
        gateway.run(10, [100, 10, 0, 0]);
        let have_theirs = gateway.models.ids().map(|id| gateway.models.has_its_share(id));
        assert_eq!(Vec::from_iter(have_theirs), [true, false, false, false]);
    }
}
