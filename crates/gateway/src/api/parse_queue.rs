//! Parses bodies off the gateway's thread, on a few threads that the tenants share fairly.
//!
//! Self-clocked fair queueing, in bytes: a body is due when the clock has advanced by all that its
//! tenant holds. So an ordinary request goes ahead of another tenant's backlog.
//!
//! Even small bodies come here: HTTP/2 can deliver thousands at once, and a cancel would wait for all.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::body::Share;
use crate::Error;

/// Charged on top of a body, so that the budget bounds a queue of empty ones too.
const JOB_BYTES: usize = 1 << 10;

const THREADS_MAX: usize = 2;

#[derive(Default)]
pub(super) struct ParseQueue(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// By when they are due, and then by arrival. Each holds a [`Share`], which bounds them.
    jobs: BTreeMap<(u64, u64), Box<dyn FnOnce() + Send>>,
    clock_bytes: u64,
    arrivals: u64,
    threads: usize,
}

impl ParseQueue {
    /// `share` is held for as long as `body` is, even if the caller stops waiting.
    pub(super) fn submit<T: Send + 'static>(
        self: &Arc<Self>,
        body: Vec<u8>,
        mut share: Share,
        parse: impl FnOnce(&[u8]) -> Result<T, Error> + Send + 'static,
    ) -> Result<oneshot::Receiver<Result<T, Error>>, Error> {
        share.grow(JOB_BYTES)?;
        let tenant_bytes = share.tenant_bytes() as u64;
        let (reply, parsed) = oneshot::channel();
        let job = move || {
            if !reply.is_closed() {
                _ = reply.send(parse(&body));
            }
            drop((body, share));
        };
        self.push(tenant_bytes, Box::new(job));
        Ok(parsed)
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

    use super::super::body::Budget;
    use super::*;

    #[tokio::test]
    async fn a_hog_keeps_its_share_after_it_hangs_up_and_others_pass_its_backlog() {
        let (queue, budget) = (Arc::<ParseQueue>::default(), Arc::<Budget>::default());
        let ((begin, begun), (finish, may_finish)) = (bounded(0), bounded::<()>(0));
        let submit = |name: &'static str| {
            let share = budget.share(Tenant::named(name.as_bytes()));
            let (begin, may_finish) = (begin.clone(), may_finish.clone());
            queue.submit(Vec::new(), share, move |_| {
                _ = begin.send(name);
                Ok(may_finish.recv())
            })
        };
        for _ in 0..THREADS_MAX {
            let _hangs_up = submit("hog");
            assert_eq!(begun.recv(), Ok("hog"));
        }
        assert_eq!(budget.share(Tenant::named(b"hog")).tenant_bytes(), THREADS_MAX * JOB_BYTES);

        let _waiting = ["hog", "hog", "other"].map(submit);
        finish.send(()).unwrap();
        assert_eq!(begun.recv(), Ok("other"));
    }
}
