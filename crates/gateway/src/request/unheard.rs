//! The streams that an answer has had, and whose decodes have not yet answered a call for their logs.
//!
//! A deterministic answer can have several at once, and the owner's need not be the longest. So each
//! swap passes the others on, through the table, to whichever gateway gets the next resume.

use std::time::Duration;

use baton_ids::Stream;
use baton_protocol::StreamId;
use baton_protocol::table::{OtherStream, OtherStreams, Owner};

use crate::LinkId;
use crate::router::{Reach, Router};

/// Beyond this many, the one that was named longest ago is forgotten.
const STREAMS_MAX: usize = 8;

/// The latest comes first.
#[derive(Default)]
pub(super) struct Unheard(Vec<Stream>);

impl Unheard {
    /// Adds the owner's stream, and the others that it knew of.
    pub(super) fn add(&mut self, owner: &Owner) {
        let own = Stream::from(owner.clone());
        let others = owner.other_streams.iter().flat_map(|it| it.0.iter().rev());
        let others = others.map(|&OtherStream { id, decode }| Stream {
            id,
            decode,
            decode_address: Default::default(),
            cached_tokens: own.cached_tokens,
            began_on: Some(own.first()).filter(|&first| first != id),
            class: own.class,
        });
        for stream in others.chain([own.clone()]) {
            self.remove(stream.id);
            self.0.insert(0, stream);
            self.0.truncate(STREAMS_MAX);
        }
    }

    pub(super) fn remove(&mut self, id: StreamId) {
        self.0.retain(|it| it.id != id);
    }

    pub(super) fn contains(&self, id: StreamId) -> bool {
        self.0.iter().any(|it| it.id == id)
    }

    /// Takes out the latest whose decode can be asked now.
    pub(super) fn take_linked(
        &mut self,
        router: &mut Router,
        now: Duration,
    ) -> Option<(Stream, LinkId)> {
        let linked = |(index, it): (usize, &Stream)| {
            let Reach::Linked(link) = router.reach(now, it.decode, &it.decode_address) else {
                return None;
            };
            Some((index, link))
        };
        let (index, link) = self.0.iter().enumerate().find_map(linked)?;
        Some((self.0.remove(index), link))
    }

    /// All but that one, as the table keeps them.
    pub(super) fn besides(&self, id: StreamId) -> Option<Box<OtherStreams>> {
        let others = self.0.iter().filter(|it| it.id != id);
        let others = Vec::from_iter(others.map(|it| OtherStream { id: it.id, decode: it.decode }));
        (!others.is_empty()).then(|| Box::new(OtherStreams(others)))
    }
}
