//! What each crate must never know, as the code map in `ARCHITECTURE.md` has it.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use cargo_metadata::camino::Utf8Path;
use cargo_metadata::{DependencyKind, MetadataCommand, Package};

use crate::circles;

/// Words that a crate's code must not have.
struct Ban {
    words: &'static [&'static str],
    why: &'static str,
}

/// The workspace denies it, but any crate or file could allow it again.
const UNSAFE: Ban =
    Ban { words: &["unsafe", "unsafe_code"], why: "only transport may use `unsafe`" };

const THE_OUTSIDE: Ban = Ban {
    words: &["env", "fs", "io", "net", "os", "process", "thread", "time", "println", "eprintln"],
    why: "pool must know nothing of I/O or the time",
};

/// Whether one of our crates may depend on another, even in its tests.
fn may_depend(user: &str, used: &str) -> Result<bool> {
    let is_below_nodes = matches!(
        used,
        "model" | "pool" | "runtime" | "text" | "transport" | "protocol" | "cluster"
    );
    Ok(match user {
        "admin" | "parser" | "pool" | "runtime" | "text" | "xtask" => false,
        "model" | "policy" => used == "protocol",
        "transport" => matches!(used, "pool" | "runtime" | "text"),
        // Nodes know each other only by their messages, and no crate below them knows any.
        "protocol" | "cluster" => is_below_nodes,
        "transfer" => is_below_nodes && used != "model",
        "vllm" => (is_below_nodes && used != "model") || matches!(used, "policy" | "transfer"),
        "fake" => is_below_nodes || matches!(used, "policy" | "transfer" | "vllm"),
        // Of a model, they know only a tokenizer.
        "gateway" => (is_below_nodes && used != "model") || matches!(used, "ids" | "usage"),
        "ids" => matches!(used, "cluster" | "protocol" | "runtime" | "transport"),
        "openai" => matches!(used, "gateway" | "parser" | "protocol" | "runtime" | "usage"),
        "usage" => used == "runtime",
        // It judges a fleet from outside, so it must not share the fleet's mistakes.
        "lab" => matches!(used, "admin" | "model" | "text"),
        // The compiler keeps from these what is private to a node.
        "sim" | "baton" => true,
        _ => bail!("{user} is new: give it a row in ARCHITECTURE.md, and a rule in {}", file!()),
    })
}

pub fn check() -> Result<()> {
    MetadataCommand::new().no_deps().exec()?.packages.iter().try_for_each(check_crate)?;
    check_code("tools/fuzz/targets".into(), &UNSAFE)
}

fn check_crate(package: &Package) -> Result<()> {
    let user = short_name(&package.name);
    for dependency in &package.dependencies {
        let used = short_name(&dependency.name);
        let is_allowed = match dependency.path {
            Some(_) => may_depend(user, used)?,
            // Any other library could bring I/O or a clock with it.
            None if user == "pool" => {
                matches!(used, "minicbor" | "serde")
                    || dependency.kind == DependencyKind::Development
            }
            None => true,
        };
        ensure!(is_allowed, "{user} must not depend on {used}");
    }

    for root in package.targets.iter().filter(|it| it.is_lib() || it.is_bin()) {
        circles::check(&root.src_path)?;
    }

    let directory = package.manifest_path.parent().context("a manifest is in a directory")?;
    if user == "pool" {
        check_code(&directory.join("src"), &THE_OUTSIDE)?;
    }
    // This file has to spell the word.
    if !matches!(user, "transport" | "xtask") {
        check_code(directory, &UNSAFE)?;
    }
    Ok(())
}

fn check_code(path: &Utf8Path, ban: &Ban) -> Result<()> {
    if path.is_dir() {
        return path.read_dir_utf8()?.try_for_each(|entry| check_code(entry?.path(), ban));
    }
    if path.extension() == Some("rs") {
        for (line, number) in fs::read_to_string(path)?.lines().zip(1..) {
            let code = line.split_once("//").map_or(line, |(code, _)| code);
            // With hyphens, as etcd has a flag called `--unsafe-no-fsync`.
            let mut words = code.split(|it: char| !it.is_alphanumeric() && !"_-".contains(it));
            ensure!(!words.any(|it| ban.words.contains(&it)), "{path}:{number}: {}", ban.why);
        }
    }
    Ok(())
}

fn short_name(package: &str) -> &str {
    package.trim_start_matches("baton-")
}
