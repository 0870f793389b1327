//! Attacks on a fleet's capacity, with requests that are legal, read and checked.

use std::{rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use baton_model::ContextLength;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{ATTACKER, Attacker, LANDED};
use crate::{
    client::{Client, Protocol, Target},
    record::{Fate, Record},
    score::Score,
    traffic::{Lane, Traffic},
};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Attacker {
    /// Returns when one prompt of that length has been answered.
    pub(super) async fn ask_once(&self, input_tokens: u32) -> Result<()> {
        self.insist(&self.client(), input_tokens, 16, 0).await
    }

    /// Keeps so many streams open, each asking for as long an answer as there can be.
    pub(super) async fn hold_streams(self: &Rc<Self>, count: u32, input_tokens: u32) -> Result<()> {
        let (client, mut streams) = (Rc::new(self.client()), JoinSet::new());
        let output_tokens = ContextLength::default().tokens() as u32 - input_tokens;
        for index in 0..count {
            let (attacker, client) = (self.clone(), client.clone());
            streams.spawn_local(async move {
                attacker.insist(&client, input_tokens, output_tokens, index).await
            });
        }
        streams.join_all().await.into_iter().collect()
    }

    /// Asks with one new prompt after another, until an answer is complete or the attack is over.
    async fn insist(
        &self,
        client: &Client,
        input_tokens: u32,
        output_tokens: u32,
        index: u32,
    ) -> Result<()> {
        let traffic = Traffic::Fixed { input_tokens, output_tokens };
        for plan in traffic.plans(0, 1.0, Lane { index, count: index + 1 }) {
            let record = client.call(plan, client.now() + (self.until - Instant::now())).await;
            self.note(&record)?;
            if record.fate() == Fate::Complete || Instant::now() + RETRY_PAUSE >= self.until {
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    fn note(&self, record: &Record) -> Result<()> {
        ensure!(record.flaws().next().is_none(), "the attacker got a wrong answer: {record:?}");
        self.count(LANDED, record.first_token().is_some().into());
        match record.fate() {
            Fate::Busy => self.count("busy", 1),
            Fate::Failed(outcome) => self.count(&format!("{outcome:?}"), 1),
            _ => {}
        }
        Ok(())
    }

    fn client(&self) -> Client {
        let target = Target {
            gateways: vec![self.endpoint.clone()],
            protocol: Protocol::Http2 { streams_per_connection: 100, compresses_headers: false },
            models: vec![baton_model::NAME.into()],
            keys: vec![ATTACKER.into()],
            check: self.check,
            reconnect: false,
            skip_broken: false,
            retry_unavailable: false,
            failover: Default::default(),
            control_port: None,
        };
        Client::new(target, Instant::now(), Score::default())
    }
}
