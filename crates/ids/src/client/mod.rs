//! A gateway's side of the table. The [`Client`] passes each call to the [`shard`] that has its ID.
//!
//! | Part of a shard | Owns |
//! |---|---|
//! | [`links`] | which replicas answer, and which of them leads |
//! | [`identity`] | which table they lead to |
//! | [`session`] | the numbered commands |
//! | [`congestion`] | how many of them may wait at a table that is behind |
//! | [`cancel_window`] | how many of them may be one tenant's cancels |
//! | [`turns`] | the questions that wait for room among them |
//! | [`lease`] | when the gateway must stop |
//! | [`clock`] | what time it is in the table |
//! | [`pauses`] | whether this process has been paused |
//! | [`hold`] | an ID for which the gateway has a connection |
//! | [`runs`] | the tokens on their way to the table |
//! | [`barred`] | the IDs that it has lately seen cancelled |
//! | [`answers`] | the cancels whose answers are yet to be written |
//! | [`bills`] | the IDs whose usage lines are not yet on disk |
//! | [`waits`] | deadlines, and when to ask again |
//!
//! A shard opens and closes IDs in [`holds`], and cancels them in [`cancels`]. [`asking`] has how it
//! waits for answers, and [`status`] says how things stand.

mod answers;
mod asking;
mod barred;
mod bills;
mod cancel_window;
mod cancels;
mod clock;
mod congestion;
mod events;
mod hold;
mod holds;
mod identity;
mod lease;
mod links;
mod lookups;
mod output;
mod pauses;
mod reads;
mod runs;
mod session;
mod shard;
mod status;
mod turns;
mod waits;

use std::time::Duration;

use baton_protocol::table::{Beginning, Hint, Id, LeaseId, Lessee, Reply, Shard, StreamId};
use baton_protocol::{BodyDigest, Finish, Logprob, RequestKey, TokenId};

use self::lookups::Lookups;
pub use self::output::{Action, Begun, CancelId, Commit, Error, Event, LeaseLoss, LookupId, RunId};
use self::shard::ShardClient;

/// Every `now` must be from a clock that goes on while the process or its machine sleeps. After any
/// call, take all [events](Client::poll_event) and act on them before taking the
/// [actions](Client::poll_actions), since those tell the table that revoked streams have ended.
#[derive(Clone, Debug)]
pub struct Client {
    id: LeaseId,
    shards: Vec<ShardClient>,
    replicas_per_shard: usize,
    lookups: Lookups,
}

/// What a request opens its ID with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Opening {
    /// An upload has none yet.
    pub body: Option<BodyDigest>,
    /// The answer's most tokens, times their [weight](baton_protocol::Sampling::token_weight).
    pub tokens_max: u32,
    /// The ID was made up for this very request.
    pub is_new: bool,
    /// It goes before new requests.
    pub is_resume: bool,
}

/// For the shell, which names each replica by its place in the list of all shards' replicas.
impl Client {
    /// `lease` must be new to the table, so draw it at random. `shards` must divide `replicas`.
    pub fn new(lease: LeaseId, lessee: Lessee, replicas: usize, shards: u16) -> Self {
        let replicas_per_shard = replicas / usize::from(shards);
        assert_eq!(replicas_per_shard * usize::from(shards), replicas, "shards are of equal size");
        let shard = |index| {
            let shard = Shard { index, count: shards };
            ShardClient::new(lease, lessee.clone(), shard, replicas_per_shard)
        };
        let shards = (0..shards).map(shard).collect();
        Self { id: lease, shards, replicas_per_shard, lookups: Lookups::default() }
    }

    /// A replica's shard, and its ordinal in that.
    fn locate(&self, ordinal: usize) -> (usize, usize) {
        (ordinal / self.replicas_per_shard, ordinal % self.replicas_per_shard)
    }

    fn index_of(&self, key: RequestKey) -> usize {
        Shard::of(key, self.shards.len() as u16).index.into()
    }

    fn shard(&self, key: RequestKey) -> &ShardClient {
        &self.shards[self.index_of(key)]
    }

    fn shard_mut(&mut self, key: RequestKey) -> &mut ShardClient {
        let index = self.index_of(key);
        &mut self.shards[index]
    }

    pub fn handle_link_up(&mut self, now: Duration, ordinal: usize) {
        let (shard, ordinal) = self.locate(ordinal);
        self.shards[shard].observe(now);
        self.shards[shard].identity.hear(ordinal, None);
        self.shards[shard].links.handle_up(now, ordinal);
    }

    pub fn handle_link_down(&mut self, now: Duration, ordinal: usize) {
        let (shard, ordinal) = self.locate(ordinal);
        self.shards[shard].observe(now);
        self.shards[shard].identity.hear(ordinal, None);
        self.shards[shard].links.handle_down(now, ordinal);
    }

    pub fn handle_reply(&mut self, now: Duration, ordinal: usize, reply: Reply) {
        let (index, ordinal) = self.locate(ordinal);
        let shard = &mut self.shards[index];
        shard.observe(now);
        match reply {
            Reply::Standing(standing) => shard.handle_standing(now, ordinal, standing),
            _ if shard.identity.is_stranger(ordinal) => {}
            Reply::LookedUp { cancelled, as_of, begun, models } => {
                let is_news = shard.is_news(now, as_of);
                shard.handle_looked_up(now, &cancelled, is_news);
                self.lookups.handle_reply(
                    index,
                    is_news,
                    &cancelled,
                    begun,
                    models.unwrap_or_default(),
                );
            }
            reply => shard.handle_reply(now, reply),
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.shards.iter_mut().for_each(|it| it.tick(now));
        self.lookups.tick(now);
    }

    /// When to [tick](Client::tick) and take the actions, at the latest.
    pub fn wake_at(&self) -> Option<Duration> {
        self.shards.iter().map(ShardClient::wake_at).chain(self.lookups.wake_at()).min()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.shards.iter_mut().find_map(ShardClient::poll_event);
        if let Some(Event::LeaseLost(_)) = event {
            self.shards.iter_mut().for_each(ShardClient::stop);
        }
        event.or_else(|| self.lookups.poll_event())
    }

    /// The slots of the [commits](Event::Committed) that have yet to be polled, in their order.
    pub fn next_commits(&self) -> impl Iterator<Item = u32> + Clone {
        self.shards.iter().flat_map(|it| it.events.next_commits())
    }

    pub fn poll_actions(&mut self, now: Duration) -> impl Iterator<Item = Action> {
        let holds = self.shards.iter().map(|it| it.holds.len()).sum();
        let (interval, size) = (session::interval(holds), self.replicas_per_shard);
        for shard in &mut self.shards {
            shard.act(now, interval);
        }
        self.shards.iter_mut().enumerate().flat_map(move |(index, shard)| {
            shard.links.poll_actions().map(move |action| match action {
                Action::Send(ordinal, call) => Action::Send(index * size + ordinal, call),
                Action::HangUp(ordinal) => Action::HangUp(index * size + ordinal),
            })
        })
    }

    /// Closes every hold, and ends the lease once the table has been told all. The gateway must have
    /// ended its streams.
    pub fn release(&mut self, now: Duration) {
        self.shards.iter_mut().for_each(|it| it.release(now));
    }
}

/// Holds.
impl Client {
    /// Holds an ID, or adds the body to an upload's hold, or reads its answer's summary again.
    ///
    /// With a body, [`Event::Opened`], [`Event::Refused`] or [`Event::Revoked`] follows, by a command that is
    /// sent after this call. That takes at most 150 ms while the table is out of reach, and otherwise 4 s.
    /// With no body, only the last can follow. An error refuses only this client, and has changed nothing.
    ///
    /// An unlogged ID is held here alone, and only for the request that it was made up for.
    pub fn open(&mut self, now: Duration, id: Id, opening: Opening) -> Result<(), Error> {
        // Its cancel could not wait for a gateway that its shard has never heard of.
        if id.unlogged.is_some() && opening.is_new && !self.shard(id.key).is_ready() {
            return Err(self.refusal(now).unwrap_or(Error::TableSilent));
        }
        self.shard_mut(id.key).open(now, id, opening)
    }

    /// Notes that the request was admitted, so that its ID stays known after its close.
    pub fn keep(&mut self, key: RequestKey) {
        if let Some(hold) = self.shard_mut(key).holds.get_mut(&key) {
            hold.was_admitted = true;
        }
    }

    /// Takes that back, for a request that has been sent nothing. The hold must be closed next. The table
    /// then forgets the answer, unless another hold has had it.
    pub fn withdraw(&mut self, key: RequestKey) {
        if let Some(hold) = self.shard_mut(key).holds.get_mut(&key) {
            hold.is_withdrawn = true;
        }
    }

    /// Whether the ID is this gateway's to serve, with the body that it has opened it with.
    pub fn has_granted_body(&self, key: RequestKey) -> bool {
        self.shard(key).holds.get(&key).is_some_and(|it| it.answer.is_some())
    }

    /// Ends the hold and its run, since the last of the ID's clients has gone.
    pub fn close(&mut self, now: Duration, key: RequestKey) {
        self.shard_mut(key).close(now, key);
    }

    /// Keeps the hold for uploads alone, since the last client that had a body has gone.
    pub fn drop_body(&mut self, now: Duration, key: RequestKey) {
        self.shard_mut(key).drop_body(now, key);
    }
}

/// Answers. A call with a run that has ended does nothing.
impl Client {
    /// Begins an attempt to extend the ID's log, of which `position` tokens are known to be committed. It
    /// ends the hold's earlier run. Its events have `slot`, which is the gateway's own number. None unless
    /// the table has granted the ID with its body.
    pub fn begin_run(&mut self, key: RequestKey, slot: u32, position: u32) -> Option<RunId> {
        let shard = self.shard_mut(key);
        let hold = shard.holds.get(&key)?;
        let is_granted = hold.answer.is_some() && hold.id.unlogged.is_none();
        is_granted.then(|| shard.runs.begin(hold.slot, slot, position))
    }

    /// Says how the answer began, before the run's first append. It counts only from position 0.
    pub fn set_beginning(&mut self, run: RunId, beginning: Beginning) {
        if let Some(extras) = self.shards[run.shard()].runs.extras(run) {
            extras.beginning = Some(beginning);
        }
    }

    /// Names the stream that makes the run's tokens. It goes with the next append.
    pub fn set_hint(&mut self, run: RunId, hint: Hint) {
        if let Some(extras) = self.shards[run.shard()].runs.extras(run) {
            extras.hint = Some(hint);
        }
    }

    /// Adds any number of tokens to the run, each with as many log-probabilities, and then perhaps the
    /// ending. `delivered` is how many of the answer's tokens a client has been sent. Its commit counts as
    /// [admission](Self::keep).
    ///
    /// [`Event::Committed`], [`Event::Lost`] or [`Event::NoRoom`] follows once the table answers.
    pub fn append(
        &mut self,
        run: RunId,
        tokens: &[TokenId],
        logprobs: &[Logprob],
        finish: Option<Finish>,
        delivered: u32,
    ) {
        self.shards[run.shard()].runs.append(run, tokens, logprobs, finish, delivered);
    }

    /// Has what was just appended leave before the next batch, unless the table is behind.
    pub fn hurry(&mut self, run: RunId) {
        self.shards[run.shard()].runs.hurry(run);
    }

    /// Begins to load what the run's next append will write.
    pub fn prefetch(&self, run: RunId) {
        self.shards[run.shard()].runs.prefetch(run.slot);
    }

    /// Drops what the run has not sent. It has no more events, though what it has sent may still win.
    pub fn end_run(&mut self, run: RunId) {
        self.shards[run.shard()].runs.end(run);
    }

    /// Asks for the ID's summary, and its tokens from that position on. [`Event::Read`] follows as a rule,
    /// and otherwise the gateway should ask again. Those tokens take about `bytes`.
    pub fn read(&mut self, now: Duration, key: RequestKey, from: u32, bytes: usize) {
        self.shard_mut(key).read(now, key, from, bytes);
    }

    /// Tells the table, if that answers, that a tenant's limit has counted so many tokens of the answer with that name.
    pub fn note_delivered(&mut self, now: Duration, key: RequestKey, name: StreamId, tokens: u32) {
        self.shard_mut(key).note_delivered(now, key, name, tokens);
    }
}

/// Bills. The table keeps each until its line is on disk, and gives a dead gateway's to another.
impl Client {
    /// A connection of that ID may get usage lines. [`Self::end_bill`] must follow.
    pub fn begin_bill(&mut self, key: RequestKey) {
        self.shard_mut(key).bills.begin(key);
    }

    /// Tells the table, if that answers, that such a connection has been written so many tokens of the
    /// answer with that name. An [append](Self::append) says the same for less.
    pub fn note_billed(&mut self, now: Duration, key: RequestKey, name: StreamId, tokens: u32) {
        self.shard_mut(key).note_billed(now, key, name, tokens);
    }

    /// The connection's last line is on disk, or it has none.
    pub fn end_bill(&mut self, key: RequestKey) {
        self.shard_mut(key).bills.end(key);
    }

    /// The gateway has a usage log, with the lines of every [`Event::Unbilled`] so far on disk. It is
    /// given none until it says so, nor more until it says so again.
    pub fn take_bills(&mut self) {
        self.shards.iter_mut().for_each(|it| it.bills.note_given_are_logged());
    }
}

/// Cancels and lookups.
impl Client {
    /// Cancels a request, which may be running anywhere. [`Event::CancelDone`] follows within 150 ms.
    /// If that is a success, the ID stays barred until the cancel is [answered](Self::answered).
    pub fn cancel(&mut self, now: Duration, cancel: CancelId, id: Id) {
        self.shard_mut(id.key).cancel(now, cancel, id);
    }

    /// As [`Self::cancel`], for one that may have lain in its socket while this process was paused, and at
    /// most for `age_max`. After a long pause it fails, and ends only a request that is older than that pause.
    pub fn cancel_unless_old(
        &mut self,
        now: Duration,
        cancel: CancelId,
        id: Id,
        age_max: Option<Duration>,
    ) {
        self.shard_mut(id.key).cancel_unless_old(now, cancel, id, age_max);
    }

    /// The same, for one that will get no answer. With no 200 to count from, its minute may begin with the pause.
    pub fn cancel_unanswered(
        &mut self,
        now: Duration,
        cancel: CancelId,
        id: Id,
        age_max: Option<Duration>,
    ) {
        self.shard_mut(id.key).cancel_unanswered(now, cancel, id, age_max);
    }

    /// Notes that the cancel's answer has been written, or never will be. If it `was_late`, the ID's
    /// minute begins again.
    pub fn answered(&mut self, now: Duration, cancel: CancelId, was_late: bool) {
        self.shards.iter_mut().for_each(|it| it.answered(now, cancel, was_late));
    }

    /// Whether this gateway has seen the ID cancelled in the last minute.
    pub fn is_cancelled(&self, now: Duration, key: RequestKey) -> bool {
        self.shard(key).barred.contains(now, key)
    }

    /// Asks which IDs have been cancelled, of requests that are being refused. It writes nothing to the
    /// log. The oldest request has had `waited` of the time that this may take.
    pub fn look_up(&mut self, now: Duration, id: LookupId, keys: &[RequestKey], waited: Duration) {
        let (mut cancelled, mut asked) = (Vec::new(), Vec::new());
        for (position, &key) in keys.iter().enumerate() {
            let index = self.index_of(key);
            self.shards[index].observe(now);
            if self.is_cancelled(now, key) {
                cancelled.push(position);
            } else if self.shards[index].is_answering(now) {
                asked.push((index, position));
            }
        }
        asked.sort_unstable();
        let number = self.lookups.next_number();
        for part in asked.chunk_by(|a, b| a.0 == b.0) {
            let keys = part.iter().map(|&(_, position)| (number, keys[position]));
            self.shards[part[0].0].lookups.push(keys);
        }
        self.lookups.begin(now.saturating_sub(waited), id, cancelled, asked);
    }
}
