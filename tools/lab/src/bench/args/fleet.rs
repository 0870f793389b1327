//! Where requests go, and which processes are measured.

use std::{env, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use baton_model::{ContextLength, PageLayout, Profile};

use super::clients::ClientArgs;
use crate::{
    client::Endpoint,
    fleet::{Fleet, Role},
    traffic::{deal_workers, model_name},
    usage::Process,
    zones::{ZoneArgs, Zones},
};

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Fleet (one is started, unless --state-dir or --url is given)")]
pub struct FleetArgs {
    /// Use the fleet that `baton up` runs there. With --url, only measure its processes.
    #[arg(long, value_name = "DIR", conflicts_with = "search")]
    state_dir: Option<PathBuf>,

    /// Add the fleet's pools to the timeline: pages in quarantine, late writes refused and more.
    // Shows quarantine fill and empty; there is no gain to measure. Off, since it keeps asking
    // every worker. Turn it on in a run with faults. No journal entry covers it.
    #[arg(long)]
    pub watch_pools: bool,

    /// Use any OpenAI-compatible server. Repeat it to spread the load.
    #[arg(long, value_delimiter = ',', conflicts_with = "search")]
    url: Vec<Endpoint>,

    /// Measure these processes: each PID, ROLE=PID, or a file with `ROLE PID` on each line.
    #[arg(long, value_delimiter = ',')]
    pids: Vec<String>,

    /// How many gateways.
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: u32,

    /// How many prefill nodes.
    #[arg(long, value_name = "N", default_value_t = 2)]
    prefill: u32,

    /// How many decode nodes. With --url, or on a host with none, --load is reckoned for these.
    #[arg(long, value_name = "N", default_value_t = 8)]
    decode: u32,

    /// The size of each node's pool.
    #[arg(long, value_name = "N", default_value_t = 250_000)]
    pages: u32,

    /// The size of each node's second tier of cache, in host memory. [default: 0]
    // It halves the machines that agents need. Off, as it is for a node. Turn it on when conversations
    // outgrow the pools. See journal/host-memory.md.
    #[arg(long, value_name = "N")]
    host_pages: Option<u32>,

    /// The size of a page: a multiple of 128.
    #[arg(long, value_name = "BYTES", default_value_t)]
    page_bytes: PageLayout,

    /// How long the model takes: `quillmark` or `instant`.
    #[arg(long, default_value_t)]
    profile: Profile,

    /// The most tokens of a prompt and its answer together, up to 1048576. [default: 262144]
    #[arg(long, value_name = "TOKENS", conflicts_with_all = ["state_dir", "url"])]
    max_model_len: Option<ContextLength>,

    #[command(flatten)]
    pub zones: ZoneArgs,

    /// One more argument for `baton up`, as in --up-arg=--fence=drain. May be repeated.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    up_arg: Vec<String>,

    /// Start the fleet from another build of `baton`, to compare with it. [default: this one]
    #[arg(long, value_name = "FILE")]
    baton: Option<PathBuf>,
}

impl FleetArgs {
    /// Attaches to a fleet or starts one. None if there is only a --url.
    pub fn fleet(
        &self,
        clients: &ClientArgs,
        model_shares: &[f64],
    ) -> Result<(Option<Fleet>, Option<Zones>)> {
        ensure!(
            self.zones.zones == 1 || (self.state_dir.is_none() && self.url.is_empty()),
            "--zones is for a fleet that is started here: for any other, give --avoid-lost-zones"
        );
        if let Some(directory) = &self.state_dir {
            let advice =
                "no fleet is running there (start one with `baton up`, or omit --state-dir)";
            return Ok((Some(Fleet::attach(directory).context(advice)?), None));
        }
        if !self.url.is_empty() {
            return Ok((None, None));
        }
        let dealt = |workers: u32| {
            let counts = deal_workers(workers as usize, model_shares);
            Vec::from_iter(counts.iter().map(usize::to_string)).join(",")
        };
        let mut arguments = vec![
            format!("--gateways={}", self.gateways),
            format!("--prefill={}", dealt(self.prefill)),
            format!("--decode={}", dealt(self.decode)),
            format!("--pages={}", self.pages),
            format!("--page-bytes={}", self.page_bytes),
            format!("--profile={}", self.profile),
        ];
        if model_shares.len() > 1 {
            let names = (0..model_shares.len() as u64).map(model_name);
            arguments.extend(names.map(|name| format!("--served-model-name={name}")));
        }
        arguments.extend(self.host_pages.map(|pages| format!("--host-pages={pages}")));
        arguments.extend(self.max_model_len.map(|it| format!("--max-model-len={it}")));
        arguments.extend(self.up_arg.iter().cloned());
        arguments.extend(clients.sampled.then(|| "--sampled".into()));
        arguments
            .extend(clients.api_keys.iter().map(|path| format!("--api-keys={}", path.display())));
        let program = self.baton.clone().map_or_else(env::current_exe, Ok)?;
        if self.zones.zones == 1 {
            return Ok((Some(Fleet::start(&program, arguments)?), None));
        }
        let (fleet, zones) =
            Zones::start_fleet(&program, arguments, self.zones.zones, self.zones.delay())?;
        Ok((Some(fleet), Some(zones)))
    }

    pub fn gateways(&self, fleet: Option<&Fleet>) -> Result<Vec<Endpoint>> {
        self.called(fleet).map_or(Ok(self.url.clone()), Fleet::gateways)
    }

    /// How many workers --ceiling is reckoned for.
    pub fn machines(&self) -> usize {
        (self.prefill + self.decode) as usize
    }

    /// How many decode nodes --load is reckoned for.
    pub fn decode_machines(&self, fleet: Option<&Fleet>) -> Result<usize> {
        let listed = match self.called(fleet) {
            Some(fleet) => fleet.nodes_of(Role::Decode)?.len(),
            None => 0,
        };
        Ok(if listed > 0 { listed } else { self.decode as usize })
    }

    /// With --url, a fleet is only measured.
    fn called<'a>(&self, fleet: Option<&'a Fleet>) -> Option<&'a Fleet> {
        fleet.filter(|_| self.url.is_empty())
    }

    /// Those that --pids names.
    pub fn processes(&self) -> Result<Vec<Process>> {
        let parse = |text: &str| {
            let (role, pid) = text.trim().rsplit_once(['=', ' ']).unwrap_or(("server", text));
            Some(Process { role: role.to_owned(), pid: pid.parse().ok()? })
        };
        let mut processes = Vec::new();
        for argument in &self.pids {
            let text = fs::read_to_string(argument).unwrap_or_else(|_| argument.clone());
            for line in text.lines() {
                let process = parse(line).filter(|process| process.cpu().is_some());
                processes.push(process.with_context(|| format!("--pids {line}: no such process"))?);
            }
        }
        Ok(processes)
    }
}
