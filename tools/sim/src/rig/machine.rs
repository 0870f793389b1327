//! A worker with its memory, its threads' jobs and its sender, none of which moves unless told to.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Profile, pages_for};
use baton_protocol::{Call, CallerId, Role, TokenId};
use baton_transport::send::{Command, ConnectionId, SendQueue};
use baton_worker::{Action, Job, Sabotage, Worker};

use super::{Ram, order, page_bytes, worker_node};
use crate::memory::ThreadView;

pub struct Machine {
    pub worker: Worker<Ram>,
    pub ram: Ram,
    pub sender: SendQueue,
    pub jobs: VecDeque<Job>,
    /// How often a job or the sender has used a page that had no pin.
    pub unpinned_uses: usize,
}

impl Machine {
    /// `seed` decides its incarnation and its keys.
    pub fn new(role: Role, pages: u32, profile: Profile, seed: u8, sabotage: Sabotage) -> Self {
        let ram = Ram::new(pages);
        Self {
            worker: worker_node(role, &ram, profile, seed, sabotage),
            ram,
            sender: SendQueue::new(page_bytes()),
            jobs: VecDeque::new(),
            unpinned_uses: 0,
        }
    }

    /// Runs the job that is at that place in the queue, if there is one.
    pub fn run_job(&mut self, now: Duration, place: usize) {
        let Some(job) = self.jobs.remove(place) else { return };
        let mut view = ThreadView::new(&mut self.ram, self.worker.pool());
        let done = job.run(&mut view);
        self.unpinned_uses += view.unpinned_uses();
        self.worker.job_done(now, done);
    }

    /// The connection's next packets. The worker has yet to hear that they have left. Its window is
    /// never the limit.
    pub fn fill(&mut self, now: Duration, connection: ConnectionId) -> Vec<u8> {
        let (view, mut bytes) = (ThreadView::new(&mut self.ram, self.worker.pool()), Vec::new());
        self.sender.fill(now, connection, &view, &mut bytes);
        self.unpinned_uses += view.unpinned_uses();
        self.sender.acknowledged(now, connection, bytes.len());
        bytes
    }

    /// Nothing is using any of its pages.
    pub fn is_idle(&self) -> bool {
        self.worker.pool().available() == self.worker.pool().size()
    }
}

/// A prompt's pages, as a prefill worker would send them.
pub fn sealed_pages(tokens: &[TokenId]) -> Vec<Vec<u8>> {
    let pages = pages_for(tokens.len()) as u32;
    let mut source = Machine::new(Role::Prefill, pages, Profile::Instant, 0, Sabotage::default());
    source.worker.call(Duration::ZERO, CallerId(0), Call::Prefill(order(0, tokens)));
    let mut sealed = Vec::new();
    while let Some(action) = source.worker.poll_action() {
        match action {
            Action::Job(job) => source.worker.job_done(Duration::ZERO, job.run(&mut source.ram)),
            Action::Send(Command::Send { pages, .. }) => {
                sealed.extend(pages.iter().map(|page| source.ram.bytes(page.id)));
            }
            _ => {}
        }
    }
    sealed
}
