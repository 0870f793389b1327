//! One worker, called as gateways would call it, on a simulated clock.

mod admission;
mod host_memory;
mod listings;
mod pages;
mod parking;

use baton_fake::Sabotage;
use baton_model::{Profile, Reference, pages_for};
use baton_protocol::{
    AttemptId, CallerId, Failure, Priority, Refusal, Reply, Reserve, Role, Sampling, Tenant,
    TokenId,
};
use baton_sim::rig::{Machine, Solo, blocks_of, reservation, sealed_pages};

const GATEWAY: CallerId = CallerId(1);
const OTHER_GATEWAY: CallerId = CallerId(2);

fn worker(role: Role, pages: u32) -> Solo {
    Solo::new(Machine::new(role, pages, Profile::Quillmark, 0, Sabotage::default()))
}

/// A request, whose number is also that of its first attempt.
#[derive(Clone)]
struct Request {
    number: u64,
    tenant: u8,
    priority: Priority,
    prompt: Vec<TokenId>,
    max_tokens: u32,
}

impl Request {
    fn new(number: u64, prompt_tokens: usize, max_tokens: u32) -> Self {
        let prompt = vec![TokenId(number as u32); prompt_tokens];
        Self { number, tenant: 0, priority: Priority::New, prompt, max_tokens }
    }

    fn attempt(&self) -> AttemptId {
        AttemptId(self.number)
    }

    fn answer(&self) -> Vec<TokenId> {
        Reference::new(&self.prompt, self.max_tokens, true).map(|(word, _)| word.id()).collect()
    }

    fn reservation(&self) -> Reserve {
        Reserve {
            tenant: Tenant([self.tenant; 16]),
            max_tokens: self.max_tokens,
            sampling: Sampling { ignore_eos: true, ..Sampling::default() },
            ..reservation(self.number, self.priority, self.prompt.len(), blocks_of(&self.prompt))
        }
    }

    fn send_to(&self, decode: &mut Solo) -> Option<Refusal> {
        decode.reserve(GATEWAY, self.reservation(), &sealed_pages(&self.prompt))
    }

    /// How many of its pages the worker had already.
    fn held_pages(&self, decode: &Solo) -> usize {
        pages_for(self.prompt.len()) - decode.pages_pulled[&self.attempt()]
    }
}

fn failures(worker: &Solo) -> Vec<(u64, Failure)> {
    let failures = worker.replies.iter().filter_map(|reply| match reply {
        Reply::Failed { attempt, failure, .. } => Some((attempt.0, *failure)),
        _ => None,
    });
    failures.collect()
}
