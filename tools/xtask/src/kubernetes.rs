//! Installs the chart on a real API server on loopback, under the `restricted` pod security level.
//!
//! Kubernetes' own controllers make the pods. There is no kubelet, so none of them runs.

use std::fs::{self, File};
use std::io::Read;
use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;

use crate::{cache, run_command};

const VERSION: &str = "1.34.3";
const HELM_VERSION: &str = "4.2.0";

/// Each fleet's namespace, its values, and how many workloads it has.
const FLEETS: [(&str, &str, usize); 2] = [("fake", "values.yaml", 5), ("vllm", "example.yaml", 7)];

const ZONE_LABEL: &str = "topology.kubernetes.io/zone";

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(180);

pub fn test() -> Result<()> {
    let cluster = Cluster::start(install()?)?;
    let node = r#"{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "one"}}"#;
    cluster.apply("default", "node.json", node)?;
    cluster.kubectl(&format!("label node one {ZONE_LABEL}=east"))?;
    for (namespace, values, count) in FLEETS {
        cluster.create_restricted_namespace(namespace)?;
        cluster.helm(&format!("install -n {namespace}"), values)?;
        let workloads = cluster.kubectl(&format!("-n {namespace} get deploy,sts -o name"))?;
        ensure!(workloads.lines().count() == count, "it has {count} workloads, not {workloads}");
        for workload in workloads.lines() {
            let pods = format!("-n {namespace} get {workload} -o jsonpath={{.status.replicas}}");
            cluster
                .wait_for(&format!("a pod of {workload}"), &pods, |it| !matches!(it, "" | "0"))?;
            println!("{namespace}: {workload} has pods");
        }
        check_table(&cluster, namespace)?;
    }
    // A Job's image cannot be changed, nor a workload's selector.
    cluster.helm("upgrade -n vllm --set images.baton=next", "example.yaml")?;
    check_zone(&cluster)?;
    check_refusals(&cluster)
}

/// Each replica claims a volume, and a pod is made to found the table.
fn check_table(cluster: &Cluster, namespace: &str) -> Result<()> {
    let claims = format!("-n {namespace} get pvc -l role=ids -o name");
    cluster.wait_for("five replicas' volumes", &claims, |it| it.lines().count() == 5)?;
    let init = format!("-n {namespace} get pods -l role=init -o name");
    cluster.wait_for("a pod of `baton ids init`", &init, |it| !it.is_empty())?;
    println!("{namespace}: each replica has a volume, and `baton ids init` has a pod");
    Ok(())
}

/// `--zone` reads a label that a pod gets from its node.
fn check_zone(cluster: &Cluster) -> Result<()> {
    let binding =
        r#"{"metadata": {"name": "baton-gateway-0"}, "target": {"kind": "Node", "name": "one"}}"#;
    cluster.write("binding.json", binding)?;
    let bind = "create -f binding.json --raw /api/v1/namespaces/vllm/pods/baton-gateway-0/binding";
    cluster.wait_for("a pod to be bound", bind, |_| true)?;
    let in_zone = cluster.kubectl(&format!("-n vllm get pods -l {ZONE_LABEL}=east -o name"))?;
    ensure!(in_zone == "pod/baton-gateway-0", "a pod does not get its node's zone");
    println!("a pod gets its node's zone");
    Ok(())
}

/// Proves that the test can fail, by spoiling etcd's manifest.
fn check_refusals(cluster: &Cluster) -> Result<()> {
    let good = cluster.helm("template --show-only templates/etcd.yaml", "values.yaml")?;
    let typo = cluster.helm("template --set models[0].name=a,models[0].gpu=2", "values.yaml");
    ensure!(typo.is_err_and(|it| it.to_string().contains("'gpu'")), "an unknown value was taken");
    cluster.create_restricted_namespace("bad")?;
    for (from, to, complaint) in [
        ("allowPrivilegeEscalation: false", "allowPrivilegeEscalation: true", "PodSecurity"),
        ("readinessProbe", "readinesProbe", "readinesProbe"),
    ] {
        match cluster.apply("bad", "bad.yaml", &good.replace(from, to)) {
            Err(error) if error.to_string().contains(complaint) => println!("`{to}` is refused"),
            outcome => bail!("`{to}` was not refused as it should be: {outcome:?}"),
        }
    }
    // That was only a warning. The pod itself must be forbidden.
    let is_forbidden = |events: &str| events.contains("forbidden: violates PodSecurity");
    cluster.wait_for("the bad pod's refusal", "-n bad get events", is_forbidden)
}

/// Returns the directory of the programs. They take 650 MB, so every checkout shares one copy.
pub fn install() -> Result<PathBuf> {
    let home = cache()?.join(format!("kubernetes-{VERSION}-{HELM_VERSION}"));
    fs::create_dir_all(&home)?;
    let lock = File::create(home.join("lock"))?;
    lock.lock()?;
    let (prefix, installed) = (home.join("env"), home.join("installed"));
    if !installed.exists() {
        let runs = |program: &&str| Command::new(program).arg("--version").output().is_ok();
        let conda = ["micromamba", "mamba", "conda"].into_iter().find(runs);
        let conda = conda
            .context("Kubernetes comes from conda-forge: install micromamba, mamba or conda")?;
        _ = fs::remove_dir_all(&prefix);
        let mut create = Command::new(conda);
        create.args(
            "create --quiet --yes --override-channels --channel conda-forge --prefix".split(' '),
        );
        create
            .arg(&prefix)
            .args(["server", "client"].map(|it| format!("kubernetes-{it}={VERSION}")));
        run_command(
            create.args(["etcd", "openssl"]).arg(format!("kubernetes-helm={HELM_VERSION}")),
        )?;
        fs::write(installed, "")?;
    }
    // The tests that run the chart's command lines look here first.
    fs::create_dir_all("target")?;
    _ = fs::remove_file("target/helm");
    symlink(prefix.join("bin/helm"), "target/helm")?;
    Ok(prefix.join("bin"))
}

/// Its processes end when it is dropped.
struct Cluster {
    programs: PathBuf,
    files: TempDir,
    processes: Vec<Child>,
}

impl Cluster {
    fn start(programs: PathBuf) -> Result<Self> {
        let mut cluster = Self { programs, files: TempDir::new()?, processes: Vec::new() };
        let mut random = [0; 16];
        File::open("/dev/urandom")?.read_exact(&mut random)?;
        let (token, [etcd, peers, api]) = (u128::from_le_bytes(random), free_ports()?);
        cluster.write("tokens", &format!("{token},test,test,system:masters\n"))?;
        let config = format!(
            "clusters: [{{name: test, cluster: {{server: 'https://127.0.0.1:{api}', certificate-authority: apiserver.crt}}}}]\n\
             users: [{{name: test, user: {{token: '{token}'}}}}]\n\
             contexts: [{{name: test, context: {{cluster: test, user: test}}}}]\n\
             current-context: test\n"
        );
        cluster.write("config", &config)?;
        run_command(cluster.command("openssl").args("genrsa -out accounts.key 2048".split(' ')))?;

        let (etcd, peers) =
            (format!("http://127.0.0.1:{etcd}"), format!("http://127.0.0.1:{peers}"));
        cluster.spawn(&format!(
            "etcd --unsafe-no-fsync --listen-client-urls={etcd} --advertise-client-urls={etcd} \
             --listen-peer-urls={peers} --initial-advertise-peer-urls={peers} --initial-cluster=default={peers}"
        ))?;
        cluster.spawn(&format!(
            "kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={api} \
             --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --cert-dir=. \
             --token-auth-file=tokens --authorization-mode=RBAC --service-cluster-ip-range=10.0.0.0/24 \
             --service-account-issuer=https://127.0.0.1 --service-account-key-file=accounts.key \
             --service-account-signing-key-file=accounts.key --feature-gates=PodTopologyLabelsAdmission=true"
        ))?;
        cluster.wait_for("the API server", "get --raw /readyz", |it| it == "ok")?;
        cluster.spawn(
            "kube-controller-manager --kubeconfig=config --secure-port=0 --leader-elect=false \
             --controllers=deployment,replicaset,statefulset,job,serviceaccount",
        )?;
        Ok(cluster)
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        Ok(fs::write(self.files.path().join(name), text)?)
    }

    /// With no environment, so that nothing can lead it to another cluster.
    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.env_clear().env("HOME", self.files.path()).current_dir(&self.files);
        command
    }

    fn spawn(&mut self, line: &str) -> Result<()> {
        let (program, arguments) = line.split_once(' ').expect("a program and its arguments");
        let log = File::options().create(true).append(true).open(self.files.path().join("log"))?;
        let process = self.command(program).args(arguments.split(' ')).stderr(log).spawn();
        self.processes.push(process.with_context(|| format!("cannot run {program}"))?);
        Ok(())
    }

    fn kubectl(&self, arguments: &str) -> Result<String> {
        output(&mut self.client("kubectl", &format!("--warnings-as-errors {arguments}")))
    }

    fn helm(&self, arguments: &str, values: &str) -> Result<String> {
        let (chart, mut helm) =
            (Path::new("deploy/helm").canonicalize()?, self.client("helm", arguments));
        output(helm.arg("baton").arg(&chart).arg("--values").arg(chart.join(values)))
    }

    fn client(&self, program: &str, arguments: &str) -> Command {
        let mut client = self.command(program);
        client.arg("--kubeconfig=config").args(arguments.split(' '));
        client
    }

    fn apply(&self, namespace: &str, name: &str, text: &str) -> Result<()> {
        self.write(name, text)?;
        self.kubectl(&format!("-n {namespace} apply --server-side --validate=strict -f {name}"))
            .map(drop)
    }

    fn create_restricted_namespace(&self, name: &str) -> Result<()> {
        let labels =
            ["enforce", "warn"].map(|mode| format!("pod-security.kubernetes.io/{mode}=restricted"));
        self.kubectl(&format!("create namespace {name}"))?;
        self.kubectl(&format!("label namespace {name} {}", labels.join(" "))).map(drop)
    }

    /// Runs `kubectl` until it succeeds, with output that is wanted.
    fn wait_for(
        &self,
        what: &str,
        arguments: &str,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.kubectl(arguments) {
                Ok(output) if is_wanted(&output) => return Ok(()),
                last if began.elapsed() > PATIENCE => {
                    eprintln!("{}", fs::read_to_string(self.files.path().join("log"))?);
                    bail!("gave up waiting for {what}: {last:?}");
                }
                _ => sleep(Duration::from_millis(200)),
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = process.kill();
            _ = process.wait();
        }
    }
}

/// A warning fails it too: that is all that a workload gets whose pods would be refused.
fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success() && !complaint.contains("Warning"), "{command:?}: {complaint}");
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

fn free_ports() -> Result<[u16; 3]> {
    let (mut ports, mut held) = ([0; 3], Vec::new());
    for port in &mut ports {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        *port = listener.local_addr()?.port();
        held.push(listener);
    }
    Ok(ports)
}
