//! Several attacks at once, one on each of a gateway's pools of memory.

use std::{future::pending, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, interval, sleep},
};

use super::floods::chat_body;
use super::{ATTACKER, Attacker, LANDED};
use crate::client::CHAT;

const ACCOMPLICES: usize = 50;
const BODY_BYTES: usize = 250_000;
const HEAD_BYTES: usize = 15_000;

/// The attacker's other tenants, and their keys.
pub fn accomplices() -> impl Iterator<Item = String> {
    (0..ACCOMPLICES).map(|index| format!("{ATTACKER}-{index}"))
}

impl Attacker {
    /// The answers have half of the time to grow, and then the bodies and the heads join them.
    pub(super) async fn hoard(self: &Rc<Self>) {
        self.repeat(800, Self::leave_answer_unread);
        sleep((self.until - Instant::now()) / 2).await;
        for key in accomplices() {
            self.repeat(1400 / ACCOMPLICES, async move |it: &Self| {
                let start = head(&key, BODY_BYTES + 1) + &" ".repeat(BODY_BYTES);
                it.leave_unfinished("bodies", start).await
            });
        }
        let mut pace = interval(Duration::from_millis(200));
        for _ in 0..15 {
            pace.tick().await;
            self.repeat(1000, async |it: &Self| {
                let start = format!("GET /health HTTP/1.1\r\nX-Pad: {}", "a".repeat(HEAD_BYTES));
                it.leave_unfinished("heads", start).await
            });
        }
    }

    async fn leave_answer_unread(&self) -> Result<()> {
        let body = chat_body(250_000);
        let mut socket = self.send(head(ATTACKER, body.len()) + &body).await?;
        let mut status = [0; 12];
        socket.read_exact(&mut status).await?;
        ensure!(status.ends_with(b"200"), "refused");
        self.count(LANDED, 1);
        pending().await
    }

    async fn leave_unfinished(&self, name: &str, start: String) -> Result<()> {
        let mut socket = self.send(start).await?;
        self.count(name, 1);
        ensure!(socket.read(&mut [0]).await? > 0, "closed");
        Ok(())
    }

    async fn send(&self, text: String) -> Result<TcpStream> {
        let mut socket = self.connect_one_of_many().await?;
        socket.set_zero_linger()?;
        socket.write_all(text.as_bytes()).await?;
        Ok(socket)
    }
}

fn head(key: &str, body_bytes: usize) -> String {
    format!(
        "POST {CHAT} HTTP/1.1\r\nHost: baton\r\nAuthorization: Bearer {key}\r\n\
         Content-Length: {body_bytes}\r\n\r\n"
    )
}
