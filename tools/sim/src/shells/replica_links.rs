//! A link to each replica of the ID table, which is dialled again whenever it ends.

use std::ops::Range;
use std::time::Duration;

use crate::events::{Frame, Input};
use crate::ids::{ProcessId, Socket};
use crate::network::Network;

pub(crate) fn replica_address(ordinal: usize) -> String {
    format!("ids-{ordinal}")
}

pub(super) struct ReplicaLinks {
    me: ProcessId,
    /// The place in the whole list of the replica that it calls number zero.
    first: usize,
    /// By ordinal.
    links: Vec<Link>,
    redial_pause: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Link {
    /// It is to be dialled when the shell next settles.
    Due,
    Dialling(Socket),
    Up(Socket),
    /// The pause before the next dial has yet to be set.
    Ended,
    Pausing,
}

pub(super) enum LinkEvent {
    Up(usize),
    Frame(usize, Box<Frame>),
    Down(usize),
}

impl ReplicaLinks {
    /// A replica has none to `itself`.
    pub(super) fn new(
        me: ProcessId,
        replicas: Range<usize>,
        itself: Option<usize>,
        redial_pause: Duration,
    ) -> Self {
        let link = |ordinal| if Some(ordinal) == itself { Link::Pausing } else { Link::Due };
        Self {
            me,
            first: replicas.start,
            links: (0..replicas.len()).map(link).collect(),
            redial_pause,
        }
    }

    pub(super) fn concern(&self, input: &Input) -> bool {
        match input {
            Input::Frame(socket, _) => self.ordinal_of(*socket).is_some(),
            input => matches!(input, Input::Redial(_)),
        }
    }

    pub(super) fn take(&mut self, input: Input) -> Option<LinkEvent> {
        let (socket, frame) = match input {
            Input::Frame(socket, frame) => (socket, frame),
            Input::Redial(ordinal) => {
                self.links[ordinal] = Link::Due;
                return None;
            }
            _ => return None,
        };
        let ordinal = self.ordinal_of(socket)?;
        match frame {
            Frame::Connected => {
                self.links[ordinal] = Link::Up(socket);
                Some(LinkEvent::Up(ordinal))
            }
            Frame::Ended { .. } => {
                let was = std::mem::replace(&mut self.links[ordinal], Link::Ended);
                (was == Link::Up(socket)).then_some(LinkEvent::Down(ordinal))
            }
            frame => Some(LinkEvent::Frame(ordinal, Box::new(frame))),
        }
    }

    /// It is lost unless the link is up.
    pub(super) fn send(&self, ordinal: usize, frame: Frame, network: &mut Network) {
        if let Link::Up(socket) = self.links[ordinal] {
            network.send(socket, frame);
        }
    }

    pub(super) fn hang_up(&self, ordinal: usize, network: &mut Network) {
        if let Link::Up(socket) = self.links[ordinal] {
            network.reset(socket);
        }
    }

    pub(super) fn settle(&mut self, network: &mut Network) {
        for (ordinal, link) in self.links.iter_mut().enumerate() {
            match link {
                Link::Due => {
                    *link = Link::Dialling(
                        network.dial(self.me, &replica_address(self.first + ordinal)),
                    )
                }
                Link::Ended => {
                    *link = Link::Pausing;
                    network.post(self.me, self.redial_pause, Input::Redial(ordinal));
                }
                _ => {}
            }
        }
    }

    fn ordinal_of(&self, socket: Socket) -> Option<usize> {
        self.links.iter().position(|&it| it == Link::Dialling(socket) || it == Link::Up(socket))
    }
}
