//! Realistic traffic on a fleet of any size, scored as `baton bench` scores a real one.
//!
//! Only the model and the network take time here. What the nodes' own work costs, it cannot say.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_decode::Sabotage;
use baton_fabric::{FaultKind, FenceKind};
use baton_lab::bench::{self, seconds};
use baton_lab::plot::{Mark, Plot};
use baton_lab::score::Share;
use baton_lab::traffic::{CancelBy, Lane, Mix, PEAK_RATE, Plan, Traffic, ideal_cache_hits};
use baton_model::{PageLayout, Profile, mix};
use baton_protocol::Role;

use crate::agenda::ProcessId;
use crate::clients::{Clients, Script};
use crate::faults::{Fault, Harm};
use crate::network::Conditions;
use crate::world::{Setup, World};

/// A data centre: 1 ms there and back on average, and 25 Gbit/s.
pub(crate) const CONDITIONS: Conditions = Conditions {
    round: Duration::from_micros(500),
    latency: Duration::from_micros(200),
    jitter: Duration::from_micros(100),
    bytes_per_s: 3_125_000_000,
    segment_bytes: 256 << 10,
    window_bytes: 4 << 20,
};

const FAILURE_LENGTH: Duration = Duration::from_secs(10);
const FOR_EVER: Duration = Duration::from_hours(24 * 365);

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Fleet (any of these simulates one fleet under realistic traffic)")]
#[group(id = "fleet", multiple = true, conflicts_with = "seeds")]
pub(crate) struct Args {
    /// How many gateways. [default: 1]
    #[arg(long, value_name = "N")]
    gateways: Option<NonZero<usize>>,
    /// How many prefill machines. [default: 2]
    #[arg(long, value_name = "N")]
    prefill: Option<NonZero<usize>>,
    /// How many decode machines. [default: 8]
    #[arg(long, value_name = "N")]
    decode: Option<NonZero<usize>>,
    /// The size of each machine's pool. [default: 250000]
    #[arg(long, value_name = "N")]
    pages: Option<NonZero<u32>>,
    /// The size of a page. Answers do not depend on it, and the simulator's memory does.
    #[arg(long, value_name = "BYTES", default_value = "128")]
    page_bytes: PageLayout,
    /// How a NIC closes a ticket: `revoke` or `drain`.
    #[arg(long, default_value_t)]
    fence: FenceKind,
    /// In units of 20 requests a second for each decode machine.
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// What to send.
    #[arg(long, default_value = "peak")]
    mix: Mix,
    /// How long to send for, warm-up included.
    #[arg(long, value_parser = seconds, default_value = "300s")]
    duration: Duration,
    /// When scoring starts. [default: two fifths of --duration]
    #[arg(long, value_parser = seconds)]
    warmup: Option<Duration>,
    /// How long open streams then have to finish.
    #[arg(long, value_parser = seconds, default_value = "150s")]
    drain: Duration,
    /// One fault, which begins when scoring does.
    #[arg(long)]
    failure: Option<Failure>,
    /// Also work out what one unlimited cache would have hit.
    #[arg(long)]
    ideal_cache: bool,
    /// Print the report as JSON, with a timeline.
    #[arg(long)]
    json: bool,
    /// Draw the timeline, as SVG.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
enum Failure {
    /// For 10 s writes are up to 50 ms late, and a quarter of requests are cancelled meanwhile.
    CancelRace,
    /// Every NIC holds its writes for 10 s, and then applies them all.
    Pause,
    /// One prefill node in a hundred, and at least one, is killed and never comes back.
    PrefillCrash,
    /// Decode's pools are too small for the load from the start, unless --pages says otherwise.
    PoolFull,
    /// One decode machine in a hundred, and at least one, goes silent for good.
    MachineLoss,
    /// Three times the load for 10 s.
    Surge,
}

/// What the decode nodes held, looked at once a second.
#[derive(Default)]
struct Spread {
    samples: f64,
    /// Totals of the fewest, the median and the most streams.
    streams: [f64; 3],
    fullest_percent: f64,
}

pub(crate) fn run(args: &Args, seed: u64, logs: bool) -> Result<ExitCode> {
    let warmup = args.warmup.unwrap_or(Duration::from_secs(args.duration.as_secs() * 2 / 5));
    ensure!(warmup < args.duration, "--duration includes --warmup, so it must be longer");
    ensure!((1e-3..=1e3).contains(&args.load), "--load {}: must be from 0.001 to 1000", args.load);
    let (setup, window) = (args.setup(), warmup..args.duration);
    let failing = warmup..(warmup + FAILURE_LENGTH).min(args.duration);
    let rate = args.load * PEAK_RATE * setup.decode as f64;
    let plans = |seed, rate| Traffic::Mix(args.mix).plans(seed, rate, Lane::WHOLE);

    let mut world = World::new(seed, setup, Clients::new(setup.gateways, window.clone()));
    world.logs = logs;
    let (end, racing) = (window.end, args.is(Failure::CancelRace).then(|| failing.clone()));
    let due = plans(seed, rate).take_while(move |plan| plan.due < end);
    world.clients.add(due.map(move |plan| script(plan, racing.as_ref())), &mut world.network);
    if args.is(Failure::Surge) {
        let Range { start, end } = failing;
        let later = plans(!seed, 2.0 * rate).map(move |it| Plan { due: start + it.due, ..it });
        let surge = later.take_while(move |plan| plan.due < end);
        let renamed = surge.map(|plan| Script { request_id: !plan.id.0, ..plan.into() });
        world.clients.add(renamed, &mut world.network);
    }
    args.faults(&setup, &failing).into_iter().for_each(|fault| world.plan(fault));

    let (bar, mut spread) = (bench::progress_bar(window.end), Spread::default());
    let mut quarantine = Vec::new();
    for now in (1..=window.end.as_secs()).map(Duration::from_secs) {
        world.run_until(now);
        bar.inc(1);
        quarantine.push((now, world.pages_quarantined() as f64));
        if now > window.start {
            spread.sample(&world);
        }
    }
    let frames: u64 = world.decodes().map(|shell| shell.step_frames).sum();
    let tokens: u64 = world.decodes().map(|shell| shell.decode.counters().tokens).sum();
    bar.set_prefix("draining");
    world.wait(args.drain, |world| world.clients.are_done());
    let is_idle = world.clients.are_done();
    world.clients.give_up(world.now());
    world.clients.tally.checker.reclaim = Some(world.await_reclaim());
    let leftovers = if is_idle { world.await_idle() } else { Vec::new() };
    bar.finish_and_clear();

    let links = |nodes: Range<usize>| {
        nodes.map(|node| world.network.links_max(ProcessId(node))).max().unwrap_or_default()
    };
    let [gateway, prefill, decode] =
        [Role::Gateway, Role::Prefill, Role::Decode].map(|role| links(setup.with_role(role)));
    let nic = links(setup.nodes().end..world.processes.len());
    let [fewest, median, most] = spread.streams.map(|total| total / spread.samples);
    let mut rows = vec![
        (
            "links, at most",
            format!("gateway {gateway}, prefill {prefill}, decode {decode}, NIC {nic}"),
        ),
        ("step frames", format!("{:.1} tokens each", tokens as f64 / frames.max(1) as f64)),
        ("decode streams", format!("fewest {fewest:.0}, median {median:.0}, most {most:.0}")),
        ("fullest pool", format!("{:.1}%", spread.fullest_percent)),
        ("nodes", world.hits().to_string()),
    ];
    rows.extend(leftovers.iter().map(|it| ("LEFT OVER", it.clone())));
    for (name, text) in rows {
        if args.json { eprintln!("{name:<16}{text}") } else { println!("{name:<16}{text}") }
    }

    let (tally, is_sound) =
        (std::mem::take(&mut world.clients.tally), world.hits().seal_failures == 0);
    drop(world);
    if let Some(path) = &args.plot {
        let (Setup { prefill, decode, .. }, wrong) = (setup, tally.checker.wrong());
        let fleet = format!("{prefill} prefill and {decode} decode at load {}", args.load);
        let title = format!("baton sim, {fleet}, seed {seed}: {wrong} wrong answers");
        let marks = Vec::from_iter(args.failure.map(|failure| failure.mark(failing)));
        Plot { title, score: &tally.score, marks, quarantine }.save(path)?;
    }
    let ideal = args.ideal_cache.then(|| ideal_cache_hits(vec![plans(seed, rate)], window));
    let ideal_cache = ideal.map_or_else(Share::default, |(part, whole)| Share { part, whole });
    let code = bench::report(seed, tally, ideal_cache, args.json)?;
    Ok(if is_sound && leftovers.is_empty() { code } else { ExitCode::FAILURE })
}

/// While `racing`, one request in four is cancelled just as its pages are due to leave.
fn script(mut plan: Plan, racing: Option<&Range<Duration>>) -> Script {
    let luck = mix(plan.id.0);
    if !(racing.is_some_and(|it| it.contains(&plan.due)) && luck.is_multiple_of(4)) {
        return plan.into();
    }
    let by = if luck.is_multiple_of(8) { CancelBy::Api } else { CancelBy::Close };
    plan.conduct.cancel = Some((Duration::from_secs(1), by));
    Script { aim: Some(Duration::from_millis(5 + (luck >> 32) % 50)), ..plan.into() }
}

impl Failure {
    fn mark(self, failing: Range<Duration>) -> Mark {
        let (during, label) = match self {
            Self::CancelRace => (failing, "late writes and cancels"),
            Self::Pause => (failing, "writes held"),
            Self::PrefillCrash => (failing.start..failing.start, "prefill killed"),
            Self::PoolFull => (Duration::ZERO..FOR_EVER, "pools too small"),
            Self::MachineLoss => (failing.start..failing.start, "decode lost"),
            Self::Surge => (failing, "three times the load"),
        };
        Mark { during, label: label.into() }
    }
}

impl Args {
    fn is(&self, failure: Failure) -> bool {
        self.failure == Some(failure)
    }

    fn setup(&self) -> Setup {
        let pages = self.pages.map_or(250_000, NonZero::get);
        // Peak traffic holds about 22,000 pages on a decode machine.
        let is_squeezed = self.is(Failure::PoolFull) && self.pages.is_none();
        Setup {
            gateways: self.gateways.map_or(1, NonZero::get),
            prefill: self.prefill.map_or(2, NonZero::get),
            decode: self.decode.map_or(8, NonZero::get),
            prefill_pages: pages,
            decode_pages: if is_squeezed { (20_000.0 * self.load) as u32 } else { pages },
            layout: self.page_bytes,
            profile: Profile::Quillmark,
            fence: self.fence,
            sabotage: Sabotage::default(),
            conditions: CONDITIONS,
        }
    }

    fn faults(&self, setup: &Setup, failing: &Range<Duration>) -> Vec<Fault> {
        let every = |role, step, harm: &dyn Fn(ProcessId) -> Harm, during: Range<Duration>| {
            let nodes = setup.with_role(role).step_by(step).map(ProcessId);
            nodes.map(|node| Fault { during: during.clone(), harm: harm(node) }).collect()
        };
        let on_every_nic = |kind, up_to_ms| {
            every(Role::Decode, 1, &|decode| Harm::Nic { decode, kind, up_to_ms }, failing.clone())
        };
        let for_good = failing.start..FOR_EVER;
        match self.failure {
            Some(Failure::CancelRace) => on_every_nic(FaultKind::DelayWrites, Some(50)),
            Some(Failure::Pause) => on_every_nic(FaultKind::HoldWrites, None),
            Some(Failure::PrefillCrash) => every(Role::Prefill, 100, &Harm::Kill, for_good),
            Some(Failure::MachineLoss) => every(Role::Decode, 100, &Harm::Lose, for_good),
            Some(Failure::PoolFull | Failure::Surge) | None => Vec::new(),
        }
    }
}

impl Spread {
    fn sample(&mut self, world: &World) {
        let mut streams: Vec<usize> = world.decodes().map(|shell| shell.streams).collect();
        streams.sort_unstable();
        let Some(last) = streams.len().checked_sub(1) else { return };
        self.samples += 1.0;
        for (total, rank) in self.streams.iter_mut().zip([0, last / 2, last]) {
            *total += streams[rank] as f64;
        }
        for pool in world.decodes().map(|shell| shell.decode.pool()) {
            let used = pool.size() - pool.counts().free;
            self.fullest_percent =
                self.fullest_percent.max(100.0 * used as f64 / pool.size() as f64);
        }
    }
}
