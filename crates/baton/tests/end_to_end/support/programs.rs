//! Other people's programs.

use std::io::{self, Write};
use std::process::{Child, Command};
use std::{env, fs, thread};

use tempfile::NamedTempFile;

use super::wait_for;

pub const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// The path of a program from `tools/xtask/requirements.txt`.
#[track_caller]
pub fn installed(program: &str) -> String {
    let path = format!("{}/../../target/venv/bin/{program}", env!("CARGO_MANIFEST_DIR"));
    assert!(fs::exists(&path).unwrap(), "{program} is not installed: run `cargo xtask install`");
    path
}

/// One of the Python scripts that lie beside the tests.
#[track_caller]
pub fn script(name: &str) -> Command {
    let mut python = Command::new(installed("python"));
    python.arg(format!("{}/tests/end_to_end/{name}", env!("CARGO_MANIFEST_DIR")));
    python
}

/// For a test whose programs come from the system's packages. Only CI insists on those.
#[track_caller]
pub fn skip_for_want_of(programs: &str) {
    assert!(env::var_os("CI").is_none(), "{programs} must be on the PATH");
    // Not `println!`, which the harness hides when a test passes. `cargo xtask test` reads this.
    let test = thread::current().name().unwrap_or_default().to_owned();
    _ = writeln!(io::stdout(), "SKIPPED {test}, which needs {programs} on the PATH");
}

/// Runs a command that must succeed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [said, complained] =
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{command:?}: {said}{complained}");
    said
}

/// A program that runs until this is dropped. If the test has failed, its log is then shown.
pub struct Background {
    process: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Background {
    pub fn start(command: &mut Command) -> Self {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        Self { process: command.spawn().unwrap(), stdout, stderr }
    }

    pub fn id(&self) -> u32 {
        self.process.id()
    }

    pub fn stdout(&self) -> String {
        fs::read_to_string(&self.stdout).unwrap()
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    #[track_caller]
    pub fn wait_for_success(&mut self) {
        assert!(wait_for("the program to exit", || self.process.try_wait().unwrap()).success());
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        if thread::panicking() {
            eprintln!("{}", fs::read_to_string(&self.stderr).unwrap_or_default());
        }
    }
}
