//! The door. Every client passes it, whether it asks for a new answer, a resume or a replay.
//!
//! It shares out what belongs to this gateway: its memory, its processor and its waiting room. While
//! any of them is short, only tenants that have less than an equal share of it get more. The fleet's
//! capacity is shared out by the workers, since only they see every gateway's traffic.

use std::mem;
use std::time::Duration;

use baton_protocol::Tenant;
use rustc_hash::FxHashMap;

use crate::{ClientId, Error};

/// Past the first it is short, and past both together it takes nobody.
const CLIENTS_SHARED: usize = 64_000;
const CLIENTS_SPARE: usize = CLIENTS_SHARED / 2;

/// Likewise for prompts and answers, alone and with the connections that carry them.
const BYTES_SHARED: usize = 352 << 20;
const BYTES_SHARED_WITH_CONNECTIONS: usize = 448 << 20;
const BYTES_SPARE: usize = 64 << 20;

/// Answers go on growing after new clients are refused. This much later, those of a tenant over its
/// share are paused, until half of it is free again.
const GROWTH_BYTES_MAX: usize = 24 << 20;

/// A paused answer frees nothing, so a few are charged for all that they can become, and finish.
const PREPAID_BYTES_MAX: usize = 8 << 20;

/// A gateway whose work keeps starting later than this has no time to spare. With few clients they
/// are not the cause, and refusing would not help.
const LAG_MAX: Duration = Duration::from_millis(15);
const LAG_SAMPLE_MAX: Duration = Duration::from_millis(50);
const CROWDED_CLIENTS_MIN: usize = 2000;

/// How many requests may look for new workers in one tick. Thousands can lose theirs at once, and a
/// cancel must not wait behind them all.
const MOVES_PER_TICK_MAX: u32 = 128;

/// An attempt copies its prompt, and hashes and encrypts its log. So many tokens count as one more move.
const PROMPT_TOKENS_PER_MOVE: usize = 4096;
const LOG_TOKENS_PER_MOVE: usize = 512;

/// Two of the longest prompts, or about 3 MB on the links.
const TOKENS_OFFERED_MAX: usize = 400_000;

/// Long logs share a link with cancels, so only so much of them goes to other gateways in one tick.
pub(crate) const LONG_LOG_TOKENS: usize = 8192;
const LONG_LOG_TOKENS_PER_TICK_MAX: usize = 1 << 18;

/// A replay copies its tokens into fresh memory. So many take about 10 ms, and deadlines wait for the next tick.
const REPLAYED_TOKENS_PER_TICK_MAX: usize = 1 << 22;

/// The fleet is overloaded if it has refused this share of about that many requests.
const REFUSED_SHARE_IN_OVERLOAD: f32 = 0.15;
const OUTCOMES_AVERAGED: f32 = 128.0;

/// Long prompts are to be admitted at least this often, as a share of how often any request is.
const LONG_ADMITTED_MIN: f32 = 0.8;
const LONG_PROMPT_TOKENS: usize = 8192;
const LONG_OUTCOMES_AVERAGED: f32 = 16.0;

#[derive(Default)]
pub(crate) struct Admission {
    /// Tenants are keyed hashes, so no client can make them collide.
    tenants: FxHashMap<Tenant, Usage>,
    total: Usage,
    charges: FxHashMap<ClientId, Charge>,
    prepaid_bytes: usize,
    connection_bytes: usize,
    /// A moving average of how late ticks are.
    lag: Duration,
    moves_this_tick: u32,
    /// One long stream can cost more than a tick allows, and later ticks pay for it.
    moves_owed: u32,
    moves_by_tenant: FxHashMap<Tenant, u32>,
    long_log_tokens_this_tick: usize,
    replayed_tokens_this_tick: usize,
    /// A moving average of the share of requests for which no worker had room.
    refused_share: f32,
    long_refused_share: f32,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Usage {
    clients: usize,
    bytes: usize,
    waiting: usize,
    tokens_offered: usize,
}

struct Charge {
    tenant: Tenant,
    bytes: usize,
    /// Its part of `prepaid_bytes`.
    prepaid_bytes: usize,
}

impl Admission {
    /// Charges the client to its tenant until it is [released](Admission::release). `is_behind`:
    /// tokens are queueing up in this gateway.
    pub(crate) fn admit(
        &mut self,
        client: ClientId,
        tenant: Tenant,
        bytes: usize,
        is_behind: bool,
    ) -> Result<(), Error> {
        let (own, total) = (self.usage(tenant), self.total);
        let tenants = self.tenants.len() + usize::from(own == Usage::default());
        let has_room = |own: usize, total: usize, shared: usize, spare: usize| {
            total <= shared || (own <= shared / tenants && total <= shared + spare)
        };
        let is_saturated =
            is_behind || (self.lag > LAG_MAX && total.clients >= CROWDED_CLIENTS_MIN);
        if !has_room(own.clients + 1, total.clients + 1, CLIENTS_SHARED, CLIENTS_SPARE)
            || !has_room(own.bytes + bytes, total.bytes + bytes, self.bytes_shared(), BYTES_SPARE)
            || (is_saturated && self.has_its_share(tenant))
        {
            return Err(Error::BUSY);
        }
        self.charges.insert(client, Charge { tenant, bytes, prepaid_bytes: 0 });
        self.change(tenant, |usage| {
            (usage.clients, usage.bytes) = (usage.clients + 1, usage.bytes + bytes)
        });
        Ok(())
    }

    /// Whether an answer may go on, now that each of its `clients` is to hold `bytes`, of `bytes_max`.
    pub(crate) fn grow(
        &mut self,
        clients: impl Iterator<Item = ClientId> + Clone,
        bytes: usize,
        bytes_max: usize,
        is_paused: bool,
    ) -> bool {
        let charges = clients.clone().filter_map(|client| self.charges.get(&client));
        let Some(unpaid) = charges.clone().find(|it| it.prepaid_bytes == 0) else { return true };
        let shared = self.bytes_shared();
        let over = if self.usage(unpaid.tenant).bytes <= shared / self.tenants.len() {
            BYTES_SPARE
        } else {
            GROWTH_BYTES_MAX >> u32::from(is_paused)
        };
        if self.total.bytes < shared + over {
            clients.for_each(|client| self.recharge(client, bytes));
            return true;
        }
        let own_prepaid: usize = charges.map(|it| it.prepaid_bytes).sum();
        let may_prepay = self.prepaid_bytes - own_prepaid < PREPAID_BYTES_MAX;
        for client in clients.filter(|_| may_prepay) {
            self.recharge(client, bytes_max);
            if let Some(charge) = self.charges.get_mut(&client) {
                self.prepaid_bytes +=
                    bytes_max - mem::replace(&mut charge.prepaid_bytes, bytes_max);
            }
        }
        may_prepay
    }

    /// The client holds at least that much, whether there is room or not.
    pub(crate) fn recharge(&mut self, client: ClientId, bytes: usize) {
        let Some(charge) = self.charges.get_mut(&client) else { return };
        let (tenant, more) = (charge.tenant, bytes.saturating_sub(charge.bytes));
        charge.bytes += more;
        self.change(tenant, |usage| usage.bytes += more);
    }

    pub(crate) fn set_connection_bytes(&mut self, bytes: usize) {
        self.connection_bytes = bytes;
    }

    pub(crate) fn release(&mut self, client: ClientId) {
        let Some(Charge { tenant, bytes, prepaid_bytes }) = self.charges.remove(&client) else {
            return;
        };
        self.prepaid_bytes -= prepaid_bytes;
        self.change(tenant, |usage| {
            (usage.clients, usage.bytes) = (usage.clients - 1, usage.bytes - bytes)
        });
    }

    /// Lets a new request wait for a worker to have room, if one of the `seats` is its tenant's.
    pub(crate) fn take_seat(&mut self, tenant: Tenant, seats: usize) -> bool {
        let share = (seats / self.tenants.len().max(1)).max(1);
        let has_seat = self.total.waiting < seats
            || (self.usage(tenant).waiting < share && self.total.waiting < 2 * seats);
        self.change(tenant, |usage| usage.waiting += usize::from(has_seat));
        has_seat
    }

    pub(crate) fn leave_seat(&mut self, tenant: Tenant) {
        self.change(tenant, |usage| usage.waiting -= 1);
    }

    /// Workers have taken a new request, or none had room.
    pub(crate) fn count_outcome(&mut self, tokens: usize, is_admitted: bool) {
        if tokens > LONG_PROMPT_TOKENS {
            self.long_refused_share +=
                (f32::from(!is_admitted) - self.long_refused_share) / LONG_OUTCOMES_AVERAGED;
        }
        self.refused_share += (f32::from(!is_admitted) - self.refused_share) / OUTCOMES_AVERAGED;
    }

    pub(crate) fn refused_share(&self) -> f32 {
        self.refused_share
    }

    /// Whether a request is held to the stricter terms of an overloaded fleet. A tenant under its share
    /// never is. They favour cheap requests, so long prompts are spared while they are admitted less often.
    pub(crate) fn rations(&self, tenant: Tenant, tokens: usize) -> bool {
        let is_starved = tokens > LONG_PROMPT_TOKENS
            && 1.0 - self.long_refused_share < LONG_ADMITTED_MIN * (1.0 - self.refused_share);
        self.refused_share > REFUSED_SHARE_IN_OVERLOAD && !is_starved && self.has_its_share(tenant)
    }

    pub(crate) fn waiting(&self) -> usize {
        self.total.waiting
    }

    pub(crate) fn bytes(&self) -> usize {
        self.total.bytes
    }

    /// Whether one more request may look for new workers now. A tenant whose requests have used up the
    /// tick's moves, and may be finding no room, keeps no other's waiting.
    pub(crate) fn take_move(&mut self, tenant: Tenant) -> bool {
        let share =
            MOVES_PER_TICK_MAX / self.tenants.len().clamp(1, MOVES_PER_TICK_MAX as usize) as u32;
        let own = self.moves_by_tenant.entry(tenant).or_default();
        let may_move = self.moves_this_tick < MOVES_PER_TICK_MAX
            || (*own < share && self.moves_this_tick < 2 * MOVES_PER_TICK_MAX);
        *own += u32::from(may_move);
        self.moves_this_tick += u32::from(may_move);
        may_move
    }

    /// A move has found workers, and sends them that many tokens.
    pub(crate) fn count_move(&mut self, tenant: Tenant, prompt_tokens: usize, log_tokens: usize) {
        let moves =
            (prompt_tokens / PROMPT_TOKENS_PER_MOVE + log_tokens / LOG_TOKENS_PER_MOVE) as u32;
        self.moves_owed += moves;
        *self.moves_by_tenant.entry(tenant).or_default() += moves;
        self.moves_this_tick += moves;
    }

    /// Whether the tenant may send workers another prompt before they have answered its last ones. Even
    /// one that is all cached, or is refused, costs bytes on a link and time on a worker's thread.
    pub(crate) fn may_offer(&self, tenant: Tenant) -> bool {
        self.usage(tenant).tokens_offered < TOKENS_OFFERED_MAX
    }

    pub(crate) fn offer(&mut self, tenant: Tenant, tokens: usize) {
        self.change(tenant, |usage| usage.tokens_offered += tokens);
    }

    pub(crate) fn end_offer(&mut self, tenant: Tenant, tokens: usize) {
        if tokens > 0 {
            self.change(tenant, |usage| usage.tokens_offered -= tokens);
        }
    }

    /// Whether another gateway may have a log of that length now. If not, it asks the worker.
    pub(crate) fn may_send_log(&mut self, tokens: usize) -> bool {
        let is_long = tokens > LONG_LOG_TOKENS;
        let has_room = self.long_log_tokens_this_tick < LONG_LOG_TOKENS_PER_TICK_MAX;
        self.long_log_tokens_this_tick += if is_long && has_room { tokens } else { 0 };
        !is_long || has_room
    }

    /// Whether a replay of that length would come behind too many others.
    pub(crate) fn is_behind_for_replay(&self, tokens: usize) -> bool {
        tokens > LONG_LOG_TOKENS && self.replayed_tokens_this_tick >= REPLAYED_TOKENS_PER_TICK_MAX
    }

    pub(crate) fn count_replay(&mut self, tokens: usize) {
        self.replayed_tokens_this_tick += tokens;
    }

    /// One long stall counts for little. Ticks must keep coming late.
    pub(crate) fn tick(&mut self, late_by: Duration) {
        self.lag = (7 * self.lag + late_by.min(LAG_SAMPLE_MAX)) / 8;
        (self.replayed_tokens_this_tick, self.long_log_tokens_this_tick) = (0, 0);
        self.moves_owed = self.moves_owed.saturating_sub(MOVES_PER_TICK_MAX);
        self.moves_this_tick = self.moves_owed;
        self.moves_by_tenant.retain(|_, own| {
            *own = self.moves_owed.min(*own);
            *own > 0
        });
    }

    fn bytes_shared(&self) -> usize {
        BYTES_SHARED.min(BYTES_SHARED_WITH_CONNECTIONS.saturating_sub(self.connection_bytes))
    }

    pub(crate) fn has_its_share(&self, tenant: Tenant) -> bool {
        let own = self.usage(tenant).clients;
        own * (self.tenants.len() + usize::from(own == 0)) >= self.total.clients
    }

    fn usage(&self, tenant: Tenant) -> Usage {
        self.tenants.get(&tenant).copied().unwrap_or_default()
    }

    fn change(&mut self, tenant: Tenant, change: impl Fn(&mut Usage)) {
        change(&mut self.total);
        let usage = self.tenants.entry(tenant).or_default();
        change(usage);
        if *usage == Usage::default() {
            self.tenants.remove(&tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOG: Tenant = Tenant([1; 16]);
    const BYSTANDER: Tenant = Tenant([2; 16]);

    #[test]
    fn a_tenant_that_takes_all_the_memory_keeps_out_only_itself() {
        let mut door = Admission::default();
        let admitted =
            (0..).take_while(|&it| door.admit(ClientId(it), HOG, 1 << 20, false).is_ok());
        assert_eq!(admitted.count(), BYTES_SHARED >> 20);
        assert!(door.admit(ClientId(1000), BYSTANDER, 1 << 20, false).is_ok());

        (0..=1000).for_each(|client| door.release(ClientId(client)));
        assert!(door.tenants.is_empty() && door.total == Usage::default());
    }

    #[test]
    fn answers_that_outgrow_the_memory_are_paused_and_all_finish_in_turn() {
        const STEP: usize = 64 << 10;
        const WHOLE: usize = 2 << 20;
        let mut door = Admission::default();
        door.set_connection_bytes(200 << 20);
        door.admit(ClientId(1000), BYSTANDER, STEP, false).unwrap();
        let mut answers = Vec::from_iter((0..1000).map(|it| (ClientId(it), STEP, false)));
        answers.iter().for_each(|it| door.admit(it.0, HOG, STEP, false).unwrap());
        while !answers.is_empty() {
            let mut has_grown = false;
            answers.retain_mut(|(client, bytes, is_paused)| {
                *is_paused = !door.grow([*client].into_iter(), *bytes + STEP, WHOLE, *is_paused);
                *bytes += if *is_paused { 0 } else { STEP };
                has_grown |= !*is_paused;
                if *bytes == WHOLE {
                    door.release(*client);
                }
                *bytes < WHOLE
            });
            assert!(has_grown && door.bytes() < (248 << 20) + BYTES_SPARE - WHOLE);
            assert!(door.grow([ClientId(1000)].into_iter(), STEP, WHOLE, false));
        }
        assert_eq!((door.bytes(), door.prepaid_bytes), (STEP, 0));
    }

    #[test]
    fn long_streams_move_seldom_and_others_move_between_them() {
        let mut door = Admission::default();
        door.admit(ClientId(0), HOG, 1, false).unwrap();
        door.admit(ClientId(1), BYSTANDER, 1, false).unwrap();
        let (mut moved, mut passed, mut blocked_for) = (0, 0, 0);
        for _ in 0..100 {
            while door.take_move(HOG) {
                door.count_move(HOG, 0, 250_000);
                moved += 1;
            }
            door.tick(Duration::ZERO);
            blocked_for = if door.take_move(BYSTANDER) { 0 } else { blocked_for + 1 };
            passed += u32::from(blocked_for == 0);
            assert!(blocked_for <= 2);
        }
        assert_eq!((moved, passed), (27, 52));
    }

    #[test]
    fn a_gateway_that_is_behind_refuses_only_those_who_have_their_share() {
        let mut door = Admission::default();
        (0..100).for_each(|client| door.admit(ClientId(client), HOG, 1, false).unwrap());
        assert!(door.admit(ClientId(100), HOG, 1, true).is_err());
        assert!(door.admit(ClientId(101), BYSTANDER, 1, true).is_ok());
    }

    #[test]
    fn a_tenant_whose_streams_find_no_room_does_not_use_up_anothers_moves() {
        let mut door = Admission::default();
        door.admit(ClientId(0), HOG, 1, false).unwrap();
        door.admit(ClientId(1), BYSTANDER, 1, false).unwrap();
        assert_eq!((0..1000).filter(|_| door.take_move(HOG)).count(), MOVES_PER_TICK_MAX as usize);
        assert!(door.take_move(BYSTANDER));
    }

    #[test]
    fn a_full_waiting_room_still_has_a_seat_for_a_tenant_with_none() {
        let mut door = Admission::default();
        assert_eq!((0..100).filter(|_| door.take_seat(HOG, 8)).count(), 8);
        assert!(door.take_seat(BYSTANDER, 8));
    }

    #[test]
    fn a_burst_of_long_replays_is_spread_over_ticks() {
        let mut door = Admission::default();
        door.count_replay(REPLAYED_TOKENS_PER_TICK_MAX);
        assert!(door.is_behind_for_replay(200_000) && !door.is_behind_for_replay(1000));
        door.tick(Duration::ZERO);
        assert!(!door.is_behind_for_replay(200_000));
    }
}
