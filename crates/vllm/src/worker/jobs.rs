//! A worker's requests to vLLM, on a thread of their own.
//!
//! Each has a connection, and writes its whole prompt as JSON. On the links' thread, a batch's worth of
//! them would keep the worker silent until gateways moved its streams, which makes as many again.

use std::collections::BTreeMap;
use std::{future, io, thread};

use baton_runtime::single_threaded_runtime;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::Job;

pub(super) struct Jobs {
    runtime: Handle,
    running: BTreeMap<Job, AbortHandle>,
}

impl Jobs {
    pub(super) fn new() -> io::Result<Self> {
        let runtime = single_threaded_runtime()?;
        let jobs = Self { runtime: runtime.handle().clone(), running: BTreeMap::new() };
        let run = move || runtime.block_on(future::pending::<()>());
        thread::Builder::new().name("vllm".into()).spawn(run).map(|_| jobs)
    }

    pub(super) fn start(&mut self, job: Job, task: impl Future<Output = ()> + Send + 'static) {
        self.running.insert(job, self.runtime.spawn(task).abort_handle());
    }

    /// Events that it has posted may still come.
    pub(super) fn stop(&mut self, job: Job) {
        self.running.remove(&job).iter().for_each(AbortHandle::abort);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn jobs_and_links_do_not_wait_for_each_other() {
        let (mut jobs, (sender, receiver)) = (Jobs::new().unwrap(), sync_channel(1));
        jobs.start(Job(1), async move { sender.send(()).unwrap() });
        receiver.recv_timeout(Duration::from_secs(30)).expect("it waited for this thread");
    }
}
