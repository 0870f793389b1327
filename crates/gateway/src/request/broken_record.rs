//! What a swap proves once an ID's record has been broken: lost with a table, or expired before the table heard
//! of this gateway's hold.
//!
//! This gateway has then put its own version back, and a later one may be forgotten. So its decode is asked
//! whether it still has the stream. Until it has said so, a sampled answer's win counts only if any rival
//! would have restored its own: this gateway has not been away for a minute, and no gateway has been lost with the table
//! since a rival took the log, or while this gateway was paused.

use std::time::Duration;

use baton_protocol::table::Version;
use baton_protocol::{AttemptId, Call, Priority, StreamId, mix};

use super::home::Home;
use super::recovery::SWAP_WAIT_MAX;
use super::swaps::Shared;
use super::{Context, Hold, Request, State, Stream, Taker};
use crate::Error;
use crate::router::Reach;
use crate::takeover::Takeover;

/// While the table is away, a stream keeps its proof this fresh, in case its decode is gone by the return.
const ECHO_INTERVAL: Duration = Duration::from_secs(5);

/// An echo may leave the stream in doubt, as when its holder is silent. Its reply must not ask for the next.
const ECHO_INTERVAL_MIN: Duration = Duration::from_millis(10);

impl Request {
    /// Its stream, if the table or its next swap needs to hear that this gateway still has that.
    pub(super) fn doubted_stream(&self, context: &Context) -> Option<Stream> {
        let is_stale =
            self.is_sampled() && context.now > self.details.swaps.sole_at + ECHO_INTERVAL;
        self.delivering_stream().filter(|_| {
            context.ids.table_in_doubt(context.now, self.key()).is_some()
                || self.is_unproven(context)
                || (is_stale && !context.ids.is_answering(context.now))
        })
    }

    /// An answer that waits has no stream to echo behind, so it asks for its own log, which counts takeovers.
    pub(super) fn ask_for_proof(&mut self, context: &mut Context) {
        if let (Some(home), State::Queued) = (self.home_with_proof(context), &self.state)
            && self.details.earlier.standby().is_none()
            && let Reach::Linked(decode) = context.router.reach_again(context.now, home.decode)
        {
            let asked = self.ask_decode(context, decode, Priority::Running);
            self.enter(context, State::Detaching(asked));
        }
        if context.now >= self.details.swaps.next_echo_at
            && let Some(stream) = self.doubted_stream(context)
        {
            self.details.swaps.next_echo_at = context.now + ECHO_INTERVAL_MIN;
            context
                .router
                .tell(stream.decode, Call::Echo(stream.id, context.now.as_nanos() as u64));
        }
    }

    /// Its decode has echoed what was sent then, and has said nothing of a detach. So no other gateway had
    /// that log by then. If none had its backup either, a lost table cannot have had a later owner.
    pub(crate) fn handle_echo(&mut self, context: &mut Context, id: AttemptId, sent_at: Duration) {
        if self.delivering_stream().is_none_or(|it| it.id != id) {
            return;
        }
        self.details.swaps.sole_at = self.details.swaps.sole_at.max(sent_at);
        if let Some(table) = context.ids.table_in_doubt(context.now, self.key())
            && sent_at >= context.ids.unbroken_since(self.key())
            && self.are_backups_accounted_for(context)
        {
            context.ids.vouch(context.now, self.key(), table);
        }
    }

    /// Its swap has won.
    pub(super) fn check_win(&mut self, context: &mut Context) {
        let needs_proof = self.needs_proof(context);
        let (count, swaps) = (self.version().map(|it| it.count), &mut self.details.swaps);
        let shared = swaps.shared.take_if(|it| Some(it.count) < count);
        if !needs_proof {
            swaps.sole_at = context.now;
        } else if shared.is_some_and(|it| it.taker == Taker::Adopting)
            && !context.ids.has_been_away_since(swaps.sole_at)
        {
            // It takes the answer over as any other gateway would, with no log of its own.
            swaps.begin_wait(context.awake);
            self.end_attempt(context);
            (self.takeover, self.hold) =
                (Takeover::Reading { log_of: None }, Hold::DueAt(Duration::ZERO));
        } else {
            self.disown(context);
        }
    }

    /// Another gateway has had the log of that version. One that has its ending can get no other.
    pub(crate) fn note_shared(&mut self, version: Option<Version>, taker: Taker) {
        if self.log().finish.is_none() || self.takeover.is_swapping() {
            let count = version.map_or(0, |it| it.count);
            let shared = self.details.swaps.shared.get_or_insert(Shared { count, taker });
            *shared = Shared {
                count: count.max(shared.count),
                taker: if taker == shared.taker { taker } else { Taker::Unknown },
            };
        }
    }

    /// Ends an answer that may have had another ending elsewhere. The table is left naming a stream that no
    /// node has, so that no retry goes on with this one either.
    pub(super) fn disown(&mut self, context: &mut Context) {
        let serial = context.next_serial();
        self.answer.stream.iter_mut().for_each(|it| it.id = StreamId(mix(it.id.0 ^ serial)));
        self.swap(context);
        self.send_withheld_swap(context);
        (self.takeover, self.answer.base) = (Takeover::Reading { log_of: None }, None);
        self.fail(context, &Error::INTERRUPTED);
    }

    /// Its home, if that has yet to give the proof without which a swap would end the answer.
    pub(super) fn home_with_proof(&self, context: &Context) -> Option<Home> {
        let home =
            self.details.home.filter(|_| self.takeover.may_deliver() && self.needs_proof(context));
        // An answer that has its whole log cannot ask. It waits a while for its holder, which needs no swap.
        home.filter(|_| {
            !matches!(self.state, State::Finished)
                || context.now
                    < context.ids.unbroken_since(self.key()).saturating_add(2 * SWAP_WAIT_MAX)
        })
    }

    pub(super) fn needs_proof(&self, context: &Context) -> bool {
        let (ids, swaps) = (&context.ids, &self.details.swaps);
        let may_be_lost = match swaps.shared.map(|it| it.taker) {
            Some(Taker::Listed) => ids.has_lost_a_gateway_since(swaps.sole_at),
            // It may be newer than the roster.
            Some(Taker::Adopting | Taker::Unknown) => true,
            // Clients leave a gateway that stands still, and word of that may have died with the decode.
            None => ids.has_slept_through_a_loss_since(swaps.sole_at),
        };
        (may_be_lost || ids.has_been_away_since(swaps.sole_at)) && self.is_unproven(context)
    }

    fn is_unproven(&self, context: &Context) -> bool {
        self.is_sampled() && self.details.swaps.sole_at < context.ids.unbroken_since(self.key())
    }
}
