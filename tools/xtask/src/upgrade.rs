//! Builds a stand-in for the next release, and rolls a loaded fleet to it and back.
//!
//! The stand-in is a copy of this tree in which each kind of link has a new field or a new message.

use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::run_command;

const FOLDER: &str = "target/next-release";

/// What a build needs of the tree.
const SOURCES: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "tools"];

/// A file, some text that it has once, and what to put after that.
const ADDITIONS: &[(&str, &str, &str)] = &[
    // From a gateway to a worker: a field, and a message.
    (
        "crates/protocol/src/worker/orders.rs",
        "pub struct Reserve {",
        "#[n(40)] pub zone: Option<String>,",
    ),
    ("crates/gateway/src/request/attempts.rs", "= Reserve {", r#"zone: Some("a".into()),"#),
    ("tools/sim/src/rig/calls.rs", "\n    Reserve {", "zone: None,"),
    ("crates/protocol/src/worker/calls.rs", "pub enum Call {", "#[n(900)] Hint(#[n(0)] u64),"),
    (
        "crates/cluster/src/links.rs",
        "self.actions.push(Action::Call(id, Call::Hello(self.me)));",
        "self.actions.push(Action::Call(id, Call::Hint(1)));",
    ),
    // From a worker to a gateway: a field.
    ("crates/protocol/src/worker/load.rs", "pub struct Load {", "#[n(40)] pub heat: Option<f32>,"),
    ("crates/vllm/src/worker/mod.rs", "let mut load = Load {", "heat: Some(0.5),"),
    // From a gateway to the ID table: a field that goes into its log, and a message.
    ("crates/protocol/src/table/mod.rs", "pub struct Batch {", "#[n(40)] pub trace: Option<u64>,"),
    ("crates/ids/src/client/session.rs", "Batch { lease,", "trace: Some(1),"),
    ("crates/protocol/src/table/mod.rs", "pub enum Call {", "#[n(900)] Hint(#[n(0)] u64),"),
    (
        "crates/ids/src/client/links.rs",
        "self.send(ordinal, Call::Hello(self.lease));",
        "self.send(ordinal, Call::Hint(1));",
    ),
    ("crates/ids/src/service/mod.rs", "match call {", "Call::Hint(_) => {}"),
    // Between replicas: a field.
    ("crates/ids/src/replica/messages.rs", "struct Hello {", "#[n(40)] pub rack: Option<u8>,"),
    ("crates/ids/src/replica/mod.rs", "let hello = Hello {", "rack: Some(1),"),
];

pub fn test() -> Result<()> {
    let mut test = Command::new("cargo");
    test.args("test --workspace --test end_to_end upgrades:: -- --ignored".split(' '));
    run_command(test.env("NEXT_RELEASE", build()?))
}

/// Builds the stand-in, and returns its path.
pub fn build() -> Result<PathBuf> {
    let folder = path::absolute(FOLDER)?;
    fs::create_dir_all(&folder)?;
    run_command(Command::new("rm").arg("-rf").args(SOURCES).current_dir(&folder))?;
    // With their times, so that cargo builds again only what has changed.
    run_command(Command::new("cp").arg("-a").args(SOURCES).arg(&folder))?;
    for &(file, place, addition) in ADDITIONS {
        add(&folder.join(file), place, addition)?;
    }
    let mut build = Command::new("cargo");
    build.args("build --locked --profile test --target-dir target".split(' '));
    run_command(
        build.current_dir(&folder).env("BATON_BUILD", "next").env("CARGO_INCREMENTAL", "0"),
    )?;
    Ok(folder.join("target/debug/baton"))
}

fn add(file: &Path, place: &str, addition: &str) -> Result<()> {
    let source = fs::read_to_string(file)?;
    ensure!(
        source.matches(place).count() == 1,
        "{} must have `{place}` once: bring {} up to date",
        file.display(),
        file!()
    );
    // The file counts as changed only if its source or the additions have.
    let changed = fs::metadata(file)?.modified()?.max(fs::metadata(file!())?.modified()?);
    fs::write(file, source.replace(place, &format!("{place} {addition}")))?;
    Ok(File::open(file)?.set_modified(changed)?)
}
