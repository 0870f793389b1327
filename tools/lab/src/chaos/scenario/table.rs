//! The ID table's replicas are killed, or their disks fail them, while clients cancel.

use super::PEAK;
use crate::chaos::{
    fault::FaultKind,
    script::{Expect, ScriptBuilder, ms},
    table::TableFault,
};

impl ScriptBuilder {
    pub(super) fn crash_table(&mut self) -> Vec<Expect> {
        self.fail_table(TableFault::KillAll);
        vec![Expect::Effects, Expect::AnsweredInTime, Expect::PausesWithin(Some(ms(5000)))]
    }

    pub(super) fn slow_disks(&mut self) -> Vec<Expect> {
        self.fail_table(TableFault::SlowDisks { sync: ms(300), lasts: self.duration() / 2 });
        vec![Expect::Effects, Expect::NoFailure, Expect::PausesWithin(None)]
    }

    pub(super) fn hang_leaders_disk(&mut self) -> Vec<Expect> {
        self.fail_table(TableFault::HangLeadersDisk { lasts: self.duration() / 2 });
        vec![Expect::Effects, Expect::NoFailure, Expect::PausesWithin(Some(ms(3000)))]
    }

    fn fail_table(&mut self, fault: TableFault) {
        self.send(PEAK, 0.5, self.whole());
        self.send_doomed(0.2, ms(5)..ms(500));
        self.add(self.duration() / 4, FaultKind::Table(fault));
    }
}
