//! The flags of `baton chaos`.

use std::{num::NonZero, path::PathBuf, time::Duration};

use baton_model::PageLayout;
use clap::ValueEnum;

use super::names::Scenario;
use crate::{
    bench::{rate, seconds},
    check::RECLAIM_LIMIT,
};

#[derive(clap::Args, Debug)]
pub struct Args {
    /// What to break. [default: all but the soaks, one after another, for about an hour]
    #[arg(value_parser = Scenario::parser())]
    pub(super) scenarios: Vec<Scenario>,

    /// How a NIC shuts out late writes: ticket by ticket, or a connection at a time.
    #[arg(long, default_value = "revoke")]
    pub(super) fence: Fence,

    /// Whether workers keep to the stage that they start with. [default: as for `baton up`]
    #[arg(long, value_parser = ["elastic", "fixed"])]
    pub(super) roles: Option<String>,

    /// How long to send for, in whole seconds. Faults and answers shrink with it.
    /// [default: 60s, or what the scenario needs]
    #[arg(long, value_parser = seconds)]
    pub(super) duration: Option<Duration>,

    /// Fixes the traffic and the choice of faults. [default: a fresh one]
    #[arg(long)]
    pub(super) seed: Option<u64>,

    /// How many gateways. A scenario that needs two of a role gets two, whatever is asked for.
    /// [default: 1, or as the scenario says]
    #[arg(long, value_name = "N")]
    pub(super) gateways: Option<NonZero<u32>>,

    /// How many prefill nodes. [default: 2, or as the scenario says]
    #[arg(long, value_name = "N")]
    pub(super) prefill: Option<NonZero<u32>>,

    /// How many decode nodes. The load grows with this. [default: 8, or as the scenario says]
    #[arg(long, value_name = "N")]
    pub(super) decode: Option<NonZero<u32>>,

    /// The size of a page. With large ones, each pool has as many as fit in 2 GiB.
    #[arg(long, value_name = "BYTES", default_value_t)]
    pub(super) page_bytes: PageLayout,

    /// The traffic of `decode-drain`, in Mooncake's format. [default: `peak` at load 0.5]
    #[arg(long, value_name = "FILE")]
    pub(super) trace: Option<PathBuf>,

    /// Requests a second, with --trace. [default: its own]
    #[arg(long, value_parser = rate, requires = "trace")]
    pub(super) rate: Option<f64>,

    /// The requests a second that keep a gateway's one core 65% busy, for `gateway-starved` and
    /// `rated-load-2x`. [default: the run starts again until it has that load]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    pub(super) rated_load: Option<f64>,

    /// Start the fleet from another build of `baton`, to compare with it. [default: this one]
    #[arg(long, value_name = "FILE")]
    pub(super) baton: Option<PathBuf>,

    /// Be one of an attack's processes.
    #[arg(long, value_name = "JSON", hide = true)]
    pub(super) attacker: Option<String>,

    /// One more argument for `baton up`. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub(super) up_arg: Vec<String>,

    /// Use HTTP/2 without TLS.
    // A token cost the fleet about 7 µs of CPU, against 17 over HTTP/1.1. Off, since most clients
    // speak HTTP/1.1. Turn it on to stand for a proxy. See journal/the-first-benchmarks.md.
    #[arg(long)]
    pub(super) http2: bool,

    /// Run the fleet with --sampled. Check that each token is one of its own four, and that retries and
    /// duplicates have one text.
    // Shows that answers outlive faults without being made again; it gains no speed. Off, as it is for a
    // worker. Turn it on to test recovery. See journal/a-fake-model-that-samples.md.
    #[arg(long)]
    pub(super) sampled: bool,

    /// Judge only correctness, and not speed: for a machine that is small or busy.
    // Keeps a busy machine from failing a run; that gain was not measured. Off, since it judges no
    // promise of time. Turn it on where cores are shared. See journal/chaos-runs.md.
    #[arg(long)]
    pub(super) untimed: bool,

    /// Save what every client sent and got, as DIR/SCENARIO.jsonl.
    #[arg(long, value_name = "DIR")]
    pub(super) records: Option<PathBuf>,

    /// Draw the timeline, as SVG. With several scenarios, each one's name is added to FILE's.
    #[arg(long, value_name = "FILE")]
    pub(super) plot: Option<PathBuf>,

    /// Print each scenario's report as a line of JSON.
    // For a program to read; there is no gain to measure. Off, since a person wants the table. Turn
    // it on in scripts. No journal entry covers it.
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
