//! Goodput against offered load: a panel for each thing that runs short, and a line for each build.

use std::{fmt, fs, path::Path};

use anyhow::{Context, Result};

use super::{AMBER, BLUE, GREEN, GREY, LEFT, STRONG, TITLE_HEIGHT, WIDTH, begin, round_up, text};

const COLUMNS: usize = 3;
const CELL: [f64; 2] = [(WIDTH - LEFT) / COLUMNS as f64, 230.0];
const PANEL: [f64; 2] = [CELL[0] - 56.0, 160.0];
const COLOURS: [&str; 3] = [AMBER, GREEN, BLUE];

/// It displays as SVG. All the panels have the same axes.
pub struct Curves(Vec<Run>);

struct Run {
    short: String,
    build: String,
    offered_per_s: f64,
    good_per_s: f64,
}

impl Curves {
    /// After a line of headings, each line starts `SHORT,BUILD,OFFERED,GOOD`.
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let run = |line: &str| {
            let [short, build, offered, good, ..] = Vec::from_iter(line.split(','))[..] else {
                return None;
            };
            let (offered_per_s, good_per_s) = (offered.parse().ok()?, good.parse().ok()?);
            Some(Run { short: short.into(), build: build.into(), offered_per_s, good_per_s })
        };
        let runs = text.lines().skip(1);
        let runs = runs.map(|line| {
            run(line).with_context(|| format!("`{line}`: must be like links,old,160,78"))
        });
        runs.collect::<Result<_>>().map(Self)
    }

    /// In the order in which they first appear.
    fn names(&self, name: fn(&Run) -> &str) -> Vec<&str> {
        let mut names = Vec::new();
        for name in self.0.iter().map(name) {
            names.extend((!names.contains(&name)).then_some(name));
        }
        names
    }

    /// Round figures from 0 to the highest, or just over it.
    fn ticks(&self, value: fn(&Run) -> f64) -> Vec<f64> {
        let highest = self.0.iter().map(value).fold(1.0, f64::max);
        let step = round_up(highest / 7.0);
        (0..=(highest / step).ceil() as u32).map(|index| f64::from(index) * step).collect()
    }

    fn draw_panel(
        &self,
        svg: &mut fmt::Formatter,
        [left, top]: [f64; 2],
        short: &str,
    ) -> fmt::Result {
        let (across, up) = (self.ticks(|it| it.offered_per_s), self.ticks(|it| it.good_per_s));
        let (x_max, y_max) = (across[across.len() - 1], up[up.len() - 1]);
        let x = |offered: f64| left + PANEL[0] * offered / x_max;
        let y = |good: f64| top + PANEL[1] * (1.0 - good / y_max);
        text(svg, [left, top - 12.0], STRONG, &format!("Short of {short}"))?;
        for good in up {
            let path = format!("M{left:.1} {:.1}h{:.1}", y(good), PANEL[0]);
            writeln!(svg, r##"<path d="{path}" stroke="#1f2933" opacity=".09"/>"##)?;
            text(svg, [left - 8.0, y(good) + 4.0], r#"text-anchor="end""#, &good.to_string())?;
        }
        for offered in across {
            text(
                svg,
                [x(offered), y(0.0) + 18.0],
                r#"text-anchor="middle""#,
                &offered.to_string(),
            )?;
        }
        let all = x_max.min(y_max);
        let path = format!("M{left:.1} {:.1}L{:.1} {:.1}", y(0.0), x(all), y(all));
        writeln!(svg, r#"<path d="{path}" stroke="{GREY}" stroke-dasharray="3 3"/>"#)?;
        for (build, colour) in self.builds() {
            let mut runs =
                Vec::from_iter(self.0.iter().filter(|it| it.short == short && it.build == build));
            runs.sort_by(|one, other| one.offered_per_s.total_cmp(&other.offered_per_s));
            let mut points = Vec::new();
            for (x, y) in runs.iter().map(|it| (x(it.offered_per_s), y(it.good_per_s))) {
                writeln!(svg, r#"<circle cx="{x:.1}" cy="{y:.1}" r="2.6" fill="{colour}"/>"#)?;
                points.push(format!("{x:.1},{y:.1}"));
            }
            let style = format!(r#"fill="none" stroke="{colour}" stroke-width="1.8""#);
            writeln!(svg, r#"<polyline points="{}" {style}/>"#, points.join(" "))?;
        }
        Ok(())
    }

    fn builds(&self) -> impl Iterator<Item = (&str, &str)> {
        self.names(|it| &it.build).into_iter().zip(COLOURS.into_iter().cycle())
    }
}

impl fmt::Display for Curves {
    fn fmt(&self, svg: &mut fmt::Formatter) -> fmt::Result {
        let shorts = self.names(|it| &it.short);
        let corner = |cell: usize| {
            let (column, row) = ((cell % COLUMNS) as f64, (cell / COLUMNS) as f64);
            [LEFT + CELL[0] * column, TITLE_HEIGHT + 28.0 + CELL[1] * row]
        };
        // The legend takes the cell after the last panel.
        let [left, top] = corner(shorts.len());
        let title = "Good requests a second, against those offered";
        begin(svg, top + PANEL[1] + 36.0, title)?;
        for (cell, short) in shorts.iter().enumerate() {
            self.draw_panel(svg, corner(cell), short)?;
        }
        for ((name, colour), row) in self.builds().chain([("all that are offered", GREY)]).zip(1..)
        {
            let style = format!(r#"font-weight="600" fill="{colour}""#);
            text(svg, [left, top + 22.0 * f64::from(row)], &style, name)?;
        }
        writeln!(svg, "</svg>")
    }
}
