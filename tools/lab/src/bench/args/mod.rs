//! The flags of `baton bench`. Old versions are compared with new ones through them, so none may
//! change its meaning.

mod clients;
mod fleet;
mod traffic;
mod workload;

use std::{net::SocketAddr, path::PathBuf};

pub use workload::{WorkloadArgs, rate, seconds};

use crate::plot::Mark;
use clients::ClientArgs;
use fleet::FleetArgs;
use traffic::TrafficArgs;

#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    pub(super) command: Option<Command>,

    /// Print the report as JSON, with a timeline, before the last line.
    // For a program to read; there is no gain to measure. Off, since a person wants the table. Turn
    // it on in scripts. See journal/faults-on-separate-machines.md for a run that uses it.
    #[arg(long, global = true)]
    pub(super) json: bool,

    /// Save the results for `baton bench merge`.
    #[arg(long, value_name = "FILE", global = true)]
    pub(super) out: Option<PathBuf>,

    /// Write a line of JSON for each request that fails or is not good, with its ID and every try.
    #[arg(long, value_name = "FILE")]
    pub(super) misses: Option<PathBuf>,

    /// Draw the run's timeline, as SVG.
    #[arg(long, value_name = "FILE", global = true)]
    pub(super) plot: Option<PathBuf>,

    /// Report what a fault cost, and mark it on the plot, as in "30=kill decode-0" or "30..40=partition". May be repeated.
    #[arg(long, value_name = "SECONDS=LABEL", global = true)]
    pub(super) mark: Vec<Mark>,

    /// Stop when the thread that started this process exits.
    // Leaves no process behind a parent that is killed; there is nothing to measure. Off, since one
    // that is started by hand should outlive its shell. Only a program that starts this one turns
    // it on. No journal entry covers it.
    #[arg(long, hide = true, global = true)]
    pub(super) supervised: bool,

    #[command(flatten)]
    pub(super) traffic: TrafficArgs,

    #[command(flatten)]
    pub(super) client: ClientArgs,

    #[command(flatten)]
    pub(super) fleet: FleetArgs,
}

#[derive(clap::Subcommand, Debug)]
pub(super) enum Command {
    /// Make one report of the files that the shards of a run saved with --out.
    Merge {
        /// One for each shard.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Draw goodput against offered load, as SVG on standard output.
    Curves {
        /// A line of headings, and then what `tools/links/curves.sh` prints.
        file: PathBuf,
    },
    /// Be the trivial server that --control-port times. Run it on the gateway's cores.
    Control {
        /// Port 0 picks a free one. The address is printed.
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
    },
}
