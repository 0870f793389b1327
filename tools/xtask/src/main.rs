//! `cargo xtask test`: the one command that runs every test.

mod circles;
mod known_issues;
mod kubernetes;
mod lanes;
mod layers;
mod links;
mod plan;
mod rdma;
mod second_fleet;
mod tally;
mod upgrade;
mod vllm;
mod wire;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};

const USAGE: &str = "\
usage: cargo xtask TASK
  test              `layers` and `install`, then every test that needs no vLLM and no guest
  test-rdma         test --transport rdma on Soft-RoCE, in guests under QEMU; an argument picks tests
  test-upgrade      roll a loaded fleet to a build with new fields and messages, and back
  test-second-fleet build the last release from history, and replace a loaded fleet of it with this tree's
  test-kubernetes   install the chart on a real API server, from conda-forge, at the `restricted` level
  lanes             run the table of stages on standard input, for .ci/run
  known-issues      the tests of open bugs, which are expected to fail
  layers            check what each crate knows, where `unsafe` is, and that no modules form a circle
  links             check that the manual's links lead to files and headings
  wire              check that other releases can read every message, and add new ones to wire.lock
  install           put the Python packages that tests use in target/venv

  up-vllm           serve a small real model on CPU; arguments go to `baton up`
                    with `--hybrid` first, a tiny Qwen3.5 with random weights
  lint-python       `ruff check` on all Python, and `mypy` on the connector, with vLLM's types
  test-vllm         test the connector and the gateway on real vLLM processes; arguments go to pytest
                    with only `--claims DIR`, share the files with other such runs, and build nothing
  test-wheel        test the wheel that users get, which takes minutes to link, on one stock vLLM
  compare-vllm      show what clients get from NIXL and from Baton, under three faults
  compare-vllm-versions
                    show what differs between them in the code that Baton relies on, and record it
  measure-vllm      time NIXL and Baton on the same cores
  measure-classes   time an interactive first token on vLLM, alone and beside batch work
  measure-gateway   time vllm-router with NIXL, and Baton's gateway
  measure-link      count the tokens that vLLM's HTTP server and the engine link can carry
  measure-renders   time the render of a long conversation's next turn
  measure-routes    time each route through Baton, and on one plain vLLM
  measure-tier      time a conversation's later turns on vLLM, with the second tier off and on
  install-vllm      put vLLM and a small model in ~/.cache/baton, or in $BATON_VLLM_HOME

With --no-run, each test task but `test-rdma` only installs and builds what it needs.";

fn main() -> ExitCode {
    let words: Vec<_> = env::args().skip(1).collect();
    match perform(&words.iter().map(String::as_str).collect::<Vec<_>>()) {
        Ok(code) => code,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn perform(task: &[&str]) -> Result<ExitCode> {
    env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))?;
    match task {
        ["lanes", names @ ..] => return lanes::run(names),
        ["test"] => test(),
        ["test", "--no-run"] => build_tests(),
        ["known-issues"] => known_issues::test(),
        ["test-rdma", arguments @ ..] => rdma::test(arguments),
        ["test-kubernetes"] => kubernetes::test(),
        ["test-kubernetes", "--no-run"] => kubernetes::install().map(drop),
        ["links"] => links::check(),
        ["layers"] => layers::check(),
        ["test-upgrade"] => install().and_then(|()| upgrade::test()),
        ["test-upgrade", "--no-run"] => upgrade::build().map(drop),
        ["wire"] => wire::update(),
        ["install"] => install(),
        ["test-second-fleet"] => install().and_then(|()| second_fleet::test()),
        ["test-second-fleet", "--no-run"] => second_fleet::build().map(drop),
        ["lint-python"] => vllm::lint(),
        ["up-vllm", arguments @ ..] => vllm::up(arguments),
        ["test-wheel"] => vllm::test_released_wheel(),
        ["test-wheel", "--no-run"] => vllm::build_released_wheel().map(drop),
        ["test-vllm", "--no-run"] => vllm::build_tests().map(drop),
        ["test-vllm", "--claims", folder] => vllm::test_unclaimed(folder),
        ["test-vllm", arguments @ ..] => vllm::test(arguments),
        ["compare-vllm", arguments @ ..] => vllm::script("compare.py", arguments),
        ["compare-vllm-versions"] => vllm::compare_versions(),
        ["measure-vllm", arguments @ ..] => vllm::script("measure.py", arguments),
        ["measure-link", arguments @ ..] => vllm::script("measure_link.py", arguments),
        ["measure-renders"] => vllm::script("measure_renders.py", &[]),
        ["measure-routes", arguments @ ..] => vllm::script("measure_routes.py", arguments),
        ["measure-classes", arguments @ ..] => vllm::script("measure_classes.py", arguments),
        ["measure-gateway", arguments @ ..] => vllm::script("measure_gateway.py", arguments),
        ["measure-tier", arguments @ ..] => vllm::script("measure_tier.py", arguments),
        ["install-vllm"] => vllm::install().map(|home| println!("{}", home.display())),
        ["help" | "--help" | "-h"] => {
            println!("{USAGE}");
            Ok(())
        }
        _ => bail!("no such task\n{USAGE}"),
    }?;
    Ok(ExitCode::SUCCESS)
}

/// Cargo's arguments for the tests. The sabotaged binary is built apart, so that it never replaces
/// `target/debug/baton`, which other tests may be running.
const SUITES: [&str; 2] = [
    "test --workspace",
    "test --package baton --features sabotage --target-dir target/sabotage --test end_to_end sabotage",
];

fn build_tests() -> Result<()> {
    thread::scope(|scope| {
        let builds = SUITES.map(|it| scope.spawn(move || run(&format!("cargo {it} --no-run"))));
        builds.into_iter().try_for_each(|it| it.join().expect("a build does not panic"))
    })
}

fn test() -> Result<()> {
    layers::check()?;
    wire::check()?;
    known_issues::check()?;
    install()?;
    let mut tally = tally::Tally::default();
    // CI stops at the first test program that fails.
    let is_ci = env::var_os("CI").is_some();
    let mut has_passed = true;
    for suite in SUITES {
        if !is_ci {
            has_passed &= tally.cargo(&format!("{suite} --no-fail-fast"))?;
        } else if has_passed {
            has_passed = tally.cargo(suite)?;
        }
    }
    println!("{tally}");
    ensure!(has_passed, "a test failed, or could not be built");
    Ok(())
}

fn install() -> Result<()> {
    let wanted = fs::read("tools/xtask/requirements.txt")?;
    let installed = Path::new("target/venv/requirements.txt");
    if fs::read(installed).is_ok_and(|installed| installed == wanted) {
        return Ok(());
    }
    run("python3 -m venv --clear target/venv").context("the tests need Python 3 with `venv`")?;
    run(
        "target/venv/bin/python -m pip install --quiet --requirement tools/xtask/requirements.txt",
    )?;
    Ok(fs::write(installed, wanted)?)
}

/// Where large installs go, which every checkout shares.
fn cache() -> Result<PathBuf> {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
    Ok(cache.context("no home directory: set XDG_CACHE_HOME")?.join("baton"))
}

fn run(line: &str) -> Result<()> {
    let (program, arguments) = line.split_once(' ').expect("a program and its arguments");
    run_command(Command::new(program).args(arguments.split(' ')))
}

/// Removes the variables in which `cargo run` describes this package. `ring`'s build script watches
/// them, so cargo would build it again, with all that uses it, after each build from a shell.
fn as_from_a_shell(command: &mut Command) -> &mut Command {
    let is_of_package =
        |it: &String| it.starts_with("CARGO_PKG_") || it.starts_with("CARGO_MANIFEST_");
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    names.filter(is_of_package).fold(command, Command::env_remove)
}

fn run_command(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let arguments: Vec<_> = command.get_args().collect();
    let line = format!("{program} {}", arguments.join(OsStr::new(" ")).display());
    eprintln!("$ {line}");
    let status = as_from_a_shell(command).status();
    let status = status.with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "`{line}` failed");
    Ok(())
}
