//! A node's log: one line for each event on standard error, as text or as JSON.
//!
//! `tracing-subscriber`'s own formats can neither name the node on every line nor limit a flood.

use std::collections::HashMap;
use std::fmt;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use serde_json::{Map, Value};
use tracing::callsite::Identifier;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;
use tracing_subscriber::util::SubscriberInitExt;

/// For each kind of line by itself, so that a flood of one cannot hide another.
const LINES_A_SECOND_MAX: u32 = 10;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Text,
    Json,
}

pub fn start(node: &str, format: Format) {
    subscriber(node, format).init();
}

pub(super) fn subscriber(node: &str, format: Format) -> impl Subscriber + use<> {
    let filter = EnvFilter::try_from_env("BATON_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(crate::stderr::writer)
        .with_ansi(false)
        .event_format(Lines { node: node.into(), format, allowances: Mutex::default() })
        .finish()
}

struct Lines {
    node: String,
    format: Format,
    allowances: Mutex<HashMap<Identifier, Allowance>>,
}

struct Allowance {
    since: Instant,
    written: u32,
    dropped: u64,
}

impl Allowance {
    fn new(now: Instant) -> Self {
        Self { since: now, written: 0, dropped: 0 }
    }

    /// If another line may be written, how many have been dropped since the last.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if now - self.since >= Duration::from_secs(1) {
            (self.since, self.written) = (now, 0);
        }
        if self.written == LINES_A_SECOND_MAX {
            self.dropped += 1;
            return None;
        }
        self.written += 1;
        Some(std::mem::take(&mut self.dropped))
    }
}

impl Lines {
    /// As [`Allowance::take`], for this kind of line. Whoever asks for debug lines wants them all.
    fn admit(&self, kind: &Metadata<'_>) -> Option<u64> {
        if *kind.level() > Level::INFO {
            return Some(0);
        }
        let now = Instant::now();
        let mut allowances = self.allowances.lock().expect("a panic ends the process");
        allowances.entry(kind.callsite()).or_insert_with(|| Allowance::new(now)).take(now)
    }
}

impl<S, N> FormatEvent<S, N> for Lines
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let level = *event.metadata().level();
        let Some(dropped) = self.admit(event.metadata()) else { return Ok(()) };
        if level <= Level::WARN {
            let mut text = String::new();
            context.format_fields(Writer::new(&mut text), event)?;
            baton_runtime::admin::note_warning(text);
        }
        let time = humantime::format_rfc3339_millis(SystemTime::now());
        match self.format {
            Format::Text => {
                write!(line, "{time} {level:>5} {}: ", self.node)?;
                context.format_fields(line.by_ref(), event)?;
                if dropped > 0 {
                    write!(line, " lines_dropped={dropped}")?;
                }
            }
            Format::Json => {
                let mut object = Object::default();
                event.record(&mut object);
                object.set("time", time.to_string());
                object.set("level", level.as_str());
                object.set("node", &*self.node);
                if dropped > 0 {
                    object.set("lines_dropped", dropped);
                }
                write!(line, "{}", Value::Object(object.0))?;
            }
        }
        writeln!(line)
    }
}

#[derive(Default)]
struct Object(Map<String, Value>);

impl Object {
    fn set(&mut self, name: &str, value: impl Into<Value>) {
        self.0.insert(name.into(), value.into());
    }
}

impl Visit for Object {
    fn record_u64(&mut self, field: &Field, value: u64) {
        self.set(field.name(), value);
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.set(field.name(), value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.set(field.name(), format!("{value:?}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_short_and_the_next_line_counts_what_was_dropped() {
        let now = Instant::now();
        let mut allowance = Allowance::new(now);
        assert_eq!((0..1000).filter_map(|_| allowance.take(now)).count(), 10);
        let later = now + Duration::from_secs(1);
        assert_eq!([allowance.take(later), allowance.take(later)], [Some(990), Some(0)]);
    }
}
