//! The sending end of a lane, and the connections over which lanes are agreed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_pool::{Incarnation, Key, PageId};
use baton_runtime::{Link, Pump, Secret};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::control::{Answer, Endpoint, GREETING_TIMEOUT, Region, Request};
use super::device::{Device, Domain, Failure, QueuePair};
use super::off_thread;
use super::settings::Settings;
use crate::threads::Mailbox;
use crate::wire::Terms;
use crate::{Memory, SharedMemory};

/// How many writes a lane can have under way.
pub(crate) const WRITES_MAX: usize = 128;

/// Only the end of a write shows that a lane moves, so a large page is written in pieces. A batch of
/// such pages then has far fewer than [`WRITES_MAX`].
const PIECE_BYTES_MIN: usize = 256 << 10;
const PIECES_MAX: usize = WRITES_MAX / 2;

/// After this, the queue pair is destroyed instead, which takes longer but proves the same.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// A pool whose pages leave through a device.
pub(crate) struct Outbound {
    device: &'static Device,
    domain: Arc<Domain>,
    secret: Secret,
    terms: Terms,
    lanes_opened: AtomicU64,
    controls: Mutex<FxHashMap<Target, Control>>,
}

/// A NIC's address and its pool's incarnation. A machine that reboots does not close its connections.
type Target = (Arc<str>, Option<Incarnation>);

/// The connection to one NIC.
struct Control {
    link: Arc<Link>,
    lanes: FxHashMap<u64, Arc<Mailbox<Answer>>>,
}

/// It must end in [`OutgoingLane::close`].
pub(crate) struct OutgoingLane {
    outbound: Arc<Outbound>,
    target: Target,
    number: u64,
    link: Arc<Link>,
    heard: Heard,
    queue_pair: Arc<QueuePair>,
    writes_under_way: usize,
}

/// What the NIC has said of a lane.
#[derive(Default)]
struct Heard {
    unread: Arc<Mailbox<Answer>>,
    endpoint: Option<Endpoint>,
    /// By their first page.
    regions: BTreeMap<u32, Region>,
    /// Once it is closed, whether every page had arrived.
    complete: Option<bool>,
}

impl Outbound {
    /// This locks the whole pool in memory.
    pub(crate) fn open(
        settings: &Settings,
        memory: &SharedMemory,
        pool: Option<Incarnation>,
        secret: Secret,
    ) -> io::Result<Arc<Self>> {
        let device = Device::open(settings)?;
        Ok(Arc::new(Self {
            device,
            domain: Domain::for_sending(device, memory)?,
            secret,
            terms: Terms { pool, ..Terms::rdma(memory.page_bytes()) },
            lanes_opened: AtomicU64::new(0),
            controls: Mutex::default(),
        }))
    }

    /// The port and its address, for an operator.
    pub(crate) fn name(&self) -> String {
        self.device.choice.to_string()
    }

    /// Makes whoever is given `settings` use this port and address.
    pub(crate) fn share_port(&self, settings: &mut Settings) {
        settings.choice = Some(self.device.choice.clone());
    }

    pub(crate) fn readiness(&self) -> Result<(), String> {
        self.device.path().map(drop)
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
        let outcome = timeout(GREETING_TIMEOUT, greet).await;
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
        let (number, heard) = (self.lanes_opened.fetch_add(1, Relaxed), Heard::default());
        let link = {
            let mut controls = self.controls.lock();
            let control = controls.entry(target.clone()).or_insert_with(|| {
                let (link, pump) = Link::new();
                tokio::spawn(self.clone().keep_control(target.clone(), pump));
                Control { link: Arc::new(link), lanes: FxHashMap::default() }
            });
            control.lanes.insert(number, heard.unread.clone());
            control.link.clone()
        };
        link.send(&request(number, queue_pair.endpoint()));
        Ok(OutgoingLane {
            outbound: self,
            target,
            number,
            link,
            heard,
            queue_pair,
            writes_under_way: 0,
        })
    }

    async fn keep_control(self: Arc<Self>, target: Target, pump: Pump) {
        let deliver = |answers: Vec<Answer>| {
            let controls = self.controls.lock();
            for answer in answers {
                let (Answer::Accepted { lane, .. }
                | Answer::Regions { lane, .. }
                | Answer::Closed { lane, .. }) = answer;
                _ = controls[&target].lanes.get(&lane).map(|lane| lane.post([answer]));
            }
        };
        if let Ok(connection) = self.terms.dial(&target.0, &self.secret).await {
            baton_runtime::net::report(&target.0, &pump.run(connection, deliver).await);
        }
        let control = self.controls.lock().remove(&target).expect("only this removes it");
        for (lane, answers) in control.lanes {
            answers.post([Answer::Closed { lane, complete: false }]);
        }
    }
}

impl OutgoingLane {
    /// Waits for the NIC's answer. False if it has refused, or cannot be reached.
    pub(crate) async fn connect(&mut self) -> io::Result<bool> {
        let Some(endpoint) = self.heard.until(|heard| heard.endpoint).await else {
            return Ok(false);
        };
        let queue_pair = self.queue_pair.clone();
        off_thread(move || queue_pair.connect(&endpoint)).await.map(|()| true)
    }

    /// Waits for the address and the key with which this lane may write one of the NIC's pages.
    /// None if the lane is closed first.
    pub(crate) async fn place_of(&mut self, page: PageId) -> Option<(u64, u32)> {
        let page_bytes = self.outbound.terms.page_bytes;
        let place = |heard: &Heard| {
            let (_, region) = heard.regions.range(..=page.0).next_back()?;
            Some((region.address_of(page, page_bytes)?, region.key))
        };
        self.heard.until(place).await
    }

    /// The device may read our `page` until its writes have ended, or the lane has been closed.
    /// `count` tells the NIC that the ticket's first so many pages have landed with it.
    pub(crate) fn write(
        &mut self,
        page: PageId,
        (address, key): (u64, u32),
        count: Option<u32>,
    ) -> io::Result<()> {
        let (page_bytes, pieces) = (self.outbound.terms.page_bytes, self.writes_per_page());
        let step = page_bytes.div_ceil(pieces);
        for start in (0..pieces).map(|piece| piece * step) {
            let end = page_bytes.min(start + step);
            self.writes_under_way += 1;
            self.queue_pair.write(
                page,
                start..end,
                address,
                key,
                count.filter(|_| end == page_bytes),
            )?;
        }
        Ok(())
    }

    pub(crate) fn writes_per_page(&self) -> usize {
        (self.outbound.terms.page_bytes / PIECE_BYTES_MIN).clamp(1, PIECES_MAX)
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
            complete = self.heard.until(|heard| heard.complete) => Ok(complete),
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
            timeout(FLUSH_TIMEOUT, completions).await?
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

impl Heard {
    /// Waits until `look` finds something, or the lane is closed.
    async fn until<T>(&mut self, look: impl Fn(&Self) -> Option<T>) -> Option<T> {
        while look(self).is_none() && self.complete.is_none() {
            for answer in self.unread.take().await {
                match answer {
                    Answer::Accepted { endpoint, .. } => self.endpoint = Some(endpoint),
                    Answer::Regions { regions, .. } => {
                        self.regions.extend(regions.into_iter().map(|it| (it.first_page, it)));
                    }
                    Answer::Closed { complete, .. } => _ = self.complete.get_or_insert(complete),
                }
            }
        }
        look(self)
    }
}
