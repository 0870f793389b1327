//! The tests for each race in `README.md` here, on the real nodes and a simulated clock.

mod client;
mod control;
mod destination;
mod source;

use baton_gateway::ClientId;
use baton_sim::rig::{Lane, Message, Rig, chat};
use baton_transport::FenceKind;

/// Runs a test under each fence, with pools of `pages` pages.
fn with_each_fence(pages: u32, test: impl Fn(Rig)) {
    for fence in [FenceKind::Revoke, FenceKind::Drain] {
        println!("under the {fence} fence");
        test(Rig::new(fence, pages));
    }
}

/// Opens a request of two pages, and takes its packets off the wire before the NIC sees them.
fn open_and_intercept(rig: &mut Rig, name: &str) -> (ClientId, Vec<Message>) {
    rig.hold(Lane::Writes);
    let client = rig.open(chat(name, 2));
    rig.run_ms(5);
    let packets = rig.intercept(Lane::Writes);
    assert!(packets.len() >= 2, "both pages have left prefill");
    (client, packets)
}

/// Cancels such a request, and waits until its pages are free. Returns its late writes.
fn late_writes(rig: &mut Rig) -> Vec<Message> {
    let (_, packets) = open_and_intercept(rig, "cancelled");
    rig.cancel(&chat("cancelled", 2));
    rig.run_until(|rig| rig.pages().quarantined == 0);
    packets
}

/// Opens a request of two pages, and waits for its first token.
fn open_and_stream(rig: &mut Rig, name: &str) -> ClientId {
    let client = rig.open(chat(name, 2));
    rig.run_until(|rig| !rig.answers[&client].words.is_empty());
    client
}

fn refused(rig: &Rig) -> u64 {
    rig.decode.worker.transfer_counters().stale_writes_refused
}
