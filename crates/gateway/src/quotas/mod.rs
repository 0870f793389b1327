//! Each tenant's limit of tokens a minute, for the whole fleet.
//!
//! Tokens count as they are sent to clients, and a prompt with its answer's first. Nothing is guessed
//! about the length of an answer: a tenant at its limit has its new requests refused, and one that is
//! well over it has its streams paused too. [`balance`] has those rules.
//!
//! Gateways do not link to each other, so they meet at the replicas of the ID table. A gateway sends
//! one a [`Forecast`] that includes the requests that it would like to admit, and hears the sum of the
//! others'. Of two that ask at once, the second sees the first.
//!
//! With no replica, a gateway goes by what it knows. That can only be too little, so it refuses no
//! tenant that is under its limit.

mod account;
mod balance;
mod charges;
mod ledger;
mod others;
mod replicas;
mod wholes;

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::task::Poll;
use std::time::Duration;

use baton_protocol::table::{Call, LeaseId, TableTime};
use baton_protocol::{Forecast, RequestKey, StreamId, Tenant};

use self::account::Account;
use self::charges::{Charges, Refund};
use self::replicas::Replicas;
use crate::{Chat, ClientId, Code, Error};

/// Replicas are waited for no longer, and then the next are asked, once. Both waits fit in the time for which a
/// request's ID waits for the table, which runs meanwhile.
const ANSWER_WAIT_MAX: Duration = Duration::from_millis(50);

/// A request, as far as its tenant's limit is concerned.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub(crate) tenant: Tenant,
    pub(crate) key: RequestKey,
    pub(crate) prompt_tokens: u32,
    /// It is a later choice of its request, and the first pays for the prompt.
    pub(crate) shares_prompt: bool,
    pub(crate) max_tokens: u32,
    /// If it is not streamed, the first of the choices that are sent together.
    pub(crate) whole: Option<RequestKey>,
}

impl Claim {
    pub(crate) fn of(chat: &Chat) -> Self {
        Self {
            tenant: chat.tenant,
            key: chat.key,
            prompt_tokens: chat.prompt.tokens().len() as u32,
            shares_prompt: chat.sampling.choice.is_some(),
            max_tokens: chat.max_tokens,
            whole: chat.terms.is_whole.then(|| chat.terms.first_choice.unwrap_or(chat.key)),
        }
    }

    /// What its first token counts as.
    fn first_tokens(&self) -> u64 {
        1 + if self.shares_prompt { 0 } else { u64::from(self.prompt_tokens) }
    }
}

/// The tokens that a request would like to send.
#[derive(Clone, Copy, Default)]
pub(crate) struct Delivery {
    /// Its name, once it has a token.
    pub(crate) answer: Option<StreamId>,
    /// How much of the answer has been counted before.
    pub(crate) counted: u32,
    /// How many more its log has.
    pub(crate) ready: u32,
    /// A client is waiting for its first token, which goes before any other.
    pub(crate) starts_reader: bool,
    /// The answer ends with these.
    pub(crate) is_last: bool,
}

pub(crate) struct Grant {
    /// So many may be sent, and have been counted.
    pub(crate) tokens: u32,
    /// The rest wait for the minute to have room. Otherwise they wait only for a replica's reply.
    pub(crate) is_paused: bool,
}

/// What has been decided for a request that had to wait. If it is admitted, room is set aside for it.
pub(crate) type Verdict = (ClientId, Result<(), Error>);

pub(crate) struct Quotas {
    lease: LeaseId,
    /// Only the operator's file of keys gives limits, so no client can add to these.
    accounts: BTreeMap<Tenant, Account>,
    charges: Charges,
    replicas: Replicas,
    /// When each active account is to be reported next, soonest first.
    reports_due: VecDeque<(Duration, Tenant)>,
    /// When each question is given up, with its number. Some have been answered.
    answers_due: VecDeque<(Duration, Tenant, u64)>,
    calls_made: u64,
    calls: Vec<(usize, Call)>,
    verdicts: VecDeque<Verdict>,
}

impl Quotas {
    pub(crate) fn new(lease: LeaseId, replicas: usize) -> Self {
        Self {
            lease,
            accounts: BTreeMap::new(),
            charges: Charges::default(),
            replicas: Replicas::new(replicas),
            reports_due: VecDeque::new(),
            answers_due: VecDeque::new(),
            calls_made: 0,
            calls: Vec::new(),
            verdicts: VecDeque::new(),
        }
    }

    pub(crate) fn limit_of(&self, tenant: Tenant) -> Option<NonZeroU64> {
        self.accounts.get(&tenant)?.balance.limit
    }

    pub(crate) fn set_limit(&mut self, tenant: Tenant, limit: Option<NonZeroU64>) {
        if limit.is_some() || self.accounts.contains_key(&tenant) {
            self.accounts.entry(tenant).or_default().balance.limit = limit;
        }
    }

    /// Admits a new request or refuses it. If it has to wait, a [`Verdict`] follows.
    pub(crate) fn apply(
        &mut self,
        now: Duration,
        client: ClientId,
        claim: Claim,
    ) -> Poll<Result<(), Error>> {
        let Claim { tenant, prompt_tokens, .. } = claim;
        if let Some(limit) = self.limit_of(tenant).filter(|it| it.get() < prompt_tokens.into()) {
            return Poll::Ready(Err(Code::TooLarge.saying(format!(
                "The prompt's {prompt_tokens} tokens are over this tenant's limit of {limit} tokens a minute."
            ))));
        }
        let can_ask = self.replicas.is_any_answering();
        let account = self.account(now, tenant);
        if !can_ask {
            return Poll::Ready(account.balance.admit(now, &claim));
        } else if let Some(refusal) = account.repeat_refusal(now, claim) {
            return Poll::Ready(Err(refusal));
        }
        account.add_waiter(client, claim);
        self.ask(now, tenant);
        Poll::Pending
    }

    /// Notes that the other choices of a whole answer must wait for this one.
    pub(crate) fn begin(&mut self, claim: &Claim) {
        if let Some((account, whole)) = self.accounts.get_mut(&claim.tenant).zip(claim.whole) {
            account.balance.wholes.begin(whole, claim.key);
        }
    }

    /// Counts as many of the delivery's tokens as may be sent now.
    pub(crate) fn spend(&mut self, now: Duration, claim: &Claim, delivery: Delivery) -> Grant {
        let balance = &mut self.account(now, claim.tenant).balance;
        let grant = match claim.whole {
            Some(whole) => balance.spend_whole(now, whole, claim, delivery),
            None => balance.spend(now, claim, delivery),
        };
        if balance.has_much_to_report() {
            self.report(now, claim.tenant);
        }
        self.charges.add(now, claim, delivery, grant.tokens);
        grant
    }

    /// A client begins to read an answer. It must be [removed](Self::remove_client).
    pub(crate) fn add_client(&mut self, client: ClientId, tenant: Tenant, key: RequestKey) {
        if self.limit_of(tenant).is_some() {
            self.charges.add_client(client, tenant, key);
        }
    }

    /// If it was its answer's last client, gives back what none was `sent`, and returns that answer and how much of it still counts.
    pub(crate) fn remove_client(
        &mut self,
        client: ClientId,
        sent: u32,
    ) -> Option<(RequestKey, StreamId, u32)> {
        let Refund { tenant, key, answer, counted, seconds } =
            self.charges.remove_client(client, sent)?;
        let ledger = &mut self.accounts.get_mut(&tenant).expect("none is removed").balance.ledger;
        seconds.into_iter().for_each(|(second, tokens)| ledger.refund(second, tokens));
        Some((key, answer?, counted))
    }

    /// Frees whatever has been set aside for a request.
    pub(crate) fn end(&mut self, &Claim { tenant, key, whole, .. }: &Claim) {
        if let Some(account) = self.accounts.get_mut(&tenant) {
            account.balance.ledger.promised.remove(key);
            account.balance.ledger.wanted.remove(key);
            whole.inspect(|&it| account.balance.wholes.end(it, key));
        }
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        while let Some((_, tenant, number)) = self.answers_due.pop_front_if(|it| it.0 <= now) {
            let account = self.accounts.get_mut(&tenant).expect("none is removed");
            if account.question() == Some(number) {
                account.awaited().iter().for_each(|&it| self.replicas.handle_silence(it));
                account.give_up_question(now, &mut self.verdicts);
                self.ask(now, tenant);
            }
        }
        while let Some((_, tenant)) = self.reports_due.pop_front_if(|it| it.0 <= now) {
            let account = self.accounts.get_mut(&tenant).expect("none is removed");
            account.balance.refresh(now);
            account.is_active = !account.is_empty();
            if account.is_active {
                self.reports_due.push_back((now + Forecast::REPORT_INTERVAL, tenant));
            }
            self.report(now, tenant);
        }
    }

    /// When a question may have to be given up. Reports can wait for any later tick.
    pub(crate) fn wake_at(&self) -> Duration {
        self.answers_due.front().map_or(Duration::MAX, |it| it.0)
    }

    pub(crate) fn note_leader(&mut self, replica: usize) {
        self.replicas.note_leader(replica);
    }

    pub(crate) fn handle_link_up(&mut self, replica: usize) {
        self.replicas.handle_up(replica);
    }

    /// Its questions go to the next replica.
    pub(crate) fn handle_link_down(&mut self, now: Duration, replica: usize) {
        self.replicas.handle_down(replica);
        for tenant in Vec::from_iter(self.reports_due.iter().map(|it| it.1)) {
            let account = self.accounts.get_mut(&tenant).expect("none is removed");
            account.balance.others.handle_link_down(replica);
            if account.awaited().contains(&replica) {
                account.give_up_question(now, &mut self.verdicts);
                self.ask(now, tenant);
            }
        }
    }

    /// A replica answers the report with that number.
    pub(crate) fn handle_reply(
        &mut self,
        now: Duration,
        replica: usize,
        (tenant, number): (Tenant, u64),
        others: Box<Forecast>,
    ) {
        self.replicas.handle_reply(replica);
        let Some(account) = self.accounts.get_mut(&tenant) else { return };
        account.balance.hear(now, replica, number, others);
        if account.note_answer(replica, number) {
            let misinformed = account.decide_asked(now, &mut self.verdicts);
            if account.balance.has_much_to_report() {
                self.report(now, tenant);
            } else {
                self.send(now, tenant, misinformed);
            }
            self.ask(now, tenant);
            let is_answered = |(_, tenant, number): &mut (_, Tenant, u64)| {
                self.accounts[tenant].question() != Some(*number)
            };
            while self.answers_due.pop_front_if(is_answered).is_some() {}
        }
    }

    pub(crate) fn poll_verdict(&mut self) -> Option<Verdict> {
        self.verdicts.pop_front()
    }

    /// Gives each call the date, so that nobody takes it for new if it is read late.
    pub(crate) fn date_calls(&mut self, date: Option<TableTime>) {
        for (_, call) in &mut self.calls {
            if let Call::Forecast { made_at, .. } = call {
                *made_at = date;
            }
        }
    }

    /// Each is for the replica with that ordinal.
    pub(crate) fn poll_calls(&mut self) -> impl Iterator<Item = (usize, Call)> {
        self.calls.drain(..)
    }

    fn account(&mut self, now: Duration, tenant: Tenant) -> &mut Account {
        let account = self.accounts.entry(tenant).or_default();
        if !std::mem::replace(&mut account.is_active, true) {
            self.reports_due.push_back((now + Forecast::REPORT_INTERVAL, tenant));
        }
        account
    }

    /// Asks about all of a tenant's waiting requests, unless a question is open.
    fn ask(&mut self, now: Duration, tenant: Tenant) {
        let account = self.accounts.get_mut(&tenant).expect("none is removed");
        if account.question().is_some() || !account.has_waiters() {
            return;
        }
        let replicas = self.replicas.asked_about(tenant);
        if replicas.is_empty() {
            return account.decide_all(now, &mut self.verdicts);
        }
        account.note_question(replicas.clone(), self.calls_made);
        self.answers_due.push_back((now + ANSWER_WAIT_MAX, tenant, self.calls_made));
        self.send(now, tenant, replicas);
    }

    fn report(&mut self, now: Duration, tenant: Tenant) {
        let account = self.accounts.get_mut(&tenant).expect("none is removed");
        account.balance.note_report(now, self.calls_made);
        self.send(now, tenant, self.replicas.recipients_of(tenant));
    }

    fn send(&mut self, now: Duration, tenant: Tenant, replicas: impl IntoIterator<Item = usize>) {
        let (gateway, number) = (self.lease, self.calls_made);
        for replica in replicas {
            let forecast = Box::new(self.accounts[&tenant].forecast_for(now, replica));
            let call = Call::Forecast { gateway, tenant, number, forecast, made_at: None };
            self.calls.push((replica, call));
        }
        self.calls_made += 1;
    }
}

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;
