//! A real etcd server.

use std::fs;
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::{SECRET, installed, own_loopback, wait_until};

pub struct Etcd {
    /// Its own, so that nobody takes its port while it is stopped.
    ip: Ipv4Addr,
    cluster: String,
    data: TempDir,
    process: Option<Child>,
}

impl Etcd {
    pub fn cluster<const SERVERS: usize>() -> [Self; SERVERS] {
        let ips = [(); SERVERS].map(|()| own_loopback());
        let cluster = ips.map(|ip| format!("{ip}=http://{ip}:2480")).join(",");
        let servers = ips.map(|ip| {
            let data = tempfile::tempdir().unwrap();
            fs::write(data.path().join("secret"), format!("{SECRET}\n")).unwrap();
            let mut server = Self { ip, cluster: cluster.clone(), data, process: None };
            server.start();
            server
        });
        servers.iter().for_each(|server| server.wait_for_members(0));
        servers
    }

    pub fn url(&self) -> String {
        format!("http://{}:2479", self.ip)
    }

    /// What a node or `baton up` needs to join the fleet that is listed here.
    pub fn flags(&self) -> String {
        format!("--etcd {} --secret-file {}/secret", self.url(), self.data.path().display())
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub fn start(&mut self) {
        let Self { ip, cluster, .. } = &*self;
        let (clients, peers) = (self.url(), format!("http://{ip}:2480"));
        let process = Command::new(installed("etcd"))
            .args(["--name", &ip.to_string(), "--initial-cluster", cluster, "--unsafe-no-fsync"])
            .args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients])
            .args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers])
            .arg("--data-dir")
            .arg(self.data.path())
            .env_clear()
            .stderr(Stdio::null())
            .spawn();
        self.process = Some(process.unwrap());
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn wipe(&self) {
        fs::remove_dir_all(self.data.path().join("member")).unwrap();
    }

    /// What `etcdctl` prints, if it succeeds.
    pub fn control(&self, arguments: &str) -> Option<String> {
        let mut command = Command::new(installed("etcdctl"));
        command.env_clear().args(["--endpoints", &self.url()]).args(arguments.split(' '));
        let output = command.output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    pub fn members(&self) -> Option<usize> {
        Some(self.control("get --prefix --keys-only baton/")?.split_whitespace().count())
    }

    #[track_caller]
    pub fn wait_for_members(&self, count: usize) {
        wait_until(&format!("{count} members in etcd"), || self.members() == Some(count));
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.kill();
    }
}
