//! Keeps one node running, always at the same addresses.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::process::{ExitStatus, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::signal;
use baton_protocol::{Role, Zone};
use baton_transport::reload::LastWhole;
use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};
use tokio::signal::unix::{self, SignalKind};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Addresses, Advertised, Announcement, LinesLost};
use crate::state_dir::Entry;

const BACK_OFF_MIN: Duration = Duration::from_millis(20);

/// How long a gateway has to finish its usage log, before it is killed.
const USAGE_LOG_TIMEOUT: Duration = Duration::from_secs(12);
const BACK_OFF_MAX: Duration = Duration::from_secs(2);
/// A node that lived this long did not die of starting, so its back-off begins afresh.
const SETTLED: Duration = Duration::from_secs(1);
const LAST_WORDS_TIMEOUT: Duration = Duration::from_millis(250);

/// The latest process of every node that has started.
pub type Roster = watch::Sender<Vec<Option<Entry>>>;

pub struct Supervisor {
    pub name: String,
    pub role: Role,
    pub zone: Option<Zone>,
    pub model: Option<String>,
    /// All but the addresses.
    pub command: std::process::Command,
    pub addresses: Addresses,
    /// How other machines reach this one.
    pub host: Option<Advertised>,
    /// Of a gateway's public port.
    pub scheme: &'static str,
    pub restarts: bool,
    /// Its files of keys and secrets.
    pub key_files: Vec<LastWhole>,
    pub has_usage_log: bool,
    /// That log, if it is a socket. The node inherits it as its standard input.
    pub log_socket: Option<File>,
    /// One of its processes has given up on that log's disk.
    pub has_lost_lines: bool,
}

impl Supervisor {
    /// Runs the node, and lists it at `place` in the roster. A message on `stop` drains it, and
    /// dropping the sender kills it. Fails only if the node cannot start the first time, or
    /// once it has stopped, if its usage log lacks lines.
    pub async fn run(
        mut self,
        roster: Roster,
        place: usize,
        mut stop: watch::Receiver<()>,
    ) -> Result<()> {
        let mut back_off = BACK_OFF_MIN;
        loop {
            let born = Instant::now();
            let ending = self.run_once(&roster, place, stop.clone()).await;
            if stop.has_changed().unwrap_or(true) {
                break;
            }
            match ending {
                Ok(status) => log(&self.name, format_args!("ended ({status})")),
                Err(error) if roster.borrow()[place].is_none() => bail!("{}: {error:#}", self.name),
                Err(error) => log(&self.name, format_args!("cannot start: {error:#}")),
            }
            if born.elapsed() >= SETTLED {
                back_off = BACK_OFF_MIN;
            }
            let ready = async {
                sleep(back_off).await;
                self.wait_for_whole_files().await;
            };
            tokio::select! {
                _ = stop.changed() => break,
                () = ready, if self.restarts => log(&self.name, "starting again"),
            }
            back_off = (back_off * 2).min(BACK_OFF_MAX);
        }
        ensure!(
            !self.has_lost_lines,
            LinesLost(format!("{}: lines of its usage log are lost", self.name))
        );
        Ok(())
    }

    /// A node that starts would take half a key for a last line with no newline.
    async fn wait_for_whole_files(&self) {
        for file in &self.key_files {
            let check = |file: LastWhole| move || file.check();
            while let Ok(Err(error)) = spawn_blocking(check(file.clone())).await {
                log(&self.name, format_args!("cannot start: {error}"));
                sleep(BACK_OFF_MAX).await;
            }
        }
    }

    /// One life of the node. When this returns, its process is gone, and its NIC's or its vLLM's.
    async fn run_once(
        &mut self,
        roster: &Roster,
        place: usize,
        mut stop: watch::Receiver<()>,
    ) -> Result<ExitStatus> {
        let mut hangups = unix::signal(SignalKind::hangup())?;
        let mut child = self.spawn().context("cannot start a process")?;
        let pid = child.id().expect("not yet waited for");
        let mut announcements = BufReader::new(child.stdout.take().expect("piped")).lines();
        // Left unread until the node has started, because until then it holds the reason why not.
        let mut stderr = child.stderr.take();
        let (mut nic_pid, mut keeper_pid) = (None, None);

        let follow = async {
            while let Some(line) = announcements.next_line().await? {
                let heard: Announcement =
                    serde_json::from_str(&line).context("bad announcement")?;
                (self.addresses, nic_pid, keeper_pid) =
                    (heard.addresses, heard.nic_pid, heard.keeper_pid);
                roster.send_modify(|nodes| nodes[place] = Some(self.entry(pid, nic_pid)));
                if let Some(stderr) = stderr.take() {
                    tokio::spawn(relay(self.name.clone(), stderr));
                }
            }
            anyhow::Ok(())
        };
        let obey = async {
            while stop.changed().await.is_ok() {
                _ = signal(pid, Signal::TERM);
            }
        };
        let pass_on = async {
            while hangups.recv().await.is_some() {
                // Until it is listed it may have no handler, and has yet to read its files anyway.
                if roster.borrow()[place].as_ref().is_some_and(|entry| entry.pid == pid) {
                    _ = signal(pid, Signal::HUP);
                }
            }
        };
        let followed = tokio::select! {
            followed = follow => followed,
            _ = child.wait() => Ok(()),
            () = obey => Ok(()),
            () = pass_on => Ok(()),
        };

        if self.has_usage_log && child.try_wait()?.is_none() {
            _ = signal(pid, Signal::QUIT).and_then(|()| signal(pid, Signal::CONT));
            self.has_lost_lines |= timeout(USAGE_LOG_TIMEOUT, child.wait()).await.is_err();
        }
        // A replica has synced all that it has confirmed, and a frozen node would heed no gentler signal.
        _ = child.start_kill();
        let status = child.wait().await?;
        self.has_lost_lines |= status.code() == Some(LinesLost::STATUS.into());
        let helpers = [keeper_pid, nic_pid].into_iter().flatten();
        for helper in helpers.filter_map(|pid| Pid::from_raw(pid.cast_signed())) {
            // It is ending too. This fails, harmlessly, if its worker saw it die first.
            _ = spawn_blocking(move || waitpid(Some(helper), WaitOptions::empty())).await;
        }
        followed?;
        match stderr {
            None => Ok(status),
            Some(stderr) => bail!(last_words(stderr).await.unwrap_or_else(|| status.to_string())),
        }
    }

    fn spawn(&self) -> io::Result<Child> {
        // Before the rest, which may end with flags for another program.
        let flags = self.addresses.flags().chain(["--supervised".into()]);
        let input = self.log_socket.as_ref().map(File::try_clone).transpose()?;
        this_program(&self.command, flags)
            .stdin(input.map_or_else(Stdio::null, Stdio::from))
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
    }

    pub fn entry(&self, pid: u32, nic_pid: Option<u32>) -> Entry {
        let address = |bound| self.host.as_ref().map_or(format!("{bound}"), |host| host.of(bound));
        let url = |scheme, bound| format!("{scheme}://{}", address(bound));
        Entry {
            name: self.name.clone(),
            role: self.role,
            zone: self.zone.clone(),
            model: self.model.clone(),
            pid,
            address: address(self.addresses.listen),
            admin: url("http", self.addresses.admin),
            url: self.addresses.http.map(|bound| url(self.scheme, bound)),
            nic_pid,
            nic_address: self.addresses.nic.map(address),
        }
    }
}

/// `command`, with `flags` after its subcommand. It runs this very program,
/// whose file may have been replaced by another release.
fn this_program(
    command: &std::process::Command,
    flags: impl IntoIterator<Item = String>,
) -> Command {
    let mut copy = Command::new("/proc/self/exe");
    copy.arg0(command.get_program())
        .args(command.get_args().take(1))
        .args(flags)
        .args(command.get_args().skip(1))
        .envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))))
        // A terminal's Ctrl-C goes to a whole group, and is meant for `up` alone.
        .process_group(0)
        .stdin(Stdio::null());
    copy
}

/// Why a node that never started says it did not.
async fn last_words(mut stderr: ChildStderr) -> Option<String> {
    // The node has gone, but a NIC that it never announced may still hold the pipe open.
    let mut bytes = Vec::new();
    _ = timeout(LAST_WORDS_TIMEOUT, stderr.read_to_end(&mut bytes)).await;
    let text = String::from_utf8_lossy(&bytes);
    let error = text.lines().find_map(|line| line.strip_prefix("error: "));
    error.or(text.lines().last()).map(str::to_owned)
}

/// Why the connector has refused to start a vLLM, from `python/baton_kv/refusals.py`.
pub(super) static REFUSAL: OnceLock<String> = OnceLock::new();

async fn relay(name: String, stderr: ChildStderr) {
    let mut lines = BufReader::new(stderr).split(b'\n');
    while let Ok(Some(line)) = lines.next_segment().await {
        let line = String::from_utf8_lossy(&line);
        if let Some((_, why)) = line.split_once("baton: error: ") {
            REFUSAL.get_or_init(|| why.to_owned());
        }
        // A line of its log names the node already, and may be JSON. A panic's does not.
        if line.contains(&name) {
            write_line(line);
        } else {
            log(&name, line);
        }
    }
}

pub(super) fn log(name: &str, line: impl fmt::Display) {
    write_line(format_args!("{name}: {line}"));
}

fn write_line(line: impl fmt::Display) {
    _ = crate::stderr::writer().write_all(format!("{line}\n").as_bytes());
}
