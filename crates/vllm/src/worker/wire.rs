//! The engine link on a socket, to `python/baton_kv/link.py` in vLLM's engine.
//!
//! It has the handshake and the encrypted records of any link between nodes. Within those, each order
//! and each report is a frame, whose numbers are little-endian:
//!
//! ```text
//! u32: bytes of JSON | u32: words | JSON | words, of 32 bits
//! ```
//!
//! An order's words are its request's tokens. A report's are three for each token that is all that its
//! job has to tell: two for the job, and then the token. Every other event is in the JSON.

use std::io;
use std::ops::Range;

use baton_protocol::{BLOCK_TOKENS, Finish, TokenId};
use baton_runtime::{Cipher, Purpose, RecordReader, Secret, encrypt_records, net};
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use super::{Event, Job, Order, Report, Request};

/// Of a frame's JSON, and of its words.
const LENGTH_MAX: u32 = 1 << 28;
const HEAD_BYTES: usize = 8;
const READ_BYTES: usize = 64 << 10;

const NO_REPORT: &str = "it has sent what is no report";

#[derive(Serialize)]
struct Start {
    job: u64,
    start: Box<RawValue>,
    chunk: Option<u32>,
}

pub(super) struct Socket {
    pub(super) orders: Orders,
    pub(super) reports: Reports,
}

pub(super) struct Orders {
    stream: OwnedWriteHalf,
    cipher: Cipher,
}

pub(super) struct Reports {
    stream: OwnedReadHalf,
    records: RecordReader,
    /// Plain text, of which `unread` is yet to be taken, and then the start of a record.
    buffer: Vec<u8>,
    unread: Range<usize>,
}

/// It has no limit of time, since an engine that is alive may be slow.
pub(super) async fn connect(host: &str, port: u16, secret: &Secret) -> io::Result<Socket> {
    let mut stream = baton_runtime::connect(&format!("{host}:{port}")).await?;
    stream.set_nodelay(true)?;
    let session = net::answer(&mut stream, secret, Purpose::Engine(port.into())).await?;
    let (reader, writer) = stream.into_split();
    let records = RecordReader::new(session.receiving);
    Ok(Socket {
        orders: Orders { stream: writer, cipher: session.sending },
        reports: Reports { stream: reader, records, buffer: Vec::new(), unread: 0..0 },
    })
}

impl Orders {
    /// `frames` are from [`write`].
    pub(super) async fn send(&mut self, frames: &[u8]) -> io::Result<()> {
        self.stream.write_all(&encrypt_records(&mut self.cipher, frames)).await
    }
}

impl Reports {
    pub(super) async fn next(&mut self) -> io::Result<Report> {
        let mut head = self.take(HEAD_BYTES).await?;
        let (json_bytes, words) = (head.read_u32_le().await?, head.read_u32_le().await?);
        if json_bytes.max(words) > LENGTH_MAX {
            return Err(io::Error::other(NO_REPORT));
        }
        let frame = self.take((json_bytes + 4 * words) as usize).await?;
        let (json, words) = frame.split_at(json_bytes as usize);
        read(json, words)
    }

    async fn take(&mut self, count: usize) -> io::Result<&[u8]> {
        while self.unread.len() < count {
            self.buffer.drain(..self.unread.start);
            self.buffer.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.unread = 0..self.records.decrypt(&mut self.buffer, self.unread.len())?;
        }
        self.unread.start += count;
        Ok(&self.buffer[self.unread.start - count..self.unread.start])
    }
}

/// Appends its frame. It fails only for a request whose `sampling` or `handle` is not vLLM's.
pub(super) fn write(order: &Order, layout: Option<&str>, bytes: &mut Vec<u8>) -> io::Result<()> {
    let mut tokens = &[][..];
    let json = match *order {
        Order::Start(Job(job), ref request) => {
            let start;
            (start, tokens) = request.to_json(layout)?;
            let chunk = if let Request::Prefill { first_chunk, .. } = request {
                *first_chunk
            } else {
                None
            };
            serde_json::to_string(&Start { job, start, chunk })?
        }
        Order::Advance(Job(job), tokens) => json!({"job": job, "advance": tokens}).to_string(),
        Order::Lend(tokens) => json!({"lend": tokens}).to_string(),
        Order::Hold(ref jobs) => {
            json!({"hold": Vec::from_iter(jobs.iter().map(|it| it.0))}).to_string()
        }
        Order::Name { job: Job(job), spare_from: Some(block), .. } => {
            json!({"job": job, "spare_from": block as usize * BLOCK_TOKENS}).to_string()
        }
        // They are only for an engine that keeps stopped streams.
        Order::Resume(_) | Order::Name { .. } => return Ok(()),
        Order::CopyCache { .. } => unreachable!("the shell calls the sidecars"),
        Order::Stop(Job(job)) => json!({"job": job, "stop": true}).to_string(),
        Order::HandOff(Job(job), _) => json!({"job": job, "hand_off": true}).to_string(),
        Order::Schedule { promise, due_in } => {
            let due_in_ms = due_in.map(|it| u32::try_from(it.as_millis()).unwrap_or(u32::MAX));
            json!({"promise": promise, "due_in_ms": due_in_ms}).to_string()
        }
    };
    bytes.extend([json.len(), tokens.len()].iter().flat_map(|&it| (it as u32).to_le_bytes()));
    bytes.extend(json.as_bytes());
    bytes.extend(tokens.iter().flat_map(|it| it.0.to_le_bytes()));
    Ok(())
}

fn read(json: &[u8], words: &[u8]) -> io::Result<Report> {
    if !words.len().is_multiple_of(3 * size_of::<u32>()) {
        return Err(io::Error::other(NO_REPORT));
    }
    let mut report = serde_json::from_slice(json)?;
    let Report::Step(events) = &mut report else { return Ok(report) };
    for (_, event) in events.iter_mut() {
        if let Event::Tokens(tokens, Some(Finish::Stop)) = event
            && let Some(last) = tokens.last_mut()
        {
            *last = last.as_stop();
        }
    }
    let word = |bytes| u32::from_le_bytes(bytes);
    let runs = words.as_chunks().0.as_chunks::<3>().0.chunk_by(|a, b| a[..2] == b[..2]);
    events.extend(runs.map(|run| {
        let job = Job(u64::from(word(run[0][0])) | u64::from(word(run[0][1])) << 32);
        (job, Event::Tokens(run.iter().map(|it| TokenId(word(it[2]))).collect(), None))
    }));
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn events_in(json: &str, words: &[u32]) -> io::Result<String> {
        let words = Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
        let Report::Step(events) = read(json.as_bytes(), &words)? else { unreachable!() };
        Ok(format!("{events:?}"))
    }

    #[test]
    fn a_step_has_one_event_for_each_job_and_its_tokens() {
        let tokens = |ids: &[u32]| Event::Tokens(ids.iter().copied().map(TokenId).collect(), None);
        let wanted =
            [(Job(3), Event::Copied), (Job(1), tokens(&[7, 8])), (Job(1 << 32 | 1), tokens(&[9]))];
        let events = events_in(r#"{"Step": [[3, "Copied"]]}"#, &[1, 0, 7, 1, 0, 8, 1, 1, 9]);
        assert_eq!(events.unwrap(), format!("{wanted:?}"));
        assert!(events_in(r#"{"Step": []}"#, &[1, 0]).is_err());
    }

    #[test]
    fn only_the_token_that_stops_an_answer_loses_its_text() {
        for (finish, last) in [(Finish::Stop, TokenId(2).as_stop()), (Finish::Length, TokenId(2))] {
            let json = json!({"Step": [[1, {"Tokens": [[2, 2], finish]}]]}).to_string();
            let wanted = [(Job(1), Event::Tokens(vec![TokenId(2), last], Some(finish)))];
            assert_eq!(events_in(&json, &[]).unwrap(), format!("{wanted:?}"));
        }
    }
}
