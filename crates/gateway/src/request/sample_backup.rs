//! The backup of a sampled answer, and who may go on from it.
//!
//! Tokens wait for the holder, but not for long, so a gateway that is cut off may deliver more than the
//! backup has. To go on from the backup is then safe only for the client that was being sent those, if it
//! has not read them. Three rules see to that:
//!
//! - A version is backed up only while it has one reader. A second waits for a new version.
//! - A backup is taken only if the table still names its version, and neither of the owner's nodes has given a log.
//! - It is taken only for a resume whose last event is in it, and can have gone to no other connection.

use std::mem;

use baton_protocol::peer::Log;
use baton_protocol::table::Version;

use super::search::Search;
use super::{Asked, Context, Miss, Request, State};
use crate::backups::{Extent, Kind};
use crate::takeover::{Source, Takeover};
use crate::{Cursor, EventId};

/// How far one version's backup has got. Lengths are those of an [`Extent`].
pub(super) struct SampleBackup {
    version: Version,
    shared_tokens: u32,
    sent: usize,
    /// So much may be delivered.
    released: usize,
}

impl SampleBackup {
    pub(super) fn kind(&self) -> Kind {
        Kind::Sample { version: self.version, shared_tokens: self.shared_tokens }
    }
}

/// What its owner does.
impl Request {
    /// Begins a backup for each new version that needs one.
    pub(super) fn review_sample_backup(&mut self, context: &Context) {
        let (Takeover::Swapping { to: version, .. } | Takeover::Delivering(version)) =
            self.takeover
        else {
            self.sample_backup = None;
            return;
        };
        if !self.is_sampled() || self.sample_backup.as_ref().is_some_and(|it| it.version == version)
        {
            return;
        }
        let is_wanted = context.backups.has_sampled_answers
            && self.is_in_one_zone(context)
            && self.answer.clients().count() == 1;
        let is_unread = version.count == 1 && self.takeover.is_swapping();
        let shared_tokens = if is_unread { 0 } else { self.answer.log.tokens.len() as u32 };
        let backup = || Box::new(SampleBackup { version, shared_tokens, sent: 0, released: 0 });
        self.sample_backup = is_wanted.then(backup);
    }

    /// Sends the holder what is new, and returns the length that may be delivered.
    #[inline]
    pub(super) fn extend_sample_backup(&mut self, context: &mut Context) -> usize {
        let Some(backup) = &mut self.sample_backup else { return usize::MAX };
        let length = self.answer.log.tokens.len() + usize::from(self.answer.log.finish.is_some());
        if length <= backup.sent || self.takeover.log_of() != Some(backup.version) {
            return backup.released;
        }
        let start = mem::replace(&mut backup.sent, length);
        if !context.backups.has_holder(context.now) {
            backup.released = length;
            return length;
        }
        let released = backup.released;
        context.backups.extend(self.backup_from(start));
        released
    }

    /// The holder has answered for that much, or has been waited for long enough.
    pub(crate) fn release_sample(&mut self, extent: &Extent) {
        if let Some(backup) = self.sample_backup.as_mut().filter(|it| it.version == extent.version)
        {
            backup.released = backup.released.max(extent.length);
        }
    }

    /// Swaps to a new version, after which nobody can go on from the backup. If another gateway has
    /// already, the swap is lost.
    pub(crate) fn revoke_backup(&mut self, context: &mut Context) {
        if self.sample_backup.take().is_some() {
            self.swap(context);
        }
    }
}

/// What the gateway of its resume does.
impl Request {
    /// Asks the holders, if neither of the owner's nodes has given a log. True if there are any to ask.
    pub(super) fn recall_sample(&mut self, context: &mut Context) -> bool {
        let Takeover::Detaching { owner, source: Source::Gateway, has_log: false } = &self.takeover
        else {
            return false;
        };
        if !context.backups.has_sampled_answers
            || !self.is_sampled()
            || self.answer.resumed_events().next().is_none()
        {
            return false;
        }
        let (address, version) = (owner.gateway_address.clone(), Some(owner.version));
        let search = Search::new(context.awake, context.backups, address, version);
        if search.has_ended() {
            return false;
        }
        self.details.search = Some(Box::new(search));
        self.enter(context, State::Detaching(Asked::Holders));
        true
    }

    /// A holder has given a log with its [shared tokens](baton_protocol::peer::Sample::shared_tokens), or has none.
    pub(super) fn take_sample(
        &mut self,
        context: &mut Context,
        log: &Log,
        shared_tokens: Option<u32>,
    ) {
        if !matches!(self.state, State::Detaching(Asked::Holders)) {
            return;
        }
        if let Some(shared_tokens) = shared_tokens
            && self.answer.resumed_events().any(|it| self.is_its_readers(it, log, shared_tokens))
            && self.answer.take_over(context, &self.details.chat, log, false)
        {
            self.details.search = None;
            self.takeover.take_log();
            self.end_attempt(context);
            context.telemetry.counters.backups_taken += 1;
        } else if self.details.search.as_ref().is_some_and(|it| it.has_ended()) {
            self.miss_log(context, Miss::Denial);
        }
    }

    /// Whether the event is in that backup, and was sent only to the one reader of its version.
    fn is_its_readers(&self, event: EventId, log: &Log, shared_tokens: u32) -> bool {
        let mut cursor = Cursor::start(self.key(), self.body());
        cursor.advance(log.tokens.get(..event.tokens as usize).unwrap_or_default());
        cursor.is_at(event) && (shared_tokens == 0 || event.tokens > shared_tokens)
    }
}
