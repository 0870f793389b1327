//! `baton ids`: one replica of the ID table, or an operator's word to the table.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_ids::REPLICAS_MAX;
use baton_ids::replica::Settings;
use baton_ids::shell::operator::{self, Init, Trusted};
use baton_ids::shell::{self, Options};
use baton_protocol::Role;
use baton_protocol::table::{Order, Shard, Status, TableId};
use baton_runtime::Secret;
use tokio::time::{sleep, timeout};

use super::args::Common;
use super::process::{Node, read_secret, run};
use super::{Advertised, LINGER};

/// A handover takes a few milliseconds. If it fails, the others elect a leader by themselves.
const HANDOVER_MAX: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct IdsArgs {
    #[command(subcommand)]
    order: Option<Word>,
    /// Every replica's HOST:PORT, in the order of their --ordinal, and the same for every node. Run
    /// five in each shard, or else three.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    ids: Vec<String>,
    /// Cuts --ids into so many equal groups, each of which keeps a part of the IDs.
    #[arg(long, value_name = "N", default_value_t = 1)]
    shards: u16,
    /// This replica's place in --ids, from 0. No two running replicas may have the same.
    #[arg(long, value_name = "N")]
    ordinal: Option<usize>,
    /// Where this replica keeps the table, with users' answers. It needs four times --memory.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// A directory that outlasts this process, but not a reboot. What it keeps there lets it restart
    /// without waiting for the other replicas.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    run_dir: PathBuf,
    /// The room for a shard's IDs and answers. New requests get `busy` at half of it.
    #[arg(long, value_name = "SIZE", default_value = "4GiB", value_parser = memory)]
    memory: u64,
    /// How long an answer is kept after its last connection, while there is room. It is off the disks
    /// a sixth of that later, but no sooner than 30 s and no later than 5 minutes.
    #[arg(long, value_name = "TIME", default_value = "30m", value_parser = keep_answers)]
    keep_answers: Duration,
    /// How long the table waits for a silent gateway. One that cannot reach the table exits after
    /// nine tenths of it.
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = lease)]
    lease: Duration,
    /// How long the first replica waits for a silent leader. Each later one waits a fifth longer.
    /// Keep it over ten round trips between replicas.
    #[arg(long, value_name = "TIME", default_value = "50ms", value_parser = election_timeout)]
    election_timeout: Duration,
    /// Accept injected faults from anyone who can reach the admin port.
    // Lets a test slow this replica's disk, or hang it. Off, since anyone who can reach the admin port
    // could. Turn it on only in a test's fleet. See journal/id-table-disk.md.
    #[arg(long)]
    faults: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Subcommand)]
enum Word {
    /// Found a table on replicas that all run, and have none. It does nothing to one that exists.
    Init(InitArgs),
    /// Let the replicas that run go on without those that will not return. What only those had is lost.
    Trust(TableAccess),
    /// Say that every running gateway has reached the new table, which may then confirm cancels.
    Confirm(ConfirmArgs),
}

/// How an operator's command reaches the ID table.
#[derive(clap::Args)]
pub struct TableAccess {
    /// A node's TOML file of settings, for --ids, --shards and --secret-file.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Every replica's HOST:PORT, in the order of their --ordinal.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',')]
    ids: Vec<String>,
    /// As the replicas have it.
    #[arg(long, value_name = "N", default_value_t = 1)]
    shards: u16,
    /// Holds the cluster secret, which otherwise comes from BATON_SECRET.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

impl TableAccess {
    /// The replicas' addresses, the number of shards and the cluster secret.
    pub fn read(self) -> Result<(Vec<String>, u16, Secret)> {
        check_ids(&self.ids, self.shards)?;
        let secret = read_secret(self.secret_file.as_deref())?;
        Ok((self.ids, self.shards, secret.unwrap_or_else(|| Secret::new(""))))
    }
}

#[derive(clap::Args)]
struct InitArgs {
    #[command(flatten)]
    access: TableAccess,
    /// Replace any table that exists. Its IDs, answers and cancels are lost, and its gateways exit.
    // Brings back a fleet whose table cannot be mended. Off, since it destroys data. Turn it on only
    // when `baton ids trust` cannot help. See journal/id-table-rejoining.md.
    #[arg(long)]
    discard: bool,
}

#[derive(clap::Args)]
struct ConfirmArgs {
    #[command(flatten)]
    access: TableAccess,
    /// Also say that no gateway has exited in the last minute, so that clients' own IDs are served
    /// at once. That is true of a new fleet.
    // Saves 61 s of refused IDs. Off, since an ID whose cancel only a lost gateway knew of would be
    // served. Turn it on for a new fleet, or when every gateway has run for a minute. See
    // journal/id-table.md.
    #[arg(long)]
    none_lost: bool,
    /// Fail unless the table is this one, as `baton status` names it. With shards, it is any one's.
    #[arg(long, value_name = "ID", value_parser = table_id)]
    table: Option<TableId>,
}

pub fn ids(args: IdsArgs) -> Result<()> {
    match args.order {
        Some(Word::Init(args)) => init(args),
        Some(Word::Trust(access)) => trust(access),
        Some(Word::Confirm(args)) => confirm(args),
        None => replica(args),
    }
}

/// Checks the list that `--ids` gives, and that `--shards` can cut it.
pub fn check_ids(ids: &[String], shards: u16) -> Result<()> {
    ensure!(!ids.is_empty(), "it needs --ids: the addresses of the ID table's replicas");
    ensure!(
        ids.len().checked_rem(shards.into()) == Some(0),
        "--shards {shards}: must cut the {} addresses of --ids into equal groups",
        ids.len()
    );
    ensure!(
        ids.len() / usize::from(shards) <= REPLICAS_MAX,
        "--ids: a table has at most {REPLICAS_MAX} replicas in each of its --shards"
    );
    for (ordinal, address) in ids.iter().enumerate() {
        let port = address.parse::<Advertised>().ok().and_then(|it| it.port);
        ensure!(port.is_some_and(|port| port != 0), "--ids `{address}`: must be HOST:PORT");
        ensure!(!ids[..ordinal].contains(address), "--ids: {address} is there twice");
    }
    Ok(())
}

fn replica(args: IdsArgs) -> Result<()> {
    let IdsArgs { ids, shards, ordinal, data_dir, run_dir, keep_answers, mut common, .. } = args;
    check_ids(&ids, shards)?;
    let ordinal = ordinal.filter(|&ordinal| ordinal < ids.len()).with_context(|| {
        format!("--ordinal: give this replica's place in --ids, from 0 to {}", ids.len() - 1)
    })?;
    let data_dir = data_dir.context("it needs --data-dir: a directory of its own, on a disk")?;
    let replicas = ids.len() / usize::from(shards);
    let settings = Settings {
        shard: Shard { index: (ordinal / replicas) as u16, count: shards },
        lease: args.lease,
        memory_bytes: args.memory,
        keep_answers,
        purge_within: Settings::purge_within(keep_answers),
        election_timeout: args.election_timeout,
        ..Settings::new(ordinal % replicas, replicas)
    };
    // The others will dial its own entry.
    common.listen = common.listen.or(ids[ordinal].parse().ok());
    common.advertise = common.advertise.or(ids[ordinal].parse().ok());
    let about_disk = || format!("--data-dir {}", data_dir.display());
    run(common.supervised, async {
        let node = Node::bind(&common, Role::Ids)?;
        let digest = node.secret.derive("baton table's salt");
        let salt = u64::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let options = Options {
            settings: Settings { salt, ..settings },
            addresses: ids.into(),
            data_dir: &data_dir,
            run_dir: &run_dir,
            allow_faults: args.faults,
        };
        let secret = node.secret.clone();
        let (driver, failure) = shell::start(options, &secret).with_context(about_disk)?;
        // Not sooner, since a virtual machine takes far longer to supply a huge page than its small ones.
        baton_transport::grow_heap_by_huge_pages();
        node.announce();
        let (listed, stopped) =
            node.serve(&driver, |it| shell::serve(it, secret, driver.clone()))?;
        tokio::select! {
            _ = stopped => {}
            error = failure => return Err(error).context("a write failed").with_context(about_disk),
        }
        driver.with(|shell, _| shell.replica.drain());
        _ = timeout(HANDOVER_MAX, driver.until(|shell| shell.replica.has_left())).await;
        listed.leave().await;
        sleep(LINGER).await;
        Ok(())
    })
}

#[tokio::main(flavor = "current_thread")]
async fn init(InitArgs { access, discard }: InitArgs) -> Result<()> {
    let (ids, shards, secret) = access.read()?;
    for outcome in operator::init(&ids, shards, &secret, discard).await? {
        say(match outcome {
            Init::Founded(table) => format!(
                "table {table} is founded: run `baton ids confirm` once every gateway has reached it"
            ),
            Init::Exists(table) => format!("table {table} exists, and is left as it is"),
        });
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn trust(access: TableAccess) -> Result<()> {
    let (ids, shards, secret) = access.read()?;
    for outcome in operator::trust(&ids, shards, &secret).await? {
        say(match outcome {
            Trusted::Needless(table) => format!("table {table} has a leader, and needs no trust"),
            Trusted::Without(table, absent) if absent.is_empty() => {
                format!("table {table} goes on with what its disks have")
            }
            Trusted::Without(table, absent) => {
                let absent = Vec::from_iter(absent.into_iter().map(|it| &*ids[it])).join(", ");
                format!("table {table} goes on without {absent}. One that returns will start empty")
            }
        });
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn confirm(ConfirmArgs { access, none_lost, table }: ConfirmArgs) -> Result<()> {
    let (ids, count, secret) = access.read()?;
    let mut statuses = Vec::new();
    for shard in (0..count).map(|index| Shard { index, count }) {
        statuses.push((shard, operator::status(&ids, shard, &secret).await?));
    }
    if let Some(table) = table.filter(|&it| statuses.iter().all(|(_, its)| its.table != it)) {
        bail!("--table {table}: the replicas now keep table {}", statuses[0].1.table);
    }
    for (shard, Status { table, restrictions, .. }) in statuses {
        operator::order(&ids, shard, &secret, table, Order::Confirm { none_lost }).await?;
        let mut line = format!("table {table} is confirmed");
        let seconds = restrictions.refuses_ids_for.as_secs_f64().ceil();
        if !none_lost && seconds > 0.0 {
            line += &format!(", and refuses clients' own IDs for {seconds} s more");
        }
        say(line);
    }
    Ok(())
}

fn say(line: String) {
    _ = writeln!(io::stdout(), "{line}");
}

pub fn keep_answers(text: &str) -> Result<Duration> {
    time_within(text, "0s", "24h")
}

pub fn memory(text: &str) -> Result<u64> {
    let in_units = |(unit, shift): (&str, u32)| {
        text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(1 << shift)
    };
    let bytes = [("MiB", 20), ("GiB", 30)].into_iter().find_map(in_units);
    let bytes = bytes.filter(|it| (1 << 20..=1 << 40).contains(it));
    bytes.ok_or_else(|| anyhow!("must be a size from 1MiB to 1024GiB, such as 512MiB or 4GiB"))
}

pub fn lease(text: &str) -> Result<Duration> {
    time_within(text, "5s", "24h")
}

fn election_timeout(text: &str) -> Result<Duration> {
    time_within(text, "25ms", "1s")
}

fn time_within(text: &str, least: &str, most: &str) -> Result<Duration> {
    let range = humantime::parse_duration(least)?..=humantime::parse_duration(most)?;
    let time = humantime::parse_duration(text).ok().filter(|time| range.contains(time));
    time.ok_or_else(|| anyhow!("must be a time from {least} to {most}"))
}

fn table_id(text: &str) -> Result<TableId, &'static str> {
    u64::from_str_radix(text, 16).map(TableId).map_err(|_| "must be 16 hexadecimal digits")
}
