//! Parses large bodies on a few threads that the tenants share fairly. A parse cannot be cut into
//! turns, and on its connection's task it would hold up that connection's other streams.
//!
//! Self-clocked fair queueing, in bytes: a body is due when the clock has advanced by all that its
//! tenant holds. So one long prompt goes ahead of another tenant's backlog.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_gateway::Error;
use baton_runtime::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::body::Buffer;
use crate::door::Lease;

const THREADS_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct ParseQueue(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// By when they are due, and then by arrival. Each holds a [`Lease`], which bounds them.
    jobs: BTreeMap<(u64, u64), Box<dyn FnOnce() + Send>>,
    clock_bytes: u64,
    arrivals: u64,
    threads: usize,
}

impl ParseQueue {
    /// `lease` is held for as long as `body` is, even if the caller stops waiting.
    pub(crate) fn submit<T: Send + 'static>(
        self: &Arc<Self>,
        body: Buffer,
        lease: Lease,
        parse: impl FnOnce(&[u8]) -> Result<T, Error> + Send + 'static,
    ) -> oneshot::Receiver<Result<T, Error>> {
        let tenant_bytes = lease.payer_bytes() as u64;
        let (reply, parsed) = oneshot::channel();
        let job = move || {
            if !reply.is_closed() {
                _ = reply.send(parse(&body));
            }
            drop((body, lease));
        };
        self.push(tenant_bytes, Box::new(job));
        parsed
    }

    fn push(self: &Arc<Self>, tenant_bytes: u64, job: Box<dyn FnOnce() + Send>) {
        let queue = &mut *self.0.lock();
        queue.arrivals += 1;
        queue.jobs.insert((queue.clock_bytes + tenant_bytes, queue.arrivals), job);
        if queue.threads < THREADS_MAX {
            queue.threads += 1;
            let this = self.clone();
            spawn_blocking(move || {
                while let Some(job) = this.pop() {
                    job();
                }
            });
        }
    }

    /// The thread that gets `None` has been counted out, and must end.
    fn pop(&self) -> Option<Box<dyn FnOnce() + Send>> {
        let queue = &mut *self.0.lock();
        let Some(((due_bytes, _), job)) = queue.jobs.pop_first() else {
            queue.threads -= 1;
            return None;
        };
        queue.clock_bytes = due_bytes;
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;
    use crossbeam_channel::bounded;

    use super::*;
    use crate::Payer;
    use crate::door::Budget;

    #[tokio::test]
    async fn a_hog_keeps_its_share_after_it_hangs_up_and_others_pass_its_backlog() {
        let (queue, budget) = (Arc::<ParseQueue>::default(), Budget::default());
        let ((begin, begun), (finish, may_finish)) = (bounded(0), bounded::<()>(0));
        let submit = |name: &'static str| {
            let lease = budget.lease(Payer::Tenant(Tenant::named(name.as_bytes())), 1).unwrap();
            let (begin, may_finish) = (begin.clone(), may_finish.clone());
            queue.submit(Buffer::Heap(Vec::new()), lease, move |_| {
                _ = begin.send(name);
                Ok(may_finish.recv())
            })
        };
        for _ in 0..THREADS_MAX {
            let _hangs_up = submit("hog");
            assert_eq!(begun.recv(), Ok("hog"));
        }
        assert_eq!(budget.bytes(), THREADS_MAX);

        let _waiting = ["hog", "hog", "other"].map(submit);
        finish.send(()).unwrap();
        assert_eq!(begun.recv(), Ok("other"));
    }
}
