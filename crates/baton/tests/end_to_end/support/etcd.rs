//! A real etcd server.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

use super::{SECRET, installed, output, own_loopback, wait_until};

pub struct Etcd {
    /// Its own, so that nobody takes its port while it is stopped.
    ip: Ipv4Addr,
    cluster: String,
    data: TempDir,
    is_guarded: bool,
    /// Its environment, from its next start.
    pub settings: &'static [(&'static str, &'static str)],
    process: Option<Child>,
}

impl Etcd {
    pub fn cluster<const SERVERS: usize>() -> [Self; SERVERS] {
        let ips = [(); SERVERS].map(|()| own_loopback());
        let cluster = ips.map(|ip| format!("{ip}=http://{ip}:2480")).join(",");
        let mut servers = ips.map(|ip| Self::stopped(ip, cluster.clone()));
        servers.iter_mut().for_each(Self::start);
        servers.iter().for_each(|server| server.wait_for_members(0));
        servers
    }

    /// One that demands TLS, a client's certificate and a login, and grants only `baton/`.
    pub fn guarded() -> Self {
        let ip = own_loopback();
        let mut server = Self::stopped(ip, format!("{ip}=http://{ip}:2480"));
        let mut trustme = Command::new(installed("python"));
        // etcd calls itself with the server's certificate, at both addresses.
        trustme.args(["-m", "trustme", "--identities", &ip.to_string(), "127.0.0.1", "--dir"]);
        output(trustme.arg(server.data.path()));
        fs::write(server.file("login"), "baton:sesame\n").unwrap();
        server.is_guarded = true;
        server.start();
        server.demand_a_login();
        server
    }

    pub fn demand_a_login(&self) {
        wait_until("etcd to answer", || self.members().is_some());
        for order in [
            "user add root:root",
            "user add baton:sesame",
            "role add baton",
            "role grant-permission --prefix baton readwrite baton/",
            "user grant-role baton baton",
            "auth enable",
        ] {
            self.control(order).expect(order);
        }
    }

    fn stopped(ip: Ipv4Addr, cluster: String) -> Self {
        let data = tempfile::tempdir().unwrap();
        fs::write(data.path().join("secret"), format!("{SECRET}\n")).unwrap();
        Self { ip, cluster, data, is_guarded: false, settings: &[], process: None }
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.data.path().join(name)
    }

    pub fn url(&self) -> String {
        format!("http{}://{}:2479", if self.is_guarded { "s" } else { "" }, self.ip)
    }

    /// What a node or `baton up` needs to join the fleet that is listed here.
    pub fn flags(&self) -> String {
        format!("{} --secret-file {}", self.access(), self.file("secret").display())
    }

    /// What anyone needs to be let in.
    pub fn access(&self) -> String {
        let mut flags = self.tls_flags(["--etcd-ca", "--etcd-cert", "--etcd-key"]);
        flags.extend(
            self.is_guarded.then(|| format!("--etcd-login={}", self.file("login").display())),
        );
        format!("--etcd {} {}", self.url(), flags.join(" "))
    }

    fn tls_flags(&self, flags: [&str; 3]) -> Vec<String> {
        let files = flags.into_iter().zip(["client.pem", "server.pem", "server.key"]);
        let flag = |(flag, name)| format!("{flag}={}", self.file(name).display());
        files.filter(|_| self.is_guarded).map(flag).collect()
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
            .args(self.tls_flags(["--trusted-ca-file", "--cert-file", "--key-file"]))
            .args(self.is_guarded.then_some("--client-cert-auth"))
            .arg("--data-dir")
            .arg(self.data.path())
            .env_clear()
            .envs(self.settings.iter().copied())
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
        command.args(self.tls_flags(["--cacert", "--cert", "--key"]));
        command.args(self.is_guarded.then_some("--user=root:root"));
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
