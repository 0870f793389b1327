//! Realistic traffic on a fleet of any size, scored as `baton bench` scores a real one.
//!
//! Only the model and the network take time here. What the nodes' own work costs, it cannot say.

mod failure;
mod survey;

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_decode::Sabotage;
use baton_lab::bench::{self, seconds};
use baton_lab::plot::Plot;
use baton_lab::traffic::{Lane, Mix, PEAK_RATE, Plan, Plans, Traffic, ideal_cache_hits};
use baton_model::{PageLayout, Profile};
use baton_transport::FenceKind;

use crate::clients::{Clients, Script};
use crate::network::Conditions;
use crate::setup::Setup;
use crate::world::World;
use failure::{FAILURE_LENGTH, Failure};
use survey::Survey;

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Fleet (any of these simulates one fleet under realistic traffic)")]
#[group(id = "fleet", multiple = true, conflicts_with = "seeds")]
pub(crate) struct Args {
    /// How many gateways. [default: 1]
    #[arg(long, value_name = "N")]
    gateways: Option<NonZero<usize>>,
    /// How many prefill nodes. [default: 2]
    #[arg(long, value_name = "N")]
    prefill: Option<NonZero<usize>>,
    /// How many decode nodes. [default: 8]
    #[arg(long, value_name = "N")]
    decode: Option<NonZero<usize>>,
    /// The size of each node's pool. [default: 250000]
    #[arg(long, value_name = "N")]
    pages: Option<NonZero<u32>>,
    /// The size of a page. Answers do not depend on it, and the simulator's memory does.
    #[arg(long, value_name = "BYTES", default_value = "128")]
    page_bytes: PageLayout,
    /// How a NIC closes a ticket: `revoke` or `drain`.
    #[arg(long, default_value_t)]
    fence: FenceKind,
    /// In units of 20 requests a second for each decode node.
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

pub(crate) fn run(args: &Args, seed: u64, logs: bool) -> Result<ExitCode> {
    let window = args.window();
    ensure!(!window.is_empty(), "--duration includes --warmup, so it must be longer");
    ensure!((1e-3..=1e3).contains(&args.load), "--load {}: must be from 0.001 to 1000", args.load);
    let mut world = args.world(seed);
    world.logs = logs;

    let (bar, mut survey) = (bench::progress_bar(window.end), Survey::default());
    let mut quarantine = Vec::new();
    for now in (1..=window.end.as_secs()).map(Duration::from_secs) {
        world.run_until(now);
        bar.inc(1);
        quarantine.push((now, world.pages_quarantined() as f64));
        if now > window.start {
            survey.sample(&world);
        }
    }
    survey.count_frames(&world);
    bar.set_prefix("draining");
    let leftovers = drain(&mut world, args.drain);
    bar.finish_and_clear();

    let is_sound = world.hits().seal_failures == 0 && leftovers.is_empty();
    let leftovers = leftovers.into_iter().map(|it| ("LEFT OVER", it));
    for (name, text) in survey.rows(&world).into_iter().chain(leftovers) {
        if args.json { eprintln!("{name:<16}{text}") } else { println!("{name:<16}{text}") }
    }
    let tally = std::mem::take(&mut world.clients.tally);
    // It may hold gigabytes, and the ideal cache needs room too.
    drop(world);

    if let Some(path) = &args.plot {
        let (Setup { prefill, decode, .. }, wrong) = (args.setup(), tally.checker.wrong());
        let fleet = format!("{prefill} prefill and {decode} decode at load {}", args.load);
        let title = format!("baton sim, {fleet}, seed {seed}: {wrong} wrong answers");
        let marks = Vec::from_iter(args.failure.map(|failure| failure.mark(args.failing())));
        Plot { title, score: &tally.score, marks, quarantine }.save(path)?;
    }
    let ideal = args.ideal_cache.then(|| ideal_cache_hits(vec![args.plans(seed, 1.0)], window));
    let ideal_cache = ideal.unwrap_or_default();
    let code = bench::report(seed, tally, ideal_cache, args.json)?;
    Ok(if is_sound { code } else { ExitCode::FAILURE })
}

/// Gives open streams that long to finish. If they all do, names the nodes that still hold anything.
fn drain(world: &mut World, limit: Duration) -> Vec<String> {
    world.wait(limit, |world| world.clients.are_done());
    let is_idle = world.clients.are_done();
    world.clients.give_up(world.now());
    world.clients.tally.checker.reclaim = Some(world.await_reclaim());
    if is_idle { world.await_idle() } else { Vec::new() }
}

impl Args {
    /// With its traffic and its failure on the agenda.
    fn world(&self, seed: u64) -> World {
        let (setup, failing, end) = (self.setup(), self.failing(), self.duration);
        let mut world = World::new(seed, setup, Clients::new(setup.gateways, self.window()));
        let racing = self.is(Failure::CancelRace).then(|| failing.clone());
        let due = self.plans(seed, 1.0).take_while(move |plan| plan.due < end);
        let scripts = due.map(move |plan| failure::script(plan, racing.as_ref()));
        world.clients.add(scripts, &mut world.network);
        if self.is(Failure::Surge) {
            let Range { start, end } = failing;
            let later = self.plans(!seed, 2.0).map(move |it| Plan { due: start + it.due, ..it });
            let surge = later.take_while(move |plan| plan.due < end);
            let renamed = surge.map(|plan| Script { request_id: !plan.id.0, ..plan.into() });
            world.clients.add(renamed, &mut world.network);
        }
        if let Some(failure) = self.failure {
            failure.faults(&setup, &failing).into_iter().for_each(|fault| world.plan(fault));
        }
        world
    }

    /// At that many times the load.
    fn plans(&self, seed: u64, times: f64) -> Plans {
        let rate = self.load * PEAK_RATE * self.setup().decode as f64;
        Traffic::Mix(self.mix).plans(seed, times * rate, Lane::WHOLE)
    }

    /// What is scored.
    fn window(&self) -> Range<Duration> {
        self.warmup.unwrap_or(Duration::from_secs(self.duration.as_secs() * 2 / 5))..self.duration
    }

    fn failing(&self) -> Range<Duration> {
        let Range { start, end } = self.window();
        start..(start + FAILURE_LENGTH).min(end)
    }

    fn is(&self, failure: Failure) -> bool {
        self.failure == Some(failure)
    }

    fn setup(&self) -> Setup {
        let pages = self.pages.map_or(250_000, NonZero::get);
        // Peak traffic holds about 22,000 pages on a decode node.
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
            conditions: Conditions::DATA_CENTRE,
        }
    }
}
