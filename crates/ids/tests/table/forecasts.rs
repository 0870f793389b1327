//! What a dead gateway has used of a limit counts for its minute, whichever replicas restart.

use std::time::Duration;

use baton_ids::replica::MemoryDisk;
use baton_ids::replica::{Action, Replica, Settings};
use baton_protocol::table::{Call, LeaseId, Reply, TableId};
use baton_protocol::{CallerId, Forecast, Tenant};

struct Replicas {
    all: [Replica; 3],
    disks: [MemoryDisk; 3],
    now: Duration,
}

impl Replicas {
    fn run(&mut self, ticks: u32) -> Vec<Reply> {
        let mut replies = Vec::new();
        for _ in 0..ticks {
            self.now += Duration::from_millis(10);
            for ordinal in 0..3 {
                self.disks[ordinal].poll(self.now, &mut self.all[ordinal]).unwrap();
                for action in Vec::from_iter(self.all[ordinal].poll_actions(self.now)) {
                    match action {
                        Action::Send(to, message) => self.all[to].handle_peer(self.now, message),
                        Action::Reply(_, reply) => replies.push(reply),
                        Action::Write(write) => self.disks[ordinal].submit(self.now, write),
                    }
                }
            }
        }
        replies
    }

    /// Tells the first what a gateway has just used, and returns what the other gateways have.
    fn report(&mut self, gateway: u64, tokens: u64) -> Option<u64> {
        let forecast = Box::new(Forecast { used: [tokens; _], ..Forecast::default() });
        let (caller, gateway, tenant) = (CallerId(gateway), LeaseId::new(gateway), Tenant([1; 16]));
        self.all[0].handle_call(
            caller,
            Call::Forecast { gateway, tenant, number: 0, forecast, made_at: None },
        );
        self.run(1).into_iter().find_map(|reply| match reply {
            Reply::Forecast { others, .. } => Some(others.taken()),
            _ => None,
        })
    }
}

#[test]
fn a_dead_gateways_tokens_outlast_a_rolling_restart_of_the_replicas_and_not_their_minute() {
    let start =
        |disk: &mut MemoryDisk, ordinal, seed| disk.start(Settings::new(ordinal, 3), seed).unwrap();
    let mut disks = [0, 1, 2].map(MemoryDisk::new);
    let mut all = [0, 1, 2].map(|it| start(&mut disks[it], it, 1));
    all.iter_mut().for_each(|it| it.found(TableId(1)));
    let mut replicas = Replicas { all, disks, now: Duration::ZERO };
    replicas.run(100);
    replicas.report(1, 500);
    for ordinal in 0..3 {
        replicas.run(300);
        replicas.disks[ordinal].kill();
        replicas.all[ordinal] = start(&mut replicas.disks[ordinal], ordinal, 2);
    }
    replicas.run(4500);
    assert_eq!(replicas.report(2, 0), Some(500));
    replicas.run(900);
    assert_eq!(replicas.report(2, 0), Some(0));
}
