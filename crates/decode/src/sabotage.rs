//! Switches that take the defences down, to prove that the tests can fail. Only a build with the
//! `sabotage` feature has a way to turn them on.

#[derive(Clone, Copy, Debug, Default)]
pub struct Sabotage {
    /// Free a transfer's pages when it is abandoned, and leave its ticket open.
    pub(crate) no_fence: bool,
    /// Check no page.
    pub(crate) no_seals: bool,
}

#[cfg(feature = "sabotage")]
impl std::str::FromStr for Sabotage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split(',').try_fold(Self::default(), |sabotage, switch| match switch {
            "no-fence" => Ok(Self { no_fence: true, ..sabotage }),
            "no-seals" => Ok(Self { no_seals: true, ..sabotage }),
            _ => Err("must be `no-fence`, `no-seals` or both, with a comma between"),
        })
    }
}
