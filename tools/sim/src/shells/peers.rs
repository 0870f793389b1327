//! The links that a worker's sidecar has dialled, to ask other workers for pages.

use std::sync::Arc;

use baton_protocol::{Call, Reply};
use rustc_hash::FxHashMap;

use crate::events::Frame;
use crate::ids::{ProcessId, Socket};
use crate::network::Network;

#[derive(Default)]
pub(super) struct Peers {
    sockets: FxHashMap<Arc<str>, Socket>,
    links: FxHashMap<Socket, Link>,
    /// Those that have connected in this round.
    connected: Vec<Socket>,
}

struct Link {
    address: Arc<str>,
    /// The calls that wait for it to connect. None once it has.
    unsent: Option<Vec<Call>>,
}

pub(super) enum FromPeer {
    Reply(Arc<str>, Box<Reply>),
    Lost(Arc<str>),
}

impl Peers {
    pub(super) fn has(&self, socket: Socket) -> bool {
        self.links.contains_key(&socket)
    }

    pub(super) fn dial(&mut self, me: ProcessId, address: Arc<str>, network: &mut Network) {
        self.hang_up(&address, network);
        let socket = network.dial(me, &address);
        self.sockets.insert(address.clone(), socket);
        self.links.insert(socket, Link { address, unsent: Some(Vec::new()) });
    }

    /// A call with no link is dropped.
    pub(super) fn call(&mut self, address: &str, call: Call, network: &mut Network) {
        let Some(&socket) = self.sockets.get(address) else { return };
        match self.links.get_mut(&socket).and_then(|link| link.unsent.as_mut()) {
            Some(unsent) => unsent.push(call),
            None => network.send(socket, Frame::Call(call)),
        }
    }

    pub(super) fn hang_up(&mut self, address: &str, network: &mut Network) {
        if let Some(socket) = self.sockets.remove(address) {
            self.links.remove(&socket);
            network.close(socket);
        }
    }

    pub(super) fn hear(&mut self, socket: Socket, frame: Frame) -> Option<FromPeer> {
        let address = self.links.get(&socket)?.address.clone();
        match frame {
            Frame::Connected => {
                self.connected.push(socket);
                None
            }
            Frame::Reply(reply) => Some(FromPeer::Reply(address, Box::new(reply))),
            Frame::Ended { .. } => {
                self.links.remove(&socket);
                self.sockets.remove(&address);
                Some(FromPeer::Lost(address))
            }
            _ => None,
        }
    }

    pub(super) fn settle(&mut self, network: &mut Network) {
        for socket in self.connected.drain(..) {
            let unsent = self.links.get_mut(&socket).and_then(|link| link.unsent.take());
            unsent.into_iter().flatten().for_each(|call| network.send(socket, Frame::Call(call)));
        }
    }
}
