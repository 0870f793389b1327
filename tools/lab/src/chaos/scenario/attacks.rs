//! One tenant, or a stranger, attacks a small fleet while another tenant goes about its business.

use std::{ops::Range, time::Duration};

use baton_model::Profile;
use rand::Rng;

use super::PEAK;
use crate::{
    chaos::{
        fault::{FaultKind, Stop, Victim},
        names::Attack,
        script::{DOOMED_TOKENS, Expect, ScriptBuilder, ms},
    },
    fleet::Role,
    traffic::{Conduct, Tenant, Traffic},
};

const BYSTANDER: Tenant = Tenant(0);

impl ScriptBuilder {
    pub(super) fn attack(&mut self, attack: Attack) -> Vec<Expect> {
        // No other model finishes so long an answer in time.
        if matches!(attack, Attack::UnreadLongReplays | Attack::Hoard) {
            self.script.profile = Profile::Instant;
        }
        self.send_bystander();
        self.launch(attack, Victim::Gateway(0), self.duration() / 8..self.duration() * 7 / 8);
        vec![Expect::Bystander, Expect::NoFailure]
    }

    /// A node with no file to spare cannot start a NIC, so the decode node loses its own meanwhile.
    pub(super) fn idle_at_admin_ports(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Decode);
        self.send_bystander();
        let twelfth = self.duration() / 12;
        self.launch(Attack::AdminIdle, Victim::Gateway(0), twelfth..twelfth * 5);
        self.launch(Attack::AdminIdle, Victim::Decode(0), twelfth * 6..twelfth * 11);
        self.stop(twelfth * 9, Victim::Nic(0), Stop::Kill);
        vec![Expect::Bystander, Expect::NicReplacedBy(twelfth * 10), Expect::NoFailure]
    }

    /// A third of what the fleet can serve, and as many requests again that end early.
    fn send_bystander(&mut self) {
        self.script.has_api_keys = true;
        self.send_altered(PEAK, 0.5, self.whole(), |plan, _| plan.tenant = BYSTANDER);
        let doomed = Traffic::Fixed { input_tokens: DOOMED_TOKENS, output_tokens: 1 };
        // An answer must still be going when it is told to end.
        let (max_tokens, after) = match self.script.profile {
            Profile::Quillmark => (4000, ms(5)..ms(200)),
            Profile::Instant => (100_000, ms(1)..ms(5)),
        };
        self.send_altered(doomed, 0.5, self.whole(), move |plan, random| {
            (plan.tenant, plan.max_tokens) = (BYSTANDER, max_tokens);
            plan.conduct = Conduct::ending_early(random.random_range(after.clone()), random);
        });
    }

    fn launch(&mut self, attack: Attack, victim: Victim, during: Range<Duration>) {
        let lasts = during.end - during.start;
        self.add(during.start, FaultKind::Attack { attack, victim, lasts });
    }
}
