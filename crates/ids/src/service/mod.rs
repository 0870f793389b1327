//! A replica's side of its links to gateways and operators.
//!
//! Every replica applies every entry, so any of them can answer: a follower passes a proposal to its
//! leader, and replies when that comes back in the log. Nothing here needs to last. Whoever gets no
//! answer asks again.

mod last_entry;
mod queue;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_protocol::CallerId;
use baton_protocol::table::{Call, Leader, LeaseId, Proposal, Reply, Standing, TableId, TableTime};

use self::last_entry::LastEntry;
use self::queue::{Queue, end_of, skip_to};
use crate::Forecasts;
use crate::table::{Entry, Gap, Notice, Settings, Table, UnknownRules};

/// After this long with no entry, a leader that is awake writes one, so that table time passes.
const ENTRY_INTERVAL_MAX: Duration = Duration::from_millis(50);

/// An entry takes no more than this from a lease, so that a leader's pause ends none.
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
    /// Those of the last entry that it has applied.
    applied_rules: u32,
    last_entry: LastEntry,
    /// The time at which that entry left the table.
    applied_until: Option<TableTime>,
    standing: Option<Standing>,
    lead: Option<Lead>,
    gateways: BTreeMap<LeaseId, GatewayLink>,
    /// The number of each operator's order.
    operators: BTreeMap<CallerId, u64>,
    guesses_left: usize,
    /// The second for which those are left.
    second: u64,
    pub(crate) forecasts: Forecasts,
    outputs: Vec<Output>,
}

/// What it keeps while it leads.
#[derive(Clone, Debug)]
struct Lead {
    queue: Queue,
    /// Table time has been counted up to then. It starts at the election, after all earlier entries
    /// were written, so no time is counted twice.
    counted_until: Duration,
    /// From the last entry of another leader to the election. None once it has written an entry.
    interregnum: Option<Duration>,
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
            applied_rules: settings.rules,
            last_entry: LastEntry::default(),
            applied_until: None,
            standing: None,
            lead: None,
            gateways: BTreeMap::new(),
            operators: BTreeMap::new(),
            guesses_left: GUESSES_PER_SECOND_MAX,
            second: 0,
            forecasts: Forecasts::default(),
            outputs: Vec::new(),
        }
    }

    /// Sets the rules that its entries will name. A replica that has not been heard from may be of an
    /// earlier release, so they rise only if they are `known_to_all`.
    pub fn set_rules(&mut self, rules: u32, known_to_all: bool) {
        self.settings.rules = if known_to_all { rules } else { rules.min(self.applied_rules) };
    }

    /// Notes the replica's place, and tells the gateways if that has changed. None while it has no table.
    pub fn set_standing(&mut self, now: Duration, standing: Option<Standing>) {
        self.forecasts.pass_time(now);
        if mem::replace(&mut self.second, now.as_secs()) != now.as_secs() {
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
            interregnum: Some(Duration::ZERO),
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
                let is_told = |it: &Table| {
                    it.tell_holders(id, made_at, &mut notices) || it.has_confirmed_cancel(id.key)
                };
                if !table.is_some_and(is_told) {
                    // This replica may be behind, or of a lost table, and not know the holder.
                    let maker = id.made_up.map(|it| it.lease);
                    let others = self.gateways.keys().copied().take(self.guesses_left);
                    let told = others.filter(|&it| Some(it) != maker).chain(maker);
                    notices
                        .extend(told.map(|it| Notice::Gateway(it, Reply::Cancelled(id, made_at))));
                    self.guesses_left = self.guesses_left.saturating_sub(notices.len());
                }
                self.deliver(notices);
            }
            Call::LookUp(keys) => {
                let is_cancelled = |key| table.is_some_and(|it| it.is_cancelled(key));
                let answers = keys.iter().map(|&(number, key)| (number, is_cancelled(key)));
                let lone = keys.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() == 1);
                let begun = lone.filter_map(|it| Some((it[0].0, table?.begun(it[0].1)?)));
                let is_sampled = |&key: &_| table.is_some_and(|it| it.has_a_sampled_answer(key));
                let sampled = keys.iter().map(|&(_, key)| key).filter(is_sampled);
                self.reply(
                    caller,
                    Reply::LookedUp(
                        answers.collect(),
                        table.map(Table::time),
                        Some(begun.collect()),
                        Some(sampled.collect()),
                    ),
                );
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
                    self.reply(caller, Reply::Applied { table: id, first, outcomes });
                    if !skip_to(batch, next) {
                        return;
                    }
                }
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

    /// Lets a new leader's first entry count the time since the last one in its log. `unapplied` are
    /// those that `table` lacks, and had all come by `logged_by`.
    pub fn count_interregnum(
        &mut self,
        logged_by: Duration,
        table: &Table,
        unapplied: impl IntoIterator<Item = Entry>,
    ) {
        let mut last = self.last_entry_of(table);
        if let Some(Lead { counted_until, interregnum: Some(interregnum), .. }) = &mut self.lead {
            unapplied.into_iter().for_each(|it| last.follow(logged_by, &it));
            *interregnum = last.age(*counted_until);
        }
    }

    /// Nothing is known of it if the table has been copied since.
    fn last_entry_of(&self, table: &Table) -> LastEntry {
        if self.applied_until == Some(table.time()) {
            self.last_entry
        } else {
            LastEntry::default()
        }
    }

    /// Returns the next entry for the log, if this replica leads and one is due.
    pub fn propose(&mut self, now: Duration) -> Option<Entry> {
        let Lead { queue, counted_until, interregnum } = self.lead.as_mut()?;
        let elapsed = now.saturating_sub(*counted_until);
        if !queue.is_ready() && elapsed < ENTRY_INTERVAL_MAX {
            return None;
        }
        *counted_until += elapsed;
        let gap = interregnum.take().map_or(Gap::Exactly(elapsed), |it| Gap::AtLeast(it + elapsed));
        let (settings, proposals) = (self.settings, queue.take());
        Some(Entry { elapsed: elapsed.min(ELAPSED_MAX), settings, proposals, gap: Some(gap) })
    }

    pub fn has_proposals(&self) -> bool {
        self.lead.as_ref().is_some_and(|it| it.queue.is_ready())
    }

    /// When an entry is due even if nobody has proposed anything.
    pub fn wake_at(&self) -> Option<Duration> {
        self.lead.as_ref().map(|it| it.counted_until + ENTRY_INTERVAL_MAX)
    }

    /// Applies a committed entry that had come by `logged_by`, and answers those who wait for it here.
    pub fn apply(
        &mut self,
        logged_by: Duration,
        table: &mut Table,
        entry: Entry,
    ) -> Result<(), UnknownRules> {
        if let Some(lead) = &mut self.lead {
            entry.proposals.iter().for_each(|it| lead.queue.note_applied(it));
        }
        self.applied_rules = entry.settings.rules;
        let mut notices = Vec::new();
        self.last_entry = self.last_entry_of(table);
        self.last_entry.follow(logged_by, &entry);
        table.apply(entry, &mut notices)?;
        self.applied_until = Some(table.time());
        self.deliver(notices);
        Ok(())
    }

    pub fn poll_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    fn deliver(&mut self, notices: Vec<Notice>) {
        for notice in notices {
            match notice {
                Notice::Gateway(lease, reply) => {
                    let Some(link) = self.gateways.get(&lease) else { continue };
                    if !matches!(reply, Reply::Applied { first, .. } if first >= link.answers_below)
                    {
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
