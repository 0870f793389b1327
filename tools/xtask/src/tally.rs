//! One total for all the test programs that a run starts.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use crate::as_from_a_shell;

#[derive(Default)]
pub struct Tally {
    /// The harness counts a test that skipped itself among these.
    passed: usize,
    failed: usize,
    skipped: BTreeSet<String>,
}

impl Tally {
    /// Runs `cargo` and passes its output on. False if it fails.
    pub fn cargo(&mut self, arguments: &str) -> Result<bool> {
        eprintln!("$ cargo {arguments}");
        let mut command = Command::new("cargo");
        command.args(arguments.split(' ')).stdout(Stdio::piped());
        let mut cargo = as_from_a_shell(&mut command).spawn().context("cannot run cargo")?;
        for line in BufReader::new(cargo.stdout.take().expect("piped")).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned();
            println!("{line}");
            self.count(&line);
        }
        Ok(cargo.wait()?.success())
    }

    /// Counts the tests in a stage's log. A stage that reports no number counts as one test.
    pub fn count_stage(&mut self, log: &str, has_passed: bool) {
        let (passed, failed) = (self.passed, self.failed);
        log.lines().for_each(|line| self.count(line));
        self.passed += usize::from(has_passed && self.passed == passed);
        self.failed += usize::from(!has_passed && self.failed == failed);
    }

    /// The total, in the form that CI systems read.
    pub fn plain(&self) -> String {
        format!("{} passed, {} failed", self.passed.saturating_sub(self.skipped.len()), self.failed)
    }

    /// Reads the closing lines of Rust's test harness and of pytest.
    fn count(&mut self, line: &str) {
        if let Some((_, test)) = line.split_once("SKIPPED ") {
            self.skipped.insert(test.into());
        } else if line.starts_with("test result: ") || line.starts_with("==") {
            let number_before = |word| line.split_once(word)?.0.rsplit(' ').next()?.parse().ok();
            self.passed += number_before(" passed").unwrap_or(0);
            self.failed += number_before(" failed").unwrap_or(0);
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (skipped, failed) = (self.skipped.len(), self.failed);
        let passed = self.passed.saturating_sub(skipped);
        write!(out, "In all: {passed} passed, {failed} failed, {skipped} skipped.")?;
        self.skipped.iter().try_for_each(|test| write!(out, " Skipped {test}."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skipped_test_is_named_and_is_not_a_pass() {
        let mut tally = Tally::default();
        tally.count("test a ... SKIPPED a, which needs chromium");
        tally.count("test result: ok. 10 passed; 0 failed; 0 ignored");
        tally.count("test result: FAILED. 3 passed; 1 failed; 0 ignored");
        let total = "In all: 12 passed, 1 failed, 1 skipped. Skipped a, which needs chromium.";
        assert_eq!(tally.to_string(), total);
    }

    #[test]
    fn a_stage_counts_as_its_tests_or_else_as_one() {
        let mut tally = Tally::default();
        tally.count_stage("=== 2 failed, 30 passed, 4 xfailed in 9s ===", false);
        tally.count_stage("a pod gets its node's zone", true);
        tally.count_stage("error: could not compile", false);
        assert_eq!(tally.plain(), "31 passed, 3 failed");
    }
}
