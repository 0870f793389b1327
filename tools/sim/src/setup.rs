//! What a world is made of, and how its processes are numbered.

use baton_model::{PageLayout, Profile};
use baton_protocol::Role;
use baton_transport::FenceKind;
use baton_worker::Sabotage;

use crate::conditions::Conditions;
use crate::ids::ProcessId;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup {
    pub(crate) gateways: usize,
    pub(crate) prefill: usize,
    pub(crate) decode: usize,
    pub(crate) prefill_pages: u32,
    pub(crate) decode_pages: u32,
    /// So many decode workers, from the first, have a pool of prefill's size.
    pub(crate) odd_decodes: usize,
    pub(crate) layout: PageLayout,
    pub(crate) profile: Profile,
    pub(crate) is_elastic: bool,
    pub(crate) list: ListKind,
    pub(crate) fence: FenceKind,
    pub(crate) sabotage: Sabotage,
    pub(crate) conditions: Conditions,
}

/// Where the list of members is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ListKind {
    File,
    Etcd,
}

/// Gateways come first, so a gateway's number is also its number in the lab's records. Then come
/// prefill, decode, and the NICs, which are processes but not nodes.
impl Setup {
    pub(crate) fn nodes(&self) -> impl ExactSizeIterator<Item = ProcessId> + use<> {
        (0..self.gateways + self.prefill + self.decode).map(ProcessId)
    }

    pub(crate) fn with_role(&self, role: Role) -> impl ExactSizeIterator<Item = ProcessId> + use<> {
        let (first, count) = match role {
            Role::Gateway => (0, self.gateways),
            Role::Prefill => (self.gateways, self.prefill),
            Role::Decode => (self.gateways + self.prefill, self.decode),
            Role::Ids => (0, 0),
        };
        (first..first + count).map(ProcessId)
    }

    pub(crate) fn workers(&self) -> impl Iterator<Item = ProcessId> + use<> {
        self.nodes().skip(self.gateways)
    }

    /// The workers to which pages may be written.
    pub(crate) fn receivers(&self) -> impl Iterator<Item = ProcessId> + use<> {
        self.workers().skip(if self.is_elastic { 0 } else { self.prefill })
    }

    pub(crate) fn nic_of(&self, worker: ProcessId) -> ProcessId {
        ProcessId(worker.0 + self.prefill + self.decode)
    }

    pub(crate) fn pages(&self, worker: ProcessId) -> u32 {
        if worker.0 < self.gateways + self.prefill + self.odd_decodes {
            self.prefill_pages
        } else {
            self.decode_pages
        }
    }

    pub(crate) fn is_node(&self, process: ProcessId) -> bool {
        process.0 < self.nodes().len()
    }

    pub(crate) fn is_gateway(&self, process: ProcessId) -> bool {
        process.0 < self.gateways
    }
}
