//! Where each [`Mistake`] is planted. Only tests have this.

use baton_gateway::Gateway;
use baton_ids::replica::MemoryDisk;
use baton_ids::replica::Replica;
use baton_ids::{RuleMistake, testing};
use baton_protocol::table::Reply;

use crate::setup::Mistake;

pub(crate) fn in_disk(mut disk: MemoryDisk, mistake: Option<Mistake>) -> MemoryDisk {
    if let Some(Mistake::Replica(mistake)) = mistake {
        disk.plant(mistake);
    }
    disk
}

pub(super) fn in_replica(mut replica: Replica, mistake: Option<Mistake>) -> Replica {
    match mistake {
        Some(Mistake::Table(mistake)) => replica.plant(mistake),
        // A true hint always names a stream that goes on from the log.
        Some(Mistake::Gateway(baton_gateway::Mistake::AdoptUnchecked)) => {
            replica.plant(RuleMistake::KeepFirstHint)
        }
        _ => {}
    }
    replica
}

pub(super) fn in_gateway(gateway: Gateway, mistake: Option<Mistake>) -> Gateway {
    match mistake {
        Some(Mistake::Gateway(mistake)) => gateway.with_mistake(mistake),
        _ => gateway,
    }
}

pub(super) fn in_reply(mut reply: Reply, mistake: Option<Mistake>) -> Reply {
    if mistake == Some(Mistake::NoLeaseCheck) {
        testing::ignore_lease(&mut reply);
    }
    reply
}
