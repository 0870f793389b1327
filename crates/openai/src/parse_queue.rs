//! New requests wait here, outside tokio's run queue, as tokens do in their mailboxes.
//!
//! A request is parsed and admitted once it has a permit, and every few rounds of the run queue give out one batch
//! of permits. So a cancel finds the run queue short, however many prompts have come. Tenants share the permits
//! by deficit round robin, and one whose requests wait too long has its next ones refused unread.
//! A tenant's models take turns at its permits, and each is behind by itself.
//! Batch requests get only the permits that interactive ones leave.
//!
//! A tenant's resumes go before its new requests, and are never refused here: their leases of memory
//! bound them. They use the tenant's own permits, so a request that only claims to be one gains no share.
//!
//! Refusals need permits too. A client that is refused may come straight back, and a crowd of those would
//! otherwise wait in the kernel's queues, where nothing can tell a cancel from them. But a proxy's requests
//! come whether or not the earlier ones are answered, and each that waits makes it open another connection.
//! So once thousands wait, each round refuses some at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_gateway::{Error, Stage};
use baton_protocol::{Account, Class, PerClass};
use baton_runtime::{Mutex, ROUNDS_PER_BATCH, awake_timeout};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::model_key::ModelKey;

/// Bodies of this size in all take a millisecond or two to parse, hash and send on.
const BYTES_PER_BATCH: usize = 128 << 10;

/// What any request costs beside its body, counted in bytes of a body.
const REQUEST_BYTES: usize = 4 << 10;

/// Parsing a body costs about this many times as much as only reading it.
const READS_PER_PARSE: usize = 4;

/// A party is behind once a request of its own has waited this long.
const DELAY_MAX: Duration = Duration::from_millis(150);

/// It is behind too if it has an equal share of this many new requests waiting. Each costs several times
/// as much as a refusal, so a flood must be seen before its first requests have waited for [`DELAY_MAX`].
const WAITERS_MAX: usize = 2048;

/// A long queue absorbs a burst, but in a lasting overload it only adds delay. So a party that has been
/// refused within [`DELAY_MAX`] may have only enough waiting to use its share of the next batches.
const WAITERS_IN_OVERLOAD: usize = 2 * BYTES_PER_BATCH / REQUEST_BYTES;

/// It may wait as long again for a parser, or to be refused, and `busy` is promised within 2 s.
const WAIT_MAX: Duration = Duration::from_millis(750);

/// So many in a round take about 10 ms, and carry ten times a thread's rated load. They are mostly of
/// connections that are kept, since a new one costs ten times as much.
const QUICK_REFUSALS_PER_ROUND: QuickRefusals = QuickRefusals { on_new: 64, on_kept: 768 };

/// The requests that are waiting to be parsed on one thread.
#[derive(Default)]
pub(crate) struct ParseQueue {
    queues: Mutex<Queues>,
    has_waiters: Notify,
}

#[derive(Default)]
struct Queues {
    /// Tenants are keyed hashes, so no client can make them collide.
    by_party: FxHashMap<Party, Queue>,
    order: PerClass<VecDeque<Party>>,
    /// Of the current batch, which lasts until it is used up. So an idle thread seldom makes anyone wait.
    bytes_given: usize,
    /// The lines that have been refused lately, each with when it last was.
    refused_at: FxHashMap<Line, Instant>,
    /// What the current round has left.
    quick_refusals: QuickRefusals,
}

/// Refusals that take no permit, by their connections.
#[derive(Default)]
struct QuickRefusals {
    on_new: usize,
    on_kept: usize,
}

/// Who waits. Each party has a queue, and a share of the permits by its weight.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Party {
    /// While an account has resumes waiting, its new requests get no turn.
    Requests(Account, Stage),
    Refusals,
}

/// A party's requests for one model.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Line {
    pub(crate) party: Party,
    pub(crate) model: ModelKey,
}

impl From<Party> for Line {
    fn from(party: Party) -> Self {
        Self { party, model: ModelKey::default() }
    }
}

/// How long a request may wait for one step.
#[derive(Clone, Copy)]
pub(crate) enum WaitLimit {
    /// It is new, and is then told `busy`.
    For(Duration, Class),
    /// It is a resume.
    None,
}

/// A resume waits this long for its model or a renderer, as its stream would have waited for a worker.
pub(crate) const RESUME_PATIENCE: Duration = Duration::from_secs(60);

impl WaitLimit {
    pub(crate) async fn apply<T>(self, step: impl Future<Output = T>) -> Result<T, Error> {
        match self {
            Self::For(time, class) => {
                awake_timeout(time, step).await.map_err(|_| Error::busy(class))
            }
            Self::None => Ok(step.await),
        }
    }
}

impl Party {
    pub(crate) fn wait_limit(self) -> WaitLimit {
        match self {
            Self::Requests(_, Stage::Begun) => WaitLimit::None,
            Self::Requests(_, Stage::New) | Self::Refusals => {
                WaitLimit::For(WAIT_MAX, self.class())
            }
        }
    }

    fn account(self) -> Option<Account> {
        match self {
            Self::Requests(account, _) => Some(account),
            Self::Refusals => None,
        }
    }

    fn class(self) -> Class {
        self.account().map(|it| it.class).unwrap_or_default()
    }
}

#[derive(Default)]
struct Queue {
    /// By model, in the order of their turns. None is empty.
    lines: VecDeque<(ModelKey, VecDeque<Waiter>)>,
    /// What is left to pay for its last permit. Each pass of the parties pays for `REQUEST_BYTES`.
    bytes_owed: usize,
}

impl Queue {
    fn len(&self) -> usize {
        self.lines.iter().map(|(_, waiters)| waiters.len()).sum()
    }

    fn push(&mut self, model: ModelKey, waiter: Waiter) {
        match self.lines.iter_mut().find(|it| it.0 == model) {
            Some((_, waiters)) => {
                // Those whose clients have left hold no lease, so nothing else bounds them.
                if waiters.len() == waiters.capacity() {
                    waiters.retain(|it| !it.permit.is_closed());
                    waiters.reserve(waiters.len());
                }
                waiters.push_back(waiter);
            }
            None => self.lines.push_back((model, [waiter].into())),
        }
    }

    fn pop(&mut self) -> Option<Waiter> {
        let (model, mut waiters) = self.lines.pop_front()?;
        let waiter = waiters.pop_front();
        self.lines.extend((!waiters.is_empty()).then_some((model, waiters)));
        waiter
    }
}

struct Waiter {
    since: Instant,
    bytes: usize,
    permit: oneshot::Sender<()>,
}

impl ParseQueue {
    /// Never requeue. It gives out batches while any request waits.
    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            if self.queues.lock().by_party.is_empty() {
                self.has_waiters.notified().await;
            }
            for _ in 0..ROUNDS_PER_BATCH {
                self.queues.lock().quick_refusals = QUICK_REFUSALS_PER_ROUND;
                yield_now().await;
            }
            self.queues.lock().give_permits();
        }
    }

    /// Whether a line's next request is to be refused, before its body is parsed.
    pub(crate) fn is_behind(&self, line: impl Into<Line>) -> bool {
        let Line { party, model } = line.into();
        self.queues.lock().is_behind(party, Some(model), Instant::now())
    }

    /// Likewise, for any of a party's lines.
    pub(crate) fn is_any_behind(&self, party: Party) -> bool {
        self.queues.lock().is_behind(party, None, Instant::now())
    }

    /// Returns once a request with a body of that size has its permit.
    pub(crate) async fn wait(&self, line: impl Into<Line>, body_bytes: usize) -> Result<(), Error> {
        let bytes = (REQUEST_BYTES + body_bytes).min(BYTES_PER_BATCH);
        self.wait_as(line.into(), bytes).await
    }

    /// Whether a request that came now would have to wait.
    pub(crate) fn is_used_up(&self) -> bool {
        self.queues.lock().is_used_up()
    }

    /// As [`ParseQueue::wait`], for a request that only its body shows to be batch. Its refusal takes one of
    /// its party's permits, so that a flood which is too large even to read is still refused unread.
    pub(crate) async fn wait_as_batch(&self, line: Line, body_bytes: usize) -> Result<(), Error> {
        let Party::Requests(account, stage) = line.party else { unreachable!("it is a request") };
        let batch = Line {
            party: Party::Requests(Account { class: Class::Batch, ..account }, stage),
            ..line
        };
        if !self.is_behind(batch) {
            return self.wait(batch, body_bytes).await;
        }
        self.wait(line, body_bytes / READS_PER_PARSE).await?;
        Err(Error::busy(Class::Batch))
    }

    /// Returns when a client may be told `busy`.
    pub(crate) async fn wait_to_refuse(&self) {
        _ = self.wait_as(Party::Refusals.into(), REQUEST_BYTES).await;
    }

    /// Whether a party that is behind is to be refused at once. `is_kept`: the connection has had a request before.
    pub(crate) fn take_quick_refusal(&self, party: Party, is_kept: bool) -> bool {
        let Queues { by_party, quick_refusals, .. } = &mut *self.queues.lock();
        let waiting = |party| by_party.get(&party).map_or(0, Queue::len);
        let left = if is_kept { &mut quick_refusals.on_kept } else { &mut quick_refusals.on_new };
        let is_quick = *left > 0 && waiting(party) + waiting(Party::Refusals) >= WAITERS_MAX;
        *left -= usize::from(is_quick);
        is_quick
    }

    async fn wait_as(&self, line: Line, bytes: usize) -> Result<(), Error> {
        let Some(permit) = self.queues.lock().join(line, bytes) else { return Ok(()) };
        self.has_waiters.notify_one();
        line.party.wait_limit().apply(permit).await?.map_err(|_| Error::STOPPING)
    }
}

impl Queues {
    fn is_behind(&mut self, party: Party, model: Option<ModelKey>, now: Instant) -> bool {
        let Some(Queue { lines, .. }) = self.by_party.get(&party) else { return false };
        let is_recent = |time: &Instant| now <= *time + DELAY_MAX;
        let is_late = |&&(model, ref waiters): &&(_, VecDeque<Waiter>)| {
            let room = match party {
                Party::Requests(_, Stage::Begun) => return false,
                Party::Requests(..)
                    if self.refused_at.get(&Line { party, model }).is_some_and(is_recent) =>
                {
                    WAITERS_IN_OVERLOAD
                }
                Party::Requests(..) => WAITERS_MAX,
                Party::Refusals => usize::MAX,
            };
            waiters.len() > room / self.order[party.class()].len()
                || waiters.front().is_some_and(|oldest| !is_recent(&oldest.since))
        };
        let late = lines.iter().filter(|it| model.is_none_or(|model| model == it.0)).find(is_late);
        if let Some(&(model, _)) = late {
            if self.refused_at.len() == self.refused_at.capacity() {
                self.refused_at.retain(|_, time| is_recent(time));
                self.refused_at.reserve(self.refused_at.len());
            }
            self.refused_at.insert(Line { party, model }, now);
        }
        late.is_some()
    }

    fn is_used_up(&self) -> bool {
        !self.by_party.is_empty() || self.bytes_given >= BYTES_PER_BATCH
    }

    /// `None` if it has its permit at once.
    fn join(&mut self, line: impl Into<Line>, bytes: usize) -> Option<oneshot::Receiver<()>> {
        let Line { party, model } = line.into();
        if !self.is_used_up() {
            self.bytes_given += bytes;
            return None;
        }
        let queue = self.by_party.entry(party).or_insert_with(|| {
            self.order[party.class()].push_back(party);
            Queue::default()
        });
        let (permit, receiver) = oneshot::channel();
        queue.push(model, Waiter { since: Instant::now(), bytes, permit });
        Some(receiver)
    }

    fn give_permits(&mut self) {
        self.bytes_given = 0;
        'parties: while self.bytes_given < BYTES_PER_BATCH
            && let Some(party) =
                self.order.interactive.pop_front().or_else(|| self.order.batch.pop_front())
        {
            if let Party::Requests(account, Stage::New) = party
                && self.by_party.contains_key(&Party::Requests(account, Stage::Begun))
            {
                self.order[party.class()].push_back(party);
                continue;
            }
            let weight = party.account().map(|it| it.weight).unwrap_or_default().get();
            let queue = self.by_party.get_mut(&party).expect("it is in the order");
            queue.bytes_owed = queue.bytes_owed.saturating_sub(REQUEST_BYTES);
            while queue.bytes_owed < REQUEST_BYTES && self.bytes_given < BYTES_PER_BATCH {
                let Some(Waiter { bytes, permit, .. }) = queue.pop() else {
                    self.by_party.remove(&party);
                    continue 'parties;
                };
                if permit.send(()).is_ok() {
                    queue.bytes_owed += bytes.div_ceil(weight.into());
                    self.bytes_given += bytes;
                }
            }
            self.order[party.class()].push_back(party);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;
    use tokio::task::JoinSet;
    use tokio::time::{advance, sleep, timeout};

    use super::*;

    const HOG: Party = Party::Requests(Account::ordinary(Tenant([1; 16])), Stage::New);
    const MODEST: Party = Party::Requests(Account::ordinary(Tenant([2; 16])), Stage::New);
    const HOGS_RESUMES: Party = Party::Requests(Account::ordinary(Tenant([1; 16])), Stage::Begun);

    /// Four of these fill a batch.
    const LONG_BYTES: usize = BYTES_PER_BATCH / 4 - REQUEST_BYTES;

    /// They have all asked, and no batch has been given out but the first.
    async fn ask(
        queue: &Arc<ParseQueue>,
        line: impl Into<Line>,
        bytes: usize,
        count: usize,
    ) -> JoinSet<Result<(), Error>> {
        let (line @ Line { party, .. }, mut requests) = (line.into(), JoinSet::new());
        for queue in std::iter::repeat_n(queue.clone(), count) {
            requests.spawn(async move { queue.wait(line, bytes).await });
        }
        while requests.len() > waiting(queue, party) {
            yield_now().await;
            while requests.try_join_next().is_some() {}
        }
        requests
    }

    #[test]
    fn permits_go_by_weight_and_batch_requests_get_what_is_left() {
        let account = |number| Account::ordinary(Tenant([number; 16]));
        let large = Account { weight: baton_protocol::Weight::new(3).unwrap(), ..account(1) };
        let parties = [Account { class: Class::Batch, ..large }, large, account(2)]
            .map(|it| Party::Requests(it, Stage::New));
        let mut queues = Queues { bytes_given: BYTES_PER_BATCH, ..Queues::default() };
        let permits =
            parties.map(|it| Vec::from_iter((0..100).flat_map(|_| queues.join(it, REQUEST_BYTES))));
        let mut given_after = |batches| {
            (0..batches).for_each(|_| queues.give_permits());
            permits.each_ref().map(|it| it.iter().filter(|permit| !permit.is_empty()).count())
        };
        assert_eq!(given_after(4), [0, 96, 32]);
        assert_eq!(given_after(3), [24, 100, 100]);
    }

    fn waiting(queue: &ParseQueue, party: Party) -> usize {
        queue.queues.lock().by_party.get(&party).map_or(0, Queue::len)
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancel_of_eight_rounds_waits_for_two_batches_of_prompts() {
        let queue = Arc::<ParseQueue>::default();
        let requests = ask(&queue, HOG, LONG_BYTES, 1000).await;
        assert_eq!(requests.len(), 996);
        tokio::spawn(queue.clone().run());
        while waiting(&queue, HOG) > 0 {
            let before = waiting(&queue, HOG);
            for _ in 0..8 {
                yield_now().await;
            }
            assert!(before - waiting(&queue, HOG) <= 2 * 4);
        }
        assert!(requests.join_all().await.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn tenants_have_equal_shares_of_bytes() {
        let queue = Arc::<ParseQueue>::default();
        let _long = ask(&queue, HOG, LONG_BYTES, 104).await;
        let _short = ask(&queue, MODEST, 0, 100).await;
        (0..4).for_each(|_| queue.queues.lock().give_permits());
        assert_eq!([HOG, MODEST].map(|it| 100 - waiting(&queue, it)), [8, 64]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenants_models_share_its_permits_and_only_a_flooded_one_is_behind() {
        let queue = Arc::<ParseQueue>::default();
        let [a, b] = ["a", "b"].map(|it| Line { party: HOG, model: ModelKey::of(it) });
        let _flood = ask(&queue, a, 0, 1032).await;
        advance(2 * DELAY_MAX).await;
        let few = queue.queues.lock().join(b, REQUEST_BYTES).unwrap();
        let _others = ask(&queue, MODEST, 0, 100).await;
        assert_eq!([a, b].map(|it| queue.is_behind(it)), [true, false]);
        queue.queues.lock().give_permits();
        assert!(!few.is_empty(), "it waits behind the flood");
        assert_eq!(waiting(&queue, MODEST), 100 - 16);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_refused_a_batch_at_a_time_and_in_time() {
        let (queue, began, mut refusals) =
            (Arc::<ParseQueue>::default(), Instant::now(), JoinSet::new());
        for queue in std::iter::repeat_n(queue.clone(), 1000) {
            refusals.spawn(async move {
                queue.wait_to_refuse().await;
                began.elapsed()
            });
        }
        sleep(DELAY_MAX).await;
        queue.queues.lock().give_permits();
        let times = refusals.join_all().await;
        let count = |time| times.iter().filter(|it| **it == time).count();
        assert_eq!([Duration::ZERO, DELAY_MAX, WAIT_MAX].map(count), [32, 32, 936]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_tenant_that_is_behind_is_refused_and_nothing_waits_for_long() {
        let (queue, began) = (Arc::<ParseQueue>::default(), Instant::now());
        let requests = ask(&queue, HOG, LONG_BYTES, 100).await;
        assert!(!queue.is_behind(HOG));
        advance(2 * DELAY_MAX).await;
        assert_eq!([HOG, HOGS_RESUMES, MODEST].map(|it| queue.is_behind(it)), [true, false, false]);
        assert!(requests.join_all().await.iter().all(|it| *it == Err(Error::BUSY)));
        assert_eq!(began.elapsed(), WAIT_MAX);

        queue.queues.lock().give_permits();
        assert!(!queue.is_behind(HOG));
        assert!(queue.queues.lock().by_party.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_may_wait_but_a_flood_is_refused_at_once_until_it_has_ended() {
        let queue = Arc::<ParseQueue>::default();
        let _burst = ask(&queue, HOG, 0, 1500).await;
        assert!(!queue.is_behind(HOG));
        let _flood = ask(&queue, HOG, 0, 3000).await;
        yield_now().await;
        assert!(queue.is_behind(HOG));

        while waiting(&queue, HOG) > 200 {
            queue.queues.lock().give_permits();
        }
        let _others = (ask(&queue, MODEST, 0, 200).await, ask(&queue, HOGS_RESUMES, 0, 3000).await);
        assert_eq!([HOG, MODEST, HOGS_RESUMES].map(|it| queue.is_behind(it)), [true, false, false]);

        while !queue.queues.lock().by_party.is_empty() {
            queue.queues.lock().give_permits();
        }
        advance(2 * DELAY_MAX).await;
        let _burst = ask(&queue, HOG, 0, 1500).await;
        assert!(!queue.is_behind(HOG));
    }

    #[tokio::test(start_paused = true)]
    async fn resumes_take_all_of_their_tenants_permits_and_none_of_anothers() {
        let queue = Arc::<ParseQueue>::default();
        let _new = ask(&queue, HOG, 0, 132).await;
        let _others = (ask(&queue, HOGS_RESUMES, 0, 100).await, ask(&queue, MODEST, 0, 100).await);
        (0..4).for_each(|_| queue.queues.lock().give_permits());
        assert_eq!([HOG, HOGS_RESUMES, MODEST].map(|it| 100 - waiting(&queue, it)), [0, 64, 64]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_gateways_resumes_wait_for_minutes_and_none_is_refused() {
        let queue = Arc::<ParseQueue>::default();
        let resumes = ask(&queue, HOGS_RESUMES, LONG_BYTES, 40_000).await;
        advance(Duration::from_secs(300)).await;
        assert!(!queue.is_behind(HOGS_RESUMES));
        tokio::spawn(queue.clone().run());
        assert!(resumes.join_all().await.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn resumes_whose_clients_have_left_do_not_pile_up() {
        let queue = Arc::<ParseQueue>::default();
        let _waiting = ask(&queue, HOGS_RESUMES, 0, 132).await;
        (0..100_000).for_each(|_| drop(queue.queues.lock().join(HOGS_RESUMES, REQUEST_BYTES)));
        assert!(waiting(&queue, HOGS_RESUMES) < 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_resume_that_only_its_body_shows_to_be_batch_is_not_refused() {
        let queue = Arc::<ParseQueue>::default();
        let _others = ask(&queue, MODEST, 0, 100).await;
        let mut resume = std::pin::pin!(queue.wait_as_batch(HOGS_RESUMES.into(), 0));
        assert!(timeout(10 * WAIT_MAX, &mut resume).await.is_err(), "it was refused");
        tokio::spawn(queue.clone().run());
        assert_eq!(resume.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn once_thousands_of_refusals_wait_each_round_has_some_that_do_not() {
        let queue = Arc::<ParseQueue>::default();
        let hold = |count| {
            Vec::from_iter(
                (0..count).map(|_| queue.queues.lock().join(Party::Refusals, REQUEST_BYTES)),
            )
        };
        let quick = |is_kept| (0..2000).filter(|_| queue.take_quick_refusal(HOG, is_kept)).count();
        let _crowd = hold(1500);
        tokio::spawn(queue.clone().run());
        yield_now().await;
        assert_eq!([false, true].map(quick), [0, 0]);
        let _flood = hold(1500);
        for _ in 0..3 {
            assert_eq!([false, true].map(quick), [64, 768]);
            yield_now().await;
            yield_now().await;
        }
    }
}
