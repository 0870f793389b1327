//! A replica's side of its links to gateways and operators.
//!
//! Every replica applies every entry, so any of them can answer: a follower passes a proposal to its
//! leader, and replies when that comes back in the log. Nothing here needs to last. Whoever gets no
//! answer asks again.

mod load;
mod queue;
mod reads;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{
    Batch, Call, Command, Leader, LeaseId, Proposal, Reply, Standing, TableId, TableTime,
};

use self::load::Load;
use self::queue::{Queue, end_of, skip_to};
use crate::table::{Entry, Notice, Planted, Settings, Table, UnknownRules};
use crate::{Forecasts, OF_A_SLOW_OPEN};

/// After this long with no entry, a leader that is awake writes one, so that table time passes.
const ENTRY_INTERVAL_MAX: Duration = Duration::from_millis(50);

/// An entry moves table time on by no more than this, so that a leader's pause ends no lease or answer.
const ELAPSED_MAX: Duration = Duration::from_millis(100);

/// In a second, a replica passes on at most so many cancels to gateways that may not have their IDs.
const GUESSES_PER_SECOND_MAX: usize = 50_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Reply(CallerId, Reply),
    /// To be given to the leader's [`Service::handle_forwarded`]. It may be lost.
    Forward(Proposal),
}

#[derive(Clone, Debug)]
pub struct Service {
    settings: Settings,
    /// How large a table the disks can hold.
    disk_room_bytes: Option<u64>,
    standing: Option<Standing>,
    lead: Option<Lead>,
    gateways: BTreeMap<LeaseId, GatewayLink>,
    /// The number of each operator's order.
    operators: BTreeMap<CallerId, u64>,
    guesses_left: usize,
    pub(crate) load: Load,
    /// As it was last told.
    now: Duration,
    pub(crate) forecasts: Forecasts,
    planted: Planted,
    outputs: Vec<Output>,
}

/// What it keeps while it leads.
#[derive(Clone, Debug)]
struct Lead {
    queue: Queue,
    /// Table time has been counted up to then. It starts at the election, after all earlier entries
    /// were written, so no time is counted twice.
    counted_until: Duration,
    /// When it wrote each entry that it has yet to apply, and that one's `elapsed`, by which it is known.
    unapplied: VecDeque<(Duration, Duration)>,
}

#[derive(Clone, Debug)]
struct GatewayLink {
    caller: CallerId,
    /// The gateway has sent the commands before this one here, so this replica is to answer them.
    answers_below: u64,
}

impl Service {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            disk_room_bytes: None,
            standing: None,
            lead: None,
            gateways: BTreeMap::new(),
            operators: BTreeMap::new(),
            guesses_left: GUESSES_PER_SECOND_MAX,
            load: Load::default(),
            now: Duration::ZERO,
            forecasts: Forecasts::default(),
            planted: Planted::default(),
            outputs: Vec::new(),
        }
    }

    /// Sets the rules that its entries will name. A replica that has not been heard from may be of an
    /// earlier release, so they rise above the table's only if they are `known_to_all`.
    pub fn set_rules(&mut self, rules: u32, known_to_all: bool, table: &Table) {
        self.settings.rules = if known_to_all { rules } else { rules.min(table.rules()) };
    }

    /// Makes that mistake in every entry that it applies from now on.
    #[cfg(feature = "sabotage")]
    pub fn plant(&mut self, mistake: crate::table::RuleMistake) {
        self.planted = Planted(Some(mistake));
    }

    /// Notes how large a table the disks can hold and still compact. Its entries give no more room than that.
    pub fn set_disk_room(&mut self, bytes: u64) {
        self.disk_room_bytes = Some(bytes);
    }

    /// Notes how long a sync takes on the disks that a commit needs.
    pub fn set_sync_time(&mut self, time: Duration) {
        self.lead.iter_mut().for_each(|it| it.queue.set_sync_time(time));
    }

    /// Notes the replica's place, and tells the gateways if that has changed. None while it has no table.
    pub fn set_standing(&mut self, now: Duration, standing: Option<Standing>) {
        self.forecasts.pass_time(now);
        self.load.pass(now.saturating_sub(self.now));
        if mem::replace(&mut self.now, now).as_secs() != now.as_secs() {
            self.guesses_left = GUESSES_PER_SECOND_MAX;
        }
        let earlier = mem::replace(&mut self.standing, standing);
        if earlier == standing {
            return;
        }
        let leads = standing.is_some_and(|it| it.leader == Leader::Me);
        self.lead = leads.then(|| Lead {
            queue: Queue::default(),
            counted_until: now,
            unapplied: VecDeque::new(),
        });
        for link in self.gateways.values_mut() {
            if earlier.map(|it| it.table) != standing.map(|it| it.table) {
                link.answers_below = 0;
            }
            self.outputs.push(Output::Reply(link.caller, Reply::Standing(standing)));
        }
    }

    /// `table` is None while the replica has none.
    pub fn handle_call(&mut self, caller: CallerId, call: Call, table: Option<&Table>) {
        match call {
            Call::Hello(lease) => {
                let link = GatewayLink { caller, answers_below: 0 };
                self.gateways.entry(lease).or_insert(link).caller = caller;
                self.reply(caller, Reply::Standing(self.standing));
            }
            Call::Propose(id, proposal) => self.handle_proposal(caller, id, proposal, table),
            Call::PassOnCancel(id, made_at) => {
                let mut notices = Vec::new();
                if !table.is_some_and(|it| it.pass_on_cancel(id, made_at, &mut notices)) {
                    // This replica may be behind, and not know the holder.
                    let all = self.gateways.keys().copied().take(self.guesses_left);
                    let told = all.filter(|_| id.unlogged.is_none()).chain(id.unlogged);
                    notices
                        .extend(told.map(|it| Notice::Gateway(it, Reply::Cancelled(id, made_at))));
                    self.guesses_left = self.guesses_left.saturating_sub(notices.len());
                }
                self.deliver(notices, Duration::ZERO);
            }
            Call::LookUp(keys) => {
                let is_cancelled = |key| table.is_some_and(|it| it.is_cancelled(key));
                let cancelled = keys.iter().map(|&(it, key)| (it, is_cancelled(key))).collect();
                let lone = keys
                    .chunk_by(|a, b| a.0 == b.0)
                    .filter(|it| it.len() == 1 && it[0].0 < OF_A_SLOW_OPEN);
                let found =
                    Vec::from_iter(lone.filter_map(|it| Some((it[0].0, table?.begun(it[0].1)?))));
                let begun = found.iter().map(|&(number, (body, _))| (number, body)).collect();
                let models =
                    found.iter().filter_map(|&(number, (_, model))| Some((number, model?)));
                let models = Some(models.collect());
                let as_of = table.map(Table::time);
                self.reply(caller, Reply::LookedUp { cancelled, as_of, begun, models });
            }
            Call::Read(id, reads) => {
                let Some(table) = table.filter(|it| it.id() == id) else { return };
                self.reply(caller, Reply::Read(reads::answer(table, &reads)));
            }
            Call::Forecast { gateway, tenant, number, forecast, made_at } => {
                let others =
                    self.forecasts.exchange(caller, gateway, tenant, number, made_at, forecast);
                self.reply(caller, Reply::Forecast { tenant, number, others, made_at });
            }
            Call::Status => {
                self.reply(caller, Reply::Standing(self.standing));
                if let Some(table) = table {
                    self.reply(caller, Reply::Status(Box::new(table.status())));
                }
            }
        }
    }

    fn handle_proposal(
        &mut self,
        caller: CallerId,
        id: TableId,
        mut proposal: Proposal,
        table: Option<&Table>,
    ) {
        let Some(standing) = self.standing.filter(|it| it.table == id) else { return };
        match &mut proposal {
            Proposal::Batch(batch) => {
                if let Some(link) = self.gateways.get_mut(&batch.lease) {
                    link.answers_below = link.answers_below.max(end_of(batch));
                }
                if let Some((first, outcomes)) = table.and_then(|it| it.outcomes_of(batch)) {
                    let next = first + outcomes.len() as u64;
                    let commit_time = Duration::ZERO;
                    self.reply(caller, Reply::Applied { table: id, first, outcomes, commit_time });
                    if !skip_to(batch, next) {
                        return;
                    }
                }
                table.into_iter().for_each(|it| self.pass_on_cancels(batch, it));
            }
            Proposal::Order(number, _) => _ = self.operators.insert(caller, *number),
            Proposal::Acquire { .. } => {}
        }
        match standing.leader {
            Leader::Me => self.handle_forwarded(proposal),
            Leader::Other => self.outputs.push(Output::Forward(proposal)),
            Leader::Unknown => {}
        }
    }

    /// Tells holders of the cancels that clients wait for, so that their streams end before any disk has them.
    fn pass_on_cancels(&mut self, batch: &Batch, table: &Table) {
        let mut notices = Vec::new();
        for command in &batch.commands {
            if let Command::Cancel { id, number: Some(_), late_by } = *command
                && let Some(sent_at) = batch.sent_at
            {
                let time = sent_at.saturating_sub(late_by.unwrap_or_default());
                table.pass_on_cancel(id, Some(TableTime { table: table.id(), time }), &mut notices);
            }
        }
        self.deliver(notices, Duration::ZERO);
    }

    /// Queues a proposal from a follower of the same table. It is dropped unless this replica leads.
    pub fn handle_forwarded(&mut self, proposal: Proposal) {
        if let Some(lead) = &mut self.lead {
            lead.queue.push(proposal);
        }
    }

    pub fn handle_hang_up(&mut self, caller: CallerId) {
        self.gateways.retain(|_, link| link.caller != caller);
        self.operators.remove(&caller);
        self.forecasts.handle_hang_up(caller);
    }

    /// Returns the next entry for the log, if this replica leads and one is due.
    pub fn propose(&mut self, now: Duration) -> Option<Entry> {
        let Lead { queue, counted_until, unapplied } = self.lead.as_mut()?;
        let elapsed = now.saturating_sub(*counted_until);
        if !queue.is_ready() && elapsed < ENTRY_INTERVAL_MAX {
            return None;
        }
        *counted_until += elapsed;
        let (settings, proposals) = (self.settings.on_disks(self.disk_room_bytes), queue.take());
        let elapsed = elapsed.min(ELAPSED_MAX);
        unapplied.push_back((now.max(self.now), elapsed));
        Some(Entry { elapsed, settings, proposals })
    }

    /// For how long the log's entries may keep another replica from answering.
    pub fn backlog(&self) -> Duration {
        self.load.patience() + self.lead.as_ref().map_or(Duration::ZERO, |it| it.queue.backlog())
    }

    pub fn has_proposals(&self) -> bool {
        self.lead.as_ref().is_some_and(|it| it.queue.is_ready())
    }

    /// When an entry is due even if nobody has proposed anything.
    pub fn wake_at(&self) -> Option<Duration> {
        self.lead.as_ref().map(|it| it.counted_until + ENTRY_INTERVAL_MAX)
    }

    /// Applies a committed entry, and answers those who wait for it here.
    pub fn apply(&mut self, table: &mut Table, entry: Entry) -> Result<(), UnknownRules> {
        let mut commit_time = Duration::ZERO;
        self.load.add(entry.proposals.iter().map(queue::time_to_apply).sum());
        if let Some(lead) = &mut self.lead {
            entry.proposals.iter().for_each(|it| lead.queue.note_applied(it));
            let own = lead.unapplied.pop_front_if(|it| it.1 == entry.elapsed);
            commit_time = own.map_or(Duration::ZERO, |(at, _)| self.now.saturating_sub(at));
        }
        let mut notices = Vec::new();
        table.planted = self.planted;
        table.apply(entry, &mut notices)?;
        self.deliver(notices, commit_time);
        Ok(())
    }

    pub fn poll_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    /// `commit_time` is that of the entry which has given the notices, if one has.
    fn deliver(&mut self, notices: Vec<Notice>, commit_time: Duration) {
        for notice in notices {
            match notice {
                Notice::Gateway(lease, reply) => {
                    if let Some(link) = self.gateways.get(&lease) {
                        self.reply(link.caller, reply);
                    }
                }
                Notice::Applied(lease, first, outcomes) => {
                    let link = self.gateways.get(&lease).filter(|it| first < it.answers_below);
                    if let Some((link, Standing { table, .. })) = link.zip(self.standing) {
                        let reply = Reply::Applied { table, first, outcomes, commit_time };
                        self.reply(link.caller, reply);
                    }
                }
                Notice::Operator(number, is_done) => {
                    for (caller, _) in self.operators.extract_if(.., |_, it| *it == number) {
                        self.outputs.push(Output::Reply(caller, Reply::Ordered(number, is_done)));
                    }
                }
            }
        }
    }

    fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.outputs.push(Output::Reply(caller, reply));
    }
}
