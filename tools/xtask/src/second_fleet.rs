//! Builds the last release from the repository's history, and replaces a loaded fleet of it.

use std::fs;
use std::path::{self, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::run_command;

/// Its nodes cannot work with this tree's.
const LAST_RELEASE: &str = "14b02db1";

const FOLDER: &str = "target/last-release";

pub fn test() -> Result<()> {
    let mut test = Command::new("cargo");
    test.args("test --workspace --test end_to_end second_fleet:: -- --ignored".split(' '));
    run_command(test.env("LAST_RELEASE", build()?))
}

/// Returns the program's path. Only that is kept, since it never changes.
pub fn build() -> Result<PathBuf> {
    let folder = path::absolute(FOLDER)?;
    let program = folder.join(format!("baton-{LAST_RELEASE}"));
    if program.exists() {
        return Ok(program);
    }
    let (source, archive) = (folder.join("source"), folder.join("source.tar"));
    fs::create_dir_all(&source)?;
    run_command(Command::new("git").args(["archive", LAST_RELEASE, "--output"]).arg(&archive))
        .with_context(|| format!("this needs a clone whose history has {LAST_RELEASE}"))?;
    run_command(Command::new("tar").arg("-xf").arg(&archive).current_dir(&source))?;
    let mut build = Command::new("cargo");
    build.args("build --locked --profile test --target-dir target".split(' '));
    run_command(
        build.current_dir(&source).env("BATON_BUILD", LAST_RELEASE).env("CARGO_INCREMENTAL", "0"),
    )?;
    fs::rename(source.join("target/debug/baton"), &program)?;
    fs::remove_dir_all(source)?;
    fs::remove_file(archive)?;
    Ok(program)
}
