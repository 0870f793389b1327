//! The table, the service and the client, with no Raft between them.

mod ages;
mod answers;
mod appends;
mod beginnings;
mod bills;
mod bodies;
mod client;
mod commands;
mod fleet;
mod forecasts;
mod forgetting;
mod fuzz;
mod leases;
mod log;
mod model;
mod overload;
mod reach;
mod room;
mod runs;
mod search;
mod setbacks;
mod shards;
mod strangers;
mod turns;
mod unlogged;

use std::time::Duration;

use baton_ids::Opening;
use baton_protocol::table::{Id, LeaseId, Lessee};
use baton_protocol::{BodyDigest, Seat, Tenant};

const LEASE: Duration = Duration::from_secs(100);

const BODY: Option<BodyDigest> = Some(BodyDigest([1; 16]));
const OTHER_BODY: Option<BodyDigest> = Some(BodyDigest([2; 16]));

const TENANT: Tenant = Tenant([1; 16]);
const OTHER_TENANT: Tenant = Tenant([2; 16]);

fn id(text: &str) -> Id {
    Id::new(TENANT, text)
}

/// A request with an ID of its own, and at most 256 tokens.
fn with(body: Option<BodyDigest>) -> Opening {
    Opening { body, tokens_max: 256, ..Opening::default() }
}

/// The same with an ID that its gateway has made up.
fn new_with(body: Option<BodyDigest>) -> Opening {
    Opening { is_new: true, ..with(body) }
}

fn lease(number: u64) -> LeaseId {
    LeaseId::new(number)
}

/// The gateway in that seat.
fn lessee(seat: u64) -> Lessee {
    let address = format!("host:{seat}");
    Lessee {
        name: "gateway".into(),
        seat: Some(Seat::of("host", &address)),
        address: address.into(),
    }
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
