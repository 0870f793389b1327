//! Where a node's settings come from: a flag, or else the environment, or else a file.
//!
//! `--page-bytes 512` is also `BATON_PAGE_BYTES=512`, and `page-bytes = 512` in the file. The file
//! only changes the flags' defaults, so all three are checked by the same parsers.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Arg, Command};
use toml::{Table, Value};

const ROLES: [&str; 3] = ["gateway", "prefill", "decode"];

/// Lets the environment and the `--config` file set the flags of the nodes' subcommands.
pub fn with_settings(mut command: Command) -> Result<Command> {
    for role in ROLES {
        command = command.mut_subcommand(role, |node| node.mut_args(with_variable));
    }
    let Ok(first_look) = command.clone().try_get_matches() else { return Ok(command) };
    let path = ROLES.iter().find_map(|role| first_look.subcommand_matches(role)?.get_one("config"));
    match path as Option<&PathBuf> {
        Some(path) => {
            with_file(command, path).with_context(|| format!("--config {}", path.display()))
        }
        None => Ok(command),
    }
}

fn with_variable(flag: Arg) -> Arg {
    let variable = format!("BATON_{}", flag.get_id().as_str().to_uppercase());
    if flag.is_hide_set() { flag } else { flag.env(variable) }
}

/// One file can serve a whole fleet: each role passes over the settings of the others.
fn with_file(mut command: Command, path: &Path) -> Result<Command> {
    let text = fs::read_to_string(path)?;
    // The usual message quotes the line, and someone will have put a secret there.
    let table = text.parse::<Table>().map_err(|error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow!("line {}: {}", before.split(|&byte| byte == b'\n').count(), error.message())
    })?;
    for (name, value) in table {
        let (id, mut is_known) = (name.replace('-', "_"), false);
        for role in ROLES {
            command = command.mut_subcommand(role, |node| {
                node.mut_args(|flag| {
                    let is_named = *flag.get_id() == id && id != "config";
                    is_known |= is_named;
                    if is_named { flag.default_values(words(&value)) } else { flag }
                })
            });
        }
        ensure!(is_known, "no setting is called `{name}`: they are named as the flags in --help");
    }
    Ok(command)
}

fn words(value: &Value) -> Vec<String> {
    match value {
        Value::Array(values) => values.iter().flat_map(words).collect(),
        Value::String(text) => vec![text.clone()],
        other => vec![other.to_string()],
    }
}
