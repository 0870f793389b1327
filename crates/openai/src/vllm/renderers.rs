//! The vLLMs that render one model's requests: which is asked, how many renders run at once, and what
//! happens to a body under which one dies.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_gateway::{Code, Error, Suspects};
use baton_protocol::{BodyDigest, CONTEXT_TOKENS_MAX, Suspect, Tenant};
use baton_runtime::client::Server;
use baton_runtime::{Mutex, awake_now, awake_timeout};
use bytes::Bytes;
use http::StatusCode;
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::allowed::TOKENIZERS;
use super::fields::{self, Draft};
use crate::dialect::options::TOO_LONG;
use crate::parse_queue::{RESUME_PATIENCE, WaitLimit};
use crate::tenant_queues::TenantQueues;

/// Renders under way, in all and in one tenant's queue. There a heavy one counts as several, so that
/// long histories hold others up no more than short ones.
const RENDERS_MAX: usize = 64;
const RENDERS_EACH_MAX: usize = 4;

/// Each tenant may have one render, and so many more are for all. So a few whose renders are slow hold up no other.
const SHARED_RENDERS: usize = 12;

/// Leaves time to say `busy` within 2 s.
const RENDER_WAIT_MAX: Duration = Duration::from_millis(1500);
const CALL_WAIT_MAX: Duration = Duration::from_secs(30);

/// A server that has taken this long is no longer waited for alone: the next is asked too.
pub(super) const HEDGE_AFTER: Duration = Duration::from_millis(400);

/// Renderers that leave a probe unanswered for this long fail their gateway's health checks. That leaves a
/// balancer half of the 2 s in which it must have noticed.
const SILENT_AFTER: Duration = Duration::from_millis(800);

/// A long body is allowed this much more.
const TIME_PER_KIB: Duration = Duration::from_millis(2);
const TIME_PER_IMAGE: Duration = Duration::from_millis(250);

const NO_ANSWER: Error =
    Code::Unavailable.because("No vLLM is there to read the request. Try again later.");

const DIED: Error =
    Code::Unavailable.because("A vLLM was lost while it read the request. Try again.");

const UNJUDGED: Error = Code::InvalidAnswer.because(
    "`stop` has ended the answer, and no vLLM can tell whether its grammar may end there.",
);

pub(super) struct Renderers {
    /// Only a server with the same vocabulary and template has routes under this path.
    prefix: String,
    /// That of the server that last answered. One may start again with another.
    context_tokens: Mutex<Option<usize>>,
    /// In the order in which they are asked.
    servers: Mutex<Arc<[Server]>>,
    renders: Semaphore,
    queues: TenantQueues,
    own_renders: TenantQueues,
    shared_renders: Arc<Semaphore>,
    /// Of the servers' deaths. Its times count from `met_at`.
    suspects: Mutex<Suspects>,
    met_at: Instant,
}

impl Renderers {
    pub(super) fn new(prefix: String, context_tokens: Option<usize>, servers: Vec<Server>) -> Self {
        Self {
            prefix,
            context_tokens: Mutex::new(context_tokens),
            servers: Mutex::new(servers.into()),
            renders: Semaphore::new(RENDERS_MAX),
            queues: TenantQueues::new(RENDERS_EACH_MAX),
            own_renders: TenantQueues::new(1),
            shared_renders: Arc::new(Semaphore::new(SHARED_RENDERS)),
            suspects: Mutex::new(Suspects::default()),
            met_at: Instant::now(),
        }
    }

    pub(super) fn set_servers(&self, servers: Vec<Server>) {
        *self.servers.lock() = servers.into();
    }

    pub(super) fn servers(&self) -> Arc<[Server]> {
        self.servers.lock().clone()
    }

    pub(super) fn context_tokens(&self) -> Option<usize> {
        self.context_tokens.lock().map(|it| it.min(CONTEXT_TOKENS_MAX))
    }

    /// Takes the context from a server's answer to a probe, if that has one, and returns it.
    fn read_probe(&self, answer: &[u8]) -> Option<usize> {
        let tokens = serde_json::from_slice::<usize>(answer).ok()?.min(CONTEXT_TOKENS_MAX);
        Some(*self.context_tokens.lock().insert(tokens))
    }

    /// Whether every server says that it now has another vocabulary, template or parser.
    pub(super) async fn have_all_changed(&self) -> bool {
        let (servers, changed) = (self.servers(), AtomicUsize::new(0));
        let count = |_: &Server| _ = changed.fetch_add(1, Ordering::Relaxed);
        if let Ok((_, answer)) = find(&servers, &self.prefix, count).await {
            self.read_probe(&answer);
        }
        changed.into_inner() == servers.len().max(1)
    }

    /// The server that answers a probe in time, if any does. `first` is asked before the others.
    pub(super) async fn one_that_answers(&self, first: Option<Server>) -> Option<Server> {
        let mut servers = self.servers().to_vec();
        servers.sort_by_key(|it| Some(it.address()) != first.as_ref().map(Server::address));
        let found = timeout(SILENT_AFTER, find(&servers, &self.prefix, |_| ())).await;
        Some(found.ok()?.ok()?.0)
    }

    pub(super) async fn render(
        &self,
        tenant: Tenant,
        limit: WaitLimit,
        body: BodyDigest,
        draft: &mut Draft,
    ) -> Result<Bytes, Error> {
        let mut failed_at = None;
        loop {
            let rendered = self.render_once(tenant, limit, body, draft).await;
            let may_pass =
                rendered.as_ref().is_err_and(|it| [NO_ANSWER, DIED, Error::BUSY].contains(it));
            let has_failed_for = awake_now() - *failed_at.get_or_insert_with(awake_now);
            if !may_pass || !matches!(limit, WaitLimit::None) || has_failed_for > RESUME_PATIENCE {
                return rendered.map_err(|error| draft.route.renamed(error));
            }
            sleep(HEDGE_AFTER).await;
        }
    }

    /// Fails unless the grammar of what was `rendered` allows that content. Its answer has begun, so it waits as a resume does.
    pub(super) async fn judge(
        &self,
        tenant: Tenant,
        rendered: &str,
        content: &str,
    ) -> Result<(), Error> {
        let path = format!("{}/judge?{}", self.prefix, on_behalf_of(tenant, ""));
        let body = Bytes::from(format!("[{rendered},{}]", Value::from(content)));
        let (digest, began) = (BodyDigest::of("/judge", &body), awake_now());
        loop {
            let check = async {
                let (status, answer) = self.send(&path, |_| body.clone()).await?;
                read(status, answer).map(drop).map_err(|error| match status {
                    StatusCode::BAD_REQUEST => {
                        Code::InvalidAnswer.saying(error.message.to_string())
                    }
                    // A renderer of 0.2.0 has no such route.
                    StatusCode::NOT_FOUND => UNJUDGED,
                    _ => error,
                })
            };
            match self.in_turn(tenant, 1, digest, check).await {
                Err(error) if [NO_ANSWER, DIED, Error::BUSY].contains(&error) => {
                    if awake_now() - began > RESUME_PATIENCE {
                        return Err(NO_ANSWER);
                    }
                    sleep(HEDGE_AFTER).await;
                }
                verdict => return verdict,
            }
        }
    }

    /// Makes a call that sends that body, unless too many servers have died under it.
    async fn in_turn<T>(
        &self,
        tenant: Tenant,
        weight: usize,
        body: BodyDigest,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let _turn = self.turn(tenant, weight).await;
        if self.suspects.lock().is_barred(self.met_at.elapsed(), tenant, body) {
            return Err(Error::HARMFUL);
        }
        let answer = call.await;
        if answer.as_ref().err() == Some(&DIED) {
            let suspect = Suspect { tenant, body, was_running: false, is_culprit: None };
            self.suspects.lock().add(self.met_at.elapsed(), vec![suspect]);
        } else if answer.is_ok() {
            self.suspects.lock().clear(tenant, body);
        }
        answer
    }

    /// Returns the permits for one render.
    async fn turn(&self, tenant: Tenant, weight: usize) -> impl Sized {
        let place = self.queues.acquire(tenant, weight).await;
        let render = tokio::select! {
            biased;
            own = self.own_renders.acquire(tenant, 1) => own,
            Ok(shared) = self.shared_renders.clone().acquire_owned() => shared,
        };
        (place, render, self.renders.acquire().await)
    }

    async fn render_once(
        &self,
        tenant: Tenant,
        mut limit: WaitLimit,
        body: BodyDigest,
        draft: &mut Draft,
    ) -> Result<Bytes, Error> {
        let more = TIME_PER_KIB * (draft.request.len() >> 10) as u32
            + TIME_PER_IMAGE * draft.images.count as u32;
        if let WaitLimit::For(time, _) = &mut limit {
            *time = (*time).max(RENDER_WAIT_MAX + more);
        }
        let weight = draft.weight;
        let render = async {
            let query = on_behalf_of(tenant, &draft.cache_salt);
            let step = if TOKENIZERS.contains(&draft.rendered_as) { "" } else { "/render" };
            let time = draft.began.and_then(|it| it.rendered_at);
            let time = time.map(|it| format!("&time={}", it.0)).unwrap_or_default();
            let path = format!("{}{step}?{query}{time}", draft.rendered_as);
            let request = Bytes::from(std::mem::take(&mut draft.request));
            let posted = self.post(&path, |tokens| draft.fitted(&request, tokens)).await;
            // A resume may send it again.
            posted.inspect_err(|_| draft.request = request.into())
        };
        limit.apply(self.in_turn(tenant, weight, body, render)).await.flatten()
    }

    /// `json` makes the body for a server with that context.
    async fn post(
        &self,
        path: &str,
        json: impl FnMut(Option<usize>) -> Bytes,
    ) -> Result<Bytes, Error> {
        let (status, body) = self.send(&format!("{}{path}", self.prefix), json).await?;
        read(status, body)
    }

    /// That server has another model, and must not hold this one up if it hangs.
    fn ask_last(&self, server: &Server) {
        let servers = &mut *self.servers.lock();
        Arc::make_mut(servers).sort_by_key(|it| it.address() == server.address());
    }

    /// If a server dies or stalls, the body may be why. So another gets it only from one that was
    /// stopping, and has said so or has closed its port.
    async fn send(
        &self,
        path: &str,
        mut json: impl FnMut(Option<usize>) -> Bytes,
    ) -> Result<(StatusCode, Bytes), Error> {
        let servers = self.servers();
        for _ in &*servers {
            let found = find(&servers, &self.prefix, |server| self.ask_last(server)).await;
            let (server, probe) = found.map_err(|_| NO_ANSWER)?;
            let json = json(self.read_probe(&probe));
            let answer = awake_timeout(CALL_WAIT_MAX, server.call(path, Some(json))).await;
            match answer.map_err(|_| NO_ANSWER)? {
                Ok((StatusCode::SERVICE_UNAVAILABLE, _)) => {}
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {}
                answer => return answer.map_err(|_| DIED),
            }
        }
        Err(NO_ANSWER)
    }
}

fn read(status: StatusCode, body: Bytes) -> Result<Bytes, Error> {
    if status.is_success() {
        return Ok(body);
    }
    // It may quote all of the request.
    let start = String::from_utf8_lossy(&body[..body.len().min(2000)]);
    let error: Value = serde_json::from_str(&start).unwrap_or_default();
    let why = error["error"]["message"].as_str().unwrap_or(&start);
    Err(match status {
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN | StatusCode::NOT_FOUND => {
            Code::Unavailable.saying(format!("This gateway's vLLM is not set up for it: {why}"))
        }
        StatusCode::TOO_MANY_REQUESTS => Error::BUSY,
        // What one vLLM cannot render, no other can, whatever status it gives that.
        _ => {
            let param = error["error"]["param"].as_str().and_then(fields::named);
            refusal(param, why)
        }
    })
}

/// Says that a prompt is too long in the words that clients look for, and otherwise what vLLM said.
fn refusal(param: Option<&'static str>, why: &str) -> Error {
    if why.contains("maximum context length") {
        Error::invalid(param, format!("{TOO_LONG} {why}"))
    } else if why.starts_with("max_tokens must be at least 1") {
        // vLLM is never told such a limit, so that is what the prompt has left.
        Error::invalid(None, format!("{TOO_LONG} It fills this model's maximum context length."))
    } else {
        Error::invalid(param, why.to_owned())
    }
}

/// A query. A vLLM tries grammars by turns among tenants, and remembers them for each salt.
fn on_behalf_of(tenant: Tenant, cache_salt: &str) -> String {
    let salt = u128::from_be_bytes(BodyDigest::of("cache_salt", cache_salt.as_bytes()).0);
    format!("tenant={:x}&salt={salt:x}", u128::from_be_bytes(tenant.0) >> 64)
}

/// The first server that has `path`, and its answer. Each is asked once those before it have failed, or
/// are slow. Only a question of the gateway's own is hedged so, and never a client's body.
///
/// One that answers 202 cannot try a grammar yet, and is the last resort. The rest are then asked at once.
pub(super) async fn find(
    servers: &[Server],
    path: &str,
    lacks_it: impl Fn(&Server),
) -> Result<(Server, Bytes), Option<StatusCode>> {
    let (mut calls, mut refusal, starting) = (JoinSet::new(), None, OnceLock::new());
    let mut take = |answer| match answer {
        Ok(Ok((server, (StatusCode::OK, body)))) => Some((server, body)),
        Ok(Ok((server, (StatusCode::ACCEPTED, body)))) => {
            starting.set((server, body)).ok().and(None)
        }
        Ok(Ok((server, (status, _)))) => {
            if status == StatusCode::NOT_FOUND {
                lacks_it(&server);
            }
            refusal.replace(status).and(None)
        }
        _ => None,
    };
    let race = async {
        for server in servers {
            let (server, path) = (server.clone(), path.to_owned());
            calls.spawn(async move { server.call(&path, None).await.map(|it| (server, it)) });
            if starting.get().is_some() {
                continue;
            }
            let answer = timeout(HEDGE_AFTER, calls.join_next()).await.ok().flatten();
            if let Some(found) = answer.and_then(&mut take) {
                return Some(found);
            }
        }
        loop {
            let wait = if starting.get().is_some() { HEDGE_AFTER } else { CALL_WAIT_MAX };
            if let Some(found) = take(timeout(wait, calls.join_next()).await.ok()??) {
                return Some(found);
            }
        }
    };
    let found = timeout(CALL_WAIT_MAX, race).await.ok().flatten();
    found.or(starting.into_inner()).ok_or(refusal)
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use baton_runtime::Secret;
    use baton_runtime::client::Unproven;
    use serde_json::json;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::task::coop::unconstrained;

    use super::*;

    const LIMIT: WaitLimit = WaitLimit::For(Duration::ZERO, baton_protocol::Class::Interactive);
    use crate::vllm::Vllm;
    use crate::vllm::allowed::CHAT;

    /// It counts each POST, and hangs up as if that had killed it.
    async fn fragile_renderer(bodies: Arc<AtomicUsize>) -> Server {
        renderer(move || {
            bodies.fetch_add(1, Ordering::Relaxed);
            None
        })
        .await
    }

    /// It answers any GET with its model, and a POST with that status or by hanging up. After a 503 it
    /// answers nothing else.
    async fn renderer(status: impl FnMut() -> Option<u16> + Send + 'static) -> Server {
        renderer_whose_probe_gets(200, status).await
    }

    async fn renderer_whose_probe_gets(
        mut usual: u16,
        mut status: impl FnMut() -> Option<u16> + Send + 'static,
    ) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Server::at(listener.local_addr().unwrap().to_string());
        let model = json!({"name": "m", "identity": "m", "tokens": [], "prefix": "/baton/as/m",
            "template": {"variables": []}, "parsers": {}});
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let mut request = [0; 4096];
                _ = socket.read(&mut request).await;
                let status = if request.starts_with(b"POST") { status() } else { Some(usual) };
                if let Some(status) = status {
                    usual = if status == 503 { status } else { usual };
                    let answer = format!("HTTP/1.1 {status} \r\n\r\n{model}");
                    _ = socket.write_all(answer.as_bytes()).await;
                }
            }
        });
        server
    }

    #[tokio::test]
    async fn a_renderer_that_proves_nothing_gets_a_prompt_only_by_the_operators_setting() {
        let bodies = Arc::new(AtomicUsize::new(0));
        let count = bodies.clone();
        let stranger =
            renderer(move || Some(200 + count.fetch_add(1, Ordering::Relaxed) as u16)).await;
        let with = |unproven| vec![stranger.clone().with_secret(Secret::new("secret"), unproven)];
        assert!(Vllm::meet(with(Unproven::Refuse)).await.err().unwrap().contains("did not prove"));

        let vllm = Vllm::meet(with(Unproven::Accept)).await.unwrap();
        assert_eq!(render_a_greeting(&vllm).await, Ok(()));
        vllm.set_servers(with(Unproven::Refuse));
        assert_eq!(render_a_greeting(&vllm).await, Err(NO_ANSWER));
        assert_eq!(bodies.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_body_under_which_one_renderer_dies_is_sent_to_no_other() {
        let bodies = Arc::new(AtomicUsize::new(0));
        let servers =
            [fragile_renderer(bodies.clone()).await, fragile_renderer(bodies.clone()).await];
        let vllm = Vllm::meet(servers.into()).await.unwrap();
        assert_eq!(vllm.renderers.post(CHAT, |_| "{}".into()).await, Err(DIED));
        assert_eq!(bodies.load(Ordering::Relaxed), 1);
    }

    #[tokio::test]
    async fn a_clients_retries_kill_no_more_than_two_renderers() {
        let bodies = Arc::new(AtomicUsize::new(0));
        let vllm = Vllm::meet(vec![fragile_renderer(bodies.clone()).await]).await.unwrap();
        for error in [DIED, DIED, Error::HARMFUL] {
            assert_eq!(render_a_greeting(&vllm).await, Err(error));
        }
        assert_eq!(bodies.load(Ordering::Relaxed), 2);
    }

    async fn render_a_greeting(vllm: &Vllm) -> Result<(), Error> {
        let body = br#"{"messages": [{"role": "user", "content": "Hi"}]}"#;
        let mut draft = Draft::of(CHAT, body, vllm.template.renderer()).unwrap();
        vllm.render(Tenant([0; 16]), LIMIT, BodyDigest::of(CHAT, body), &mut draft).await.map(drop)
    }

    #[tokio::test]
    async fn a_long_history_is_rendered_only_when_its_tenant_has_no_other_render() {
        let vllm = Vllm::meet(vec![renderer(|| Some(200)).await]).await.unwrap();
        let _other = vllm.renderers.turn(Tenant([0; 16]), 1).await;
        let body = json!({"messages": vec![json!({"role": "user", "content": ""}); 13_000]});
        let body = body.to_string().into_bytes();
        let mut draft = Draft::of(CHAT, &body, vllm.template.renderer()).unwrap();
        let render = vllm.render(Tenant([0; 16]), LIMIT, BodyDigest::of(CHAT, &body), &mut draft);
        assert_eq!(render.await, Err(Error::BUSY));
        assert!(!draft.request.is_empty(), "it was sent");
    }

    #[tokio::test]
    async fn no_tenant_waits_while_dozens_of_others_have_all_the_renders_that_they_may() {
        greet_beside_slow_tenants(50).await;
    }

    async fn greet_beside_slow_tenants(tenants: usize) {
        let vllm = Vllm::meet(vec![renderer(|| Some(200)).await]).await.unwrap();
        let (renderers, mut context) = (&vllm.renderers, Context::from_waker(Waker::noop()));
        let others =
            (1..=tenants as u128).flat_map(|it| [Tenant(it.to_be_bytes()); 2 * RENDERS_EACH_MAX]);
        let mut turns =
            Vec::from_iter(others.map(|it| Box::pin(unconstrained(renderers.turn(it, 1)))));
        let polled = Vec::from_iter(turns.iter_mut().map(|it| it.as_mut().poll(&mut context)));
        let renders = tokio::join!(render_a_greeting(&vllm), render_a_greeting(&vllm));
        assert_eq!(renders, (Ok(()), Ok(())), "the newcomer has waited");
        assert_eq!(polled.iter().filter(|it| it.is_ready()).count(), tenants + SHARED_RENDERS);
    }

    #[tokio::test]
    async fn a_verdict_outlasts_a_busy_or_lost_renderer_and_only_its_200_passes_an_answer() {
        let invalid = Err(Code::InvalidAnswer);
        let too_costly = (422, Err(Code::InvalidRequest));
        for (last, verdict) in [(200, Ok(())), (400, invalid), (404, invalid), too_costly] {
            let mut statuses = [None, Some(429), Some(last)].into_iter();
            let server = renderer(move || statuses.next()?).await;
            let vllm = Vllm::meet(vec![server]).await.unwrap();
            let judged = vllm.renderers.judge(Tenant([0; 16]), "{}", "yes").await;
            assert_eq!(judged.map_err(|it| it.code), verdict);
        }
    }

    #[tokio::test]
    async fn an_answers_check_kills_no_more_than_two_renderers() {
        let bodies = Arc::new(AtomicUsize::new(0));
        let vllm = Vllm::meet(vec![fragile_renderer(bodies.clone()).await]).await.unwrap();
        for _ in 0..2 {
            let judged = vllm.renderers.judge(Tenant([0; 16]), "{}", "yes").await;
            assert_eq!((judged, bodies.load(Ordering::Relaxed)), (Err(Error::HARMFUL), 2));
        }
    }

    #[tokio::test]
    async fn a_check_holds_no_render_between_its_tries() {
        let vllm = Vllm::meet(vec![renderer(|| None).await]).await.unwrap();
        // So a try fails at once.
        vllm.set_servers(Vec::new());
        let mut judged = Box::pin(vllm.renderers.judge(Tenant([0; 16]), "{}", "yes"));
        assert!(judged.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert_eq!(vllm.renderers.renders.available_permits(), RENDERS_MAX);
    }

    #[tokio::test]
    async fn a_resume_outlasts_a_renderers_death() {
        let mut statuses = [None, Some(200)].into_iter();
        let vllm = Vllm::meet(vec![renderer(move || statuses.next()?).await]).await.unwrap();
        let body =
            json!({"messages": [{"role": "user", "content": "hi"}]}).to_string().into_bytes();
        let mut draft = Draft::of(CHAT, &body, vllm.template.renderer()).unwrap();
        let digest = BodyDigest::of(CHAT, &body);
        let render = vllm.renderers.render(Tenant([0; 16]), WaitLimit::None, digest, &mut draft);
        assert_eq!(render.await.map(drop), Ok(()));
    }

    #[tokio::test]
    async fn a_body_that_has_been_rendered_since_a_death_is_no_suspect() {
        let mut statuses = [None, Some(200)].into_iter().cycle();
        let vllm = Vllm::meet(vec![renderer(move || statuses.next()?).await]).await.unwrap();
        for result in [Err(DIED), Ok(()), Err(DIED), Ok(())] {
            assert_eq!(render_a_greeting(&vllm).await, result);
        }
    }

    #[tokio::test]
    async fn a_body_that_meets_a_stopping_renderer_goes_to_the_next() {
        let servers = [renderer(|| Some(503)).await, renderer(|| Some(200)).await];
        assert_eq!(render_a_greeting(&Vllm::meet(servers.into()).await.unwrap()).await, Ok(()));
    }

    #[tokio::test]
    async fn a_renderer_that_is_starting_is_used_only_if_no_other_answers() {
        let starting = || renderer_whose_probe_gets(202, || Some(429));
        let vllm = Vllm::meet(vec![renderer(|| None).await]).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let silent = Server::at(listener.local_addr().unwrap().to_string());
        for others in [vec![], vec![silent]] {
            vllm.set_servers([vec![starting().await], others].concat());
            let answer =
                timeout(CALL_WAIT_MAX / 2, vllm.renderers.post(CHAT, |_| "{}".into())).await;
            assert_eq!(answer, Ok(Err(Error::BUSY)));
        }
        vllm.set_servers(vec![starting().await, starting().await, renderer(|| Some(200)).await]);
        assert!(vllm.renderers.post(CHAT, |_| "{}".into()).await.is_ok());
    }

    #[tokio::test]
    async fn another_models_renderer_is_asked_last_once_it_has_said_so() {
        let (other, own) =
            (renderer_whose_probe_gets(404, || None).await, renderer(|| Some(200)).await);
        let vllm = Vllm::meet(vec![other, own.clone()]).await.unwrap();
        assert!(vllm.renderers.post(CHAT, |_| "{}".into()).await.is_ok());
        assert_eq!(vllm.renderers.servers.lock()[0].address(), own.address());
    }

    #[tokio::test]
    async fn silent_renderers_hold_up_one_that_is_starting_only_once() {
        let starting = renderer_whose_probe_gets(202, || Some(200)).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let silent = Server::at(listener.local_addr().unwrap().to_string());
        // In turn, they would take twice the limit.
        let servers = [vec![starting], vec![silent; 50]].concat();
        let found = timeout(25 * HEDGE_AFTER, find(&servers, "/baton/as/m", |_| ())).await;
        assert_eq!(found.unwrap().unwrap().0.address(), servers[0].address());
    }

    mod known_issues {
        use super::*;

        #[tokio::test]
        #[should_panic(expected = "the newcomer has waited")]
        async fn no_tenant_waits_behind_the_slow_renders_of_fifty_two_others() {
            greet_beside_slow_tenants(52).await;
        }
    }
}
