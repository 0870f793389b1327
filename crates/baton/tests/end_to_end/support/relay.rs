//! An address that leads to another, as a host's name does, over a path that can be cut.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

use super::own_loopback;

pub struct Relay {
    pub address: SocketAddr,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
struct State {
    target: String,
    is_cut: bool,
    connections: usize,
}

impl Relay {
    pub fn to(target: &str) -> Self {
        let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
        let relay = Self { address: listener.local_addr().unwrap(), shared: Arc::default() };
        relay.turn_to(target);
        let shared = relay.shared.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let mut state = shared.0.lock().unwrap();
                state.connections += 1;
                let Ok(far) = TcpStream::connect(&state.target) else { continue };
                let copies = (far.try_clone().unwrap(), near.try_clone().unwrap());
                for (from, to) in [copies, (near, far)] {
                    let shared = shared.clone();
                    thread::spawn(move || carry(from, to, &shared));
                }
            }
        });
        relay
    }

    /// Open connections stay where they are.
    pub fn turn_to(&self, target: &str) {
        self.shared.0.lock().unwrap().target = target.into();
    }

    /// While it is cut, connections are accepted and no byte passes.
    pub fn cut(&self, is_cut: bool) {
        self.shared.0.lock().unwrap().is_cut = is_cut;
        self.shared.1.notify_all();
    }

    /// How many it has accepted.
    pub fn connections(&self) -> usize {
        self.shared.0.lock().unwrap().connections
    }
}

fn carry(mut from: TcpStream, mut to: TcpStream, (state, changed): &(Mutex<State>, Condvar)) {
    _ = to.set_nodelay(true);
    let mut bytes = [0; 4096];
    while let Ok(length @ 1..) = from.read(&mut bytes) {
        drop(changed.wait_while(state.lock().unwrap(), |state| state.is_cut));
        if to.write_all(&bytes[..length]).is_err() {
            break;
        }
    }
    _ = to.shutdown(Shutdown::Both);
}
