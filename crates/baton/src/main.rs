//! The command line.

mod admin;
mod fault;
mod state_dir;
mod up;

use std::process::ExitCode;

use clap::Parser;

/// Two-stage chat serving in which a late write can never land on a reused page.
#[derive(Parser)]
#[command(name = "baton", version)]
enum Command {
    /// Run a whole fleet on this machine, each node in its own process.
    Up(up::Args),
    /// Make the NICs of a running fleet misbehave for a while.
    Fault(fault::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Up(args) => up::run(args),
        Command::Fault(args) => fault::run(args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
