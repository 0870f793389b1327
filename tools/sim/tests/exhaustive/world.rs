//! The nodes and the queues between them: which moves are possible, and what each does.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem;
use std::time::Duration;

use baton_fake::{Action, Sabotage};
use baton_model::Profile;
use baton_pool::{Counts, Key, Ticket};
use baton_protocol::{AttemptId, Call, CallerId, Reply, Role};
use baton_sim::rig::{CheckedMemory, Machine};
use baton_transfer::Action as Transfer;
use baton_transport::verbs::{Command, Epoch, Event};
use baton_transport::{FenceKind, Memory, Nic, Permit, wire::Write};

use crate::device::{Device, Step};
use crate::{COPIES_UNDER_WAY_MAX, Mistake, Prompt, Tiny};

const GATEWAY: CallerId = CallerId(1);

/// Decode's clock stands still: its timers only start what `Cancel` and `KillNic` start.
const NOW: Duration = Duration::ZERO;

/// A request is named by its place in the order of tickets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Move {
    /// A place, and the pull of its pages.
    Reserve,
    /// If its ticket is not bound yet, that is withdrawn.
    Cancel(usize),
    DeliverCommand,
    DeliverEvent,
    /// The NIC checks one write, and may give it a permit.
    Check {
        request: usize,
        position: usize,
    },
    /// The write with that one of the permits lands.
    Copy(usize),
    /// Drain only: the sender's word, behind its last write, that it will write no more.
    End(usize),
    /// Drain only: the NIC stops waiting for that word.
    LosePatience,
    /// RDMA only, in place of `Check` and `Copy`.
    Lane(usize, Step),
    /// A thread checks the pages of that one of the jobs.
    RunJob(usize),
    Step,
    KillNic,
}

pub(crate) struct World<'a> {
    tiny: &'a Tiny,
    decode: Machine,
    nic: Nic<CheckedMemory>,
    permits: Vec<(Write, Permit)>,
    seen: Seen,
}

/// With the pool, this determines what the nodes will do next.
#[derive(Default, Hash)]
struct Seen {
    requests: Vec<Request>,
    commands: VecDeque<Command>,
    events: VecDeque<Event>,
    open_epoch: Option<Epoch>,
    device: Device,
    nic_was_killed: bool,
    stray_copies: usize,
}

#[derive(Default, Hash)]
struct Request {
    /// None for the ticket that a sidecar opens after a broken transfer. Its gateway gives that up, and
    /// the NIC never has it. To the fence, it would be one more request.
    prompt: Option<usize>,
    ticket: Option<Ticket>,
    /// Its sender has the ticket, and has not sent `End`.
    may_write: Option<Epoch>,
    is_wanted: bool,
    /// What the NIC has been told since it bound the ticket, until it reports it closed.
    at_nic: Option<AtNic>,
}

#[derive(Default, Hash)]
struct AtNic {
    /// A bit for each position.
    copied: u8,
    closed: bool,
    ended: bool,
    patience_lost: bool,
}

impl<'a> World<'a> {
    pub(crate) fn after(tiny: &'a Tiny, moves: &[Move]) -> Self {
        let decode =
            Machine::new(Role::Decode, tiny.pages, Profile::Instant, 0, Sabotage::default());
        let nic = decode.nic(tiny.fence);
        let mut world = Self { tiny, decode, nic, permits: Vec::new(), seen: Seen::default() };
        moves.iter().for_each(|&next| world.play(next));
        world
    }

    /// Only their steps show in which order streams have joined, so those are part of the state.
    pub(crate) fn fingerprint(mut self) -> u64 {
        let mut digest = self.digest();
        while self.decode.worker.is_stepping() {
            self.play(Move::Step);
            digest = digest.rotate_left(1) ^ self.digest();
        }
        digest
    }

    fn digest(&self) -> u64 {
        let writes: Vec<&Write> = self.permits.iter().map(|(write, _)| write).collect();
        let decode = (self.decode.worker.pool(), self.decode.worker.is_stepping());
        let jobs = Vec::from_iter(self.decode.jobs.iter().map(|job| Vec::from_iter(job.pages())));
        let all = (&self.seen, writes, jobs, decode, self.seal_failures());
        BuildHasherDefault::<DefaultHasher>::new().hash_one(all)
    }

    pub(crate) fn moves(&self) -> Vec<Move> {
        let Seen { requests, commands, events, nic_was_killed, .. } = &self.seen;
        let is_drain = self.tiny.fence == FenceKind::Drain;
        let fits = |prompt: &Prompt| prompt.sealed.len() <= self.decode.worker.pool().available();
        let may_reserve = self.tiny.prompts.get(self.prompts_begun()).is_some_and(fits);
        let mut moves = vec![
            (Move::Reserve, may_reserve),
            (Move::DeliverCommand, !commands.is_empty()),
            (Move::DeliverEvent, !events.is_empty()),
            (Move::LosePatience, self.nic.wake_at().is_some()),
            (Move::Step, self.decode.worker.is_stepping()),
            (Move::KillNic, !nic_was_killed),
        ];
        moves.extend((0..self.decode.jobs.len()).map(|place| (Move::RunJob(place), true)));
        moves.extend((0..self.permits.len()).map(|permit| (Move::Copy(permit), true)));
        for (index, request) in requests.iter().enumerate() {
            let may_write = request.may_write.is_some();
            let may_check =
                may_write && !self.tiny.is_rdma && self.permits.len() < COPIES_UNDER_WAY_MAX;
            if may_write && self.tiny.is_rdma {
                let steps = self.seen.device.steps(index).into_iter();
                moves.extend(steps.map(|step| (Move::Lane(index, step), true)));
            }
            moves.push((Move::Cancel(index), request.is_wanted));
            moves.push((Move::End(index), may_write && is_drain));
            for position in 0..request.ticket.as_ref().map_or(0, |ticket| ticket.pages.len()) {
                moves.push((Move::Check { request: index, position }, may_check));
            }
        }
        moves.into_iter().filter_map(|(next, is_possible)| is_possible.then_some(next)).collect()
    }

    pub(crate) fn play(&mut self, next: Move) {
        let prompt = self.prompts_begun();
        let requests = &mut self.seen.requests;
        match next {
            Move::Reserve => {
                let reserve = self.tiny.prompts[prompt].reserve.clone();
                let (attempt, handle) = (reserve.attempt, "0 prefill".into());
                requests.push(Request {
                    prompt: Some(prompt),
                    is_wanted: true,
                    ..Request::default()
                });
                self.decode.worker.call(NOW, GATEWAY, Call::Reserve(reserve));
                let (prompt, log) = Default::default();
                let pull = Call::Pull { attempt, prompt, log, handle, is_suspect: false };
                self.decode.worker.call(NOW, GATEWAY, pull);
            }
            Move::Cancel(index) => self.cancel(index),
            Move::DeliverCommand => self.deliver_command(),
            Move::DeliverEvent => {
                self.decode.worker.nic_event(NOW, self.seen.events.pop_front().unwrap())
            }
            Move::Check { request, position } => {
                let Request { ticket, may_write, .. } = &requests[request];
                let write = Write::new(ticket.as_ref().unwrap(), may_write.unwrap(), position);
                self.permits.extend(self.nic.admit(write).map(|permit| (write, permit)));
                self.permits.sort_by_key(|(write, _)| (write.key, write.position));
            }
            Move::Copy(permit) => {
                let (Write { key, position, .. }, permit) = self.permits.remove(permit);
                self.nic.copy(&permit, 0, self.page_for(self.index(key), position));
                self.nic.finish(NOW, permit);
                self.seen.stray_copies += self.decode.audit_nic();
                self.note(key, |at_nic| at_nic.copied |= 1 << position);
            }
            Move::End(index) => {
                requests[index].may_write = None;
                let key = requests[index].ticket.as_ref().unwrap().key;
                self.note(key, |at_nic| at_nic.ended = true);
                self.nic.sender_finished(key);
            }
            Move::LosePatience => {
                let bound = requests.iter_mut().flat_map(|request| &mut request.at_nic);
                bound.for_each(|at_nic| at_nic.patience_lost = true);
                self.seen.open_epoch = None;
                self.nic.tick(Duration::MAX);
            }
            Move::Lane(index, step) => {
                let ticket = requests[index].ticket.clone().unwrap();
                let is_hasty = self.tiny.mistake == Some(Mistake::FailButDoNotWaitForTheFlush);
                let device = &mut self.seen.device;
                if let Some(position) = device.play((index, step), &ticket, &mut self.nic, is_hasty)
                {
                    let bytes = self.page_for(index, position);
                    self.decode.memory.for_nic().write(ticket.pages[position], 0, bytes);
                    self.seen.stray_copies += self.decode.audit_nic();
                }
            }
            Move::RunJob(place) => {
                self.decode.run_job(NOW, place);
                self.seen.stray_copies += mem::take(&mut self.decode.unpinned_uses);
            }
            Move::Step => self.decode.worker.tick(NOW),
            Move::KillNic => self.kill_nic(),
        }
        self.collect();
    }

    fn deliver_command(&mut self) {
        match self.seen.commands.pop_front() {
            Some(Command::Bind { ticket, sender }) => {
                self.request(ticket.key).at_nic = Some(AtNic::default());
                self.nic.bind(ticket, sender);
            }
            Some(Command::Close(key)) => {
                self.note(key, |at_nic| at_nic.closed = true);
                self.nic.close(NOW, key);
                self.forge_proof_if(Mistake::CheckButDoNotWaitForCopies, key);
            }
            Some(Command::Withdraw(key)) => {
                self.note(key, |at_nic| (at_nic.closed, at_nic.ended) = (true, true));
                self.nic.withdraw(NOW, key);
            }
            _ => {}
        }
    }

    /// Its queues and its copies die with it. Writes that it has not seen reach the next.
    fn kill_nic(&mut self) {
        self.seen.requests.iter_mut().for_each(|request| request.at_nic = None);
        (self.seen.nic_was_killed, self.seen.open_epoch) = (true, None);
        self.seen.commands.clear();
        self.seen.events.clear();
        self.permits.clear();
        self.seen.device = Device::default();
        self.nic = self.decode.nic(self.tiny.fence);
        self.decode.worker.nic_replaced(NOW);
    }

    /// Queues what the nodes have said, and notes what it means for each request.
    fn collect(&mut self) {
        self.seen.device.settle(&mut self.nic);
        for event in self.nic.events().collect::<Vec<_>>() {
            match event {
                Event::Bound { epoch, .. } => self.seen.open_epoch = Some(epoch),
                Event::Closed { key, .. } => self.request(key).at_nic = None,
                _ => {}
            }
            self.seen.events.push_back(event);
        }
        while let Some(action) = self.decode.worker.poll_action() {
            match action {
                Action::Transfer(Transfer::Nic(command)) => self.queue(command),
                Action::Transfer(Transfer::Job(job)) => self.decode.jobs.push_back(job),
                Action::Transfer(Transfer::Reply(_, Reply::Failed { attempt, .. })) => {
                    self.end(attempt)
                }
                Action::Transfer(Transfer::Reply(_, Reply::Step(step))) => {
                    step.runs.into_iter().for_each(|run| self.end(run.attempt))
                }
                Action::Call(peer, Call::HelloFromSidecar) => {
                    self.decode.worker.reply(NOW, &peer, self.tiny.welcome.clone())
                }
                Action::Call(_, Call::SendPages { destination, .. }) => {
                    self.request(destination.ticket.key).may_write = Some(destination.epoch)
                }
                // A sidecar numbers its tickets from one.
                Action::Call(_, Call::Abort(AttemptId(number))) => {
                    let requests = self.seen.requests.iter().enumerate();
                    let mut with_tickets = requests.filter(|(_, it)| it.ticket.is_some());
                    self.cancel(with_tickets.nth(number as usize - 1).unwrap().0);
                }
                _ => {}
            }
        }
    }

    fn queue(&mut self, mut command: Command) {
        match command {
            Command::Bind { ref ticket, .. } => {
                let requests = &mut self.seen.requests;
                if requests.last().is_some_and(|it| it.ticket.is_some() || !it.is_wanted) {
                    let ticket = Some(ticket.clone());
                    return requests.push(Request { ticket, ..Request::default() });
                }
                requests.last_mut().unwrap().ticket = Some(ticket.clone());
            }
            Command::Withdraw(key) if self.request(key).prompt.is_none() => {
                return self.decode.worker.nic_event(NOW, Event::Closed { key, complete: false });
            }
            Command::Close(key) if self.tiny.mistake == Some(Mistake::WithdrawWhatWasPassedOn) => {
                command = Command::Withdraw(key)
            }
            Command::Close(key) => self.forge_proof_if(Mistake::FreeAtCancel, key),
            _ => {}
        }
        self.seen.commands.push_back(command);
    }

    fn cancel(&mut self, index: usize) {
        let Request { prompt, is_wanted, .. } = &mut self.seen.requests[index];
        if let Some(prompt) = prompt.filter(|_| mem::take(is_wanted)) {
            self.decode.worker.call(NOW, GATEWAY, Call::Abort(AttemptId(prompt as u64)));
        }
    }

    fn end(&mut self, AttemptId(prompt): AttemptId) {
        let mut requests = self.seen.requests.iter_mut();
        requests.find(|it| it.prompt == Some(prompt as usize)).unwrap().is_wanted = false;
    }

    fn forge_proof_if(&mut self, mistake: Mistake, key: Key) {
        if self.tiny.mistake == Some(mistake) {
            self.decode.worker.nic_event(NOW, Event::Closed { key, complete: false });
        }
    }

    /// Cancels everything and lets the queues empty, with no help from a sender and no kill.
    /// True if every page and queue pair is back by then.
    pub(crate) fn wind_down(mut self) -> bool {
        let helps = |next: &Move| {
            !matches!(
                next,
                Move::Reserve
                    | Move::Check { .. }
                    | Move::End(_)
                    | Move::Lane(_, Step::Connect | Step::Check | Step::SenderGone | Step::HangUp)
                    | Move::KillNic
            )
        };
        for _ in 0..100 {
            let Some(next) = self.moves().into_iter().find(helps) else { break };
            self.play(next);
        }
        self.decode.is_idle() && self.seen.device.has_no_queue_pair()
    }

    pub(crate) fn has_late_copy(&self) -> bool {
        self.seen.device.has_late_copy()
    }

    pub(crate) fn counts(&self) -> Counts {
        self.decode.worker.pool().counts()
    }

    pub(crate) fn stray_copies(&self) -> usize {
        self.seen.stray_copies
    }

    pub(crate) fn seal_failures(&self) -> u64 {
        self.decode.worker.seal_failures()
    }

    pub(crate) fn refused(&self) -> u64 {
        self.nic.refused()
    }

    pub(crate) fn is_wanted(&self, request: usize) -> bool {
        self.seen.requests[request].is_wanted
    }

    /// The bytes that belong at that position of a request's ticket.
    fn page_for(&self, request: usize, position: usize) -> &'a [u8] {
        let (sealed, ticket) = (
            &self.tiny.prompts[self.seen.requests[request].prompt.unwrap()].sealed,
            &self.seen.requests[request].ticket,
        );
        &sealed[sealed.len() - ticket.as_ref().unwrap().pages.len() + position]
    }

    fn prompts_begun(&self) -> usize {
        self.seen.requests.iter().flat_map(|it| it.prompt).count()
    }

    fn index(&self, key: Key) -> usize {
        let has_key = |request: &Request| request.ticket.as_ref().is_some_and(|own| own.key == key);
        self.seen.requests.iter().rposition(has_key).unwrap()
    }

    fn request(&mut self, key: Key) -> &mut Request {
        let index = self.index(key);
        &mut self.seen.requests[index]
    }

    fn note(&mut self, key: Key, change: impl FnOnce(&mut AtNic)) {
        self.request(key).at_nic.as_mut().map(change);
    }
}
