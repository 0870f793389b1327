//! `baton usage`: sums usage logs.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use baton_protocol::RequestName;
use baton_usage::Sum;

const GZIP_START: &[u8] = b"\x1f\x8b";

#[derive(clap::Args)]
pub struct Args {
    /// The logs of all gateways, in any order. `-` is standard input.
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,

    /// Count only what was logged from then on: a date or a time in UTC, as in 2027-01-31T12:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = time)]
    since: Option<SystemTime>,

    /// Count only what was logged before then.
    #[arg(long, value_name = "TIME", value_parser = time)]
    until: Option<SystemTime>,
}

fn time(text: &str) -> Result<SystemTime, &'static str> {
    let midnight = |_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
    let time = humantime::parse_rfc3339(text).or_else(midnight);
    time.map_err(|_| "must be like 2027-01-31, or 2027-01-31T12:00:00Z")
}

pub fn run(Args { files, since, until }: Args) -> Result<()> {
    ensure!(
        since.zip(until).is_none_or(|(since, until)| since < until),
        "--since must be before --until"
    );
    let mut sum = Sum::new(since, until, |id| RequestName::of(id).0);
    for path in files {
        read(&path, &mut sum).with_context(|| path.display().to_string())?;
    }
    if sum.torn_lines() > 0 {
        let note = "lines that a kill or a full disk cut short were passed over";
        _ = writeln!(io::stderr(), "note: {note}: {}", sum.torn_lines());
    }
    let mut output = io::stdout().lock();
    for total in sum.totals() {
        writeln!(output, "{}", serde_json::to_string(&total)?)?;
    }
    Ok(())
}

fn read(path: &Path, sum: &mut Sum) -> Result<()> {
    let reader: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(io::stdin().lock()),
        _ => Box::new(File::open(path)?),
    };
    let mut reader = BufReader::new(reader);
    ensure!(
        !reader.fill_buf()?.starts_with(GZIP_START),
        "it is compressed: use `zcat -f FILE... | baton usage -`"
    );
    let reader = BufReader::new(baton_text::decoded(reader));
    for (line, number) in reader.split(b'\n').zip(1u64..) {
        sum.add(&line?).with_context(|| format!("line {number}"))?;
    }
    Ok(())
}
