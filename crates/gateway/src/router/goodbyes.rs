//! How a link ends when its worker is no longer needed.
//!
//! A worker takes a hang-up for a gateway's death, and would then prolong its drain for that gateway's
//! clients. A goodbye prevents that, but is true only once no log of theirs is left there. So the link is
//! kept until then. Meanwhile a draining worker hears that the gateway lives, or sees it die.

use std::time::Duration;

use baton_protocol::{Call, LOG_LIFETIME};

use super::Router;
use crate::LinkId;

/// A hang-up drops what has not been sent.
const GOODBYE_TIME: Duration = Duration::from_millis(500);

impl Router {
    pub(super) fn note_call(&mut self, link: LinkId, call: &Call) {
        if matches!(call, Call::Reserve(_) | Call::Detach(_) | Call::Keep(..) | Call::Park(_)) {
            self.note_log(link);
        }
    }

    /// That worker has begun a log, added to one, or been asked to keep one.
    pub(super) fn note_log(&mut self, link: LinkId) {
        if let Some(link) = self.links.get_mut(link.node) {
            link.node.has_logs_until = Some(self.reviewed_at + LOG_LIFETIME);
        }
    }

    pub(super) fn say_goodbyes(&mut self, now: Duration) {
        // Past its limit of links a gateway only hangs up. That costs a drain time, and loses no log.
        let mut excess = self.links.iter().len().saturating_sub(self.links_max());
        let mut leaving = Vec::new();
        for link in self.links.iter_mut().filter(|it| it.is_up() && !it.node.is_in_use()) {
            let Some(until) = link.node.has_logs_until else { continue };
            if now >= until {
                link.node.has_logs_until = None;
                leaving.push(link.id);
            } else if excess > 0 {
                excess -= 1;
                continue;
            }
            link.node.kept_until = link.node.kept_until.max(now + GOODBYE_TIME);
        }
        leaving.into_iter().for_each(|link| self.links.tell(link, Call::Goodbye));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use baton_protocol::{Load, Member, Reply, Role};

    use super::super::tests::idle_fleet_of;
    use super::*;
    use crate::Action;

    #[test]
    fn a_worker_that_leaves_the_gateways_rows_is_told_goodbye_once_its_logs_have_expired() {
        assert_eq!(hang_ups_after_a_redraw(1.0), 60);
    }

    /// Each must follow a goodbye. The model has that share of the gateway's links.
    fn hang_ups_after_a_redraw(fleet_share: f32) -> usize {
        let mut router = idle_fleet_of(120, false);
        let mut members = Vec::from_iter(router.links.iter().map(|it| it.member.clone()));
        for link in Vec::from_iter(router.links.iter().map(|it| it.id)) {
            router.stream_began(link);
            router.stream_ended(link);
        }
        members.extend((0..6).map(|it| Member::new(format!("g{it}"), Role::Gateway, "")));
        router.handle_members(Duration::ZERO, &members);
        router.fleet_share = fleet_share;
        let everyone = Reply::Present(members.iter().map(Member::id).collect());

        let (mut told, mut hung_up) = (BTreeSet::new(), 0);
        for now in (1..700).map(|it| it * Duration::from_millis(100)) {
            router.tick(now);
            for action in Vec::from_iter(router.poll_actions()) {
                match action {
                    Action::Call(link, Call::Goodbye) => {
                        assert!(now >= LOG_LIFETIME, "it still has a log");
                        told.insert(link);
                    }
                    Action::Call(link, Call::CheckIn(_)) => {
                        _ = router.handle_reply(now, link, &everyone)
                    }
                    Action::Call(link, _) => {
                        _ = router.handle_reply(now, link, &Reply::Load(Load::default()))
                    }
                    Action::HangUp(link) => {
                        assert!(told.contains(&link), "it would take that for a death");
                        hung_up += 1;
                    }
                    _ => {}
                }
            }
        }
        hung_up
    }

    mod known_issues {
        #[test]
        #[should_panic(expected = "it would take that for a death")]
        fn a_gateway_that_is_past_its_limit_of_links_says_goodbye_too() {
            assert!(super::hang_ups_after_a_redraw(0.1) >= 60);
        }
    }
}
