//! How much memory a tenant's prompts and answers may hold.

use baton_protocol::{Account, Class, PerClass};

use super::accounts::Accounts;
use crate::Stage;

pub(crate) const MEMORY_BYTES_DEFAULT: usize = 384 << 20;

/// The memory for prompts and answers.
#[derive(Clone, Copy)]
pub(crate) struct MemoryLimits {
    /// Above this, admit only tenants under their share.
    pub(super) soft: usize,
    /// Above this, admit only tenants under their floor.
    pub(super) hard: usize,
    /// Each of `n` tenants may always have `1 / n` of this, since what others hold cannot be taken back.
    floor: usize,
    /// Answers still grow once new clients are refused. This far above the soft limit, pause those
    /// of tenants over their share. Resume them when half of this margin is free.
    growth: usize,
    /// A paused answer frees nothing, so a few are charged for all that they can become, and finish.
    pub(super) prepaid: usize,
}

impl MemoryLimits {
    pub(crate) fn of(bytes: usize) -> Self {
        Self {
            soft: bytes - bytes / 6,
            hard: bytes,
            floor: bytes / 96,
            growth: bytes / 16,
            prepaid: bytes / 48,
        }
    }

    /// A resume may have the margin in which its answer would have grown, so new requests cannot keep it out.
    pub(super) fn has_room(
        self,
        classes: &PerClass<Accounts>,
        account: Account,
        bytes: usize,
        stage: Stage,
    ) -> bool {
        let accounts = &classes[account.class];
        let own = accounts.of(account).bytes + bytes;
        let Self { soft, hard, floor, growth, .. } = self.for_class(account.class);
        let limit = match stage {
            _ if own <= accounts.share(account, soft) => hard,
            Stage::Begun => soft + growth,
            Stage::New => soft,
        };
        bytes_held(classes) + bytes <= limit || own <= accounts.share(account, floor)
    }

    /// Whether one of the tenant's answers may grow by `more` bytes.
    pub(super) fn may_grow(
        self,
        classes: &PerClass<Accounts>,
        account: Account,
        more: usize,
        is_paused: bool,
    ) -> bool {
        let accounts = &classes[account.class];
        let own = accounts.of(account).bytes;
        let Self { soft, hard, floor, growth, .. } = self.for_class(account.class);
        let is_under_share = own <= accounts.share(account, soft);
        let limit = if is_under_share { hard } else { soft + (growth >> u32::from(is_paused)) };
        let has_room = match account.class {
            Class::Interactive => bytes_held(classes) < limit,
            Class::Batch => accounts.total().bytes < limit && bytes_held(classes) < self.soft,
        };
        has_room || own + more <= accounts.share(account, floor)
    }

    /// Memory cannot be taken back from a request, so batch requests may fill only half of it.
    fn for_class(self, class: Class) -> Self {
        match class {
            Class::Interactive => self,
            Class::Batch => Self { floor: 0, ..Self::of(self.hard / 2) },
        }
    }
}

impl Default for MemoryLimits {
    fn default() -> Self {
        Self::of(MEMORY_BYTES_DEFAULT)
    }
}

pub(super) fn bytes_held(classes: &PerClass<Accounts>) -> usize {
    classes.interactive.total().bytes + classes.batch.total().bytes
}
