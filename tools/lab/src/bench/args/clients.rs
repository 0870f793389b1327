//! How requests are sent.

use std::{num::NonZero, ops::Range, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};

use crate::{
    check::Outage,
    client::{Check, Endpoint, Failover, Protocol, Target},
    fleet::{Fleet, Role},
    plot::period,
    traffic::model_name,
};

#[derive(clap::Args, Debug)]
#[command(next_help_heading = "Clients")]
pub struct ClientArgs {
    /// How many threads send requests and check answers.
    #[arg(long, value_name = "N", default_value = "2")]
    pub threads: NonZero<u32>,

    /// Use HTTP/2 without TLS, as an edge proxy would.
    // A token cost the fleet about 7 µs of CPU, against 17 over HTTP/1.1. Off, since most clients
    // speak HTTP/1.1. Turn it on to stand for a proxy. See journal/the-first-benchmarks.md.
    #[arg(long)]
    http2: bool,

    /// How many requests share a connection, with --http2.
    #[arg(long, value_name = "N", default_value = "100")]
    streams_per_connection: NonZero<usize>,

    /// Compress headers as proxies do, with Huffman codes and HPACK's table.
    // Shows what a proxy's requests cost a gateway. Off, since it takes the load generator more CPU.
    // Turn it on to time a flood. See journal/refusing-at-the-head.md.
    #[arg(long, requires = "http2")]
    compress_headers: bool,

    /// Resume at another gateway when a connection breaks.
    // Exercises resumes: 1,621 connections were retried or resumed in one run, with no gap. Off,
    // since a broken connection should fail a calm run. Turn it on when you kill gateways. See
    // journal/faults-on-separate-machines.md.
    #[arg(long)]
    reconnect: bool,

    /// Also resume at another gateway after `unavailable`, which a draining one answers.
    // Carries streams through a drain; that gain was not measured alone. Off, since it hides
    // failures. Turn it on when you drain gateways. See journal/faults-on-separate-machines.md.
    #[arg(long, requires = "reconnect")]
    retry_unavailable: bool,

    /// Check the gateways' health, hang up on one that fails, and use these while none is left.
    #[arg(long, value_name = "URL", value_delimiter = ',', requires = "reconnect")]
    spare_url: Vec<Endpoint>,

    /// Check `/health/zone` at every gateway, as the balancer of a fleet with zones does, and resume
    /// elsewhere after a broken connection or `unavailable`. --zone-failure implies it.
    // Carries clients past a zone that is cut off. Off, since it hides failures. Turn it on when a
    // zone of a fleet that was started elsewhere is to fail. See journal/a-zone-is-lost.md.
    #[arg(long)]
    avoid_lost_zones: bool,

    /// When all but the spares are to be cut off. P2 and P5 do not bind calls to them meanwhile.
    #[arg(long, value_name = "FROM..TO", value_parser = period, requires = "spare_url")]
    cut_off: Option<Range<Duration>>,

    /// Time the `baton bench control` at this port of each gateway's host. A second in which it or
    /// the load generator is 50 ms late is void for that host, whose timings are reported apart.
    #[arg(long, value_name = "PORT")]
    pub control_port: Option<u16>,

    /// The tenants' keys: one `TENANT KEY` a line.
    #[arg(long, value_name = "FILE")]
    pub api_keys: Option<PathBuf>,

    /// The model that requests ask for. Repeat it for several, in the order of their seeds. [default:
    /// those of the fleet, or baton-fake]
    #[arg(long, value_name = "NAME")]
    model: Vec<String>,

    /// The fleet runs with --sampled, as one that is started here then does. Check that each token is
    /// one of its own four, and that retries and duplicates have one text.
    // Shows that answers outlive faults without being made again; it gains no speed. Off, as it is for a
    // worker. Turn it on to test recovery. See journal/a-fake-model-that-samples.md.
    #[arg(long)]
    pub sampled: bool,

    /// Count tokens without comparing them with the fake model's.
    // Lets the load go to any server; the CPU that it saves was not measured. Off, since one wrong
    // token must void a run. Turn it on only for another model. See journal/the-load-generator.md.
    #[arg(long)]
    no_check: bool,
}

impl ClientArgs {
    /// A tenant that the file does not name borrows the key on the line with its number.
    pub fn keys(&self, tenants: Vec<String>) -> Result<Vec<String>> {
        let Some(path) = &self.api_keys else { return Ok(tenants) };
        let flag = || format!("--api-keys {}", path.display());
        let text = baton_text::read(path).with_context(flag)?;
        let lines = text.lines().map(str::split_whitespace);
        let known = lines.filter_map(|mut words| words.next().zip(words.next()));
        let known = Vec::from_iter(known.filter(|(name, _)| !name.starts_with('#')));
        ensure!(!known.is_empty(), "{}: needs one `TENANT KEY` a line", flag());
        let keys = tenants.iter().zip(known.iter().cycle()).map(|(tenant, spare)| {
            known.iter().find(|(name, _)| name == tenant).unwrap_or(spare).1.to_owned()
        });
        Ok(keys.collect())
    }

    /// The names of the first `count` models.
    pub fn models(&self, fleet: Option<&Fleet>, count: usize) -> Result<Vec<String>> {
        let mut names = self.model.clone();
        if let Some(fleet) = fleet.filter(|_| names.is_empty()) {
            names.extend(fleet.nodes_of(Role::Decode)?.into_iter().filter_map(|node| node.model));
            names.dedup();
        }
        if names.is_empty() {
            names.extend((0..count as u64).map(model_name));
        }
        ensure!(
            names.len() >= count,
            "the traffic is for {count} models, and there are only {names:?}"
        );
        Ok(names)
    }

    pub fn target(
        &self,
        gateways: Vec<Endpoint>,
        keys: Vec<String>,
        models: Vec<String>,
        loses_a_zone: bool,
        retries_busy: bool,
    ) -> Target {
        let has_zones = loses_a_zone || self.avoid_lost_zones;
        let streams_per_connection = self.streams_per_connection.get();
        let http2 =
            Protocol::Http2 { streams_per_connection, compresses_headers: self.compress_headers };
        let outage = |gateway| Some(Outage { gateway, during: self.cut_off.clone()? });
        let outages = (0..gateways.len()).filter_map(outage).collect();
        Target {
            gateways,
            protocol: if self.http2 { http2 } else { Protocol::Http1 },
            models,
            keys,
            check: if self.no_check { Check::None } else { Check::of_fake_model(self.sampled) },
            reconnect: self.reconnect || has_zones || retries_busy,
            skip_broken: has_zones,
            retry_unavailable: self.retry_unavailable || has_zones,
            failover: Failover {
                spares: self.spare_url.clone(),
                outages,
                zones: has_zones.then(Default::default),
                retries_busy,
            },
            control_port: self.control_port,
        }
    }
}
