//! The sending end of a lane, and the connections over which lanes are agreed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_pool::{Incarnation, Key, PageId};
use baton_runtime::{Link, Pump, Secret};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::control::{Answer, Endpoint, GREETING_PATIENCE, Region, Request};
use super::device::{Device, Domain, Failure, QueuePair};
use super::off_thread;
use super::settings::Settings;
use crate::wire::Terms;
use crate::{Memory, SharedMemory};

/// How many writes a lane can have under way.
pub(crate) const WRITES_MAX: usize = 128;

/// After this, the queue pair is destroyed instead, which takes longer but proves the same.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

/// A pool whose pages leave through a device.
pub(crate) struct Outbound {
    /// The port and its address, for an operator.
    pub(crate) name: String,
    domain: Arc<Domain>,
    secret: Secret,
    terms: Terms,
    lanes_opened: AtomicU64,
    controls: Mutex<FxHashMap<Target, Control>>,
}

/// A NIC's address and its pool's incarnation. A machine that reboots does not close its connections.
type Target = (Arc<str>, Option<Incarnation>);

/// The connection to one NIC. Dropping it breaks all of its lanes.
struct Control {
    link: Arc<Link>,
    lanes: FxHashMap<u64, mpsc::Sender<Answer>>,
}

/// It must end in [`OutgoingLane::close`].
pub(crate) struct OutgoingLane {
    outbound: Arc<Outbound>,
    target: Target,
    number: u64,
    link: Arc<Link>,
    answers: mpsc::Receiver<Answer>,
    queue_pair: Arc<QueuePair>,
    regions: Vec<Region>,
    writes_under_way: usize,
}

impl Outbound {
    /// This locks the whole pool in memory.
    pub(crate) fn open(
        settings: &Settings,
        memory: &SharedMemory,
        secret: Secret,
    ) -> io::Result<Arc<Self>> {
        let device = Device::open(settings)?;
        Ok(Arc::new(Self {
            name: format!("{}, GID {}", device.port, device.gid),
            domain: Domain::for_sending(device, memory)?,
            secret,
            terms: Terms::rdma(memory.page_bytes()),
            lanes_opened: AtomicU64::new(0),
            controls: Mutex::default(),
        }))
    }

    /// Asks a NIC for a ticket's lane.
    pub(crate) async fn ask(
        self: Arc<Self>,
        nic: Arc<str>,
        incarnation: Incarnation,
        key: Key,
    ) -> io::Result<OutgoingLane> {
        let request = |lane, endpoint| Request::Connect { lane, incarnation, key, endpoint };
        self.request((nic, Some(incarnation)), request).await
    }

    /// Sends a NIC an empty write, from which it learns that pages can reach it.
    pub(crate) async fn greet(self: Arc<Self>, nic: Arc<str>) -> io::Result<()> {
        let mut lane =
            self.request((nic, None), |lane, endpoint| Request::Greet { lane, endpoint }).await?;
        let greet = async {
            if lane.connect().await? {
                lane.writes_under_way += 1;
                lane.queue_pair.write_nothing()?;
                lane.written_or_closed().await?;
            }
            Ok(())
        };
        let outcome = timeout(GREETING_PATIENCE, greet).await;
        lane.close().await;
        outcome?
    }

    async fn request(
        self: Arc<Self>,
        target: Target,
        request: impl FnOnce(u64, Endpoint) -> Request,
    ) -> io::Result<OutgoingLane> {
        let domain = self.domain.clone();
        let queue_pair = Arc::new(off_thread(|| QueuePair::new(domain, WRITES_MAX, 0)).await?);
        // A lane has two answers at most.
        let (number, (answer, answers)) =
            (self.lanes_opened.fetch_add(1, Relaxed), mpsc::channel(2));
        let link = {
            let mut controls = self.controls.lock();
            let control = controls.entry(target.clone()).or_insert_with(|| {
                let (link, pump) = Link::new();
                tokio::spawn(self.clone().keep_control(target.clone(), pump));
                Control { link: Arc::new(link), lanes: FxHashMap::default() }
            });
            control.lanes.insert(number, answer);
            control.link.clone()
        };
        link.send(&request(number, queue_pair.endpoint()));
        let (regions, writes_under_way) = (Vec::new(), 0);
        Ok(OutgoingLane {
            outbound: self,
            target,
            number,
            link,
            answers,
            queue_pair,
            regions,
            writes_under_way,
        })
    }

    async fn keep_control(self: Arc<Self>, target: Target, pump: Pump) {
        let deliver = |answers: Vec<Answer>| {
            let controls = self.controls.lock();
            for answer in answers {
                let (Answer::Accepted { lane, .. } | Answer::Closed { lane, .. }) = answer;
                _ = controls[&target].lanes.get(&lane).map(|lane| lane.try_send(answer));
            }
        };
        if let Ok(connection) = self.terms.dial(&target.0, &self.secret).await {
            baton_runtime::net::report(&target.0, &pump.run(connection, deliver).await);
        }
        self.controls.lock().remove(&target);
    }
}

impl OutgoingLane {
    /// Waits for the NIC's answer. False if it has refused, or cannot be reached.
    pub(crate) async fn connect(&mut self) -> io::Result<bool> {
        let Some(Answer::Accepted { endpoint, regions, .. }) = self.answers.recv().await else {
            return Ok(false);
        };
        self.regions = regions;
        let queue_pair = self.queue_pair.clone();
        off_thread(move || queue_pair.connect(&endpoint)).await.map(|()| true)
    }

    /// The address and the key with which the NIC lets this lane write one of its pages.
    pub(crate) fn place_of(&self, page: PageId) -> io::Result<(u64, u32)> {
        let earlier = &self.regions[..self.regions.partition_point(|it| it.first_page <= page.0)];
        let page_bytes = self.outbound.terms.page_bytes;
        let place = earlier.last().and_then(|it| Some((it.address_of(page, page_bytes)?, it.key)));
        place.ok_or_else(|| io::Error::other("the ticket names a page that its NIC has not bound"))
    }

    /// The device may read our `page` until this write has ended, or the lane has been closed.
    /// `count` tells the NIC that the ticket's first so many pages have landed with it.
    pub(crate) fn write(
        &mut self,
        page: PageId,
        (address, key): (u64, u32),
        count: Option<u32>,
    ) -> io::Result<()> {
        self.writes_under_way += 1;
        self.queue_pair.write(page, address, key, count)
    }

    pub(crate) fn writes_under_way(&self) -> usize {
        self.writes_under_way
    }

    /// Waits until the oldest write has been acknowledged.
    pub(crate) async fn written(&mut self) -> io::Result<()> {
        Self::take_completion(&self.queue_pair, &mut self.writes_under_way).await
    }

    /// As [`OutgoingLane::written`], unless the NIC closes the lane first. That gives whether every
    /// page had arrived, which it may have though the last acknowledgement never comes.
    pub(crate) async fn written_or_closed(&mut self) -> io::Result<Option<bool>> {
        tokio::select! {
            biased;
            written = Self::take_completion(&self.queue_pair, &mut self.writes_under_way) => written.map(|()| None),
            answer = self.answers.recv() => Ok(Some(matches!(answer, Some(Answer::Closed { complete: true, .. })))),
        }
    }

    /// When this returns, the device reads none of the lane's pages, and sends nothing more for it.
    pub(crate) async fn close(self) {
        let Self { outbound, target, number, link, queue_pair, writes_under_way, .. } = self;
        let flush = async {
            if writes_under_way > 0 {
                let queue_pair = queue_pair.clone();
                off_thread(move || queue_pair.fail()).await?;
            }
            let completions = async {
                for _ in 0..writes_under_way {
                    queue_pair.completion().await?;
                }
                io::Result::Ok(())
            };
            timeout(FLUSH_PATIENCE, completions).await?
        };
        let is_flushed = flush.await.is_ok();
        let destroyed = off_thread(|| drop(queue_pair));
        if !is_flushed {
            destroyed.await;
        }
        link.send(&Request::Gone { lane: number });
        outbound.controls.lock().get_mut(&target).map(|control| control.lanes.remove(&number));
    }

    async fn take_completion(
        queue_pair: &QueuePair,
        writes_under_way: &mut usize,
    ) -> io::Result<()> {
        let completion = queue_pair.completion().await?;
        *writes_under_way -= 1;
        completion.outcome.map(drop).map_err(|failure| match failure {
            Failure::Flushed => io::Error::other("a write was flushed"),
            Failure::Other(reason) => io::Error::other(format!("a write failed: {reason}")),
        })
    }
}
