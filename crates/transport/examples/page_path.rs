//! What the page path costs, against a plain TCP copy of the same memory.
//!
//!     cargo run --release -p baton-transport --example page_path -- --page-bytes 65536
//!
//! Every run goes round and round two pools that are far larger than the processor's caches. The CPU
//! time is both ends', the kernel's share included. Nothing is computed or checked.

use std::cell::{Cell, RefCell};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Result, bail};
use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_runtime::Secret;
use baton_transport::process::{self, Setup};
use baton_transport::send::{self, TransferId};
use baton_transport::verbs::{Command, Event, Sender};
use baton_transport::{Encryption, FenceKind, Memory, NicKeeper, PageSender, SharedMemory};
use clap::Parser;
use memmap2::{Advice, MmapMut};
use socket2::SockRef;
use tokio::sync::Notify;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 65_536)]
    page_bytes: usize,
    /// The size of each pool.
    #[arg(long, default_value_t = 1024)]
    pool_mib: usize,
    /// How many transfers are under way at once.
    #[arg(long, default_value_t = 1)]
    transfers: usize,
    #[arg(long, default_value_t = 64)]
    transfer_mib: usize,
    /// How often a run goes round, after once to warm up.
    #[arg(long, default_value_t = 8)]
    laps: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Give the plain copy huge pages. The pools get them only if `shmem_enabled` allows it.
    // Makes the yardstick fair to pools that have huge pages; that gain was not measured. Off,
    // since most machines give shared memory none. Turn it on where `shmem_enabled` does. See
    // journal/hand-offs-that-wake-nobody.md.
    #[arg(long)]
    huge_copy: bool,
    // Not a choice: the example sets it for the copy of itself that plays the NIC.
    #[arg(long, hide = true)]
    nic: bool,
}

/// Wall time and CPU time.
#[derive(Clone, Copy)]
struct Cost(Duration, Duration);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    if args.nic {
        return Ok(process::run().await?);
    }
    let gigabytes = (args.laps * (args.pool_mib << 20)) as f64 / 1e9;
    println!("run  path         GB/s  GB/core-s  of the copy's");
    for run in 1..=args.runs {
        let copy = plain_copy(&args)?;
        for (name, Cost(wall, cpu)) in [
            ("TCP copy", copy),
            ("unencrypted", page_path(&args, Encryption::Off).await?),
            ("encrypted", page_path(&args, Encryption::On).await?),
        ] {
            let [rate, thrift] = [wall, cpu].map(|time| gigabytes / time.as_secs_f64());
            let percent = 100.0 * copy.1.div_duration_f64(cpu);
            println!("{run:<3}  {name:<11} {rate:5.2}  {thrift:9.2}  {percent:3.0}%");
        }
    }
    Ok(())
}

/// For each transfer, one thread that only writes its share of the memory, and one that only reads.
fn plain_copy(args: &Args) -> Result<Cost> {
    let pool = || -> Result<MmapMut> {
        let mut pool = MmapMut::map_anon(args.pool_mib << 20)?;
        pool.advise(if args.huge_copy { Advice::HugePage } else { Advice::NoHugePage })?;
        pool.fill(1);
        Ok(pool)
    };
    let (source, mut target, listener) = (pool()?, pool()?, TcpListener::bind("127.0.0.1:0")?);
    let share = source.len().div_ceil(args.transfers);
    let began = (Instant::now(), cpu_time("self")?);
    thread::scope(|scope| {
        for (source, target) in source.chunks(share).zip(target.chunks_mut(share)) {
            let mut writer = TcpStream::connect(listener.local_addr()?)?;
            // As the page path does. It makes the copy a little cheaper.
            SockRef::from(&writer).set_tcp_notsent_lowat(256 << 10)?;
            let (mut reader, _) = listener.accept()?;
            scope.spawn(move || (0..args.laps).try_for_each(|_| writer.write_all(source)));
            scope.spawn(move || (0..args.laps).try_for_each(|_| reader.read_exact(target)));
        }
        anyhow::Ok(())
    })?;
    Ok(Cost(began.0.elapsed(), cpu_time("self")? - began.1))
}

async fn page_path(args: &Args, encryption: Encryption) -> Result<Cost> {
    // With room for a seal, so that pages are as badly aligned as a worker's.
    let (pages, page_bytes) = ((args.pool_mib << 20) / args.page_bytes, args.page_bytes + 16);
    let page = |id: usize| Page { id: PageId((id % pages) as u32), generation: Generation(0) };
    let pool = || SharedMemory::create(pages as u32, page_bytes);
    let (mut source, target) = (pool()?, pool()?);
    (0..pages).for_each(|id| source.write(page(id), 0, &vec![1; page_bytes]));

    let (incarnation, secret) = (Incarnation(1), Secret::new(""));
    let sender = PageSender::start(source, secret.clone(), encryption)?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?.to_string();
    let setup = Setup {
        address: address.as_str().into(),
        incarnation,
        page_bytes,
        fence: FenceKind::Revoke,
        secret,
        encryption,
        rdma: None,
    };
    let (nic, keeper) = NicKeeper::new(setup, &target, listener)?;
    let (nic, nic_pid, rung) = (RefCell::new(nic), Cell::new(0), Notify::new());
    let cpu = || anyhow::Ok(cpu_time("self")? + cpu_time(&nic_pid.get().to_string())?);

    let transfer_pages = ((args.transfer_mib << 20) / args.page_bytes).max(1);
    let transfer = async |laps: usize| {
        let (mut firsts, mut open) = ((0..laps * pages).step_by(transfer_pages), 0);
        let mut tickets = Vec::new();
        loop {
            let events = nic.borrow_mut().poll(Duration::ZERO, false);
            let mut events = Vec::from_iter(events.into_iter().map(|(_, event)| event));
            for first in firsts.by_ref().take(args.transfers - open) {
                let pages = (first..first + transfer_pages).map(page).collect();
                let ticket = Ticket { incarnation, key: Key(rand::random()), pages };
                tickets.push(ticket.clone());
                events
                    .extend(nic.borrow_mut().command(Command::Bind { ticket, sender: Sender(0) }));
                open += 1;
            }
            match (open, events.is_empty()) {
                (0, _) => return Ok(()),
                (_, true) => rung.notified().await,
                _ => {}
            }
            for event in events {
                match event {
                    Event::Bound { epoch, .. } => {
                        let (id, ticket) = (TransferId(rand::random()), tickets.remove(0));
                        let (nic, pages) = (address.as_str().into(), ticket.pages.clone());
                        sender.command(send::Command::Open { id, nic, ticket, epoch });
                        sender.command(send::Command::Send { id, pages });
                    }
                    Event::Closed { complete: true, .. } => open -= 1,
                    Event::Progress { .. } => {}
                    other => bail!("the NIC said {other:?}"),
                }
            }
        }
    };
    let measure = async {
        transfer(1).await?;
        let began = (Instant::now(), cpu()?);
        transfer(args.laps).await?;
        Ok(Cost(began.0.elapsed(), cpu()? - began.1))
    };
    let program = env::current_exe()?;
    let command = || {
        let mut command = tokio::process::Command::new(&program);
        command.arg("--nic");
        command
    };
    let take_events = async {
        loop {
            sender.events().await;
        }
    };
    tokio::select! {
        cost = measure => cost,
        ended = keeper.run(command, |pid| nic_pid.set(pid), |_| rung.notify_one()) => bail!("{ended:?}"),
        () = take_events => unreachable!(),
    }
}

/// User and system time, of threads that have ended too.
fn cpu_time(process: &str) -> Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat"))?;
    let after_name = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks = after_name.skip(11).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    Ok(Duration::from_millis(1000 * ticks / rustix::param::clock_ticks_per_second()))
}
