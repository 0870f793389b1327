//! Reading files while a node serves.
//!
//! A read cannot be called off, and lasts for as long as its file system hangs. So reads take turns on a
//! thread of their own, where they delay nothing else and cannot pile up.

use std::sync::LazyLock;
use std::{io, thread};

use tokio::sync::{mpsc, oneshot};

type Job = Box<dyn FnOnce() + Send>;

static JOBS: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
    let (jobs, mut queue) = mpsc::channel::<Job>(1);
    let work = move || {
        while let Some(job) = queue.blocking_recv() {
            job();
        }
    };
    thread::Builder::new().name("disk".into()).spawn(work).expect("a thread for reading files");
    jobs
});

pub(super) async fn run<T: Send + 'static>(
    read: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (answer, answered) = oneshot::channel();
    // If the job is lost, so is `answer`.
    _ = JOBS.send(Box::new(move || _ = answer.send(read()))).await;
    answered.await.map_err(io::Error::other)?
}
