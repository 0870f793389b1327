//! Attacks on a gateway's ports, in raw bytes: a client library would be slower than its victim.

use std::{net::Ipv4Addr, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use httlib_hpack::Decoder;
use http::{HeaderMap, header};
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rustc_hash::FxHashSet;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::spawn_local,
    time::interval,
};

use super::{ATTACKER, Attacker, LANDED};
use crate::client::CHAT;
use crate::client::http2::{frame::*, header_block};

const REPLAYED_ID: &str = "again";

/// On one connection, if the server allows as many.
const STREAMS: usize = 10_000;

/// An HTTP/2 request that is sent again and again.
pub struct RawRequest {
    headers: Vec<u8>,
    body: Vec<u8>,
    /// Any other status, but a refusal for load, means that the attack is not what it claims to be.
    statuses: &'static [&'static str],
}

/// The client's side of a connection that is kept full of streams.
struct Flood<'a> {
    request: &'a RawRequest,
    outbox: Vec<u8>,
    open: FxHashSet<u32>,
    streams_max: usize,
    next_stream: u32,
    send_window: usize,
    /// Of the first response, since decoding every one would slow the flood.
    status: Option<String>,
    responses: u64,
}

impl Attacker {
    /// As `h2load -c 32 -m 10000` would.
    pub(super) fn flood_health(self: &Rc<Self>) -> Result<()> {
        let headers = header_block("GET", "baton", "/health", &HeaderMap::new())?;
        let request = Rc::new(RawRequest { headers, body: Vec::new(), statuses: &["200"] });
        self.repeat(32, async move |it: &Self| it.flood(&request, DEFAULT_WINDOW_BYTES).await);
        Ok(())
    }

    /// The window of every stream is zero, so the server can finish no response.
    pub(super) fn leave_unread(self: &Rc<Self>, connections: usize, request: RawRequest) {
        let request = Rc::new(request);
        self.repeat(connections, async move |it: &Self| it.flood(&request, 0).await);
    }

    pub(super) fn with_wrong_key(&self) -> Result<RawRequest> {
        chat("wrong", 1, &["401"])
    }

    /// Has a request answered to its end, and gives it back to be replayed.
    pub(super) async fn finish_answer(&self, tokens: u32) -> Result<RawRequest> {
        let request = chat(ATTACKER, tokens, &["200", "409"])?;
        let mut response = Vec::new();
        self.post(&request.body).await?.read_to_end(&mut response).await?;
        ensure!(response.ends_with(b"data: [DONE]\n\n"), "the answer to replay did not finish");
        Ok(request)
    }

    async fn flood(&self, request: &RawRequest, window_bytes: u32) -> Result<()> {
        let mut socket = TcpStream::connect(self.address()).await?;
        socket.set_nodelay(true)?;
        let (mut input, mut output) = socket.split();
        let mut flood = Flood::new(request, window_bytes);
        let mut buffer = Vec::with_capacity(64 << 10);
        loop {
            self.count("requests", flood.fill());
            tokio::select! {
                written = output.write(&flood.outbox), if !flood.outbox.is_empty() => {
                    flood.outbox.drain(..written?);
                }
                read = input.read_buf(&mut buffer) => {
                    ensure!(read? > 0, "closed");
                    let read_bytes = flood.receive(&buffer)?;
                    buffer.drain(..read_bytes);
                }
            }
            if let Some(status) = flood.status.as_deref().filter(|_| flood.responses > 0) {
                let is_as_planned =
                    request.statuses.contains(&status) || ["429", "503"].contains(&status);
                let name = if is_as_planned { LANDED } else { status };
                self.count(name, std::mem::take(&mut flood.responses));
            }
        }
    }

    pub(super) async fn pipeline_metrics(&self) -> Result<()> {
        let mut socket = TcpStream::connect(self.address()).await?;
        let (mut input, mut output) = socket.split();
        let requests = b"GET /metrics HTTP/1.1\r\nHost: baton\r\n\r\n".repeat(100);
        let write = async {
            while output.write_all(&requests).await.is_ok() {}
            std::future::pending().await
        };
        let read = async {
            let mut buffer = vec![0; 64 << 10];
            loop {
                let length = input.read(&mut buffer).await?;
                ensure!(length > 0, "closed");
                let responses = memchr::memmem::find_iter(&buffer[..length], b"HTTP/1.1 ");
                self.count(LANDED, responses.count() as u64);
            }
        };
        tokio::select! { ended = read => ended, ended = write => ended }
    }

    pub(super) async fn stay_idle(&self) -> Result<()> {
        let mut socket = self.connect_one_of_many().await?;
        // Or they would keep most of the machine's ports for a minute after the attack.
        socket.set_zero_linger()?;
        self.count(LANDED, 1);
        ensure!(socket.read(&mut [0]).await? > 0, "closed");
        Ok(())
    }

    /// Each connection sends what could begin either protocol, and is closed.
    pub(super) fn open_halfway(self: &Rc<Self>, connections: usize) {
        let attacker = self.clone();
        spawn_local(async move {
            let mut pace = interval(Duration::from_micros(200));
            for _ in 0..connections {
                pace.tick().await;
                let attacker = attacker.clone();
                spawn_local(async move {
                    attacker.connect_one_of_many().await?.write_all(b"P").await?;
                    attacker.count(LANDED, 1);
                    anyhow::Ok(())
                });
            }
        });
    }

    /// Bodies that are costly to parse as trees: 8 MiB ones from clients that hang up at once, and
    /// thirty of 256 KiB a second.
    pub(super) fn flood_json(self: &Rc<Self>) {
        let large = Rc::new(nested_json(8 << 20));
        self.repeat(8, async move |it: &Self| {
            it.post(&large).await.map(|_| it.count("of 8 MiB", 1))
        });
        let (attacker, small) = (self.clone(), Rc::new(nested_json(256 << 10)));
        spawn_local(async move {
            let mut pace = interval(Duration::from_secs(1) / 30);
            loop {
                pace.tick().await;
                let (attacker, small) = (attacker.clone(), small.clone());
                spawn_local(async move {
                    attacker.post(&small).await?.read_u8().await?;
                    attacker.count(LANDED, 1);
                    anyhow::Ok(())
                });
            }
        });
    }

    /// From the bystander's address or one of three others. The kernel takes milliseconds to find
    /// a port once an address has used half of them.
    pub(super) async fn connect_one_of_many(&self) -> Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        setsockopt(&socket, IpBindAddressNoPort, &true)?;
        socket.bind((Ipv4Addr::new(127, 0, 0, rand::random_range(1..=4)), 0).into())?;
        Ok(socket.connect(self.address()).await?)
    }

    /// HTTP/1.0, so that the response ends with the connection.
    async fn post(&self, body: &[u8]) -> Result<TcpStream> {
        let head = format!(
            "POST {CHAT} HTTP/1.0\r\nAuthorization: Bearer {ATTACKER}\r\n\
             X-Request-Id: {REPLAYED_ID}\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        let mut socket = TcpStream::connect(self.address()).await?;
        socket.write_all(head.as_bytes()).await?;
        socket.write_all(body).await?;
        Ok(socket)
    }
}

impl<'a> Flood<'a> {
    fn new(request: &'a RawRequest, window_bytes: u32) -> Self {
        let mut outbox = PREFACE.to_vec();
        write_settings(&[(INITIAL_WINDOW_SIZE, window_bytes)], &mut outbox);
        write_number(WINDOW_UPDATE, 0, 1 << 30, &mut outbox);
        let (open, status, responses, streams_max) = Default::default();
        let send_window = DEFAULT_WINDOW_BYTES as usize;
        Self { request, outbox, open, streams_max, next_stream: 1, send_window, status, responses }
    }

    /// Opens as many streams as the server allows, and says how many that was.
    fn fill(&mut self) -> u64 {
        let (RawRequest { headers, body, .. }, before) = (self.request, self.open.len());
        while self.open.len() < self.streams_max && self.send_window >= body.len() {
            let (stream, outbox) = (self.next_stream, &mut self.outbox);
            let flags = END_HEADERS | if body.is_empty() { END_STREAM } else { 0 };
            Frame { kind: HEADERS, flags, stream, payload: headers }.write(outbox);
            if !body.is_empty() {
                Frame { kind: DATA, flags: END_STREAM, stream, payload: body }.write(outbox);
            }
            self.open.insert(stream);
            self.next_stream += 2;
            self.send_window -= body.len();
        }
        (self.open.len() - before) as u64
    }

    /// Says how many bytes the whole frames took.
    fn receive(&mut self, bytes: &[u8]) -> Result<usize> {
        let (mut unread, mut data_bytes) = (bytes, 0);
        while let Some(frame) = Frame::take(&mut unread)? {
            match frame.kind {
                DATA => data_bytes += frame.payload.len() as u32,
                HEADERS => {
                    self.responses += 1;
                    self.status.get_or_insert_with(|| status_of(frame).unwrap_or_default());
                }
                SETTINGS | PING if frame.has(ACK) => {}
                SETTINGS => {
                    let allowed =
                        frame.settings().find(|(name, _)| *name == MAX_CONCURRENT_STREAMS);
                    self.streams_max = allowed.map_or(STREAMS, |(_, it)| STREAMS.min(it as usize));
                    Frame { flags: ACK, payload: &[], ..frame }.write(&mut self.outbox);
                }
                PING => Frame { flags: ACK, ..frame }.write(&mut self.outbox),
                WINDOW_UPDATE if frame.stream == 0 => self.send_window += frame.number()? as usize,
                _ => {}
            }
            if frame.kind == RST_STREAM || (frame.kind <= HEADERS && frame.has(END_STREAM)) {
                self.open.remove(&frame.stream);
            }
        }
        if data_bytes > 0 {
            write_number(WINDOW_UPDATE, 0, data_bytes, &mut self.outbox);
        }
        Ok(bytes.len() - unread.len())
    }
}

fn status_of(first_headers: Frame) -> Option<String> {
    let mut fields = Vec::new();
    Decoder::default().decode(&mut first_headers.content().ok()?.to_vec(), &mut fields).ok()?;
    String::from_utf8(fields.into_iter().next()?.1).ok()
}

fn chat(key: &str, tokens: u32, statuses: &'static [&'static str]) -> Result<RawRequest> {
    let mut headers = HeaderMap::new();
    headers.insert(header::AUTHORIZATION, format!("Bearer {key}").parse()?);
    headers.insert("x-request-id", REPLAYED_ID.parse()?);
    let headers = header_block("POST", "baton", CHAT, &headers)?;
    Ok(RawRequest { headers, body: chat_body(tokens).into(), statuses })
}

pub(super) fn chat_body(tokens: u32) -> String {
    let body = json!({
        "model": baton_model::NAME,
        "messages": [{"role": "user", "content": "hello"}],
        "max_tokens": tokens,
        "ignore_eos": true,
        "stream": true,
    });
    body.to_string()
}

/// A chat request of just under `bytes`, nearly all of it objects within objects in `stop`.
fn nested_json(bytes: usize) -> Vec<u8> {
    let nest = format!("{}0{},", r#"{"":"#.repeat(100), "}".repeat(100));
    let (model, nests) = (baton_model::NAME, nest.repeat(bytes / nest.len() - 1));
    format!(
        r#"{{"model":"{model}","messages":[{{"role":"user","content":"a"}}],"stop":[{nests}0]}}"#
    )
    .into()
}
