//! What the tests of a whole server need.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use baton_gateway::shell::WriteFence;
use baton_gateway::shell::testing::LoneGateway;
use baton_gateway::shell::{Dispatcher, GatewayShell};
use baton_gateway::{ClientId, Cursor, Error, Update};
use baton_protocol::table::Id;
use baton_protocol::{BodyDigest, RequestKey, RequestName, Tenant, TokenId};
use baton_runtime::{Driver, Secret, net};
use baton_usage::Meter;
use tokio::net::TcpStream;
use tokio::task::yield_now;

use crate::answer::{Answer, Renderer};
use crate::content::Content;
use crate::dialect::{DIALECTS, Envelope, Framing, Usage};
use crate::limits::{Connection, Limits};
use crate::parsers::Parsers;
use crate::routes::Api;
use crate::socket::Socket;
use crate::test_tokenizer::Pieces;
use crate::{ApiKeys, Catalog, CatalogEntry, Model};

pub(crate) fn keys() -> ApiKeys {
    ApiKeys::none(Secret::new(""))
}

pub(crate) fn catalog() -> Catalog {
    let (catalog, model) = (Catalog::default(), Some(Arc::new(model())));
    let entry = CatalogEntry {
        name: "model".into(),
        parent: None,
        model,
        is_default: true,
        is_listed: true,
    };
    catalog.replace(vec![entry], true);
    catalog
}

/// It writes each token as its number.
fn model() -> Model {
    Model::new("model", Arc::new(Pieces((0..4000).map(|it| format!("{it} ").into()).collect())))
}

/// A client's end, and the gateway's.
pub(crate) async fn socket_pair(fence: WriteFence) -> (TcpStream, Socket) {
    let listener = net::listen("--test", ([127, 0, 0, 1], 0).into()).unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (client, Socket::new(net::accept(&listener).await, fence))
}

pub(crate) async fn connection_on(socket: &Socket, limits: &Arc<Limits>) -> Arc<Connection> {
    Connection::new(limits.clone(), socket.clone(), limits.reserve_file().await)
}

/// A client's end of a new connection, and the gateway's, which has ample memory.
pub(crate) async fn connect() -> (TcpStream, Socket, Arc<Connection>) {
    let (client, socket) = socket_pair(WriteFence::default()).await;
    (client, socket.clone(), connection_on(&socket, &Limits::new(1 << 30)).await)
}

pub(crate) fn api_of(driver: &Driver<GatewayShell>) -> Api {
    let gateway = Dispatcher::for_threads(driver, 1).remove(0);
    Api {
        usage_log: None,
        id_header: None,
        keys: keys(),
        catalog: catalog(),
        parsers: Arc::new(Parsers::new(1)),
        parse_queue: Arc::default(),
        gateway,
        maker: driver.inspect(|shell| shell.gateway.maker()),
    }
}

/// Makes up the tokens of one streamed chat, and counts the polls of the task that serves it.
pub(crate) struct Feed {
    pub(crate) gateway: LoneGateway,
    pub(crate) socket: Socket,
    polls: Arc<AtomicUsize>,
}

impl Feed {
    pub(crate) async fn start() -> (Self, Content) {
        Self::metered(None, WriteFence::default()).await
    }

    pub(crate) async fn metered(meter: Option<Meter>, fence: WriteFence) -> (Self, Content) {
        let (feed, answer) = Self::with_choices(1, meter, fence).await;
        let start = Cursor::start(RequestKey([1; 16]), BodyDigest([2; 16]));
        feed.gateway.tell(ClientId(0), Update::Start(start));
        (feed, Content::stream(answer, None))
    }

    /// Its clients are numbered as the choices are, and none has started.
    pub(crate) async fn with_choices(
        choices: usize,
        meter: Option<Meter>,
        fence: WriteFence,
    ) -> (Self, Answer) {
        let gateway = LoneGateway::start();
        let dispatcher = Dispatcher::for_threads(&gateway.driver, 1).remove(0);
        tokio::spawn(dispatcher.clone().run());
        let (_, socket) = socket_pair(fence).await;
        let connection = connection_on(&socket, &Limits::new(1 << 30)).await;

        let id = Id::new(Tenant([1; 16]), "id");
        let choice = |_| {
            let envelope =
                Envelope::new(RequestName::of("id"), 0, Framing::IdFields, Usage::Omitted);
            let renderer = Renderer::new(Arc::new(model()), DIALECTS[0], envelope, None);
            (dispatcher.listen(id, true, baton_gateway::Stage::New), renderer)
        };
        let serving = connection.serve(id.tenant).unwrap();
        let mut answer = Answer::new(choice(0), (1..choices).map(choice).collect(), serving);
        if meter.is_some() {
            answer.count(meter, &vec![0; choices], &socket);
        }
        (Self { gateway, socket, polls: Arc::default() }, answer)
    }

    pub(crate) fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let (mut task, polls) = (Box::pin(task), self.polls.clone());
        tokio::spawn(std::future::poll_fn(move |context| {
            polls.fetch_add(1, Relaxed);
            task.as_mut().poll(context)
        }));
    }

    /// Checks a stream whose reader first keeps up, then stalls, then keeps up again, and is then
    /// cancelled. `read` returns the body's next bytes, or `None` at its end.
    pub(crate) async fn check(&self, mut read: impl AsyncFnMut() -> Option<bytes::Bytes>) {
        let mut unread = Vec::new();
        let mut next_event = async || loop {
            match unread.windows(2).position(|it| it == b"\n\n") {
                Some(end) if unread[0] == b':' => drop(unread.drain(..end + 2)),
                Some(end) => return String::from_utf8(unread.drain(..end + 2).collect()).ok(),
                None => unread.extend(read().await?),
            }
        };
        let mut count_events = async |tokens: Range<u32>| {
            self.send_singly(tokens.clone()).await;
            let expected = String::from_iter(tokens.map(|it| format!("{it} ")));
            let (mut text, mut events) = (String::new(), 0);
            while text.len() < expected.len() {
                let event = next_event().await.unwrap();
                let json: serde_json::Value =
                    event.strip_prefix("data: ").unwrap().parse().unwrap();
                text += json["choices"][0]["delta"]["content"].as_str().unwrap();
                events += 1;
            }
            assert_eq!(text, expected);
            events
        };
        for start in [0, 2000] {
            self.polls.store(0, Relaxed);
            for token in start..start + 200 {
                count_events(token..token + 1).await;
            }
            let polls = self.polls.load(Relaxed);
            assert!(polls < 40, "the task ran {polls} times for 200 tokens");
            let events = count_events(start + 200..start + 2000).await;
            assert!(events < 600, "{events} events were held for a reader that had stalled");
        }
        self.gateway.tell(ClientId(0), Update::Failed(Error::CANCELLED));
        assert!(next_event().await.unwrap().starts_with("event: error"));
        assert_eq!(next_event().await, None);
    }

    /// Each has time to be written before the next.
    async fn send_singly(&self, tokens: Range<u32>) {
        for token in tokens.map(TokenId) {
            self.gateway.tell(ClientId(0), Update::Tokens([token].into_iter().collect()));
            for _ in 0..8 {
                yield_now().await;
            }
        }
    }
}
