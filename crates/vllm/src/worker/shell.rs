//! A worker on real sockets, between its gateways and its vLLM.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Cause, ItlObjective, ServedModel};
use baton_runtime::client::Server;
use baton_runtime::{Driver, Metrics, Secret, Shell, admin::Admin};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::client::{self, Description};
use super::wire::{self, Socket};
use super::{Action, Engine, Event, Order, Progress, Report, Stages, Worker};
use crate::LinkLoad;

/// How often vLLM and its sidecar are looked at, and how long a living one may take to answer.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_WAIT_MAX: Duration = Duration::from_secs(10);

/// Pages that have left count against new prompts until the next look at the link.
const LINK_LOOKS: u32 = 5;

/// The sidecar's metrics that a worker with a pool of its own would have.
const POOL_METRICS: [&str; 9] =
    ["pages", "quarantine", "tickets", "stale", "seal", "nic", "fetches", "prefix_pages", "agent"];

pub struct WorkerShell {
    worker: Worker,
    callers: Callers,
    vllm: Server,
    secret: Secret,
    /// Orders that have yet to be written. Admission bounds them.
    orders: Vec<u8>,
    has_orders: Arc<Notify>,
    allow_faults: bool,
    engine_pid: Option<u32>,
    sidecars: Vec<Server>,
    /// The first rank's, as last seen.
    sidecar_status: Value,
    sidecar_metrics: String,
}

/// With no `itl_objective`, it picks one that this vLLM can meet.
pub fn start(
    stages: Stages,
    served: ServedModel,
    (vllm, secret): (Server, Secret),
    itl_objective: Option<ItlObjective>,
    allow_faults: bool,
) -> io::Result<Driver<WorkerShell>> {
    let worker = Worker::new(stages, itl_objective).serving(served);
    Driver::start(WorkerShell {
        worker,
        callers: Callers::default(),
        vllm,
        secret,
        orders: Vec::new(),
        has_orders: Arc::default(),
        allow_faults,
        engine_pid: None,
        sidecars: Vec::new(),
        sidecar_status: Value::Null,
        sidecar_metrics: String::new(),
    })
}

/// Serves while vLLM is there, and waits for it while it is not. Returns if it was never set up for Baton.
pub async fn attend(
    driver: Driver<WorkerShell>,
    data_parallel_rank: Option<u16>,
    mut nic_started: impl FnMut(u32),
) -> io::Error {
    let (vllm, stages) = driver.inspect(|shell| (shell.vllm.clone(), shell.worker.stages));
    let secret = driver.inspect(|shell| shell.secret.clone());
    let query = data_parallel_rank.map(|it| format!("?rank={it}")).unwrap_or_default();
    let mut has_served = false;
    loop {
        wait_for_health(&vllm, &driver).await;
        let Some(met) = meet(&vllm, &query, &secret, stages).await else { continue };
        let (engine, socket, description) = match met {
            Ok(found) => found,
            Err(error) if !has_served && is_healthy(&vllm).await => return error,
            Err(error) => {
                tracing::warn!(%error, "cannot use vLLM");
                sleep(POLL_INTERVAL).await;
                continue;
            }
        };
        has_served = true;
        let sidecars = description.sidecars();
        let sidecar = &sidecars[0];
        driver.inspect(|shell| shell.sidecar_status["layout"] = (*engine.layout).into());
        look_at(sidecar, &driver, &mut nic_started).await;
        let unreached = unreached_nic(&sidecars).await;
        tracing::info!(model = %engine.identity, "vLLM is ready");
        driver.with(|shell, _| {
            if shell.engine_pid != Some(description.pid) {
                shell.worker.engine_is_another();
            }
            (shell.engine_pid, shell.sidecars) = (Some(description.pid), sidecars.clone());
            shell.callers.set_unreached_nic(unreached.clone());
            shell.worker.decode.adapter_slots = description.adapter_slots;
            shell.worker.set_adapters(description.adapters.clone());
            shell.worker.engine_found(engine);
        });
        tokio::select! {
            Err(error) = carry(socket, &driver) => {
                tracing::warn!(%error, "the link to vLLM's engine has ended");
            }
            () = follow(&driver, &sidecars, unreached, &mut nic_started) => {}
            () = follow_adapters(&vllm, &query, &driver), if description.adapters.is_some() => {}
        }
        driver.with(WorkerShell::lose_engine);
    }
}

/// Carries orders and reports until the link ends.
async fn carry(socket: Socket, driver: &Driver<WorkerShell>) -> io::Result<()> {
    let Socket { mut orders, mut reports } = socket;
    let has_orders = driver.inspect(|shell| shell.has_orders.clone());
    let write = async {
        loop {
            has_orders.notified().await;
            orders.send(&driver.inspect(|shell| mem::take(&mut shell.orders))).await?;
        }
    };
    let read = async {
        loop {
            let report = reports.next().await?;
            driver.with(|shell, now| shell.worker.report(now, report));
        }
    };
    tokio::select! {
        ended = write => ended,
        ended = read => ended,
    }
}

/// Returns once vLLM is unhealthy or silent, or has other weights.
async fn follow(
    driver: &Driver<WorkerShell>,
    sidecars: &[Server],
    mut unreached: Option<Arc<str>>,
    nic_started: &mut impl FnMut(u32),
) {
    let vllm = driver.inspect(|shell| shell.vllm.clone());
    while driver.inspect(|shell| shell.has_its_engine()) && is_healthy(&vllm).await {
        let look = look_at(&sidecars[0], driver, nic_started);
        let (progress, link) =
            (follow_progress(sidecars, driver), follow_link(&sidecars[0], driver));
        tokio::join!(sleep(POLL_INTERVAL), look, progress, link);
        if unreached.is_some() {
            unreached = unreached_nic(sidecars).await;
            driver.with(|shell, _| shell.callers.set_unreached_nic(unreached.clone()));
        }
    }
}

/// An operator may load and unload them at any time. Never returns.
async fn follow_adapters(vllm: &Server, query: &str, driver: &Driver<WorkerShell>) {
    let path = format!("/baton/adapters{query}");
    loop {
        sleep(POLL_INTERVAL).await;
        if let Ok(Ok(adapters)) = timeout(POLL_WAIT_MAX, client::get(vllm, &path)).await {
            driver.with(|shell, _| shell.worker.set_adapters(adapters));
        }
    }
}

/// It takes as long as vLLM is healthy. One that is stopping may never answer, and waits for its callers to go.
async fn meet(
    vllm: &Server,
    query: &str,
    secret: &Secret,
    stages: Stages,
) -> Option<io::Result<(Engine, Socket, Description)>> {
    let ask = async {
        let description: Description = client::get(vllm, &format!("/baton/engine{query}")).await?;
        let (engine, socket) = description.measure(vllm, secret, stages).await?;
        Ok((engine, socket, description))
    };
    let watch = async {
        sleep(POLL_INTERVAL).await;
        while is_healthy(vllm).await {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        met = ask => Some(met),
        () = watch => None,
    }
}

/// In a container, a new vLLM may have the last one's process id. But a paused one refuses no call.
async fn wait_for_health(vllm: &Server, driver: &Driver<WorkerShell>) {
    loop {
        match health(vllm).await {
            Some(true) => return,
            Some(false) => driver.with(|shell, _| shell.worker.engine_is_another()),
            None => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn is_healthy(vllm: &Server) -> bool {
    health(vllm).await == Some(true)
}

/// `None` if it is silent.
async fn health(vllm: &Server) -> Option<bool> {
    let answer = timeout(POLL_WAIT_MAX, vllm.call("/health", None)).await.ok()?;
    Some(answer.is_ok_and(|(status, _)| status.is_success()))
}

async fn look_at(
    sidecar: &Server,
    driver: &Driver<WorkerShell>,
    nic_started: &mut impl FnMut(u32),
) {
    let look = async {
        tokio::try_join!(client::get::<Value>(sidecar, "/status"), sidecar.call("/metrics", None))
    };
    let Ok(Ok((status, (_, metrics)))) = timeout(POLL_INTERVAL, look).await else { return };
    let nic_pid = |status: &Value| status["nic_pid"].as_u64().map(|pid| pid as u32);
    let (before, after) =
        (driver.inspect(|shell| nic_pid(&shell.sidecar_status)), nic_pid(&status));
    if status["has_moved_own_pages"] == true {
        driver.with(|shell, _| shell.callers.reach_own_nic());
    }
    let metrics = String::from_utf8_lossy(&metrics).into();
    driver.inspect(|shell| (shell.sidecar_status, shell.sidecar_metrics) = (status, metrics));
    after.filter(|_| after != before).into_iter().for_each(nic_started);
}

/// Any rank's copy holds up its request.
async fn follow_progress(sidecars: &[Server], driver: &Driver<WorkerShell>) {
    let ask = |(rank, sidecar): (usize, Server)| {
        let driver = driver.clone();
        async move {
            if let Ok(progress) = Progress::deserialize(&status_of(&sidecar).await["progress"]) {
                driver.with(|shell, now| shell.worker.handle_progress(now, rank, progress));
            }
        }
    };
    JoinSet::from_iter(sidecars.iter().cloned().enumerate().map(ask)).join_all().await;
}

/// Looks once, and several times more within a poll while pages may be waiting for the link.
async fn follow_link(sidecar: &Server, driver: &Driver<WorkerShell>) {
    for look in 0..LINK_LOOKS {
        if look == 0 || driver.inspect(|shell| shell.worker.prefill.shipments.are_under_way()) {
            let link = LinkLoad::deserialize(&status_of(sidecar).await["link"]);
            let Ok(link) = link else { return };
            driver.with(|shell, now| shell.worker.handle_link_load(now, link));
        }
        sleep(POLL_INTERVAL / LINK_LOOKS).await;
    }
}

/// Null if it does not answer.
async fn status_of(sidecar: &Server) -> Value {
    let status = timeout(POLL_INTERVAL, client::get::<Value>(sidecar, "/status")).await;
    status.ok().and_then(Result::ok).unwrap_or_default()
}

/// The NIC of a rank that has yet to move a page. Once all have, this engine is not asked again.
/// A sidecar that does not answer has proved nothing, and goes by its admin port.
async fn unreached_nic(sidecars: &[Server]) -> Option<Arc<str>> {
    for sidecar in sidecars {
        let status = status_of(sidecar).await;
        if status["has_moved_pages"] != true {
            return Some(status["nic"].as_str().unwrap_or(&sidecar.to_string()).into());
        }
    }
    None
}

impl WorkerShell {
    /// See [`Worker::drain`].
    pub fn drain(&mut self, timeout: Duration) {
        self.worker.set_drain_timeout(timeout);
        self.worker.drain();
    }

    pub fn is_drained(&self) -> bool {
        self.worker.is_drained()
    }

    /// A vLLM that has loaded other weights is another engine, and is met anew.
    fn has_its_engine(&self) -> bool {
        let seen = client::layout_in(&self.sidecar_status);
        self.worker.info.as_ref().is_some_and(|it| *it.layout == *seen)
    }

    fn lose_engine(&mut self, now: Duration) {
        self.orders.clear();
        if self.has_its_engine() {
            tracing::warn!(vllm = %self.vllm, "vLLM has gone: waiting for it");
            self.worker.engine_died(now);
        } else {
            self.worker.engine_lost(now);
        }
    }

    /// With no engine, no job is left for it to be about.
    fn order(&mut self, now: Duration, order: &Order) {
        let Some(info) = &self.worker.info else { return };
        if let Err(error) = wire::write(order, Some(&info.layout), &mut self.orders)
            && let Order::Start(job, _) = order
        {
            tracing::warn!(%error, "a request is not one for vLLM");
            self.worker.handle(now, *job, Event::Failed(Cause::Request(error.to_string())));
        }
        self.has_orders.notify_one();
    }
}

impl Shell for WorkerShell {
    fn tick(&mut self, now: Duration) {
        self.worker.tick(now);
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        while let Some(action) = self.worker.poll_action() {
            match action {
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::Order(Order::CopyCache { addresses, time_max }) => {
                    let (own, driver) = (self.worker.tier.addresses.clone(), driver.clone());
                    let copy = client::copy_cache(own, addresses, time_max, self.secret.clone());
                    tokio::spawn(async move {
                        let report = Report::CacheCopied(copy.await);
                        driver.with(|shell, now| shell.worker.report(now, report));
                    });
                }
                Action::Order(order) => self.order(now, &order),
            }
        }
        Some(self.worker.wake_at())
    }
}

impl Callee for WorkerShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.worker.call(now, caller, call);
    }

    fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.worker.hang_up(now, caller);
    }
}

impl Admin for WorkerShell {
    fn metrics(&self, _: Duration, metrics: &mut Metrics) {
        self.worker.metrics(metrics);
        self.callers.metrics(0, metrics);
        for line in self.sidecar_metrics.lines() {
            let name = line.split_once("baton_").unwrap_or_default().1;
            if POOL_METRICS.iter().any(|start| name.starts_with(start)) {
                metrics.relay(line);
            }
        }
    }

    fn status(&self, _: Duration) -> Value {
        let mut status = self.worker.status();
        (status["vllm"], status["engine_pid"]) =
            (self.vllm.to_string().into(), self.engine_pid.into());
        if let Some(blocks) = self.worker.blocks() {
            status["blocks"] = json!(blocks);
        }
        for field in ["layout", "pages", "tickets", "nic_pid"] {
            if let Some(value) = self.sidecar_status.get(field) {
                status[field] = value.clone();
            }
        }
        status
    }

    fn readiness(&self) -> Result<(), String> {
        self.worker.readiness()?;
        if self.worker.info.is_none() {
            return Err(format!("it is waiting for vLLM at {}", self.vllm));
        } else if let Some(reason) = self.sidecar_status["reason"].as_str() {
            return Err(format!("its sidecar is not ready: {reason}"));
        }
        self.callers.verdict()
    }

    fn engine(&self) -> Option<Server> {
        Some(self.vllm.clone())
    }

    fn inject(&mut self, json: &[u8]) -> Option<serde_json::Result<()>> {
        for sidecar in self.sidecars.iter().filter(|_| self.allow_faults) {
            let (sidecar, json) = (sidecar.clone(), json.to_vec());
            tokio::spawn(async move { sidecar.call("/fault", Some(json.into())).await });
        }
        self.allow_faults.then_some(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use baton_runtime::{Connection, Purpose, encrypt_records, net};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::mpsc;

    use super::*;

    const PREFILL: Stages = Stages { role: baton_protocol::Role::Prefill, is_elastic: false };

    fn with_an_engine(vllm: Server) -> Driver<WorkerShell> {
        let driver =
            start(PREFILL, ServedModel::default(), (vllm, Secret::new("")), None, false).unwrap();
        let engine = Engine {
            pool_tokens: 1,
            is_measured: true,
            may_overrun: true,
            block_tokens: 1,
            streams_max: 1,
            can_pause: true,
            ..Engine::default()
        };
        driver.with(|shell, _| shell.worker.engine_found(engine));
        driver
    }

    #[tokio::test]
    async fn a_worker_is_not_ready_while_its_sidecar_can_move_no_page() {
        let sidecar = server_that_says(json!({"reason": "its RDMA port is down"})).await;
        let driver = with_an_engine(sidecar.clone());
        while driver.inspect(|shell| shell.sidecar_status.is_null()) {
            look_at(&sidecar, &driver, &mut drop).await;
        }
        assert!(driver.inspect(|shell| shell.readiness()).unwrap_err().ends_with("port is down"));
    }

    /// Answers every request with `body`.
    async fn server_that_says(body: Value) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Server::at(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            while let Ok((mut call, _)) = listener.accept().await {
                _ = call.read(&mut [0; 4096]).await;
                _ = call.write_all(format!("HTTP/1.1 200 OK\r\n\r\n{body}").as_bytes()).await;
            }
        });
        server
    }

    /// A vLLM that stands for its own sidecar, and is always healthy. Returns its worker's link.
    async fn link_of_a_worker() -> (Driver<WorkerShell>, TcpStream) {
        let links = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let purpose = Purpose::Engine(links.local_addr().unwrap().port().into());
        let sidecar = server_that_says(json!({"layout": ""})).await;
        let vllm = json!({"identity": "", "pid": 1, "agents": [sidecar.address()], "pool_tokens": 1,
            "block_tokens": 1, "context_tokens": 1, "streams_max": 1, "grammar_backend": "",
            "link_port": links.local_addr().unwrap().port()});
        let driver = start(
            PREFILL,
            ServedModel::default(),
            (server_that_says(vllm).await, Secret::new("")),
            None,
            false,
        )
        .unwrap();
        tokio::spawn(attend(driver.clone(), None, drop));
        let (linked, mut connections) = mpsc::channel(1);
        tokio::spawn(net::serve(links, Secret::new(""), purpose, async move |connection| {
            _ = linked.send(connection).await;
            io::Error::other("the test has it")
        }));
        let Connection { stream: mut link, mut session } = connections.recv().await.unwrap();
        let staged = r#"{"Step": [[0, {"Staged": {"cached_tokens": 0, "handle": ""}}]]}"#;
        let frame = [&(staged.len() as u64).to_le_bytes(), staged.as_bytes()].concat();
        link.write_all(&encrypt_records(&mut session.sending, &frame.repeat(3))).await.unwrap();
        driver.until(|shell| shell.worker.info.is_some()).await;
        (driver, link)
    }

    #[tokio::test]
    async fn an_engine_that_only_says_yes_gets_no_link() {
        let links = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = links.local_addr().unwrap().port();
        tokio::spawn(async move {
            let (mut link, _) = links.accept().await?;
            link.write_all(&[1; 100]).await?;
            copy(&mut link, &mut sink()).await
        });
        let error = wire::connect("127.0.0.1", port, &Secret::new("secret")).await.err();
        assert_eq!(error.map(|it| it.kind()), Some(io::ErrorKind::InvalidData));
    }

    #[tokio::test]
    async fn a_restart_of_vllm_that_no_health_check_saw_is_noticed() {
        let (driver, link) = link_of_a_worker().await;
        sleep(3 * POLL_INTERVAL).await;
        assert!(driver.inspect(|shell| shell.worker.info.is_some()));
        drop(link);
        let lost = driver.until(|shell| shell.worker.info.is_none());
        timeout(3 * POLL_WAIT_MAX, lost).await.expect("it kept its engine");
    }

    #[tokio::test]
    async fn a_worker_hangs_up_on_a_lost_vllm_that_has_its_sample() {
        let (driver, mut link) = link_of_a_worker().await;
        driver.with(|shell, now| shell.call(now, CallerId(1), Call::StageSample));
        driver.with(WorkerShell::lose_engine);
        let hung_up = timeout(3 * POLL_WAIT_MAX, copy(&mut link, &mut sink())).await.is_ok();
        assert!(hung_up, "each waited for the other");
    }

    #[tokio::test]
    async fn a_worker_hangs_up_on_a_vllm_that_stops_as_they_meet() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let vllm = Server::at(listener.local_addr().unwrap().to_string());
        let stop = async move {
            let (mut call, _) = listener.accept().await.unwrap();
            drop(listener);
            _ = copy(&mut call, &mut sink()).await;
        };
        let secret = Secret::new("");
        let both = async { tokio::join!(meet(&vllm, "", &secret, PREFILL), stop) };
        let (met, ()) = timeout(3 * POLL_WAIT_MAX, both).await.expect("each waited for the other");
        assert!(met.is_none());
    }
}
