//! The pages that a prefill's prompts have yet to send, so that it admits no more than its link carries.
//!
//! The first rank's sidecar says what has left. The other ranks send as much, at the same time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_policy::prefill::{Applicant, Backlog, Shipment, Waiting};
use baton_protocol::{
    self as protocol, BLOCK_TOKENS, BlockHash, Load, Owner, Promise, Refusal, Reply,
};

use super::{Action, Job, Order, Outbox, TICK, Tier};
use crate::LinkLoad;

/// A short prompt is computed before its decode has asked for it, above all behind a busy link.
const ASK_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Shipments {
    pub(super) block_tokens: usize,
    /// The sidecar reports each ask at once. One that is polled may send a prompt's pages unseen.
    pub(super) sees_every_ask: bool,
    backlog: Backlog,
    prompts: BTreeMap<Owner, Prompt>,
    link: LinkLoad,
    told_at: Duration,
}

#[derive(Default)]
struct Prompt {
    due_at: Duration,
    /// From when its engine has begun it.
    promise: Option<Promise>,
    /// Once it is staged, the names of its blocks.
    staged: Option<Arc<[BlockHash]>>,
    was_asked_for: bool,
    /// If nobody has asked for it by then.
    unwanted_at: Duration,
    /// Its job, and the first block that is spare once its pages have left.
    spare: Option<(Job, u32)>,
}

impl Shipments {
    /// `computed_at` is when the engine would be done with it.
    pub(super) fn admit(
        &mut self,
        now: Duration,
        (prompt, order): (Applicant, &protocol::Prefill),
        computed_at: Duration,
        prompts_deferred: &mut u64,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let admitted =
            self.backlog.admit(now, prompt, self.shipment(order), computed_at, prompts_deferred);
        self.pass_deadlines_on(now, outbox);
        admitted
    }

    pub(super) fn open(
        &mut self,
        now: Duration,
        prompt: &Waiting,
        order: &protocol::Prefill,
        outbox: &mut Outbox,
    ) {
        self.cancel(|owner| owner == prompt.owner);
        self.prompts.insert(prompt.owner, Prompt::default());
        self.backlog.open(now, prompt, self.shipment(order).pages);
        self.pass_deadlines_on(now, outbox);
    }

    pub(super) fn begin(
        &mut self,
        now: Duration,
        owner: Owner,
        promise: Promise,
        outbox: &mut Outbox,
    ) {
        if let Some(prompt) = self.prompts.get_mut(&owner) {
            prompt.promise = Some(promise);
            prompt.schedule(now, outbox);
        }
    }

    pub(super) fn staged(
        &mut self,
        now: Duration,
        owner: Owner,
        blocks: Arc<[BlockHash]>,
        spare: Option<(Job, u32)>,
    ) {
        if let Some(prompt) = self.prompts.get_mut(&owner) {
            prompt.unwanted_at = now + ASK_WAIT_MAX * u32::from(self.sees_every_ask);
            (prompt.staged, prompt.spare) = (Some(blocks), spare);
        }
    }

    /// Those of each prompt that has been computed, and has yet to leave.
    pub(super) fn blocks(&self) -> impl Iterator<Item = &[BlockHash]> {
        self.prompts.values().filter_map(|it| it.staged.as_deref())
    }

    pub(super) fn cancel(&mut self, is_cancelled: impl Fn(Owner) -> bool) {
        self.prompts.retain(|&owner, _| !is_cancelled(owner));
        self.backlog.cancel(is_cancelled);
    }

    /// A prompt that is staged and not being sent has left, or is not wanted.
    pub(super) fn follow(&mut self, now: Duration, link: LinkLoad, outbox: &mut Outbox) {
        for (&owner, prompt) in &mut self.prompts {
            prompt.was_asked_for |= prompt.pages_left(&link).is_some();
            let is_over =
                prompt.staged.is_some() && (prompt.was_asked_for || now >= prompt.unwanted_at);
            if let Some(pages) = prompt.pages_left(&link).or(is_over.then_some(0)) {
                self.backlog.update(owner, pages);
            }
        }
        let has_progressed = |it: &Prompt| it.pages_left(&link) != it.pages_left(&self.link);
        self.backlog.rotate_deferred(now, |owner| has_progressed(&self.prompts[&owner]));
        let leaving = self.prompts.values().filter(|it| has_progressed(it));
        if let Some(turn) = leaving.map(|it| it.due_at).min().filter(|_| now >= self.told_at + TICK)
        {
            // A gateway would take pages that wait for their turn on the link for lost.
            let waits = |it: &Prompt| it.staged.is_some() && it.due_at > turn && it.was_asked_for;
            for (&Owner { caller, attempt }, _) in self.prompts.iter().filter(|it| waits(it.1)) {
                outbox.reply(caller, Reply::Progress { attempt });
            }
            self.told_at = now;
        }
        for (_, left) in self.prompts.extract_if(.., |&owner, _| !self.backlog.contains(owner)) {
            // Pages that may yet be asked for must not be the first to be evicted.
            let Some((job, first)) = left.spare.filter(|_| left.was_asked_for) else { continue };
            let (blocks, spare_from) = (Vec::new(), Some(first));
            outbox.order(Order::Name { job, first_block: 0, blocks, spare_from });
        }
        self.link = link;
        self.pass_deadlines_on(now, outbox);
    }

    /// A link that has never been filled has none.
    pub(super) fn are_under_way(&self) -> bool {
        !self.prompts.is_empty() && !self.link.page_time.is_zero()
    }

    pub(super) fn describe(&self, load: &mut Load) {
        let (time, share) = self.backlog.load(self.link.page_time, self.link.utilisation);
        (load.link_time, load.link_share) = (time.interactive, share.interactive);
        load.link_token_time = self.link.page_time / self.block_tokens.max(1) as u32;
        let mut batch = load.batch.unwrap_or_default();
        (batch.link_time, batch.link_share) = (time.batch, share.batch);
        load.batch = batch.if_any();
    }

    pub(super) fn time_to_send(&self, tokens: usize, nic: &str) -> Duration {
        self.link.slow_paths.get(nic).map_or(self.link.page_time, |it| it.0)
            * tokens.div_ceil(self.block_tokens.max(1)) as u32
    }

    /// From host memory, in turns with the other loads.
    pub(super) fn time_to_load(&self, tokens: usize) -> Duration {
        let pages = tokens.div_ceil(self.block_tokens.max(1));
        let beside: usize = self.link.loads.iter().map(|&other| other.min(pages)).sum();
        self.link.page_load_time * (pages + beside) as u32
    }

    /// A stream that could stay where it is leaves only over a link that is mostly idle.
    pub(super) fn is_link_short(&self) -> bool {
        self.link.utilisation > 0.5
    }

    pub(super) fn load_time(&self) -> Duration {
        self.link.page_load_time * self.link.loads.iter().sum::<usize>() as u32
    }

    /// A page is one of the engine's blocks. Its last is always sent.
    fn shipment(&self, order: &protocol::Prefill) -> Shipment {
        let block_tokens = self.block_tokens.max(1);
        let held_pages = order.grant.held_pages as usize * BLOCK_TOKENS / block_tokens;
        let pages = order.tokens.len().div_ceil(block_tokens).saturating_sub(held_pages).max(1);
        let slow_path = self.link.slow_paths.get(Tier::read_location(&order.grant.location).1);
        let slow_path_time = slow_path.map(|&(time, ahead)| time * (ahead + pages) as u32);
        Shipment { pages, held_pages, page_time: self.link.page_time, slow_path_time }
    }

    fn pass_deadlines_on(&mut self, now: Duration, outbox: &mut Outbox) {
        for (owner, due_at) in self.backlog.take_deadlines() {
            if let Some(prompt) = self.prompts.get_mut(&owner).filter(|it| it.due_at != due_at) {
                prompt.due_at = due_at;
                prompt.schedule(now, outbox);
            }
        }
    }
}

impl Prompt {
    fn pages_left(&self, link: &LinkLoad) -> Option<usize> {
        link.pages_left.get(&self.promise?).copied()
    }

    fn schedule(&self, now: Duration, outbox: &mut Outbox) {
        let due_in = (self.due_at < Duration::MAX).then(|| self.due_at.saturating_sub(now));
        let order = self.promise.map(|promise| Order::Schedule { promise, due_in });
        outbox.actions.extend(order.map(Action::Order));
    }
}
