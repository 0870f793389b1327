//! The engine link on a socket, to `python/baton_kv/link.py` in vLLM's engine.
//!
//! The engine sends a challenge, the worker proves that it has the fleet's secret, and the engine
//! answers with one byte. Then each order and each report is a frame, whose numbers are little-endian:
//!
//! ```text
//! u32: bytes of JSON | u32: words | JSON | words, of 32 bits
//! ```
//!
//! An order's words are its request's tokens. A report's are three for each token that is all that its
//! job has to tell: two for the job, and then the token. Every other event is in the JSON.

use std::io;

use baton_protocol::{BLOCK_TOKENS, Finish, TokenId};
use baton_runtime::Secret;
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::{Event, Job, Order, Report, Request};

/// Of a frame's JSON, and of its words.
const LENGTH_MAX: u32 = 1 << 28;
const READ_BYTES: usize = 64 << 10;

#[derive(Serialize)]
struct Start {
    job: u64,
    start: Box<RawValue>,
    chunk: Option<u32>,
}

pub(super) type Socket = BufReader<TcpStream>;

pub(super) async fn connect(address: &str, secret: &Secret) -> io::Result<Socket> {
    let stream = baton_runtime::connect(address).await?;
    stream.set_nodelay(true)?;
    let (mut socket, mut challenge) = (BufReader::with_capacity(READ_BYTES, stream), [0; 32]);
    socket.read_exact(&mut challenge).await?;
    let proof = secret.proofs(&[b"engine link", &challenge[..]].concat())[0];
    socket.write_all(proof.as_bytes()).await?;
    let why = "it has another secret: give it and its worker the same BATON_SECRET or secret file";
    let is_known = socket.read_u8().await? == 1;
    is_known.then_some(socket).ok_or(io::Error::new(io::ErrorKind::Unsupported, why))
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

pub(super) async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Report> {
    let (json_bytes, words) = (socket.read_u32_le().await?, socket.read_u32_le().await?);
    if json_bytes.max(words) > LENGTH_MAX || words % 3 != 0 {
        return Err(io::Error::other("it has sent what is no report"));
    }
    let mut bytes = vec![0; (json_bytes + 4 * words) as usize];
    socket.read_exact(&mut bytes).await?;
    let (json, words) = bytes.split_at(json_bytes as usize);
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

    async fn events_in(json: &str, words: &[u32]) -> io::Result<String> {
        let bytes = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
        let frame = [bytes(&[json.len() as u32, words.len() as u32]), json.into(), bytes(words)];
        let Report::Step(events) = read(&mut &frame.concat()[..]).await? else { unreachable!() };
        Ok(format!("{events:?}"))
    }

    #[tokio::test]
    async fn a_step_has_one_event_for_each_job_and_its_tokens() {
        let tokens = |ids: &[u32]| Event::Tokens(ids.iter().copied().map(TokenId).collect(), None);
        let wanted =
            [(Job(3), Event::Copied), (Job(1), tokens(&[7, 8])), (Job(1 << 32 | 1), tokens(&[9]))];
        let events = events_in(r#"{"Step": [[3, "Copied"]]}"#, &[1, 0, 7, 1, 0, 8, 1, 1, 9]).await;
        assert_eq!(events.unwrap(), format!("{wanted:?}"));
        assert!(events_in(r#"{"Step": []}"#, &[1, 0]).await.is_err());
    }

    #[tokio::test]
    async fn only_the_token_that_stops_an_answer_loses_its_text() {
        for (finish, last) in [(Finish::Stop, TokenId(2).as_stop()), (Finish::Length, TokenId(2))] {
            let json = json!({"Step": [[1, {"Tokens": [[2, 2], finish]}]]}).to_string();
            let wanted = [(Job(1), Event::Tokens(vec![TokenId(2), last], Some(finish)))];
            assert_eq!(events_in(&json, &[]).await.unwrap(), format!("{wanted:?}"));
        }
    }
}
