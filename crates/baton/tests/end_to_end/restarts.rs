//! Sampled answers outlive every process, with one text and one bill.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_lab::fleet::{Fleet, Signal, signal};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::stage::Stage;
use crate::support::{
    BATON, Background, Chat, ENDLESS, Gateway, Lone, Streams, Table, complaint, gateway, output,
    own_loopback, wait_for, wait_until,
};

const ALL_FIVE: &[usize] = &[0, 1, 2, 3, 4];

/// From the return of the replicas.
const SERVED_WITHIN: Duration = Duration::from_secs(5);

#[track_caller]
fn assert_serves_soon(gateway: Gateway) {
    let began = Instant::now();
    wait_until("an ID to be served", || gateway.ask(&Chat::sampled(1, 1)).ending == "length");
    wait_until("a cancel to be confirmed", || gateway.cancel(&Chat::sampled(1, 1)) == 200);
    assert!(began.elapsed() < SERVED_WITHIN, "it took {:?}", began.elapsed());
}

/// The log has each of the [`Streams`] once, and each of their tokens.
#[track_caller]
fn assert_billed_once(log: &Path) {
    let billed = || {
        let sums = output(Command::new(BATON).arg("usage").arg(log));
        let mut sums = sums.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let sum = sums.find(|it| it["class"] == "interactive").unwrap();
        let count = |name: &str| sum[name].as_u64().unwrap() as usize;
        [count("requests"), count("answer_tokens") - count("replayed_tokens")]
    };
    wait_until("the last lines of the log", || billed()[1] >= Streams::TOTAL[1]);
    assert_eq!(billed(), Streams::TOTAL);
}

#[test]
fn with_no_keys_a_tenants_name_gets_no_answer_that_began_under_its_key() {
    let (stage, keys) = (Stage::sampled(Table::of(3, "")), tempfile::NamedTempFile::new().unwrap());
    fs::write(&keys, "ada sk-1\n").unwrap();
    let keyed = stage.start(&format!("a --api-keys {}", keys.path().display()));
    let open = stage.start("b");
    stage.list(&[("a", &keyed), ("b", &open)]);
    let (keyed, open, chat) = (keyed.ready_api(), open.ready_api(), Chat::sampled(1, 20));
    let first = keyed.ask(&chat.clone().key("sk-1"));
    assert_eq!(first.ending, "length");
    assert_eq!(open.ask(&chat.clone().key("ada")).ending, "conflict");
    assert_eq!(keyed.ask(&chat.key("sk-1")).text, first.text);
}

#[test]
fn streams_only_pause_while_every_replica_is_killed_and_restarted() {
    for has_power in [true, false] {
        let mut stage = Stage::sampled(Table::of(5, ""));
        let gateways = stage.pair();
        let [a, b] = gateways.each_ref().map(Lone::api);
        let mut streams = Streams::open(&[a, b]);
        stage.table.restart(ALL_FIVE, |table| {
            if !has_power {
                table.cut_power();
            }
            sleep(Duration::from_secs(2));
            assert_eq!(a.ask(&Chat::sampled(1, 1)).ending, "unavailable");
        });
        assert_serves_soon(a);
        streams.assert_finish();
        streams.assert_kept(b);
    }
}

#[test]
fn no_answer_is_lost_made_again_or_billed_twice_when_every_machine_loses_power() {
    let (mut stage, directory) = (Stage::sampled(Table::of(5, "")), TempDir::new().unwrap());
    let log = directory.path().join("usage");
    let flags = ["a", "b"].map(|name| {
        format!("{name} --listen {}:7000 --usage-log {}", own_loopback(), log.display())
    });
    let mut gateways = flags.each_ref().map(|it| stage.start(it));
    let [a, b] = gateways.each_ref().map(Lone::ready_api);
    let (cancelled, running) = (batch(Chat::sampled(1, 1)), batch(Chat::sampled(1, ENDLESS)));
    assert_eq!(a.cancel(&cancelled), 200);
    let _stream = b.open(&running);
    let mut streams = Streams::open(&[a, b]);

    gateways.iter().chain(&stage.table.replicas).for_each(Lone::freeze);
    gateways.iter_mut().chain(stage.workers()).for_each(Lone::kill);
    stage.table.restart(ALL_FIVE, Table::cut_power);
    *stage.workers() =
        ["prefill", "decode"].map(|it| Lone::start(&format!("{it} --name {it} --sampled")));
    stage.list(&[]);
    let gateways = flags.each_ref().map(|it| stage.start(it));
    streams.assert_cut_off();

    let (a, began) = (gateways[0].api(), Instant::now());
    wait_until("a request to be served", || a.ask(&batch(Chat::sampled(1, 1))).ending == "length");
    wait_until("its cancel to be confirmed", || a.cancel(&running) == 200);
    assert!(began.elapsed() < SERVED_WITHIN, "it took {:?}", began.elapsed());
    assert_eq!(a.ask(&cancelled).ending, "cancelled");
    streams.assert_kept(a);
    assert_billed_once(&log);
}

/// It is billed apart from the [`Streams`].
fn batch(chat: Chat) -> Chat {
    chat.with("service_tier", "flex")
}

/// A state directory, in which one `baton up` runs after another. It has no secret but its own.
struct Home(TempDir);

impl Home {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, flags: &str) -> Command {
        let mut up = Command::new(BATON);
        up.args(
            format!("up --supervised --port 0 --decode 2 --sampled {flags}").split_whitespace(),
        );
        up.arg("--state-dir").arg(self.0.path()).env_remove("BATON_SECRET");
        up
    }

    fn up(&self, flags: &str) -> (Background, Fleet) {
        let up = Background::start(&mut self.command(flags));
        wait_until("its greeting", || up.stdout().contains("serving"));
        (up, Fleet::attach(self.0.path()).unwrap())
    }

    /// Runs a fleet that answers that chat, and stops it.
    fn answer(&self, flags: &str, chat: &Chat) -> String {
        let (mut up, fleet) = self.up(flags);
        let answer = gateway(&fleet, 0).ask(chat);
        chat.assert_answered(&answer);
        signal(up.id(), Signal::TERM).unwrap();
        up.wait_for_success();
        answer.text
    }
}

#[test]
fn answers_resume_after_up_is_started_again_at_other_ports_however_it_ended() {
    for ending in [Signal::KILL, Signal::TERM, Signal::INT] {
        let home = Home::new();
        let log = format!("--usage-log {}", home.path("usage").display());
        let (up, fleet) = home.up(&format!("--gateways 2 {log}"));
        let running = batch(Chat::sampled(1, ENDLESS));
        let _stream = gateway(&fleet, 1).open(&running);
        let mut streams = Streams::open(&[gateway(&fleet, 0), gateway(&fleet, 1)]);
        signal(up.id(), ending).unwrap();
        streams.assert_cut_off();
        wait_for("it to end", || Fleet::attach(home.0.path()).err());

        // The gateway that had `running` is not among these.
        let (_up, fleet) = home.up(&log);
        assert_eq!(gateway(&fleet, 0).cancel(&running), 200);
        streams.assert_kept(gateway(&fleet, 0));
        assert_billed_once(&home.path("usage"));
    }
}

#[test]
fn up_outlives_one_lost_disk_and_founds_no_table_in_place_of_a_lost_one() {
    let (home, chat) = (Home::new(), Chat::sampled(1, 20));
    let text = home.answer("", &chat);
    fs::remove_dir_all(home.path("ids/1")).unwrap();
    assert_eq!(home.answer("", &chat), text);

    for lost in [&["ids/0", "ids/2"][..], &["ids/0", "ids/1", "ids/2"]] {
        lost.iter().for_each(|disk| fs::remove_dir_all(home.path(disk)).unwrap());
        let said = complaint(&mut home.command(""));
        let advice = format!("remove {} to start a new one", home.path("ids").display());
        assert!(said.contains("has lost most") && said.contains(&advice), "{said}");
    }
    fs::remove_dir_all(home.path("ids")).unwrap();
    assert_ne!(home.answer("", &chat), text);
}

#[test]
fn up_refuses_another_number_of_shards_and_leaves_its_table_alone() {
    let (home, chat) = (Home::new(), Chat::sampled(1, 20));
    let text = home.answer("--shards 2", &chat);
    let said = complaint(&mut home.command(""));
    assert!(said.contains("Say --shards 2"), "{said}");
    assert_eq!(home.answer("--shards 2", &chat), text);
}

#[test]
fn a_table_is_opened_only_under_its_own_salt() {
    let (home, chat) = (Home::new(), Chat::sampled(1, 20));
    let text = home.answer("", &chat);
    let (salt, other) = (fs::read_to_string(home.path("secret")).unwrap(), home.path("other"));
    let flags = format!("--secret-file {}", other.display());

    fs::write(&other, "another-long-random-secret\n").unwrap();
    let said = complaint(&mut home.command(&flags));
    assert!(said.contains("founded under another cluster secret"), "{said}");

    fs::write(&other, format!("salt {}\nanother-long-random-secret\n", salt.trim())).unwrap();
    assert_eq!(home.answer(&flags, &chat), text);
}

#[test]
fn only_its_user_can_read_the_secret_and_the_table_that_up_keeps() {
    let home = Home::new();
    fs::set_permissions(&home.0, fs::Permissions::from_mode(0o755)).unwrap();
    // As a release that kept no table leaves them when it is killed.
    ["last-run", "fleet.json", "members.json"]
        .iter()
        .for_each(|it| fs::write(home.path(it), "").unwrap());
    home.answer("", &Chat::sampled(1, 2));
    for name in ["secret", "ids/0", "ids/1", "ids/2"] {
        assert_eq!(
            fs::metadata(home.path(name)).unwrap().permissions().mode() & 0o077,
            0,
            "{name}"
        );
    }
}
