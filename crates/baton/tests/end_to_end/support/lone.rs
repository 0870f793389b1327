//! A node that is started by itself, as a service manager would start it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::Deref;
use std::process::{Child, Command, Stdio};

use baton_lab::fleet::{Node, PROMPT_DRAIN, Signal, call_admin, signal};
use hyper::Version;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::{BATON, Gateway, Table, wait_for, wait_until};

pub const SECRET: &str = "correct-horse-battery-staple";

/// `baton` with these arguments and [`SECRET`]. A gateway has [this test's table](Table::of_this_test).
pub fn baton(arguments: &str) -> Command {
    let mut command = Command::new(BATON);
    command.args(arguments.split_whitespace()).env("BATON_SECRET", SECRET).envs(PROMPT_DRAIN);
    if arguments.starts_with("gateway") && !arguments.contains("--ids") {
        command.env("BATON_IDS", Table::of_this_test());
    }
    command
}

pub struct Lone {
    node: Node,
    ports: Value,
    process: Child,
    log: NamedTempFile,
}

impl Lone {
    /// A role and its flags. It gets free ports.
    pub fn start(arguments: &str) -> Self {
        Self::run(
            baton(arguments).envs([("BATON_LISTEN", "127.0.0.1:0"), ("BATON_HTTP", "127.0.0.1:0")]),
        )
    }

    pub fn run(command: &mut Command) -> Self {
        let log = NamedTempFile::new().unwrap();
        command.arg("--supervised").stdout(Stdio::piped()).stderr(log.reopen().unwrap());
        let (mut process, mut line) = (command.spawn().unwrap(), String::new());
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(!line.is_empty(), "{}", fs::read_to_string(&log).unwrap());
        let ports: Value = serde_json::from_str(&line).unwrap();
        let mut arguments = command.get_args().map(|argument| argument.to_str().unwrap());
        let role =
            arguments.find(|it| ["gateway", "prefill", "decode", "ids"].contains(it)).unwrap();
        let admin = format!("http://{}", ports["admin"].as_str().unwrap());
        let node = json!({"name": role, "role": role, "pid": process.id(), "admin": admin, "address": ports["listen"]});
        Self { node: serde_json::from_value(node).unwrap(), ports, process, log }
    }

    /// `listen`, `admin`, `http` or `nic`.
    pub fn address(&self, port: &str) -> &str {
        self.ports[port].as_str().unwrap()
    }

    pub fn api(&self) -> Gateway {
        Gateway { address: self.address("http").parse().unwrap(), version: Version::HTTP_11 }
    }

    #[track_caller]
    pub fn ready_api(&self) -> Gateway {
        wait_until("health", || self.api().get("/health").status == 200);
        self.api()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    #[track_caller]
    pub fn wait_for_log(&self, words: &str) {
        wait_until(&format!("`{words}` in the log"), || self.log().contains(words));
    }

    /// Waits until its health check gives this reason. It must not pass meanwhile.
    #[track_caller]
    pub fn assert_unready(&self, reason: &str) {
        wait_until(&format!("`{reason}` from /health"), || {
            let said = call_admin(&self.admin, "GET /health", "").expect_err("it is ready");
            said.to_string().contains(reason)
        });
    }

    pub fn drain(&self) {
        // It heeds signals from just before it answers on its admin port.
        wait_until("the admin port", || self.status().is_ok());
        signal(self.pid, Signal::TERM).unwrap();
        self.wait_for_log("draining");
    }

    pub fn freeze(&self) {
        signal(self.pid, Signal::STOP).unwrap();
    }

    pub fn thaw(&self) {
        signal(self.pid, Signal::CONT).unwrap();
    }

    /// Returns once it has gone.
    pub fn kill(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }

    pub fn is_running(&mut self) -> bool {
        self.process.try_wait().unwrap().is_none()
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) {
        let status = wait_for("the node to exit", || self.process.try_wait().unwrap());
        assert!(status.success(), "{status}: {}", self.log());
    }
}

impl Deref for Lone {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl Drop for Lone {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let state = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            eprintln!("{} at {}, process {state:.30}\n{log}", self.name, self.admin);
        }
        self.kill();
    }
}

/// The names of the workers to which a gateway has a link, and that take work.
pub fn peers_up(gateway: &Node) -> Vec<String> {
    let status = gateway.status().unwrap();
    let up = status["peers"].as_array().unwrap().iter().filter(|peer| peer["state"] == "up");
    up.map(|peer| peer["name"].as_str().unwrap().to_owned()).collect()
}
