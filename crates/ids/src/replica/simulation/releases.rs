//! Which rules the log follows, beside replicas of an earlier release and those that are lost.

use super::{Body, NEVER, World};
use crate::replica::{MemoryDisk, PeerMessage};
use crate::table::RULES;

impl World {
    /// Takes a step in which that replica's hellos name the earlier rules.
    fn step_with_earlier_release(&mut self, ordinal: usize) {
        for (_, bytes) in self.network.entry(self.now + 1).or_default() {
            let mut message: PeerMessage = minicbor::decode(bytes).unwrap();
            if let (true, Body::Hello(hello)) = (message.from == ordinal, &mut *message.body) {
                hello.rules = RULES - 1;
                *bytes = minicbor::to_vec(&message).unwrap();
            }
        }
        self.step();
    }
}

#[test]
fn a_replica_that_is_rolled_back_gets_no_copy_from_before_the_rules_went_back() {
    let mut world = World::of(5);
    world.run(500);
    let [leader, rolled_back] = world.leader_first();
    *world.forget(rolled_back, 0) = MemoryDisk::new(1);
    for (cuts, is_ready) in [(vec![(rolled_back, leader)], false), (Vec::new(), true)] {
        world.cuts = cuts;
        for _ in 0..2_000 {
            world.step_with_earlier_release(rolled_back);
            assert!(world.replica(rolled_back).table().is_none_or(|it| it.rules() < RULES));
        }
        assert_eq!(world.is_ready(rolled_back), is_ready);
    }
}

#[test]
fn the_rules_rise_without_a_lost_replica_only_once_a_trust_has_left_it_out() {
    let mut world = World::of(5);
    (0..500).for_each(|_| world.step_with_earlier_release(4));
    world.kill(4, NEVER);
    let have_rules =
        |world: &World, rules| world.running().all(|it| it.table().unwrap().rules() == rules);
    (0..4).for_each(|it| _ = world.kill(it, 500));
    world.run(2_000);
    assert!(world.commits_within(100) && have_rules(&world, RULES - 1));
    world.trust();
    world.run(2_000);
    assert!(world.commits_within(100) && have_rules(&world, RULES));
}
