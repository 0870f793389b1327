//! Loads one shard of running replicas as a fleet's gateways would, with no workers or HTTP.
//!
//! ```text
//! cargo run --release -p baton-ids --example streams -- --ids A,B,C,D,E --secret-file FILE
//! ```
//!
//! Each stream has a token every 33 ms, and an answer has 315 on average. So the default is an eighth of the
//! target. It fails if the table loses a token, an ending or a cancel that it has confirmed.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, mem};

use anyhow::{Error, Result, ensure};
use baton_ids::shell::{LinkEvent, keep_link};
use baton_ids::{Action, CancelId, Client, Error as Refusal, Event, Opening, RunId};
use baton_protocol::table::{Beginning, Hint, Id, LeaseId, Lessee, StreamId};
use baton_protocol::{BodyDigest, Class, Finish, NodeId, RequestKey, Tenant, TokenId, mix};
use baton_runtime::{Driver, Link, Mutex, Secret, Shell, single_threaded_runtime};
use clap::Parser;

/// A gateway's streams are on several workers, whose steps end at different times.
const STEP: Duration = Duration::from_micros(33_333);
const PHASES: usize = 4;

const ANSWER_TOKENS_MEAN: f64 = 315.0;
const CANCELLED_ONE_IN: u64 = 64;

/// A refused stream waits this long, and all of them begin within it.
const BACKOFF: Duration = Duration::from_secs(3);

/// What the table has confirmed is checked so much later, within its minute, and again until it has answered.
const CHECK_AFTER: Duration = Duration::from_secs(20);
const CHECK_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    /// Of a table that has been founded and confirmed.
    #[arg(long, required = true, value_delimiter = ',')]
    ids: Vec<String>,
    #[arg(long)]
    secret_file: PathBuf,
    /// Each sends as many batches as two gateways would to one of several shards.
    #[arg(long, default_value_t = 48)]
    gateways: usize,
    /// At each gateway.
    #[arg(long, default_value_t = 1200)]
    streams: usize,
    #[arg(long, default_value_t = 4096)]
    max_tokens: u32,
    /// One request in so many is sent again to another gateway, and compared.
    #[arg(long, default_value_t = 64)]
    check_one_in: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

/// What all the gateways share.
struct Load {
    args: Args,
    /// What has been confirmed, each with when it is to be checked, and the gateway that is not to.
    confirmed: Mutex<VecDeque<(Duration, LeaseId, Request)>>,
}

#[derive(Clone, Default)]
struct Counts {
    answers: u64,
    tokens: u64,
    refused: u64,
    cancels: u64,
    unconfirmed: u64,
    checked: u64,
    stale: u64,
    lost: u64,
    commit_times: Vec<Duration>,
}

/// All of it follows from that number.
#[derive(Clone, Copy)]
struct Request(u64);

impl Request {
    fn of(RequestKey(key): RequestKey) -> Self {
        Self(u128::from_be_bytes(key) as u64)
    }

    fn id(self) -> Id {
        let key = RequestKey((u128::from(mix(self.0)) << 64 | u128::from(self.0)).to_be_bytes());
        Id { tenant: Tenant([key.0[0]; 16]), key, unlogged: None }
    }

    fn length(self, args: &Args) -> u32 {
        let draw = (mix(!self.0) as f64 / u64::MAX as f64).ln() * -ANSWER_TOKENS_MEAN;
        (draw as u32).clamp(1, args.max_tokens)
    }

    fn is_cancelled(self) -> bool {
        self.0.is_multiple_of(CANCELLED_ONE_IN)
    }

    fn token(self, position: u32) -> TokenId {
        TokenId(mix(self.0 ^ u64::from(position)) as u32 % 150_000)
    }
}

enum Stream {
    Idle { until: Duration },
    Opening,
    Running(Running),
}

struct Running {
    request: Request,
    run: RunId,
    length: u32,
    appended: u32,
    committed: u32,
    /// The length after the append that is being timed, and when that was made.
    timed: Option<(u32, Duration)>,
}

struct Gateway {
    load: Arc<Load>,
    counts: Counts,
    client: Client,
    links: Vec<Option<Link>>,
    streams: Vec<Stream>,
    opening: HashMap<RequestKey, usize>,
    /// The requests that it is checking, each with when it gives up.
    checking: HashMap<RequestKey, Duration>,
    phase: usize,
    step_at: Duration,
}

impl Gateway {
    fn open(&mut self, now: Duration, request: Request) -> Result<(), Refusal> {
        let (id, tokens_max) = (request.id(), self.load.args.max_tokens);
        let body = Some(BodyDigest(id.key.0));
        self.client.open(now, id, Opening { body, tokens_max, ..Opening::default() })
    }

    fn step(&mut self, now: Duration, index: usize) {
        match &mut self.streams[index] {
            Stream::Idle { until } if *until <= now => {
                let request = Request(rand::random());
                self.streams[index] = Stream::Opening;
                self.opening.insert(request.id().key, index);
                if self.open(now, request).is_err() {
                    self.refuse(now, request.id().key, index);
                }
            }
            Stream::Running(it) if it.appended + 1 == it.length && it.request.is_cancelled() => {
                self.client.cancel(now, CancelId(it.request.0), it.request.id());
                self.streams[index] = Stream::Idle { until: now };
            }
            Stream::Running(it) if it.appended < it.length => {
                let token = it.request.token(it.appended);
                it.appended += 1;
                it.timed.get_or_insert((it.appended, now));
                let finish = (it.appended == it.length).then_some(Finish::Stop);
                self.client.append(it.run, &[token], &[], finish, it.committed);
            }
            _ => {}
        }
    }

    fn refuse(&mut self, now: Duration, key: RequestKey, index: usize) {
        self.counts.refused += 1;
        self.opening.remove(&key);
        self.client.close(now, key);
        self.streams[index] = Stream::Idle { until: now + BACKOFF.mul_f64(rand::random()) };
    }

    fn begin(&mut self, key: RequestKey, index: usize) {
        let (request, run) = (Request::of(key), self.client.begin_run(key, index as u32, 0));
        let (run, name) = (run.expect("it has just been opened"), StreamId(request.0));
        let (class, origin, rendered_at, bill, scores) =
            (Class::Interactive, None, None, None, None);
        let beginning = Beginning {
            name,
            cached_tokens: 0,
            class,
            origin,
            rendered_at,
            bill,
            scores,
            form: None,
            max_tokens: None,
        };
        self.client.set_beginning(run, beginning);
        let address = "10.1.12.123:7300".into();
        self.client.set_hint(run, Hint { stream: name, decode: NodeId(name.0), address });
        let length = request.length(&self.load.args);
        self.streams[index] = Stream::Running(Running {
            request,
            run,
            length,
            appended: 0,
            committed: 0,
            timed: None,
        });
    }

    fn check_later(&self, now: Duration, request: Request) {
        if (request.0 >> 32).is_multiple_of(self.load.args.check_one_in) {
            self.load.confirmed.lock().push_back((now + CHECK_AFTER, self.client.lease(), request));
        }
    }

    fn begin_checks(&mut self, now: Duration) {
        let (load, me) = (self.load.clone(), self.client.lease());
        let mut confirmed = load.confirmed.lock();
        for (key, _) in self.checking.extract_if(|_, until| *until <= now) {
            self.client.close(now, key);
            confirmed.push_front((now, me, Request::of(key)));
        }
        // A few at a time, since many fall due together after an outage.
        for _ in 0..8 {
            let is_due = |&mut (at, other, _): &mut _| at <= now && other != me;
            let Some((.., request)) = confirmed.pop_front_if(is_due) else { return };
            self.checking.insert(request.id().key, now + CHECK_TIME_MAX);
            _ = self.open(now, request);
        }
    }

    fn end_check(&mut self, now: Duration, key: RequestKey, is_kept: bool) {
        if self.checking.remove(&key).is_some() {
            self.client.close(now, key);
            *if is_kept { &mut self.counts.checked } else { &mut self.counts.lost } += 1;
        }
    }

    fn handle_event(&mut self, now: Duration, event: Event) {
        let counts = &mut self.counts;
        match event {
            Event::Opened { key, summary } => match self.opening.remove(&key) {
                Some(index) => self.begin(key, index),
                None => {
                    let request = Request::of(key);
                    let is_whole = summary.finish.is_some()
                        && summary.length == request.length(&self.load.args);
                    match is_whole && !request.is_cancelled() {
                        true => self.client.read(now, key, 0, 0),
                        false => self.end_check(now, key, false),
                    }
                }
            },
            // Unlike an open, a read may be answered by a replica that lags. It is then made again.
            Event::Read { summary, .. } if summary.finish.is_none() => counts.stale += 1,
            Event::Read { key, tokens, .. } => {
                let request = Request::of(key);
                let expected = (0..request.length(&self.load.args)).map(|it| request.token(it));
                self.end_check(now, key, expected.eq(tokens));
            }
            Event::Refused { key, error } | Event::Revoked { key, error } => {
                if let Some(&index) = self.opening.get(&key) {
                    self.refuse(now, key, index);
                } else if matches!(error, Refusal::Cancelled | Refusal::Expired) {
                    let is_kept = error == Refusal::Cancelled && Request::of(key).is_cancelled();
                    self.end_check(now, key, is_kept);
                }
            }
            Event::Committed { slot, length, .. } => {
                let Stream::Running(it) = &mut self.streams[slot as usize] else { return };
                let committed = length.min(it.length);
                counts.tokens += u64::from(committed - mem::replace(&mut it.committed, committed));
                let timed = it.timed.take_if(|(it, _)| *it <= length).filter(|_| slot % 61 == 0);
                counts.commit_times.extend(timed.map(|(_, at)| now - at));
                if let request = it.request
                    && length > it.length
                {
                    counts.answers += 1;
                    self.streams[slot as usize] = Stream::Idle { until: now };
                    self.client.close(now, request.id().key);
                    self.check_later(now, request);
                }
            }
            // No other run has its ID, so an append loses only if the tokens before it have gone.
            Event::Lost { slot, .. } | Event::NoRoom { slot, .. } => {
                counts.lost += u64::from(matches!(event, Event::Lost { .. }));
                if let Stream::Running(it) = &self.streams[slot as usize] {
                    self.refuse(now, it.request.id().key, slot as usize);
                }
            }
            Event::CancelDone { id, result, .. } => {
                self.client.answered(now, id, false);
                *if result.is_ok() { &mut counts.cancels } else { &mut counts.unconfirmed } += 1;
                result.into_iter().for_each(|()| self.check_later(now, Request(id.0)));
            }
            Event::LeaseLost(_) => counts.lost += 1,
            Event::Unbilled(_) | Event::LookupDone { .. } => {}
        }
    }

    fn handle_link(&mut self, now: Duration, ordinal: usize, event: LinkEvent) {
        match event {
            LinkEvent::Up(link) => {
                self.links[ordinal] = Some(link);
                self.client.handle_link_up(now, ordinal);
            }
            LinkEvent::Messages(replies) => {
                replies.into_iter().for_each(|it| self.client.handle_reply(now, ordinal, it));
            }
            LinkEvent::Down => {
                self.links[ordinal] = None;
                self.client.handle_link_down(now, ordinal);
            }
        }
    }
}

impl Shell for Gateway {
    fn tick(&mut self, now: Duration) {
        self.client.tick(now);
        if now >= self.step_at {
            self.step_at = (self.step_at + STEP / PHASES as u32).max(now.saturating_sub(STEP));
            self.phase = (self.phase + 1) % PHASES;
            (self.phase..self.streams.len()).step_by(PHASES).for_each(|it| self.step(now, it));
            self.begin_checks(now);
        }
    }

    fn settle(&mut self, now: Duration, _: &Driver<Self>) -> Option<Duration> {
        while let Some(event) = self.client.poll_event() {
            self.handle_event(now, event);
        }
        for action in self.client.poll_actions(now) {
            match action {
                Action::Send(to, call) => _ = self.links[to].as_ref().map(|it| it.send(&call)),
                Action::HangUp(to) => self.links[to] = None,
            }
        }
        Some(self.client.wake_at().map_or(self.step_at, |it| it.min(self.step_at)))
    }
}

impl Counts {
    fn add(&mut self, mut other: Self) {
        self.answers += other.answers;
        self.tokens += other.tokens;
        self.refused += other.refused;
        self.cancels += other.cancels;
        self.unconfirmed += other.unconfirmed;
        self.checked += other.checked;
        self.stale += other.stale;
        self.lost += other.lost;
        self.commit_times.append(&mut other.commit_times);
    }

    fn report(mut self, label: &str, seconds: u64) {
        self.commit_times.sort();
        let last = self.commit_times.len().saturating_sub(1);
        let [p50, p99, worst] = [50, 99, 100]
            .map(|it| self.commit_times.get(last * it / 100).map_or(0, Duration::as_millis));
        let Self { refused, cancels, unconfirmed, checked, stale, lost, .. } = self;
        let [answers, tokens] = [self.answers, self.tokens].map(|it| it / seconds);
        println!(
            "{label}: {answers} answers/s, {tokens} tokens/s, commits {p50}, {p99} and {worst} ms; {refused} \
             refused, {unconfirmed} cancels unconfirmed beside {cancels}, {checked} checked, {lost} lost, \
             {stale} reads stale"
        );
    }
}

fn start(load: &Arc<Load>, secret: &Secret) -> Result<Driver<Gateway>> {
    let (ids, lease) = (Arc::<[_]>::from(&load.args.ids[..]), LeaseId::new(rand::random()));
    let lessee = Lessee { name: "streams".into(), address: "".into(), seat: None };
    let idle = |_| Stream::Idle { until: BACKOFF.mul_f64(rand::random_range(0.2..1.0)) };
    let driver = Driver::start(Gateway {
        load: load.clone(),
        counts: Counts::default(),
        client: Client::new(lease, lessee, ids.len(), 1),
        links: ids.iter().map(|_| None).collect(),
        streams: (0..load.args.streams).map(idle).collect(),
        opening: HashMap::new(),
        checking: HashMap::new(),
        phase: 0,
        step_at: STEP.mul_f64(rand::random()),
    })?;
    for ordinal in 0..ids.len() {
        let driver = driver.clone();
        let on_event = move |event| driver.with(|it, now| it.handle_link(now, ordinal, event));
        tokio::spawn(keep_link(ids.clone(), ordinal, secret.clone(), on_event));
    }
    Ok(driver)
}

fn main() -> Result<()> {
    let (args, runtime) = (Args::parse(), single_threaded_runtime()?);
    let text = fs::read_to_string(&args.secret_file)?;
    let secret = Secret::of_file(&args.secret_file, &text).map_err(Error::msg)?;
    let load = Arc::new(Load { args, confirmed: Mutex::default() });
    runtime.block_on(async {
        let gateways = (0..load.args.gateways).map(|_| start(&load, &secret));
        let gateways = gateways.collect::<Result<Vec<_>>>()?;
        let (mut seconds, mut all) =
            (tokio::time::interval(Duration::from_secs(1)), Counts::default());
        seconds.tick().await;
        for second in 1..=load.args.seconds {
            seconds.tick().await;
            let mut counts = Counts::default();
            gateways.iter().for_each(|it| counts.add(it.inspect(|it| mem::take(&mut it.counts))));
            all.add(counts.clone());
            counts.report(&format!("{second} s"), 1);
        }
        let lost = all.lost;
        all.report("In all, by p50, p99 and the worst", load.args.seconds);
        ensure!(lost == 0, "the table has lost what it had confirmed");
        Ok(())
    })
}
