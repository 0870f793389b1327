//! Names the build: by `BATON_BUILD` if that is set, and otherwise by the commit.

use std::env;
use std::path::Path;
use std::process::Command;

fn git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-env-changed=BATON_BUILD");
    // The log grows whenever another commit is checked out.
    if let Some(log) = git("rev-parse --git-path logs/HEAD").filter(|it| Path::new(it).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
    let given = env::var("BATON_BUILD").ok().filter(|it| !it.is_empty());
    let build = given.or_else(|| git("rev-parse --short=10 HEAD")).unwrap_or("unknown".into());
    println!("cargo::rustc-env=BUILD={}+{build}", env!("CARGO_PKG_VERSION"));
}
