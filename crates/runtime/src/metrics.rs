//! A node's figures at one instant, as Prometheus text.

use std::sync::atomic::AtomicU64;

pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];

/// State machines keep plain numbers, and copy them in here when scraped.
pub struct Metrics(Registry);

/// A histogram for anything from a tenth of a millisecond to a minute.
pub fn seconds_histogram() -> Histogram {
    Histogram::new([
        0.0001, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.03, 0.04, 0.05, 0.075, 0.1, 0.2, 0.5, 1.0, 2.0,
        5.0, 10.0, 30.0, 60.0,
    ])
}

impl Metrics {
    pub(crate) fn new() -> Self {
        Self(Registry::with_prefix("baton"))
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        let counter = Counter::<u64>::default();
        counter.inc_by(value);
        self.0.register(name, help, counter);
    }

    pub fn fractional_counter(&mut self, name: &str, help: &str, value: f64) {
        let counter = Counter::<f64, AtomicU64>::default();
        counter.inc_by(value);
        self.0.register(name, help, counter);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: usize) {
        let gauge = Gauge::<i64>::default();
        gauge.set(value as i64);
        self.0.register(name, help, gauge);
    }

    pub fn counters(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<Label, Counter>::default();
        for (labelled, value) in values {
            family.get_or_create(&[(label, labelled)]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    pub fn gauges(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        values: impl IntoIterator<Item = (&'static str, usize)>,
    ) {
        let family = Family::<Label, Gauge>::default();
        for (labelled, value) in values {
            family.get_or_create(&[(label, labelled)]).set(value as i64);
        }
        self.0.register(name, help, family);
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.0.register(name, help, histogram.clone());
    }

    pub(crate) fn text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0).expect("a String has room");
        text
    }
}
