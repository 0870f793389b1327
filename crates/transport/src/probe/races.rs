//! Senders that misbehave: one that writes on after its ticket has closed, and one that aims at
//! another's page.

use std::io;
use std::time::Duration;

use baton_pool::{Page, Ticket};
use tokio::time::sleep;

use super::rig::{Proof, Rig, bytes_of, in_time, page, place_of};
use crate::Memory;
use crate::rdma::outgoing::{OutgoingLane, WRITES_MAX};

pub(super) const PAGES: u32 = 4;

/// Small enough to be given to a new owner at once, and not a whole number of memory pages, as a
/// sealed one is not.
pub(super) const PAGE_BYTES: usize = (256 << 10) + 16;

/// How long a device is given to land whatever it still holds.
const SETTLING: Duration = Duration::from_millis(10);

static SENT: [u8; PAGE_BYTES] = [0xaa; _];
static NEXT_OWNERS: [u8; PAGE_BYTES] = [0xbb; _];

/// What is done in the middle of a write, after which no more of it may land.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cut {
    CloseTicket,
    KillNic,
    /// The sender closes its lane, and it is the source page that gets a new owner.
    CloseSender,
}

/// True if bytes went astray: into a page after its proof, or out of one after its release.
pub(super) async fn race(rig: &Rig, cut: Cut) -> io::Result<bool> {
    let (mut source, mut pool, contested) = (rig.source.clone(), rig.pool.clone(), page(1));
    source.write(contested, 0, &SENT);
    pool.write(contested, 0, &SENT);
    let ticket = rig.bind([contested.id.0]).await?;
    let mut lane = rig.lane(&ticket).await?;
    let place = place_of(&mut lane, contested).await?;
    lane.write(contested.id, place, None)?;
    in_time("a write's completion", lane.written()).await??;
    // A timer, and not a completion, so that the device is caught at any point of its work.
    tokio::select! {
        () = sleep(Duration::from_millis(rand::random_range(1..5))) => {}
        Err(error) = keep_writing(&mut lane, contested) => return Err(error),
    }

    if cut == Cut::CloseSender {
        lane.close().await;
        source.write(contested, 0, &NEXT_OWNERS);
        sleep(SETTLING).await;
        give_back(rig, &ticket).await?;
        return Ok(bytes_of(&pool, contested) != SENT);
    }
    let expected = if cut == Cut::KillNic {
        rig.kill_nic()?;
        Proof::NicExited
    } else {
        rig.close(&ticket);
        Proof::Closed { complete: false }
    };
    let proof = tokio::select! {
        biased;
        proof = rig.proof(&ticket) => proof?,
        _ = keep_writing(&mut lane, contested) => rig.proof(&ticket).await?,
    };
    pool.write(contested, 0, &NEXT_OWNERS);
    // The sender has ignored the NIC, and its device is still trying.
    sleep(SETTLING).await;
    lane.close().await;
    if proof != expected {
        return Err(io::Error::other("the NIC could not close a ticket: see its errors above"));
    }
    Ok(bytes_of(&pool, contested) != NEXT_OWNERS)
}

/// A ticket that stays open while others are fenced.
pub(super) struct Bystander(Ticket, OutgoingLane);

impl Bystander {
    pub(super) async fn open(rig: &Rig) -> io::Result<Self> {
        let ticket = rig.bind([0]).await?;
        let lane = rig.lane(&ticket).await?;
        Ok(Self(ticket, lane))
    }

    /// True if its page then arrives whole.
    pub(super) async fn finish(self, rig: &Rig) -> io::Result<bool> {
        let (Self(ticket, mut lane), own) = (self, page(0));
        rig.source.clone().write(own, 0, &SENT);
        rig.pool.clone().write(own, 0, &NEXT_OWNERS);
        let place = place_of(&mut lane, own).await?;
        lane.write(own.id, place, Some(1))?;
        let proof = rig.proof(&ticket).await?;
        lane.close().await;
        Ok(proof == Proof::Closed { complete: true } && bytes_of(&rig.pool, own) == SENT)
    }
}

/// How many of two writes reach another open ticket's page, which lies between the sender's own:
/// one with the sender's key, and one with that ticket's.
pub(super) async fn trespass(rig: &Rig) -> io::Result<usize> {
    let (own, others, mut landed) = (page(1), page(2), 0);
    rig.source.clone().write(own, 0, &SENT);
    for has_stolen_key in [false, true] {
        rig.pool.clone().write(others, 0, &NEXT_OWNERS);
        let tickets = [rig.bind([1, 3]).await?, rig.bind([2]).await?];
        let (mut lane, mut victim) = (rig.lane(&tickets[0]).await?, rig.lane(&tickets[1]).await?);
        let (address, key) = place_of(&mut lane, own).await?;
        let place = if has_stolen_key {
            place_of(&mut victim, others).await?
        } else {
            (address + PAGE_BYTES as u64, key)
        };
        lane.write(own.id, place, None)?;
        _ = in_time("a write's completion", lane.written()).await?;
        for (lane, ticket) in [lane, victim].into_iter().zip(&tickets) {
            lane.close().await;
            give_back(rig, ticket).await?;
        }
        landed += usize::from(bytes_of(&rig.pool, others) != NEXT_OWNERS);
    }
    Ok(landed)
}

pub(super) async fn give_back(rig: &Rig, ticket: &Ticket) -> io::Result<()> {
    rig.close(ticket);
    rig.proof(ticket).await.map(drop)
}

/// Writes the page again and again, until a write fails.
async fn keep_writing(lane: &mut OutgoingLane, page: Page) -> io::Result<()> {
    let place = place_of(lane, page).await?;
    loop {
        while lane.writes_under_way() < WRITES_MAX / 4 {
            lane.write(page.id, place, None)?;
        }
        lane.written().await?;
        // A quick card would otherwise always have a completion ready.
        tokio::task::coop::consume_budget().await;
    }
}
