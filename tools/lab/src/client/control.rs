//! The control for a timing: a trivial server in the gateway's place, timed from the same client.
//!
//! A late cancel on a starved machine or link says nothing of Baton if an echo is as late. The
//! probes run on the threads that send the load, so they also show when those fall behind.

use std::{
    convert::Infallible,
    io,
    net::{SocketAddr, TcpListener},
    rc::Rc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::Client;

/// Short enough that a stall which makes a cancel late cannot fall between two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// A probe that fails counts as this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Echoes until it is killed. It prints its address first, in case the port was 0.
pub fn serve(address: SocketAddr) -> Result<Infallible> {
    let listener = TcpListener::bind(address).with_context(|| format!("--listen {address}"))?;
    println!("{}", listener.local_addr()?);
    loop {
        let (stream, _) = listener.accept()?;
        thread::spawn(move || {
            stream.set_nodelay(true)?;
            io::copy(&mut &stream, &mut &stream)
        });
    }
}

impl Client {
    /// Until `end`, one task for each machine that has gateways or spares.
    pub fn controls(self: &Rc<Self>, end: Duration) -> Vec<impl Future<Output = ()> + use<>> {
        let Some(port) = self.target.control_port else { return Vec::new() };
        let mut machines = Vec::from_iter(self.target.machines().into_iter().zip(0..));
        machines.sort();
        machines.dedup_by_key(|(ip, _)| *ip);
        let probe = |(ip, gateway)| self.clone().probe(gateway, (ip, port).into(), end);
        machines.into_iter().map(probe).collect()
    }

    /// A machine that is cut off on purpose voids nothing: its clients are timed at the spares, and
    /// so is their control.
    async fn probe(self: Rc<Self>, gateway: usize, address: SocketAddr, end: Duration) {
        let mut stream = None;
        while self.now() < end {
            let due = self.now() + PROBE_INTERVAL;
            sleep(PROBE_INTERVAL).await;
            let sent = self.now();
            self.score.borrow_mut().add_generator_lag(due.min(sent)..sent);
            if !self.gateways.is_called(gateway) {
                continue;
            }
            let echoed = timeout(PROBE_TIMEOUT, echo(stream.take(), address)).await;
            stream = echoed.ok().and_then(Result::ok);
            let done = if stream.is_some() { self.now() } else { sent + PROBE_TIMEOUT };
            let mut outages = self.target.failover.outages.iter();
            if !outages.any(|outage| outage.meets(gateway, sent, self.now())) {
                self.score.borrow_mut().add_control(gateway, sent..done);
            }
        }
    }
}

async fn echo(stream: Option<TcpStream>, address: SocketAddr) -> io::Result<TcpStream> {
    let mut stream = match stream {
        Some(stream) => stream,
        None => TcpStream::connect(address).await?,
    };
    stream.write_u8(0).await?;
    stream.read_u8().await?;
    Ok(stream)
}
