//! Whole transfers through the real sender, checked byte for byte and timed.

use std::io;
use std::time::{Duration, Instant};

use rand::Rng;

use super::races::give_back;
use super::rig::{Proof, Rig, bytes_of, in_time, page, place_of};
use crate::send::{Command, Event, Outcome, TransferId};
use crate::verbs::Epoch;
use crate::{Memory, PageSender, rdma};

/// Sends tickets in which no two pages are neighbours, which is the most that one can cost to register.
pub(super) struct Transfers {
    rig: Rig,
    sender: PageSender,
    /// From a bind until its lane is ready, and until its pages have arrived.
    openings: Vec<Duration>,
    wholes: Vec<Duration>,
}

impl Transfers {
    pub(super) fn new(rig: Rig, settings: &rdma::Settings) -> io::Result<Self> {
        let sender =
            PageSender::start_rdma(rig.source.clone(), None, rig.secret.clone(), settings)?;
        let (mut source, mut bytes) = (rig.source.clone(), vec![0; rig.source.page_bytes()]);
        for id in source.all_pages() {
            rand::rng().fill(&mut bytes[..]);
            source.write(page(id), 0, &bytes);
        }
        Ok(Self { rig, sender, openings: Vec::new(), wholes: Vec::new() })
    }

    /// True if every page arrived, and the pages between them were left alone.
    pub(super) async fn run(&mut self, id: TransferId) -> io::Result<bool> {
        let (rig, blank) = (&self.rig, vec![0; self.rig.pool.page_bytes()]);
        rig.pool.all_pages().for_each(|id| rig.pool.clone().write(page(id), 0, &blank));
        let ids = || rig.pool.all_pages().step_by(2).rev();
        let (began, ticket) = (Instant::now(), rig.bind(ids()).await?);
        let mut lane = rig.lane(&ticket).await?;
        // The last position's, which is registered last.
        place_of(&mut lane, page(0)).await?;
        self.openings.push(began.elapsed());
        lane.close().await;
        give_back(rig, &ticket).await?;

        let (began, ticket) = (Instant::now(), rig.bind(ids()).await?);
        let pages = Vec::from_iter((0..ticket.pages.len() as u32).map(page));
        let (nic, epoch) = (rig.address.clone(), Epoch::NONE);
        self.sender.command(Command::Open { id, nic, ticket: ticket.clone(), epoch });
        self.sender.command(Command::Send { id, pages: pages.clone() });
        if in_time("a transfer's end", self.outcome()).await? != Outcome::Sent {
            return Err(io::Error::other("a transfer broke or stalled"));
        }
        let proof = rig.proof(&ticket).await?;
        self.wholes.push(began.elapsed());

        let mut pairs = pages.into_iter().zip(ticket.pages);
        Ok(proof == Proof::Closed { complete: true }
            && pairs.all(|(from, to)| bytes_of(&rig.source, from) == bytes_of(&rig.pool, to))
            && ids().all(|id| bytes_of(&rig.pool, page(id + 1)) == blank))
    }

    /// The median times: to open a lane, and for a whole transfer.
    pub(super) fn medians(mut self) -> [Duration; 2] {
        [&mut self.openings, &mut self.wholes].map(|times| {
            times.sort_unstable();
            times[times.len() / 2]
        })
    }

    async fn outcome(&self) -> Outcome {
        loop {
            for event in self.sender.events().await {
                if let Event::Ended { outcome, .. } = event {
                    return outcome;
                }
            }
        }
    }
}
