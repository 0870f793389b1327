//! Tests of whole fleets: real processes, real sockets and real shared memory.
//!
//! They wait for conditions and measure nothing, so that they pass on a slow, busy machine. How
//! quickly things happen is for `baton bench` and `baton chaos` to judge.

mod anthropic;
mod bad_disks;
mod bad_input;
mod chat;
mod classes;
mod demo;
mod disks;
mod door;
mod drain;
mod early_refusals;
mod endings;
mod fleet_under_load;
mod founding;
mod host_memory;
mod hostile_clients;
mod http2_clients;
mod id_table;
mod known_issues;
mod kubernetes;
mod large_fleet;
mod late_writes;
mod live_page;
mod logs_and_traces;
mod long_contexts;
mod lost_gateways;
mod membership;
mod memory;
mod metrics;
mod models;
mod openai_client;
mod parting_cancels;
mod prometheus;
mod proxies;
mod replicas;
mod restarts;
mod retire;
mod retries;
mod second_fleet;
mod security;
mod settings;
mod shards;
mod sidecars;
mod slow_uploads;
mod status;
mod support;
mod tls;
mod token_limits;
mod unlogged;
mod up;
mod upgrades;
mod usage_log;
mod zones;
