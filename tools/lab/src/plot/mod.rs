//! A run's timeline as an SVG picture, with its faults marked. [`Curves`] compares many runs.

mod curves;

use std::{fmt, fs, ops::Range, path::Path, str::FromStr, time::Duration};

use anyhow::{Context, Result, ensure};

pub use curves::Curves;

use crate::score::{Score, Second};

const WIDTH: f64 = 900.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 24.0;
const TITLE_HEIGHT: f64 = 48.0;
const MARK_HEIGHT: f64 = 18.0;
const HEADING_HEIGHT: f64 = 36.0;
const PANEL_HEIGHT: f64 = 96.0;
/// Near enough, since nothing here can measure text.
const CHARACTER_WIDTH: f64 = 6.6;

const GREY: &str = "#9aa5b1";
const GREEN: &str = "#1f9d74";
const BLUE: &str = "#3b74d9";
const VIOLET: &str = "#9466cc";
const AMBER: &str = "#dd8f12";
const RED: &str = "#cf4444";
const STRONG: &str = r##"font-weight="600" fill="#1f2933""##;

/// It displays as SVG: the marks' labels, and under them panels that share one axis of time.
pub struct Plot<'a> {
    pub title: String,
    pub score: &'a Score,
    pub marks: Vec<Mark>,
    /// Pages in quarantine, over the whole fleet. Empty if nobody looked.
    pub quarantine: Vec<(Duration, f64)>,
    /// How many workers had streams, and how many workers' time went on passes. Likewise.
    pub stages: Vec<(Duration, [f64; 2])>,
}

/// A fault. One that took no time has an empty range.
#[derive(Clone, Debug, PartialEq)]
pub struct Mark {
    pub during: Range<Duration>,
    pub label: String,
}

/// A mark, with a place for its label.
struct Placed<'a> {
    mark: &'a Mark,
    label_x: f64,
    row: usize,
}

struct Panel {
    heading: &'static str,
    lines: Vec<Line>,
}

struct Line {
    name: &'static str,
    colour: &'static str,
    /// The line breaks where there is no value.
    points: Vec<(Duration, Option<f64>)>,
}

/// `30=LABEL`, or `30..40.5=LABEL`.
impl FromStr for Mark {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (when, label) = text.split_once('=').context("must be like 30=kill or 30..40=cut")?;
        Ok(Self { during: period(when)?, label: label.to_owned() })
    }
}

/// `30`, or `30..40.5`.
pub(crate) fn period(text: &str) -> Result<Range<Duration>> {
    let (start, end) = text.split_once("..").unwrap_or((text, text));
    let time = |text: &str| anyhow::Ok(Duration::try_from_secs_f64(text.parse()?)?);
    let period = time(start)?..time(end)?;
    ensure!(period.start <= period.end, "must not end before it starts");
    Ok(period)
}

impl Plot<'_> {
    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, self.to_string()).with_context(|| format!("--plot {}", path.display()))
    }

    fn panels(&self) -> Vec<Panel> {
        let run = Duration::ZERO..self.end();
        let line = |name, colour, value: fn(&Second) -> Option<f64>| {
            let middles = (0..).map(|index| Duration::from_millis(1000 * index + 500));
            let values = self.score.seconds(&run).map(value);
            Line { name, colour, points: middles.zip(values).collect() }
        };
        let requests = vec![
            line("sent", GREY, |it| Some(it.sent as f64)),
            line("good", GREEN, |it| Some(it.good.part as f64)),
            line("busy", AMBER, |it| Some(it.busy as f64)),
            line("failed", RED, |it| Some(it.failed as f64)),
        ];
        let waits = vec![
            line("first token, p99", BLUE, |it| milliseconds(it.first_token.percentile(99.0))),
            line("longest pause", VIOLET, |it| milliseconds(it.longest_pause)),
        ];
        let tokens = vec![line("", GREEN, |it| Some(it.tokens as f64))];
        let mut panels = vec![
            Panel { heading: "Requests a second, by when they were due", lines: requests },
            Panel { heading: "Tokens a second", lines: tokens },
            Panel { heading: "Waits, in milliseconds", lines: waits },
        ];
        if !self.stages.is_empty() {
            let line = |name, colour, stage: usize| {
                let points = self.stages.iter().map(|&(at, stages)| (at, Some(stages[stage])));
                Line { name, colour, points: points.collect() }
            };
            let lines = vec![line("decoding", BLUE, 0), line("busy with prefill", VIOLET, 1)];
            panels.push(Panel { heading: "Workers", lines });
        }
        if !self.quarantine.is_empty() {
            let points = self.quarantine.iter().filter(|(at, _)| *at <= self.end());
            let points = points.map(|&(at, pages)| (at, Some(pages))).collect();
            let lines = vec![Line { name: "", colour: AMBER, points }];
            panels.push(Panel { heading: "Pages in quarantine, sampled", lines });
        }
        panels
    }

    fn end(&self) -> Duration {
        self.score.window.end
    }

    fn x(&self, time: Duration) -> f64 {
        LEFT + (RIGHT - LEFT) * time.div_duration_f64(self.end()).min(1.0)
    }

    /// Gives each mark the first row in which its label has room.
    fn placed_marks(&self) -> Vec<Placed<'_>> {
        let mut marks = Vec::from_iter(self.marks.iter().filter(|it| it.during.start < self.end()));
        marks.sort_by_key(|mark| mark.during.start);
        let mut row_ends = vec![0.0; marks.len()];
        let mut placed = Vec::new();
        for mark in marks {
            let width = CHARACTER_WIDTH * mark.label.chars().count() as f64 + 10.0;
            let x = self.x(mark.during.start).min(WIDTH - width).max(0.0);
            let row = row_ends.iter().position(|&end| end <= x).expect("a row for each mark");
            row_ends[row] = (x + width).max(self.x(mark.during.end));
            placed.push(Placed { mark, label_x: x, row });
        }
        placed
    }

    fn draw_panel(&self, svg: &mut fmt::Formatter, bottom: f64, lines: &[Line]) -> fmt::Result {
        let values = lines.iter().flat_map(|line| &line.points).filter_map(|point| point.1);
        let highest = values.fold(1.0, f64::max);
        let step = round_up(highest / 4.0).max(1.0);
        let steps = (highest / step).ceil();
        let y = |value: f64| bottom - PANEL_HEIGHT * value / (steps * step);
        for value in (0..=steps as u32).map(|index| f64::from(index) * step) {
            let path = format!("M{LEFT} {:.1}H{RIGHT}", y(value));
            writeln!(svg, r##"<path d="{path}" stroke="#1f2933" opacity=".09"/>"##)?;
            text(svg, [LEFT - 8.0, y(value) + 4.0], r#"text-anchor="end""#, &axis_label(value))?;
        }
        let mut legend_x = RIGHT;
        for Line { name, colour, .. } in lines.iter().rev() {
            let style = format!(r#"text-anchor="end" font-weight="600" fill="{colour}""#);
            text(svg, [legend_x, bottom - PANEL_HEIGHT - 10.0], &style, name)?;
            legend_x -= CHARACTER_WIDTH * name.len() as f64 + 20.0;
        }
        lines.iter().try_for_each(|line| self.draw_line(svg, line, y))
    }

    fn draw_line(
        &self,
        svg: &mut fmt::Formatter,
        line: &Line,
        y: impl Fn(f64) -> f64,
    ) -> fmt::Result {
        let Line { colour, points, .. } = line;
        write!(svg, r#"<path fill="none" stroke="{colour}" stroke-width="1.6" d=""#)?;
        for stretch in points.split(|point| point.1.is_none()) {
            for (index, &(at, value)) in stretch.iter().enumerate() {
                let point = format!("{:.1} {:.1}", self.x(at), y(value.unwrap_or_default()));
                // `h0` gives a lone point a dot.
                if index == 0 { write!(svg, "M{point}h0") } else { write!(svg, "L{point}") }?;
            }
        }
        writeln!(svg, r#"" stroke-linejoin="round" stroke-linecap="round"/>"#)
    }
}

impl fmt::Display for Plot<'_> {
    fn fmt(&self, svg: &mut fmt::Formatter) -> fmt::Result {
        let (marks, panels) = (self.placed_marks(), self.panels());
        let rows = marks.iter().map(|mark| mark.row + 1).max().unwrap_or_default();
        let top = TITLE_HEIGHT + MARK_HEIGHT * rows as f64 - 8.0;
        let bottom = |panels: usize| top + (HEADING_HEIGHT + PANEL_HEIGHT) * panels as f64;
        let axis = bottom(panels.len());

        begin(svg, axis + 36.0, &self.title)?;
        for Placed { mark, label_x, row } in marks {
            let (from, to) = (self.x(mark.during.start), self.x(mark.during.end));
            let y = TITLE_HEIGHT + MARK_HEIGHT * row as f64 - 4.0;
            let edge = format!("M{from:.1} {y}V{axis}");
            writeln!(svg, r#"<path d="{edge}H{to:.1}V{y}" fill="{RED}" opacity=".07"/>"#)?;
            writeln!(svg, r#"<path d="{edge}" stroke="{RED}" opacity=".5"/>"#)?;
            text(svg, [label_x + 4.0, y + 12.0], &format!(r#"fill="{RED}""#), &mark.label)?;
        }
        for (index, Panel { heading, lines }) in panels.iter().enumerate() {
            text(svg, [LEFT, bottom(index) + HEADING_HEIGHT - 10.0], STRONG, heading)?;
            self.draw_panel(svg, bottom(index + 1), lines)?;
        }
        let step = round_up(self.end().as_secs_f64() / 12.0).max(1.0) as usize;
        for second in (0..=self.end().as_secs()).step_by(step) {
            let at = [self.x(Duration::from_secs(second)), axis + 20.0];
            text(svg, at, r#"text-anchor="middle""#, &format!("{second} s"))?;
        }
        writeln!(svg, "</svg>")
    }
}

fn begin(svg: &mut fmt::Formatter, height: f64, title: &str) -> fmt::Result {
    let size = format!(r#"width="{WIDTH}" viewBox="0 0 {WIDTH} {height}""#);
    let font = r##"font-family="system-ui,sans-serif" font-size="12" fill="#616e7c""##;
    writeln!(svg, r#"<svg xmlns="http://www.w3.org/2000/svg" {size} {font}>"#)?;
    writeln!(svg, r#"<rect width="100%" height="100%" rx="8" fill="white"/>"#)?;
    text(svg, [LEFT, 28.0], &format!(r#"font-size="15" {STRONG}"#), title)
}

fn text(svg: &mut fmt::Formatter, [x, y]: [f64; 2], style: &str, words: &str) -> fmt::Result {
    let words = words.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    writeln!(svg, r#"<text x="{x:.1}" y="{y:.1}" {style}>{words}</text>"#)
}

/// None for a second in which there was nothing to time.
fn milliseconds(time: Duration) -> Option<f64> {
    (!time.is_zero()).then_some(time.as_secs_f64() * 1e3)
}

/// Short enough for the margin.
fn axis_label(value: f64) -> String {
    if value >= 1e6 { format!("{}M", value / 1e6) } else { value.to_string() }
}

/// To 1, 2 or 5 times a power of ten.
fn round_up(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|factor| power * factor >= value).unwrap_or(10.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_that_collide_get_rows_of_their_own_and_cannot_inject_markup() {
        let marks = ["10..20=<cut>", "11=kill", "50=kill", "70=too late"];
        let marks = marks.map(|mark| mark.parse().unwrap()).into();
        let score = &Score::new(Duration::ZERO..Duration::from_secs(60));
        let (title, quarantine, stages) = Default::default();
        let plot = Plot { title, score, marks, quarantine, stages };
        assert_eq!(Vec::from_iter(plot.placed_marks().iter().map(|it| it.row)), [0, 1, 0]);
        assert!(plot.to_string().contains("&lt;cut&gt;"));
    }
}
