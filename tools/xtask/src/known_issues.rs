//! The tests that are expected to fail, and the page that must list them all, and no others.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::{install, run, vllm};

const PAGE: &str = "docs/known-issues.md";

/// In the name of each module or file that has such tests.
const MARK: &str = "known_issues";

const VLLM_TESTS: &str = "tests/test_known_issues.py";

pub fn test() -> Result<()> {
    check()?;
    install()?;
    run(&format!("cargo test --workspace --tests --no-fail-fast {MARK}"))?;
    run("cargo build --profile test")?;
    run("tools/check/run --baton target/debug/baton known-issues")?;
    if !Path::new("python").join(VLLM_TESTS).exists() {
        return Ok(());
    }
    if !vllm::is_installed()? {
        println!("Skipped those in python/tests, which need `cargo xtask install-vllm`.");
        return Ok(());
    }
    vllm::test(&[VLLM_TESTS, "-m", "xfail"])
}

pub fn check() -> Result<()> {
    let mut tests = BTreeSet::new();
    for folder in ["crates", "tools", "python/tests"] {
        find(Path::new(folder), &mut tests)?;
    }
    let listed = BTreeSet::from_iter(listed(&fs::read_to_string(PAGE)?).map(String::from));
    let (unlisted, gone) = (&tests - &listed, &listed - &tests);
    ensure!(unlisted.is_empty(), "{PAGE} needs a line for each of {unlisted:?}");
    ensure!(gone.is_empty(), "{PAGE} names {gone:?}, and no such test is expected to fail");
    Ok(())
}

/// What is in backticks in a table's last column.
fn listed(page: &str) -> impl Iterator<Item = &str> {
    let cells =
        page.lines().filter_map(|line| line.trim_end().strip_suffix('|')?.rsplit('|').next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2))
}

fn find(path: &Path, tests: &mut BTreeSet<String>) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| find(&entry?.path(), tests));
    }
    if path.extension().is_some_and(|it| it == "rs" || it == "py") && !path.ends_with(file!()) {
        let (source, path) = (fs::read_to_string(path)?, path.to_string_lossy());
        let module = source.split_once(&format!("mod {MARK} {{")).map_or("", |(_, rest)| rest);
        let is_whole = path.contains(MARK);
        let scope = if is_whole { &source } else { module };
        tests.extend(expected_to_fail(scope).map(String::from));
    }
    Ok(())
}

/// The function that follows each mark of an expected failure.
fn expected_to_fail(source: &str) -> impl Iterator<Item = &str> {
    let marks =
        [("#[should_panic", "fn "), ("@pytest.mark.xfail", "def "), ("@known_issue", "def ")];
    marks.into_iter().flat_map(move |(mark, keyword)| {
        let marked = source.split(mark).skip(1);
        marked.filter_map(move |rest| rest.split_once(keyword)?.1.split('(').next())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_last_column_names_tests() {
        let page = "`no`\n| It gets `busy` | `one`, `other` |\n| `--flag` | None |";
        assert_eq!(Vec::from_iter(listed(page)), ["one", "other"]);
    }

    #[test]
    fn a_test_that_has_lost_its_mark_is_not_found() {
        let source = "#[test] fn fixed() {} #[test] #[should_panic] async fn open() {}";
        assert_eq!(Vec::from_iter(expected_to_fail(source)), ["open"]);
    }
}
