//! What each crate must never know.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

fn may_depend(user: &str, used: &str) -> bool {
    match user {
        "model" | "pool" | "runtime" => false,
        "fabric" => matches!(used, "pool" | "runtime"),
        // It judges a fleet from outside, so it must not share the fleet's mistakes.
        "lab" => used == "model",
        "baton" | "sim" | "verify" => true,
        // Nodes know each other only by their messages, and no crate below them knows any.
        _ => !matches!(used, "gateway" | "prefill" | "decode"),
    }
}

pub fn check() -> Result<()> {
    let output =
        Command::new("cargo").args(["metadata", "--no-deps", "--format-version=1"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: Value = serde_json::from_slice(&output.stdout)?;

    for package in list(&metadata["packages"]) {
        let user = short_name(package);
        for dependency in list(&package["dependencies"]) {
            let ours = dependency["path"].is_string() && dependency["kind"] != "dev";
            let used = short_name(dependency);
            ensure!(!ours || may_depend(user, used), "{user} must not depend on {used}");
        }
        if !matches!(user, "fabric" | "xtask") {
            let manifest = Path::new(package["manifest_path"].as_str().context("no manifest")?);
            check_safe(manifest.parent().context("no directory")?)?;
        }
    }
    Ok(())
}

/// The workspace denies `unsafe`, but any file could allow it again.
fn check_safe(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| check_safe(&entry?.path()));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        for (line, number) in fs::read_to_string(path)?.lines().zip(1..) {
            let code = line.split_once("//").map_or(line, |(code, _)| code);
            let safe = !code.contains("unsafe ") && !code.contains("unsafe_code");
            ensure!(safe, "{}:{number}: only fabric may use `unsafe`", path.display());
        }
    }
    Ok(())
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn short_name(package: &Value) -> &str {
    package["name"].as_str().unwrap_or_default().trim_start_matches("baton-")
}
