//! Admission. Every client passes it, whether it asks for a new answer, a resume or a replay.
//!
//! It shares out one model's part of this gateway: its memory, its processor and its waiting room. While
//! any of them is short, only tenants that have less than an equal share of it get more. The fleet's
//! capacity is shared out by the workers, since only they see every gateway's traffic.
//!
//! Shares are by weight, within a class. Batch requests have lower limits, and so are refused and paused first.

mod accounts;
mod asked;
mod logs;
mod memory;
mod moves;
mod tally;

use std::mem;
use std::time::Duration;

use baton_protocol::{Account, Class, PerClass};
use rustc_hash::FxHashMap;

use self::accounts::{Accounts, Usage};
use self::asked::Asked;
pub(crate) use self::logs::LONG_LOG_TOKENS;
use self::logs::LogWork;
pub(crate) use self::memory::{MEMORY_BYTES_DEFAULT, MemoryLimits};
use self::moves::Moves;
use crate::{ClientId, Error, Stage};

/// The gateway is behind once a token waits this long in it. Admitted requests have no other work that waits,
/// so whatever is short of CPU shows there.
const TOKEN_DELAY_MAX: Duration = Duration::from_millis(150);
const BATCH_TOKEN_DELAY_MAX: Duration = Duration::from_millis(30);

/// A paused stream asks for room again well within this many ticks.
const PAUSE_REMEMBERED_TICKS: u32 = 10;

/// A request's place in its table must fit in an attempt's id.
pub(crate) const CLIENTS_MAX: usize = 1 << 20;

/// Two of the longest prompts, or about 3 MB on the links.
const TOKENS_OFFERED_MAX: usize = 400_000;

#[derive(Default)]
pub(crate) struct Admission {
    pub(crate) limits: MemoryLimits,
    /// No client is charged less, so that however much memory there is, it holds under [`CLIENTS_MAX`].
    pub(crate) client_bytes_min: usize,
    classes: PerClass<Accounts>,
    charges: FxHashMap<ClientId, Charge>,
    prepaid_bytes: usize,
    moves: Moves,
    pub(crate) logs: LogWork,
    asked: PerClass<Asked>,
    /// The tenants with a stream that is waiting for room, each for so many more ticks.
    paused: FxHashMap<Account, u32>,
}

struct Charge {
    account: Account,
    bytes: usize,
    tokens: usize,
    /// Its part of `prepaid_bytes`.
    prepaid_bytes: usize,
}

impl Admission {
    /// Admits a new client. It is to be sent `replayed_tokens` at once, and the gateway's oldest token has
    /// waited for `token_delay`.
    pub(crate) fn admit(
        &mut self,
        client: ClientId,
        account: Account,
        bytes: usize,
        replayed_tokens: usize,
        token_delay: Duration,
    ) -> Result<(), Error> {
        self.reweigh(account);
        if self.is_behind(account, token_delay) || !self.logs.may_replay(account, replayed_tokens) {
            return Err(Error::busy(account.class));
        }
        self.charge(client, account, bytes, Stage::New)?;
        self.logs.count_replay(account, replayed_tokens);
        Ok(())
    }

    /// Whether that client may be sent so many tokens at once.
    pub(crate) fn take_replay(&mut self, client: ClientId, tokens: usize) -> bool {
        let Some(&Charge { account, .. }) = self.charges.get(&client) else { return true };
        let has_time = self.logs.may_replay(account, tokens);
        if has_time {
            self.logs.count_replay(account, tokens);
        }
        has_time
    }

    /// Charges the client to its tenant until it is [released](Admission::release). Nothing else refuses a resume.
    pub(crate) fn charge(
        &mut self,
        client: ClientId,
        account: Account,
        bytes: usize,
        stage: Stage,
    ) -> Result<(), Error> {
        let bytes = bytes.max(self.client_bytes_min);
        self.reweigh(account);
        if !self.limits.has_room(&self.classes, account, bytes, stage) {
            return Err(Error::busy(account.class));
        }
        self.asked[account.class].count(account, bytes);
        self.charges.insert(client, Charge { account, bytes, tokens: 0, prepaid_bytes: 0 });
        self.change(account, |usage| {
            (usage.clients, usage.bytes) = (usage.clients + 1, usage.bytes + bytes)
        });
        Ok(())
    }

    /// All that the account holds has that weight from now on.
    pub(crate) fn reweigh(&mut self, account: Account) {
        self.classes[account.class].reweigh(account);
        self.asked[account.class].reweigh(account);
    }

    /// The client was admitted before the length of its answer was known. Whether it may hold `bytes`,
    /// which it is then charged.
    pub(crate) fn readmit(&mut self, client: ClientId, bytes: usize, stage: Stage) -> bool {
        let has_room = self.charges.get(&client).is_none_or(|it| {
            bytes <= it.bytes
                || self.limits.has_room(&self.classes, it.account, bytes - it.bytes, stage)
        });
        if has_room {
            self.recharge(client, bytes);
        }
        has_room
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
        let more: usize = charges.clone().map(|it| bytes.saturating_sub(it.bytes)).sum();
        if self.limits.may_grow(&self.classes, unpaid.account, more, is_paused) {
            clients.for_each(|client| self.recharge(client, bytes));
            return true;
        }
        let own_prepaid: usize = charges.map(|it| it.prepaid_bytes).sum();
        let may_prepay = self.prepaid_bytes - own_prepaid < self.limits.prepaid;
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
        let (account, more) = (charge.account, bytes.saturating_sub(charge.bytes));
        charge.bytes += more;
        self.change(account, |usage| usage.bytes += more);
    }

    pub(crate) fn release(&mut self, client: ClientId) {
        let Some(Charge { account, bytes, tokens, prepaid_bytes }) = self.charges.remove(&client)
        else {
            return;
        };
        self.prepaid_bytes -= prepaid_bytes;
        self.change(account, |usage| {
            usage.clients -= 1;
            usage.bytes -= bytes;
            usage.tokens -= tokens;
        });
    }

    /// Queues a new request until a worker has room. Above `limit`, queues only tenants under their
    /// share. Above twice that, queues none.
    pub(crate) fn enqueue(&mut self, account: Account, limit: usize) -> bool {
        let (share, waiting) =
            (self.share(account, limit).max(1), self.classes[account.class].total().waiting);
        let is_queued =
            waiting < limit || (self.usage(account).waiting < share && waiting < 2 * limit);
        self.change(account, |usage| usage.waiting += usize::from(is_queued));
        is_queued
    }

    /// One of the tenant's streams has found no room to go on. Its new requests would take that room.
    pub(crate) fn note_paused(&mut self, account: Account) {
        self.paused.insert(account, PAUSE_REMEMBERED_TICKS);
    }

    pub(crate) fn has_paused(&self, account: Account) -> bool {
        self.paused.contains_key(&account)
    }

    pub(crate) fn dequeue(&mut self, account: Account) {
        self.change(account, |usage| usage.waiting -= 1);
    }

    /// Batch requests do not count, since no machine should be added for them.
    pub(crate) fn waiting(&self) -> usize {
        self.classes.interactive.total().waiting
    }

    pub(crate) fn clients(&self) -> usize {
        self.charges.len()
    }

    pub(crate) fn bytes(&self) -> usize {
        memory::bytes_held(&self.classes)
    }

    /// Whether one more request may look for new workers now.
    pub(crate) fn take_move(&mut self, account: Account) -> bool {
        self.moves.take(account, &self.classes[account.class])
    }

    /// A move has found workers, and sends them that many tokens.
    pub(crate) fn count_move(&mut self, account: Account, prompt_tokens: usize, log_tokens: usize) {
        self.moves.count(account, prompt_tokens, log_tokens);
    }

    /// Whether the tenant may send workers another prompt before they have answered its last ones. Even
    /// one that is all cached, or is refused, costs bytes on a link and time on a worker's thread.
    pub(crate) fn may_offer(&self, account: Account) -> bool {
        self.usage(account).tokens_offered < TOKENS_OFFERED_MAX
    }

    pub(crate) fn offer(&mut self, account: Account, tokens: usize) {
        self.change(account, |usage| usage.tokens_offered += tokens);
    }

    pub(crate) fn end_offer(&mut self, account: Account, tokens: usize) {
        if tokens > 0 {
            self.change(account, |usage| usage.tokens_offered -= tokens);
        }
    }

    /// That client's request has so many tokens on a worker, or is asking for them. Returns how many its
    /// tenant's others have.
    pub(crate) fn count_tokens(&mut self, client: ClientId, tokens: usize) -> usize {
        let Some(charge) = self.charges.get_mut(&client) else { return 0 };
        let (account, before) = (charge.account, mem::replace(&mut charge.tokens, tokens));
        self.change(account, |usage| usage.tokens = usage.tokens - before + tokens);
        self.usage(account).tokens - tokens
    }

    pub(crate) fn tick(&mut self) {
        self.asked.each_mut().into_iter().for_each(Asked::tick);
        self.paused.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
        self.logs.tick();
        self.moves.tick();
    }

    /// Of the workers.
    pub(crate) fn asks_for_its_share(&self, account: Account) -> bool {
        self.asked[account.class].is_a_full_share(account, self.classes[account.class].weights())
    }

    /// Whether this gateway's processor, which open streams use, has no time for another of the tenant's.
    fn is_behind(&self, account: Account, token_delay: Duration) -> bool {
        match account.class {
            Class::Batch => token_delay > BATCH_TOKEN_DELAY_MAX,
            Class::Interactive => {
                token_delay > TOKEN_DELAY_MAX
                    && self.classes.interactive.has_its_share(account, |it| it.clients, 0)
            }
        }
    }

    fn usage(&self, account: Account) -> Usage {
        self.classes[account.class].of(account)
    }

    fn share(&self, account: Account, whole: usize) -> usize {
        self.classes[account.class].share(account, whole)
    }

    fn change(&mut self, account: Account, change: impl Fn(&mut Usage)) {
        self.classes[account.class].change(account, change);
    }
}

#[cfg(test)]
mod tests;
