//! What a request does when a worker falls silent, or is lost.
//!
//! A silent worker may be dead, or only behind a congested link, where a new prefill would be slowest
//! too. So its stream is hedged: it stays on standby while another attempt starts, and whichever
//! speaks first goes on.

use std::collections::BTreeSet;

use baton_protocol::{AttemptId, NodeId};

use super::earlier_streams::Parked;
use super::{Context, Request, State};
use crate::LinkId;
use crate::router::Route;
use crate::telemetry::Milestone;

impl Request {
    pub(crate) fn depends_on(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.attempt_uses(nodes) || self.stands_by_on(nodes)
    }

    pub(crate) fn handle_links_silent(&mut self, context: &mut Context, silent: &BTreeSet<NodeId>) {
        self.call_off_move(context);
        match self.state {
            State::Streaming(stream) if self.attempt_uses(silent) => {
                self.note(context, Milestone::Moved("worker silent"), stream.decode);
                self.details.retries.worker_lost();
                self.details.earlier.standby = Some(stream);
                self.state = State::Queued;
                self.retry_without(context, silent);
            }
            _ => self.leave_workers(context, silent),
        }
    }

    pub(crate) fn handle_links_lost(&mut self, context: &mut Context, lost: &BTreeSet<NodeId>) {
        let mut streams = self.details.earlier.standby.into_iter().chain(self.state.stream());
        if streams.any(|it| lost.contains(&it.decode.node)) && self.has_begun() {
            self.details.earlier.parked = Some(Parked::Own);
            self.details.retries.worker_lost();
        }
        if self.stands_by_on(lost) {
            self.end_standby(context);
        }
        self.call_off_move(context);
        self.leave_workers(context, lost);
    }

    /// A worker has spoken of an attempt. If that is the one on standby, it has won.
    pub(super) fn return_to_standby(&mut self, context: &mut Context, link: LinkId, id: AttemptId) {
        let standby = &mut self.details.earlier.standby;
        if let Some(stream) = standby.take_if(|it| it.id == id && it.decode == link) {
            self.end_attempt(context);
            self.note(context, Milestone::Decode, link);
            self.details.retries.succeeded();
            self.enter(context, State::Streaming(stream));
        }
    }

    pub(super) fn end_standby(&mut self, context: &mut Context) {
        if let Some(stream) = self.details.earlier.standby.take() {
            stream.end(context.router);
        }
    }

    fn leave_workers(&mut self, context: &mut Context, nodes: &BTreeSet<NodeId>) {
        match self.state {
            _ if !self.attempt_uses(nodes) => {}
            State::Adopting(_) if self.details.earlier.parked.is_none() => {
                self.miss_stream(context)
            }
            _ => self.retry_without(context, nodes),
        }
    }

    fn attempt_uses(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let uses_route = |Route { source, decode, .. }| {
            [source, decode].iter().any(|it| nodes.contains(&it.node))
        };
        self.state.stream().is_some_and(|stream| nodes.contains(&stream.decode.node))
            || self.state.transfer().is_some_and(|transfer| uses_route(transfer.route))
    }

    fn stands_by_on(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.details.earlier.standby.is_some_and(|stream| nodes.contains(&stream.decode.node))
    }
}
