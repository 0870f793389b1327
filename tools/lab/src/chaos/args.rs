//! The flags of `baton chaos`.

use std::{num::NonZero, path::PathBuf, time::Duration};

use clap::ValueEnum;

use super::scenario::Scenario;
use crate::{bench::seconds, check::RECLAIM_LIMIT};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// What to break. [default: all but `soak`, one after another, for about half an hour]
    pub(super) scenarios: Vec<Scenario>,

    /// How a NIC shuts out late writes: ticket by ticket, or a connection at a time.
    #[arg(long, default_value = "revoke")]
    pub(super) fence: Fence,

    /// How long to send for, in whole seconds. Faults and answers shrink with it.
    /// [default: 60s, and 180s for overload]
    #[arg(long, value_parser = seconds)]
    pub(super) duration: Option<Duration>,

    /// Fixes the traffic and the choice of faults. [default: a fresh one]
    #[arg(long)]
    pub(super) seed: Option<u64>,

    /// How many gateways. A scenario that needs two of a role gets two, whatever is asked for.
    #[arg(long, value_name = "N", default_value = "1")]
    pub(super) gateways: NonZero<u32>,

    /// How many prefill nodes.
    #[arg(long, value_name = "N", default_value = "2")]
    pub(super) prefill: NonZero<u32>,

    /// How many decode nodes. The load grows with this.
    #[arg(long, value_name = "N", default_value = "8")]
    pub(super) decode: NonZero<u32>,

    /// One more argument for `baton up`. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub(super) up_arg: Vec<String>,

    /// Use HTTP/2 without TLS.
    #[arg(long)]
    pub(super) http2: bool,

    /// Judge only correctness, and not speed: for a machine that is small or busy.
    #[arg(long)]
    pub(super) untimed: bool,

    /// Save what every client sent and got, as DIR/SCENARIO.jsonl.
    #[arg(long, value_name = "DIR")]
    pub(super) records: Option<PathBuf>,

    /// Draw the timeline, as SVG. With several scenarios, each one's name is added to FILE's.
    #[arg(long, value_name = "FILE")]
    pub(super) plot: Option<PathBuf>,

    /// Print each scenario's report as a line of JSON.
    #[arg(long)]
    pub(super) json: bool,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fence {
    Revoke,
    Drain,
}

impl Fence {
    /// How soon after healing every quarantined page must be back.
    pub fn reclaim_limit(self) -> Duration {
        match self {
            Self::Revoke => Duration::from_secs(2),
            Self::Drain => RECLAIM_LIMIT,
        }
    }
}

/// As it is spelt on the command line.
pub fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is skipped").get_name().to_owned()
}
