//! Tests whether an RDMA device keeps what the fence relies on, through a real NIC process.
//!
//! Both ends are on one port, and the pools are the probe's own.

mod races;
mod rig;
mod transfers;

use std::io;
use std::num::NonZero;

use races::{Bystander, Cut};
use rig::Rig;
use transfers::Transfers;

use crate::rdma::{self, Reach};
use crate::send::TransferId;

pub use rig::NicCommand;

/// A NIC takes far longer to start than a lane does, so it is killed in this many times fewer trials.
const TRIALS_PER_KILL: usize = 10;

pub struct Probe {
    /// Its reach is ignored, since both are tried.
    pub settings: rdma::Settings,
    pub nic_command: NicCommand,
}

pub struct Finding {
    pub has_passed: bool,
    pub text: String,
}

impl Probe {
    /// Has the NIC wait for no flush, which shows whether the races can catch a bad fence here.
    pub fn without_flush(mut self) -> Self {
        self.settings.skips_flush = true;
        self
    }

    /// Cuts writes short in each way, and looks for bytes that land afterwards.
    pub async fn races(&self, trials: usize, mut report: impl FnMut(Finding)) -> io::Result<()> {
        for reach in [Reach::Ticket, Reach::Pool] {
            let rig =
                Rig::start(self.with(reach), races::PAGES, races::PAGE_BYTES, self.nic_command)?;
            let mut report = |has_passed, text| report(Finding::new(has_passed, reach, text));
            let landed = races::trespass(&rig).await?;
            let expected = if reach == Reach::Pool { 2 } else { 0 };
            let text = format!(
                "{landed} of 2 writes to another ticket's page landed, and {expected} should"
            );
            report(landed == expected, text);

            let bystander = Bystander::open(&rig).await?;
            let late = count_strays(&rig, Cut::CloseTicket, trials).await?;
            let text =
                format!("bytes landed after {late} of {trials} tickets were closed in mid-write");
            report(late == 0, text);
            let late = count_strays(&rig, Cut::CloseSender, trials).await?;
            let text = format!("a page was read after {late} of {trials} senders had let it go");
            report(late == 0, text);
            let is_whole = bystander.finish(&rig).await?;
            let outcome = if is_whole { "arrived whole" } else { "was harmed" };
            report(is_whole, format!("a ticket that was open all the while {outcome}"));

            let kills = trials.div_ceil(TRIALS_PER_KILL);
            let late = count_strays(&rig, Cut::KillNic, kills).await?;
            let text =
                format!("bytes landed after {late} of {kills} NICs were killed in mid-write");
            report(late == 0, text);
        }
        Ok(())
    }

    /// Sends tickets of so many scattered pages, with each reach in turn.
    pub async fn transfers(
        &self,
        count: NonZero<u64>,
        pages: u32,
        page_bytes: usize,
        mut report: impl FnMut(Finding),
    ) -> io::Result<()> {
        let start = |reach| {
            let rig = Rig::start(self.with(reach), 2 * pages, page_bytes, self.nic_command)?;
            io::Result::Ok((reach, Transfers::new(rig, &self.settings)?, 0))
        };
        let mut both = [start(Reach::Ticket)?, start(Reach::Pool)?];
        for id in (0..count.get()).map(TransferId) {
            for (_, transfers, whole) in &mut both {
                *whole += u64::from(transfers.run(id).await?);
            }
        }
        for (reach, transfers, whole) in both {
            let [opening, all] = transfers.medians().map(|time| time.as_secs_f64() * 1e3);
            let rate = f64::from(pages) * page_bytes as f64 / all / 1e3;
            let text = format!(
                "{whole} of {count} tickets of {pages} pages arrived whole, in {all:.2} ms \
                 ({rate:.0} MB/s); a lane opens in {opening:.2} ms"
            );
            report(Finding::new(whole == count.get(), reach, text));
        }
        Ok(())
    }

    fn with(&self, reach: Reach) -> rdma::Settings {
        rdma::Settings { reach, ..self.settings.clone() }
    }
}

impl Finding {
    fn new(has_passed: bool, reach: Reach, text: String) -> Self {
        Self { has_passed, text: format!("--rdma-reach {reach}: {text}") }
    }
}

async fn count_strays(rig: &Rig, cut: Cut, trials: usize) -> io::Result<usize> {
    let mut strays = 0;
    for _ in 0..trials {
        strays += usize::from(races::race(rig, cut).await?);
    }
    Ok(strays)
}
