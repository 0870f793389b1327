//! Where a node's settings come from: a flag, or else the environment, or else a file.
//!
//! `--page-bytes 512` is also `BATON_PAGE_BYTES=512`, and `page-bytes = 512` in the file. The file
//! only changes the flags' defaults, so all three are checked by the same parsers. A configuration
//! crate would need every setting declared a second time.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Arg, Command};
use toml::{Table, Value};

/// The nodes', and those that must reach the same nodes with the same secret.
const SUBCOMMANDS: [&str; 5] = ["gateway", "prefill", "decode", "ids", "retire"];

/// Lets the environment and the `--config` file set the flags of the nodes' subcommands.
pub fn with_settings(command: Command) -> Result<Command> {
    let command = change_flags(command, with_variable);
    // A bad command line is reported when it is parsed in earnest.
    let Ok(first_look) = command.clone().try_get_matches() else { return Ok(command) };
    let node = SUBCOMMANDS.into_iter().find_map(|name| first_look.subcommand_matches(name));
    let node = node.map(|node| node.subcommand().map_or(node, |(_, inner)| inner));
    let Some(path) = node.and_then(|node| node.get_one::<PathBuf>("config")) else {
        return Ok(command);
    };
    with_file(command, path).with_context(|| format!("--config {}", path.display()))
}

fn change_flags(mut command: Command, mut change: impl FnMut(Arg) -> Arg) -> Command {
    for name in SUBCOMMANDS {
        // A setting never says whom to retire, forces that, or gives the operator's word.
        let mut change = |flag: Arg| match flag.get_id().as_str() {
            "name" | "force" if name == "retire" => flag,
            "none_lost" | "table" | "discard" => flag,
            _ => change(flag),
        };
        command = command.mut_subcommand(name, |node| {
            node.mut_args(&mut change).mut_subcommands(|inner| inner.mut_args(&mut change))
        });
    }
    command
}

fn with_variable(flag: Arg) -> Arg {
    let variable = format!("BATON_{}", flag.get_id().as_str().to_uppercase());
    if flag.is_hide_set() { flag } else { flag.env(variable) }
}

/// One file can serve a whole fleet: each role passes over the settings of the others.
fn with_file(mut command: Command, path: &Path) -> Result<Command> {
    for (name, value) in read(path)? {
        let (id, mut is_known) = (name.replace('-', "_"), false);
        command = change_flags(command, |flag| {
            let is_named = *flag.get_id() == id && id != "config";
            is_known |= is_named;
            if is_named { flag.default_values(words(&value)) } else { flag }
        });
        ensure!(is_known, "no setting is called `{name}`: they are named as the flags in --help");
    }
    Ok(command)
}

fn read(path: &Path) -> Result<Table> {
    let text = baton_text::read(path)?;
    // The usual message quotes the line, and someone will have put a secret there.
    text.parse::<Table>().map_err(|error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow!("line {}: {}", before.split(|&byte| byte == b'\n').count(), error.message())
    })
}

fn words(value: &Value) -> Vec<String> {
    match value {
        Value::Array(values) => values.iter().flat_map(words).collect(),
        Value::String(text) => vec![text.clone()],
        other => vec![other.to_string()],
    }
}
