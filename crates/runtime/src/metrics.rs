//! A node's figures at one instant, as Prometheus text.
//!
//! By hand, because `prometheus-client`'s histogram would take a lock for every token.

use std::fmt::{Display, Write};
use std::time::Duration;

/// Every limit that Baton promises is one of these, so that an alert need not interpolate.
const BOUNDS_MICROSECONDS: [u64; 21] = [
    100,
    1_000,
    2_500,
    5_000,
    10_000,
    20_000,
    30_000,
    40_000,
    50_000,
    75_000,
    100_000,
    200_000,
    500_000,
    1_000_000,
    2_000_000,
    5_000_000,
    10_000_000,
    30_000_000,
    60_000_000,
    120_000_000,
    300_000_000,
];

/// Counts times from a tenth of a millisecond to five minutes.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    counts: [u64; BOUNDS_MICROSECONDS.len() + 1],
    sum_microseconds: u64,
}

impl Histogram {
    #[inline]
    pub fn observe(&mut self, time: Duration) {
        let microseconds = time.as_micros() as u64;
        self.counts[BOUNDS_MICROSECONDS.partition_point(|&bound| bound < microseconds)] += 1;
        self.sum_microseconds = self.sum_microseconds.wrapping_add(microseconds);
    }
}

/// State machines keep plain numbers, and write them in here when scraped. A name gains `baton_`, unless
/// it is [one of vLLM's](Metrics::vllm), and a counter's gains `_total`.
#[derive(Default)]
pub struct Metrics {
    /// Each one's name and text. The samples of a family must stand together.
    families: Vec<(String, String)>,
    relayed: String,
    model_label: String,
    labels_every_family: bool,
    is_next_vllms: bool,
}

impl Metrics {
    /// Writes one model's samples. Those of vLLM's families get the label `model_name`, and the others
    /// do if `labels_every_family`.
    pub fn of_model(
        &mut self,
        name: &str,
        labels_every_family: bool,
        write: impl FnOnce(&mut Self),
    ) {
        self.model_label = format!("model_name={}", quoted(name));
        self.labels_every_family = labels_every_family;
        write(self);
        self.model_label.clear();
    }

    /// The next family is one that vLLM has too. It gets vLLM's prefix.
    pub fn vllm(&mut self) -> &mut Self {
        self.is_next_vllms = true;
        self
    }

    pub fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.labelled_counters(name, help, [(String::new(), value)]);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "gauge", help, [("", String::new(), value)]);
    }

    /// One series for each value of the one label.
    pub fn counters(
        &mut self,
        name: &str,
        label: &'static str,
        help: &str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        self.labelled_counters(name, help, labelled(label, values));
    }

    /// Each value comes with its labels, as in `a="1",b="2"`.
    pub fn labelled_counters(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        let samples = values.into_iter().map(|(labels, value)| ("", labels, value));
        self.family(&format!("{name}_total"), "counter", help, samples);
    }

    /// As [`Metrics::counters`].
    pub fn gauges(
        &mut self,
        name: &str,
        label: &'static str,
        help: &str,
        values: impl IntoIterator<Item = (&'static str, usize)>,
    ) {
        self.labelled_gauges(name, help, labelled(label, values));
    }

    /// As [`Metrics::labelled_counters`].
    pub fn labelled_gauges(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        let samples = values.into_iter().map(|(labels, value)| ("", labels, value));
        self.family(name, "gauge", help, samples);
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        let seconds = |microseconds: u64| (microseconds as f64 / 1e6).to_string();
        let bounds = BOUNDS_MICROSECONDS.map(seconds).into_iter().chain(["+Inf".into()]);
        let (mut samples, mut count) = (Vec::new(), 0);
        for (bound, within) in bounds.zip(histogram.counts) {
            count += within;
            samples.push(("_bucket", format!("le=\"{bound}\""), count.to_string()));
        }
        samples.push(("_sum", String::new(), seconds(histogram.sum_microseconds)));
        samples.push(("_count", String::new(), count.to_string()));
        self.family(name, "histogram", help, samples);
    }

    pub(crate) fn build_info(&mut self, build: &str) {
        let labels = format!("build={},wire_version=\"{}\"", quoted(build), crate::WIRE_VERSION);
        let help = "Always 1; the labels say what is running";
        self.family("build_info", "gauge", help, [("", labels, 1)]);
    }

    /// A sample is a suffix for the name, its labels and its value.
    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (&'static str, String, impl Display)>,
    ) {
        let is_vllms = std::mem::take(&mut self.is_next_vllms);
        let name = format!("{}{name}", if is_vllms { "vllm:" } else { "baton_" });
        let model = if is_vllms || self.labels_every_family { &*self.model_label } else { "" };
        let place = self.families.iter().position(|(its, _)| *its == name).unwrap_or_else(|| {
            let head = format!("# HELP {name} {help}.\n# TYPE {name} {kind}\n");
            self.families.push((name.clone(), head));
            self.families.len() - 1
        });
        let (_, text) = &mut self.families[place];
        for (suffix, labels, value) in samples {
            _ = write!(text, "{name}{suffix}");
            _ = match (&*labels, model) {
                ("", "") => writeln!(text, " {value}"),
                ("", labels) | (labels, "") => writeln!(text, "{{{labels}}} {value}"),
                (labels, model) => writeln!(text, "{{{labels},{model}}} {value}"),
            };
        }
    }

    /// Adds a line of another process's.
    pub fn relay(&mut self, line: &str) {
        _ = writeln!(self.relayed, "{line}");
    }

    pub fn into_text(self) -> String {
        self.families.into_iter().map(|(_, text)| text).chain([self.relayed]).collect()
    }
}

/// Any text as the value of a label.
pub fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))
}

fn labelled<T>(
    label: &'static str,
    values: impl IntoIterator<Item = (&'static str, T)>,
) -> impl Iterator<Item = (String, T)> {
    values.into_iter().map(move |(text, value)| (format!("{label}=\"{text}\""), value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_holds_everything_up_to_and_including_its_bound() {
        let (mut histogram, mut metrics) = (Histogram::default(), Metrics::default());
        for milliseconds in [200, 201, 1_000_000] {
            histogram.observe(Duration::from_millis(milliseconds));
        }
        metrics.histogram("t", "Time", &histogram);
        let text = metrics.into_text();
        for line in [r#""0.1"} 0"#, r#""0.2"} 1"#, r#""300"} 2"#, r#""+Inf"} 3"#, "sum 1000.401"] {
            assert!(text.contains(line), "no {line} in {text}");
        }
    }
}
