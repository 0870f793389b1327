//! What a world is made of, and how its processes are numbered.

use std::time::Duration;

use baton_fake::Sabotage;
use baton_ids::replica::Settings;
use baton_lab::traffic::model_name;
use baton_model::{PageLayout, Profile};
use baton_protocol::table::Shard;
use baton_protocol::{Role, ServedModel};
use baton_transport::FenceKind;

use crate::conditions::Conditions;
use crate::ids::ProcessId;
use crate::models::{ModelSetup, Naming};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup {
    pub(crate) gateways: usize,
    pub(crate) prefill: usize,
    pub(crate) decode: usize,
    pub(crate) models: ModelSetup,
    pub(crate) zones: usize,
    pub(crate) prefill_pages: u32,
    pub(crate) decode_pages: u32,
    /// Of each worker.
    pub(crate) host_pages: u32,
    /// So many decode workers, from the first, have a pool of prefill's size.
    pub(crate) odd_decodes: usize,
    /// So many prefill workers, from the first, run at half speed.
    pub(crate) slow_prefills: usize,
    /// For prompts and answers, unless it is the default.
    pub(crate) gateway_memory_bytes: Option<usize>,
    pub(crate) layout: PageLayout,
    pub(crate) profile: Profile,
    pub(crate) is_elastic: bool,
    pub(crate) engine: Engine,
    pub(crate) table: TableSetup,
    pub(crate) fence: FenceKind,
    pub(crate) sabotage: Sabotage,
    pub(crate) conditions: Conditions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Engine {
    /// Baton's own worker, with the fake model and real pages.
    #[default]
    Fake,
    /// The same with `--sampled`, so that an answer which is made again has another text.
    SampledFake,
    /// The worker that stands before a vLLM, with a [stand-in](crate::vllm) for the vLLM.
    Vllm,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct TableSetup {
    pub(crate) shards: usize,
    /// Of each shard.
    pub(crate) replicas: usize,
    pub(crate) lease: Duration,
    pub(crate) keep_answers: Duration,
    /// Of a disk with no fault.
    pub(crate) sync_time: Duration,
    /// A replica's log is compacted once it has this much, unless that is the default.
    pub(crate) log_bytes: Option<u64>,
    /// Of each disk, if they are small enough to fill.
    pub(crate) disk_bytes: Option<u64>,
    /// Whether the operator confirms the table as soon as it is founded.
    pub(crate) is_confirmed: bool,
    #[cfg(test)]
    pub(crate) mistake: Option<Mistake>,
}

impl Default for TableSetup {
    fn default() -> Self {
        Self {
            shards: 1,
            replicas: 3,
            lease: Duration::from_mins(10),
            keep_answers: Duration::from_mins(30),
            sync_time: Duration::from_micros(500),
            log_bytes: None,
            disk_bytes: None,
            is_confirmed: true,
            #[cfg(test)]
            mistake: None,
        }
    }
}

impl TableSetup {
    /// Of the replica at that place in the whole list.
    pub(crate) fn settings(&self, place: usize) -> Settings {
        let usual = Settings::new(place % self.replicas, self.replicas);
        Settings {
            shard: Shard { index: (place / self.replicas) as u16, count: self.shards as u16 },
            lease: self.lease,
            keep_answers: self.keep_answers,
            purge_within: Settings::purge_within(self.keep_answers),
            compact_after_bytes: self.log_bytes.unwrap_or(usual.compact_after_bytes),
            ..usual
        }
    }
}

/// One that is planted in the nodes, to prove that the seeds and the judge can find it.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mistake {
    /// A gateway goes on after its lease has run out.
    NoLeaseCheck,
    Gateway(baton_gateway::Mistake),
    Table(baton_ids::RuleMistake),
    Replica(baton_ids::replica::Mistake),
}

/// Gateways come first, so a gateway's number is also its number in the lab's records. Then come
/// prefill, decode, the NICs, and the ID table's replicas.
impl Setup {
    /// The gateways and the workers, which are what the list of members has.
    pub(crate) fn nodes(&self) -> impl ExactSizeIterator<Item = ProcessId> + use<> {
        (0..self.gateways + self.prefill + self.decode).map(ProcessId)
    }

    pub(crate) fn with_role(&self, role: Role) -> impl ExactSizeIterator<Item = ProcessId> + use<> {
        let (first, count) = match role {
            Role::Gateway => (0, self.gateways),
            Role::Prefill => (self.gateways, self.prefill),
            Role::Decode => (self.gateways + self.prefill, self.decode),
            Role::Ids => (
                self.gateways + 2 * (self.prefill + self.decode),
                self.table.shards * self.table.replicas,
            ),
        };
        (first..first + count).map(ProcessId)
    }

    pub(crate) fn replicas(&self) -> impl ExactSizeIterator<Item = ProcessId> + use<> {
        self.with_role(Role::Ids)
    }

    pub(crate) fn replicas_of(&self, shard: usize) -> impl Iterator<Item = ProcessId> + use<> {
        self.replicas().skip(shard * self.table.replicas).take(self.table.replicas)
    }

    /// A replica's place in the whole list.
    pub(crate) fn ordinal_of(&self, process: ProcessId) -> Option<usize> {
        process.0.checked_sub(self.replicas().next()?.0)
    }

    pub(crate) fn shard_of(&self, process: ProcessId) -> Option<usize> {
        Some(self.ordinal_of(process)? / self.table.replicas)
    }

    /// Every process but the NICs, which share their workers' machines.
    pub(crate) fn machines(&self) -> impl Iterator<Item = ProcessId> + use<> {
        self.nodes().chain(self.replicas())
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

    pub(crate) fn slowdown(&self, worker: ProcessId) -> f64 {
        if worker.0 < self.gateways + self.slow_prefills { 2.0 } else { 1.0 }
    }

    /// The seed of the model of a worker, or of a NIC's worker.
    pub(crate) fn model_of(&self, process: ProcessId) -> Option<u64> {
        let worker = process.0 - if self.is_nic(process) { self.prefill + self.decode } else { 0 };
        let (role, workers_after) = match worker.checked_sub(self.gateways)? {
            place if place < self.prefill => (Role::Prefill, self.prefill - 1 - place),
            place => (Role::Decode, (self.prefill + self.decode).checked_sub(place + 1)?),
        };
        Some(self.models.seed_of(role, workers_after))
    }

    /// What that worker says of its model.
    pub(crate) fn served_by(&self, worker: ProcessId) -> ServedModel {
        match (self.model_of(worker), self.models.naming) {
            (Some(seed @ 1..), Naming::InTheList | Naming::InWelcomes) => {
                ServedModel::named(&model_name(seed))
            }
            _ => ServedModel::default(),
        }
    }

    pub(crate) fn is_nic(&self, process: ProcessId) -> bool {
        process.0 >= self.nodes().len() && !self.is_replica(process)
    }

    pub(crate) fn is_worker(&self, process: ProcessId) -> bool {
        (self.gateways..self.nodes().len()).contains(&process.0)
    }

    pub(crate) fn is_replica(&self, process: ProcessId) -> bool {
        self.ordinal_of(process).is_some()
    }

    pub(crate) fn is_gateway(&self, process: ProcessId) -> bool {
        process.0 < self.gateways
    }
}
