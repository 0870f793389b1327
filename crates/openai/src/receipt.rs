//! What the usage log is to count if a socket takes another write.

use std::sync::Arc;

use baton_gateway::Code;
use baton_runtime::Mutex;
use baton_usage::Meter;

pub(crate) struct Receipt {
    pub(crate) meter: Arc<Mutex<Meter>>,
    pub(crate) choice: usize,
    pub(crate) place: u32,
    pub(crate) is_last: bool,
}

impl Receipt {
    pub(crate) fn confirm(self) {
        let mut meter = self.meter.lock();
        meter.advance(self.choice, self.place);
        if self.is_last {
            meter.set_outcome("ok");
        }
    }

    /// The gateway may write no more.
    pub(crate) fn void(self) {
        self.meter.lock().set_outcome(Code::Unavailable.as_str());
    }
}
