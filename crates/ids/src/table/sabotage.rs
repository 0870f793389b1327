//! Planted mistakes in the table's rules, to prove that the tests can fail. Only the `sabotage` feature
//! can plant one.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RuleMistake {
    /// An append wins even if another run has extended the log since its own run's last.
    CheckOnlyThePosition,
    AppendAfterTheEnding,
    /// An answer leaves nothing behind, so its request is served afresh.
    NoTombstone,
    /// A log goes on naming its first stream. That alone is harmless, since gateways trust no hint.
    KeepFirstHint,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Planted(pub(crate) Option<RuleMistake>);

impl Planted {
    pub(super) fn is(self, mistake: RuleMistake) -> bool {
        cfg!(feature = "sabotage") && self.0 == Some(mistake)
    }
}
