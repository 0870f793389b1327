//! The gateways that call a worker, and what it has told them: its stage, and whether it is draining.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{CHECK_IN_INTERVAL, Call, CallerId, NodeId, Reply, Role, Turn};

/// A gateway that runs pings a worker that has been quiet for much less.
const QUIET_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Gateways {
    /// Each with when it was last sent a reply, if the worker [notes](Gateways::replied) that.
    callers: BTreeMap<CallerId, Option<Duration>>,
    /// Who each caller was when it last checked in, and when that was.
    checked_in: BTreeMap<CallerId, (NodeId, Duration)>,
    /// The last that any of them has given it.
    stage: Option<Role>,
    /// It takes no more work, and is finishing what it has.
    is_draining: bool,
}

impl Gateways {
    /// Every call comes here first.
    pub fn heard(&mut self, caller: CallerId, call: &Call) {
        if matches!(call, Call::Hello(_)) {
            self.callers.insert(caller, None);
        }
    }

    pub fn replied(&mut self, now: Duration, caller: CallerId) {
        self.callers.entry(caller).and_modify(|at| *at = Some(now));
    }

    /// Those that have had no reply for a while, and have sent no ping for one. They are frozen or lost,
    /// and the kernel finds that out only on a link that has something to send.
    pub fn absent(&self, now: Duration) -> impl Iterator<Item = CallerId> {
        let is_absent = move |at: &Option<Duration>| at.is_some_and(|at| now > at + QUIET_MAX);
        self.callers.iter().filter(move |(_, at)| is_absent(at)).map(|(&caller, _)| caller)
    }

    /// Answers a [`Call::CheckIn`].
    pub fn check_in(&mut self, now: Duration, caller: CallerId, gateway: NodeId) -> Reply {
        self.checked_in.insert(caller, (gateway, now));
        self.checked_in.retain(|_, (_, at)| now < *at + 2 * CHECK_IN_INTERVAL);
        Reply::Present(self.checked_in.values().map(|&(gateway, _)| gateway).collect())
    }

    /// Answers a [`Call::Turn`].
    pub fn turn(&mut self, turn: Turn, send: impl FnMut(CallerId, Reply)) {
        if self.stage.replace(turn.stage) != Some(turn.stage) {
            self.tell_all(&Reply::Turned(turn), send);
        }
    }

    /// For a gateway that has just called.
    pub fn last_turn(&self) -> Option<Reply> {
        self.stage.map(|stage| Reply::Turned(Turn { stage, are_prompts_queueing: false }))
    }

    pub fn hang_up(&mut self, caller: CallerId) {
        self.callers.remove(&caller);
        self.checked_in.remove(&caller);
    }

    pub fn drain(&mut self, send: impl FnMut(CallerId, Reply)) {
        self.is_draining = true;
        self.tell_all(&Reply::Draining, send);
    }

    /// Each of them once: from that one on in the order in which they linked, and then the earlier ones.
    pub fn in_turn_from(&self, first: CallerId) -> impl Iterator<Item = CallerId> {
        self.callers.range(first..).chain(self.callers.range(..first)).map(|(&caller, _)| caller)
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn tell_all(&self, reply: &Reply, mut send: impl FnMut(CallerId, Reply)) {
        self.callers.keys().for_each(|&caller| send(caller, reply.clone()));
    }
}
