//! Plays vLLM's connector to a real sidecar. A page's bytes follow from its name, so any can be checked.

use std::fs::File;
use std::io::{BufRead, BufReader, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::{fs::FileExt, net::UnixStream};
use std::process::Child;
use std::time::Instant;

use baton_lab::fleet::{Metrics, call_admin};
use baton_vllm::engine::{Answer, Hello};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use serde_json::{Value, json};

use super::{PATIENCE, baton, wait_until};

/// Large enough for the path that real blocks take, and no multiple of a slot.
const BLOCK_BYTES: usize = 300_008;

pub struct Engine {
    pub sidecar: Child,
    pub address: String,
    hello: Hello,
    socket: BufReader<UnixStream>,
    pool: File,
    ids: u64,
}

impl Engine {
    pub fn start(pages: u32) -> Self {
        Self::with(pages, "model=a", &[])
    }

    pub fn with(pages: u32, layout: &str, environment: &[(&str, &str)]) -> Self {
        Self::with_flags(pages, &format!("--layout {layout}"), environment)
    }

    pub fn with_flags(pages: u32, flags: &str, environment: &[(&str, &str)]) -> Self {
        let (socket, theirs) = UnixStream::pair().unwrap();
        let sidecar = baton(&format!(
            "sidecar --listen 127.0.0.1:0 --nic-listen 127.0.0.1:0 --faults --pages {pages} \
             --block-bytes {BLOCK_BYTES} {flags}"
        ))
        .env("BATON_LOG", "error")
        .envs(environment.iter().copied())
        .stdin(OwnedFd::from(theirs))
        .spawn()
        .unwrap();

        let (mut line, mut space) =
            ([0; 1024], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(&mut line)];
        let length =
            recvmsg(&socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC).unwrap().bytes;
        let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else {
            panic!("the sidecar sent no pool");
        };
        let hello: Hello = serde_json::from_slice(&line[..length]).unwrap();
        let (address, pool) = (hello.address.to_string(), files.next().unwrap().into());
        Self { sidecar, address, hello, socket: BufReader::new(socket), pool, ids: 0 }
    }

    /// Returns the pages that it had to fill.
    pub fn stage(&mut self, names: &[u64]) -> Vec<Option<u32>> {
        let (id, pages) = self.fill(names);
        self.filled(id);
        pages
    }

    /// The first half of [`Engine::stage`].
    pub fn fill(&mut self, names: &[u64]) -> (u64, Vec<Option<u32>>) {
        let id = self.ask(json!({"op": "stage"}), names);
        let pages = self.answer(id).unwrap();
        for (&name, page) in names.iter().zip(&pages) {
            page.inspect(|&page| self.write(page, &bytes_of(name)));
        }
        (id, pages)
    }

    pub fn filled(&mut self, id: u64) {
        self.send(json!({"op": "filled", "id": id}));
    }

    pub fn write(&self, page: u32, bytes: &[u8]) {
        self.pool.write_all_at(bytes, self.offset(page)).unwrap();
    }

    /// Whether the bytes that came were right.
    pub fn fetch(&mut self, names: &[u64], source: &str) -> Result<bool, String> {
        let id = self.begin(names, source);
        self.finish(id, names)
    }

    pub fn begin(&mut self, names: &[u64], source: &str) -> u64 {
        self.ask(json!({"op": "fetch", "source": source}), names)
    }

    pub fn finish(&mut self, id: u64, names: &[u64]) -> Result<bool, String> {
        let is_right = self.answer(id).map(|pages| self.holds(&pages, names));
        self.release(id);
        is_right
    }

    pub fn holds(&self, pages: &[Option<u32>], names: &[u64]) -> bool {
        assert_eq!(pages.len(), names.len());
        let mut bytes = vec![0; BLOCK_BYTES];
        pages.iter().zip(names).all(|(page, &name)| {
            self.pool.read_exact_at(&mut bytes, self.offset(page.unwrap())).unwrap();
            bytes == bytes_of(name)
        })
    }

    pub fn release(&mut self, id: u64) {
        self.send(json!({"op": "release", "id": id}));
    }

    /// Passes over the answers to anything else.
    pub fn answer(&mut self, wanted: u64) -> Result<Vec<Option<u32>>, String> {
        let began = Instant::now();
        loop {
            let mut line = String::new();
            assert_ne!(self.socket.read_line(&mut line).unwrap(), 0, "the sidecar has died");
            assert!(began.elapsed() < PATIENCE, "the sidecar does not answer");
            match serde_json::from_str(&line) {
                Ok(Answer::Pages { id, pages }) if id.0 == wanted => {
                    return Ok(pages.into_iter().map(|page| Some(page?.0)).collect());
                }
                Ok(Answer::Failed { id, error, .. }) if id.0 == wanted => return Err(error),
                _ => {}
            }
        }
    }

    /// For that many milliseconds. Zero ends it.
    pub fn inject(&self, kind: &str, for_ms: u32) {
        self.admin("POST /fault", &json!({"kind": kind, "for_ms": for_ms}).to_string());
    }

    pub fn metric(&self, name: &str) -> u64 {
        Metrics::parse(&self.admin("GET /metrics", "")).0[name] as u64
    }

    pub fn pages(&self, state: &str) -> u64 {
        self.metric(&format!(r#"baton_pages{{state="{state}"}}"#))
    }

    pub fn nic_pid(&self) -> u32 {
        let status = || serde_json::from_str::<Value>(&self.admin("GET /status", "")).unwrap();
        super::wait_for("a NIC", || status()["nic_pid"].as_u64()) as u32
    }

    #[track_caller]
    pub fn wait_until_idle(&self) {
        let held = || ["receiving", "quarantined", "live"].map(|state| self.pages(state));
        wait_until("every page to come back", || held() == [0; 3]);
    }

    /// As if vLLM had died.
    pub fn hang_up(&self) {
        self.socket.get_ref().shutdown(std::net::Shutdown::Both).unwrap();
    }

    fn ask(&mut self, mut order: Value, names: &[u64]) -> u64 {
        self.ids += 1;
        let name = |&name: &u64| format!("{0:016x}{0:016x}", baton_model::mix(name));
        (order["id"], order["names"]) = (self.ids.into(), names.iter().map(name).collect());
        self.send(order);
        self.ids
    }

    fn send(&mut self, order: Value) {
        self.socket.get_mut().write_all(format!("{order}\n").as_bytes()).unwrap();
    }

    fn admin(&self, request: &str, body: &str) -> String {
        call_admin(&format!("http://{}", self.hello.admin), request, body).unwrap()
    }

    fn offset(&self, page: u32) -> u64 {
        u64::from(page) * self.hello.stride as u64
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        _ = self.sidecar.kill();
        _ = self.sidecar.wait();
    }
}

fn bytes_of(name: u64) -> Vec<u8> {
    baton_model::mix(name).to_le_bytes().repeat(BLOCK_BYTES / 8)
}
