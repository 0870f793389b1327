//! Runs clients on threads of their own, one lane of traffic each.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    net::IpAddr,
    ops::Range,
    rc::Rc,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    task::{JoinSet, LocalSet},
    time::sleep_until,
};

use crate::{
    check::Checker,
    client::{Client, Target},
    miss_log::MissLog,
    record::{Fate, Record},
    score::Score,
    traffic::{Plan, Plans},
};

#[derive(Clone, Debug)]
pub struct Load {
    pub target: Target,
    pub start: Instant,
    /// What is scored. Nothing is sent after its end.
    pub window: Range<Duration>,
    /// How long open streams then have to finish.
    pub drain: Duration,
    /// Keep this many requests open, whenever their plans say they are due.
    pub concurrency: Option<usize>,
    pub keep_records: bool,
    pub misses: Option<MissLog>,
}

/// Everything that the clients saw.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub score: Score,
    pub checker: Checker,
    /// Why connections broke, and how often.
    pub errors: BTreeMap<String, u64>,
    #[serde(skip)]
    pub records: Vec<Record>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub sent: u64,
    pub ended: u64,
    pub busy: u64,
    pub failed: u64,
    pub wrong: u64,
}

pub struct Running {
    window: Range<Duration>,
    threads: Vec<(JoinHandle<Tally>, Arc<Mutex<Progress>>)>,
    abandoned: watch::Sender<()>,
}

/// Every HTTP/1.1 stream is an open file. If the limit stays low, connections will say so.
pub(crate) fn allow_all_open_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

impl Load {
    pub fn start(&self, lanes: Vec<Plans>) -> anyhow::Result<Running> {
        allow_all_open_files();
        let count = lanes.len();
        let (mut threads, abandoned) = (Vec::new(), watch::Sender::new(()));
        for (index, plans) in lanes.into_iter().enumerate() {
            let concurrency = self.concurrency.map(|total| (total + index) / count);
            let load = Self { concurrency, ..self.clone() };
            let progress = Arc::<Mutex<Progress>>::default();
            let shared = progress.clone();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let mut abandoned = abandoned.subscribe();
            let run = move || {
                LocalSet::new().block_on(&runtime, async {
                    tokio::select! {
                        tally = load.drive(plans, shared) => tally,
                        Ok(()) = abandoned.changed() => Tally::default(),
                    }
                })
            };
            threads.push((thread::Builder::new().name("client".into()).spawn(run)?, progress));
        }
        Ok(Running { window: self.window.clone(), threads, abandoned })
    }

    async fn drive(self, plans: Plans, progress: Arc<Mutex<Progress>>) -> Tally {
        let (start, end) = (self.start.into(), self.window.end);
        let score = Score::new(self.window.clone());
        let client = Rc::new(Client::new(self.target.clone(), start, score));
        let checker = Checker::excusing(self.target.failover.outages.clone());
        let tally = RefCell::new(Tally { checker, ..Tally::default() });
        let driver = Rc::new(Driver { load: self, client, progress, tally });
        let mut calls = JoinSet::new();
        sleep_until(start).await;
        for control in driver.client.controls(end) {
            calls.spawn_local(control);
        }
        if let Some(concurrency) = driver.load.concurrency {
            let plans = Rc::new(RefCell::new(plans));
            for _ in 0..concurrency {
                calls.spawn_local(driver.clone().call_in_turn(plans.clone()));
            }
        } else {
            for plan in plans.take_while(|plan| plan.due < end) {
                if plan.due > driver.client.now() {
                    sleep_until(start + plan.due).await;
                } else {
                    tokio::task::coop::consume_budget().await;
                }
                let driver = driver.clone();
                calls.spawn_local(async move { driver.call(plan).await });
                while let Some(ended) = calls.try_join_next() {
                    ended.expect("a call does not panic");
                }
            }
        }
        calls.join_all().await;
        let Driver { client, tally, .. } = &*driver;
        Tally { score: client.score.take(), errors: client.errors.take(), ..tally.take() }
    }
}

struct Driver {
    load: Load,
    client: Rc<Client>,
    progress: Arc<Mutex<Progress>>,
    tally: RefCell<Tally>,
}

impl Driver {
    async fn call_in_turn(self: Rc<Self>, plans: Rc<RefCell<Plans>>) {
        let next = || Some(Plan { due: self.client.now(), ..plans.borrow_mut().next()? });
        while let Some(plan) = next().filter(|plan| plan.due < self.load.window.end) {
            self.call(plan).await;
        }
    }

    async fn call(&self, plan: Plan) {
        self.progress.lock().sent += 1;
        let record = self.client.call(plan, self.load.window.end + self.load.drain).await;
        let (mut tally, mut progress) = (self.tally.borrow_mut(), self.progress.lock());
        self.client.score.borrow_mut().add(&record);
        tally.checker.add(&record);
        progress.ended += 1;
        progress.wrong = tally.checker.wrong();
        match record.fate() {
            Fate::Busy => progress.busy += 1,
            Fate::Failed(_) => progress.failed += 1,
            _ => {}
        }
        if let Some(misses) = &self.load.misses {
            misses.add(&record, || self.client.request_id(record.id), &self.load.target);
        }
        if self.load.keep_records {
            tally.records.push(record);
        }
    }
}

impl Running {
    pub fn progress(&self) -> Progress {
        let mut total = Progress::default();
        for (_, progress) in &self.threads {
            let progress = *progress.lock();
            total.sent += progress.sent;
            total.ended += progress.ended;
            total.busy += progress.busy;
            total.failed += progress.failed;
            total.wrong += progress.wrong;
        }
        total
    }

    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(|(thread, _)| thread.is_finished())
    }

    /// Stops the clients and closes their connections. Only the counts so far are kept.
    pub fn abandon(self) -> Progress {
        self.abandoned.send_replace(());
        let progress = self.progress();
        self.join();
        progress
    }

    pub fn join(self) -> Tally {
        let mut total = Tally { score: Score::new(self.window), ..Tally::default() };
        for (thread, _) in self.threads {
            total.merge(thread.join().expect("a client thread does not panic"));
        }
        total
    }
}

impl Tally {
    /// Call it once, on all that one generator saw in a run with a control.
    pub fn set_aside_void_seconds(&mut self, machines: &[IpAddr]) {
        self.checker.set_aside(&self.score.find_void_seconds(machines));
    }

    pub fn merge(&mut self, other: Self) {
        self.score.merge(&other.score);
        self.checker.merge(&other.checker);
        for (error, count) in other.errors {
            *self.errors.entry(error).or_default() += count;
        }
        self.records.extend(other.records);
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { sent, ended, busy, failed, wrong } = self;
        let open = sent - ended;
        write!(formatter, "{sent} sent, {open} open, {busy} busy, {failed} failed, {wrong} wrong")
    }
}
