//! The chart's manifests, as far as they can be tried without a cluster.

use std::fs;
use std::iter::repeat_n;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::Command;

use baton_lab::fleet::{Signal, call_admin, signal};
use hyper::Version;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

use crate::support::{
    BATON, Background, Chat, DEPLOY, Gateway, Lone, SECRET, baton, installed, output, own_loopback,
    skip_for_want_of, wait_until,
};

/// `cargo xtask test-kubernetes` installs it there.
fn helm() -> Command {
    let own = format!("{DEPLOY}/../target/helm");
    Command::new(if fs::exists(&own).unwrap() { &own } else { "helm" })
}

fn lacks_helm() -> bool {
    helm().arg("version").output().inspect_err(|_| skip_for_want_of("helm")).is_err()
}

fn manifests(values: &str) -> NamedTempFile {
    let (chart, file) = (format!("{DEPLOY}/helm"), NamedTempFile::with_suffix(".yaml").unwrap());
    let values = format!("--values={chart}/{values}");
    fs::write(&file, output(helm().args(["template", &chart, &values]))).unwrap();
    file
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

/// With the fake model. `python/tests/test_manifests.py` runs those for vLLM.
fn spec_of(workload: &str) -> Value {
    const TO_JSON: &str = "import json, sys, yaml
print(json.dumps([it for path in sys.argv[1:] for it in yaml.safe_load_all(open(path))]))";
    let mut python = Command::new(installed("python"));
    let objects = output(python.args(["-c", TO_JSON]).arg(manifests("values.yaml").path()));
    let objects: Value = serde_json::from_str(&objects).unwrap();
    let is_it =
        |it: &&Value| it["spec"]["template"].is_object() && it["metadata"]["name"] == workload;
    list(&objects).find(is_it).unwrap()["spec"].clone()
}

fn replicas(workload: &str) -> u8 {
    spec_of(workload)["replicas"].as_u64().unwrap() as u8
}

/// The last byte of the address of `baton-ids-0`. The others follow it.
const FIRST_REPLICA: u8 = 100;

fn replica_ip(etcd: Ipv4Addr, ordinal: u8) -> Ipv4Addr {
    let [a, b, c, _] = etcd.octets();
    Ipv4Addr::new(a, b, c, FIRST_REPLICA + ordinal)
}

/// The replicas of the ID table, once it has been founded, and confirmed as a new fleet's.
fn start_table(etcd: Ipv4Addr) -> Vec<Pod> {
    let start = |ordinal| Pod::start("baton-ids", replica_ip(etcd, ordinal), etcd);
    let pods = Vec::from_iter((0..replicas("baton-ids")).map(start));
    // It runs again at each `helm upgrade`.
    for _ in 0..2 {
        Pod::start("baton-ids-init-1", etcd, etcd).process.wait_for_success();
    }
    for pod in &pods {
        assert!(pod.passes("startupProbe"));
        wait_until("the probes", || pod.passes("readinessProbe") && pod.passes("livenessProbe"));
    }
    let ids = pods.iter().map(|pod| format!("{}:{}", pod.ip, pod.port(&"calls".into())));
    output(baton("ids confirm --none-lost --ids").arg(Vec::from_iter(ids).join(",")));
    pods
}

/// A workload's container, with a loopback address for its network and a directory for its volumes.
struct Pod {
    ip: Ipv4Addr,
    container: Value,
    process: Background,
    _volume: TempDir,
}

impl Pod {
    fn start(workload: &str, ip: Ipv4Addr, etcd: Ipv4Addr) -> Self {
        let container = spec_of(workload)["template"]["spec"]["containers"][0].clone();
        let volume = tempfile::tempdir().unwrap();
        fs::write(volume.path().join("secret"), SECRET).unwrap();
        fs::write(volume.path().join("api-keys"), "tenant sk-1f0c\n").unwrap();
        let mut changes = vec![
            // Or the stream that is to be drained would be over before the drain began.
            ("--drain-delay=5s".into(), "--drain-delay=0s".into()),
            ("0.0.0.0".into(), ip.to_string()),
            ("//baton-etcd:".into(), format!("//{etcd}:")),
        ];
        changes.extend(list(&container["volumeMounts"]).map(|mount| {
            let mount = mount["mountPath"].as_str().unwrap();
            (format!("={mount}/"), format!("={}/", volume.path().display()))
        }));
        let replica = |ordinal| {
            (format!("baton-ids-{ordinal}.baton-ids:"), format!("{}:", replica_ip(etcd, ordinal)))
        };
        changes.extend((0..replicas("baton-ids")).map(replica));
        for variable in list(&container["env"]) {
            let value = match variable["valueFrom"]["fieldRef"]["fieldPath"].as_str() {
                Some("status.podIP") => ip.to_string(),
                Some("metadata.name") => format!("{workload}-{}", ip.octets()[3]),
                Some("metadata.labels['apps.kubernetes.io/pod-index']") => {
                    (ip.octets()[3] - FIRST_REPLICA).to_string()
                }
                _ => panic!("this test cannot supply {variable}"),
            };
            changes.push((format!("$({})", variable["name"].as_str().unwrap()), value));
        }
        let arguments = list(&container["args"]).map(|argument| {
            let argument = argument.as_str().unwrap().to_owned();
            changes.iter().fold(argument, |argument, (from, to)| argument.replace(from, to))
        });
        let program = container["command"][0].as_str().map_or(BATON.into(), installed);
        let process = Background::start(Command::new(program).env_clear().args(arguments));
        Self { ip, container, process, _volume: volume }
    }

    fn port(&self, name_or_number: &Value) -> u16 {
        let named = list(&self.container["ports"]).find(|port| port["name"] == *name_or_number);
        named.map_or(name_or_number, |port| &port["containerPort"]).as_u64().unwrap() as u16
    }

    fn passes(&self, probe: &str) -> bool {
        let probe = &self.container[probe]["httpGet"];
        let url = format!("http://{}:{}", self.ip, self.port(&probe["port"]));
        call_admin(&url, &format!("GET {}", probe["path"].as_str().unwrap()), "").is_ok()
    }
}

#[test]
fn the_manifests_fit_the_schemas_of_kubernetes() {
    if lacks_helm() {
        return;
    }
    let mut validate = Command::new(installed("kubernetes-validate"));
    let files = ["values.yaml", "example.yaml"].map(manifests);
    let said = output(validate.arg("--strict").args(files.iter().map(NamedTempFile::path)));
    // It only warns of a kind that it does not know.
    assert!(said.contains("passed") && !said.contains("WARN"), "{said}");
}

#[test]
fn a_gateway_has_the_time_to_drain_and_then_to_wait_for_its_usage_logs_disk() {
    if lacks_helm() {
        return;
    }
    let pod = &spec_of("baton-gateway")["template"]["spec"];
    let value = |flag| {
        list(&pod["containers"][0]["args"]).find_map(|it| it.as_str()?.strip_prefix(flag)).unwrap()
    };
    let seconds = |flag| value(flag).trim_end_matches('s').parse::<u64>().unwrap();
    assert!(value("--usage-log=").ends_with(".jsonl"));
    let needed = seconds("--drain-delay=") + 2 * seconds("--drain-timeout=") + 15;
    assert!(pod["terminationGracePeriodSeconds"].as_u64() >= Some(needed));
}

#[test]
fn the_command_lines_in_the_manifests_make_a_fleet_that_serves_and_drains() {
    if lacks_helm() {
        return;
    }
    let [a, b, c, _] = own_loopback().octets();
    let ip = |host| Ipv4Addr::new(a, b, c, host);
    let etcd = Pod::start("baton-etcd", ip(1), ip(1));
    let (table, gateways) = (start_table(etcd.ip), usize::from(replicas("baton-gateway")));
    let workloads = repeat_n("baton-gateway", gateways)
        .chain(["baton-prefill-baton-fake", "baton-decode-baton-fake"]);
    let mut pods =
        Vec::from_iter(workloads.zip(2..).map(|(it, host)| Pod::start(it, ip(host), etcd.ip)));
    wait_until("etcd", || etcd.passes("readinessProbe"));
    for pod in &pods {
        wait_until("the probes", || pod.passes("readinessProbe") && pod.passes("livenessProbe"));
    }

    let admins = Vec::from_iter(pods[..gateways].iter().map(|it| format!("http://{}:7001", it.ip)));
    let mut status = Command::new(BATON);
    status.arg("status").args(admins);
    wait_until("the gateways to be whole", || status.output().unwrap().status.success());

    let address = (pods[0].ip, pods[0].port(&"http".into())).into();
    let (api, chat) = (Gateway { address, version: Version::HTTP_11 }, Chat::new(4, 20));
    assert_eq!(api.ask(&chat).ending, "invalid_api_key");
    let reply = api.open(&chat.key("sk-1f0c"));
    pods.extend(table);
    for pod in &mut pods {
        signal(pod.process.id(), Signal::TERM).unwrap();
        pod.process.wait_for_success();
    }
    chat.assert_answered(&reply.answer());
}

#[test]
fn a_gateway_stays_in_the_service_for_cancels_while_it_has_no_worker() {
    if lacks_helm() {
        return;
    }
    let [a, b, c, _] = own_loopback().octets();
    let ip = |host| Ipv4Addr::new(a, b, c, host);
    let etcd = Pod::start("baton-etcd", ip(1), ip(1));
    let _table = start_table(etcd.ip);
    let gateway = Pod::start("baton-gateway", ip(2), etcd.ip);
    wait_until("the admin port", || gateway.passes("livenessProbe"));
    assert!(!gateway.passes("readinessProbe"));
    let workers = [("baton-prefill-baton-fake", 3), ("baton-decode-baton-fake", 4)]
        .map(|(workload, host)| Pod::start(workload, ip(host), etcd.ip));
    wait_until("it to be in service", || gateway.passes("readinessProbe"));

    drop(workers);
    let admin = format!("http://{}:7001", gateway.ip);
    wait_until("its health to fail", || call_admin(&admin, "GET /health", "").is_err());
    assert!(gateway.passes("readinessProbe"));
}

#[test]
fn a_pod_with_an_ipv6_address_can_be_dialled_at_it() {
    if TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("skipped: this machine has no IPv6");
    }
    let node = Lone::run(&mut baton("decode --listen=0.0.0.0:0 --advertise=::1"));
    for name in ["listen", "admin", "nic"] {
        let port = node.address(name).parse::<SocketAddr>().unwrap().port();
        TcpStream::connect(("::1", port)).unwrap();
    }
}
