//! What each answer has counted for its present clients, so that what none of them was sent can be given back.
//!
//! A limit must count a token before its connection may have it, and that connection may never write it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{RequestKey, StreamId, Tenant};

use super::ledger::MINUTE_S;
use super::{Claim, Delivery};
use crate::ClientId;

#[derive(Default)]
pub(super) struct Charges {
    clients: BTreeMap<ClientId, (Tenant, RequestKey)>,
    by_answer: BTreeMap<RequestKey, Charge>,
}

#[derive(Default)]
struct Charge {
    answer: Option<StreamId>,
    clients: usize,
    /// The furthest place that a client who has gone was sent, or that had been counted before these came.
    sent: u32,
    counted: u32,
    /// It counted with the first token.
    prompt_tokens: u64,
    /// Each second of the last minute in which any tokens counted, and how many, oldest first.
    seconds: VecDeque<(u64, u64)>,
}

pub(super) struct Refund {
    pub(super) tenant: Tenant,
    pub(super) key: RequestKey,
    pub(super) answer: Option<StreamId>,
    /// So much of the answer still counts.
    pub(super) counted: u32,
    pub(super) seconds: Vec<(u64, u64)>,
}

impl Charges {
    pub(super) fn add_client(&mut self, client: ClientId, tenant: Tenant, key: RequestKey) {
        self.clients.insert(client, (tenant, key));
        self.by_answer.entry(key).or_default().clients += 1;
    }

    /// Notes that so many `tokens` of that delivery have counted.
    pub(super) fn add(&mut self, now: Duration, claim: &Claim, delivery: Delivery, tokens: u32) {
        let Some(charge) = self.by_answer.get_mut(&claim.key).filter(|_| tokens > 0) else {
            return;
        };
        let place = delivery.counted;
        charge.answer = delivery.answer;
        if place != charge.counted {
            charge.sent = charge.sent.max(place);
            charge.seconds.clear();
        }
        (charge.counted, charge.prompt_tokens) = (place + tokens, claim.first_tokens() - 1);
        let used = u64::from(tokens) + if place == 0 { charge.prompt_tokens } else { 0 };
        while charge.seconds.pop_front_if(|it| it.0 + MINUTE_S < now.as_secs()).is_some() {}
        match charge.seconds.back_mut() {
            Some((second, earlier)) if *second == now.as_secs() => *earlier += used,
            _ => charge.seconds.push_back((now.as_secs(), used)),
        }
    }

    /// The client has gone, and was sent its answer up to that place. `None` unless it was the last.
    pub(super) fn remove_client(&mut self, client: ClientId, sent: u32) -> Option<Refund> {
        let (tenant, key) = self.clients.remove(&client)?;
        let charge = self.by_answer.get_mut(&key).expect("it lasts as long as its clients");
        (charge.clients, charge.sent) = (charge.clients - 1, charge.sent.max(sent));
        if charge.clients > 0 {
            return None;
        }
        let Charge { answer, sent, counted, prompt_tokens, seconds, .. } =
            self.by_answer.remove(&key)?;
        if sent >= counted {
            return Some(Refund { tenant, key, answer, counted, seconds: Vec::new() });
        }
        let mut left = u64::from(counted - sent) + if sent == 0 { prompt_tokens } else { 0 };
        let newest = seconds.into_iter().rev().map(|(second, tokens)| {
            let unsent = tokens.min(left);
            left -= unsent;
            (second, unsent)
        });
        Some(Refund { tenant, key, answer, counted: sent, seconds: newest.collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A prompt of 100 tokens, and 10 of its answer in each of three seconds, from that place on.
    fn refund_after(place: u32, sent: &[u32]) -> Option<Vec<(u64, u64)>> {
        let (tenant, key, mut charges) = (Tenant([1; 16]), RequestKey([2; 16]), Charges::default());
        let claim = Claim {
            tenant,
            key,
            prompt_tokens: 100,
            shares_prompt: false,
            max_tokens: 99,
            whole: None,
        };
        (0..sent.len() as u64).for_each(|it| charges.add_client(ClientId(it), tenant, key));
        (0..3).for_each(|it| {
            let delivery = Delivery { counted: place + 10 * it, ready: 10, ..Delivery::default() };
            charges.add(Duration::from_secs(it.into()), &claim, delivery, 10)
        });
        let mut clients = (0..).map(ClientId).zip(sent);
        let refund = clients.find_map(|(client, &sent)| charges.remove_client(client, sent));
        assert!(charges.by_answer.is_empty());
        refund.map(|it| it.seconds)
    }

    #[test]
    fn only_what_no_client_was_sent_is_given_back_and_from_the_seconds_in_which_it_counted() {
        assert_eq!(refund_after(0, &[0]).unwrap(), [(2, 10), (1, 10), (0, 110)]);
        assert_eq!(refund_after(0, &[1]).unwrap(), [(2, 10), (1, 10), (0, 9)]);
        assert_eq!(refund_after(0, &[15, 0]).unwrap(), [(2, 10), (1, 5), (0, 0)]);
        assert_eq!(refund_after(50, &[0]).unwrap(), [(2, 10), (1, 10), (0, 10)]);
        assert_eq!(refund_after(0, &[0, 30]).unwrap(), []);
    }
}
