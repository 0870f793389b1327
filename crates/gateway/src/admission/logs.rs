//! The time that a gateway spends on whole logs: reading them from elsewhere, and replaying them.

use baton_protocol::Account;
use rustc_hash::FxHashMap;

/// A shorter log takes too little time to be refused for it.
pub(crate) const LONG_LOG_TOKENS: usize = 8192;

/// A replay copies its tokens into fresh memory. So many take about 10 ms, and deadlines wait for the next tick.
pub(super) const REPLAYED_TOKENS_PER_TICK_MAX: usize = 1 << 22;

/// Once this much is owed, not even a tenant under its share gets a long replay.
const REPLAYED_TOKENS_OWED_MAX: usize = 8 * REPLAYED_TOKENS_PER_TICK_MAX;

/// To take in a token of a log from elsewhere costs as much as to replay this many. Looking for `stop`
/// costs as much again for its text, and for each string.
const RECALL_COST: usize = 4;

#[derive(Default)]
pub(crate) struct LogWork {
    /// One log can cost more than a tick allows, and later ticks pay for it.
    replayed_tokens_owed: usize,
    replayed_tokens_by_tenant: FxHashMap<Account, usize>,
}

impl LogWork {
    /// Whether there is time to take in so many tokens from elsewhere, and search them for `stop`.
    pub(crate) fn may_recall(&self, account: Account, tokens: usize, stop_strings: usize) -> bool {
        self.may_replay(account, recall_work(tokens, stop_strings) / RECALL_COST)
    }

    pub(crate) fn count_recall(&mut self, account: Account, tokens: usize, stop_strings: usize) {
        self.count_replay(account, recall_work(tokens, stop_strings));
    }

    /// A share of this is measured in what is owed, since a tenant with one client can ask for all of it.
    pub(super) fn may_replay(&self, account: Account, tokens: usize) -> bool {
        let (owed, by_tenant) = (self.replayed_tokens_owed, &self.replayed_tokens_by_tenant);
        let share = REPLAYED_TOKENS_PER_TICK_MAX / by_tenant.len().max(1);
        let is_under_share = by_tenant.get(&account).is_none_or(|&own| own < share);
        tokens <= LONG_LOG_TOKENS
            || owed
                < if is_under_share {
                    REPLAYED_TOKENS_OWED_MAX
                } else {
                    REPLAYED_TOKENS_PER_TICK_MAX
                }
    }

    pub(super) fn count_replay(&mut self, account: Account, tokens: usize) {
        if tokens > 0 {
            self.replayed_tokens_owed += tokens;
            *self.replayed_tokens_by_tenant.entry(account).or_default() += tokens;
        }
    }

    pub(super) fn tick(&mut self) {
        let repaid =
            REPLAYED_TOKENS_PER_TICK_MAX.div_ceil(self.replayed_tokens_by_tenant.len().max(1));
        self.replayed_tokens_by_tenant.retain(|_, own| {
            *own = own.saturating_sub(repaid);
            *own > 0
        });
        self.replayed_tokens_owed = self.replayed_tokens_by_tenant.values().sum();
    }
}

/// In replayed tokens.
fn recall_work(tokens: usize, stop_strings: usize) -> usize {
    tokens * RECALL_COST * (1 + usize::from(stop_strings > 0) + stop_strings)
}
