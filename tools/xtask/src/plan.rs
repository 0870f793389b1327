//! The table in `.ci/run`: its lanes, their cores, and their stages.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};

/// Stages that run one after another.
pub struct Lane {
    pub name: String,
    pub kind: Kind,
    pub cores: RangeInclusive<usize>,
    pub stages: VecDeque<Stage>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Starts at once.
    Build,
    /// Starts at once, and no other lane waits for it.
    Background,
    /// Starts when every `Build` lane has passed.
    Test,
}

pub struct Stage {
    /// The name of its lane, a dot, and its own name.
    pub name: String,
    pub command: String,
}

/// Reads a line of `NAME KIND FIRST-LAST` for each lane, then an indented `NAME COMMAND` for each stage.
pub fn parse(table: &str) -> Result<Vec<Lane>> {
    let mut lanes = Vec::<Lane>::new();
    for line in table.lines().filter(|it| !it.trim().is_empty() && !it.trim().starts_with('#')) {
        if line.starts_with(' ') {
            let lane = lanes.last_mut().with_context(|| format!("`{line}` is in no lane"))?;
            let words = line.trim().split_once(' ');
            let (name, command) = words.with_context(|| format!("`{line}` has no command"))?;
            let name = format!("{}.{name}", lane.name);
            lane.stages.push_back(Stage { name, command: command.trim().into() });
        } else {
            let form = || format!("`{line}` must be NAME build|background|test FIRST-LAST");
            lanes.push(parse_lane(line).with_context(form)?);
        }
    }
    ensure!(!lanes.is_empty(), "there are no lanes on standard input: run .ci/run");
    Ok(lanes)
}

fn parse_lane(line: &str) -> Result<Lane> {
    let [name, kind, cores] = Vec::from_iter(line.split_whitespace())[..] else {
        bail!("it has not three words");
    };
    let kind = match kind {
        "build" => Kind::Build,
        "background" => Kind::Background,
        "test" => Kind::Test,
        _ => bail!("`{kind}` is no kind of lane"),
    };
    let (first, last) = cores.split_once('-').context("it has no range of cores")?;
    let cores = first.parse()?..=last.parse()?;
    Ok(Lane { name: name.into(), kind, cores, stages: VecDeque::new() })
}

/// On a machine that lacks a lane's cores, puts all stages in one lane that has every core.
pub fn fit(lanes: Vec<Lane>, cores: usize) -> Vec<Lane> {
    if lanes.iter().all(|it| *it.cores.end() < cores) {
        return lanes;
    }
    let stages = lanes.into_iter().flat_map(|it| it.stages).collect();
    vec![Lane { name: "all".into(), kind: Kind::Test, cores: 0..=cores - 1, stages }]
}

/// Keeps the stages that are named, or whose lane is. With no names, keeps all.
pub fn choose(mut lanes: Vec<Lane>, names: &[&str]) -> Result<Vec<Lane>> {
    let is_named = |stage: &str, name: &str| stage == name || stage.split('.').next() == Some(name);
    let known: Vec<_> = lanes.iter().flat_map(|it| &it.stages).map(|it| &*it.name).collect();
    for name in names {
        let is_known = known.iter().any(|it| is_named(it, name));
        ensure!(is_known, "`{name}` is no lane or stage. The stages are:\n{}", known.join("\n"));
    }
    for lane in lanes.iter_mut().filter(|_| !names.is_empty()) {
        lane.stages.retain(|stage| names.iter().any(|name| is_named(&stage.name, name)));
    }
    Ok(lanes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: &str = "a build 0-3\n  x  true\n  # why\n  y  true\n\nb test 2-3\n  x  true\n";

    fn planned(cores: usize, names: &[&str]) -> Result<Vec<String>> {
        let describe = |lane: Lane| {
            let stages = Vec::from_iter(lane.stages.into_iter().map(|it| it.name));
            format!("{:?} {}", lane.cores, stages.join(" "))
        };
        Ok(choose(fit(parse(TABLE)?, cores), names)?.into_iter().map(describe).collect())
    }

    #[test]
    fn a_small_machine_runs_every_stage_in_turn() {
        assert_eq!(planned(4, &[]).unwrap(), ["0..=3 a.x a.y", "2..=3 b.x"]);
        assert_eq!(planned(3, &[]).unwrap(), ["0..=2 a.x a.y b.x"]);
    }

    #[test]
    fn a_name_chooses_a_lane_or_a_stage_and_must_exist() {
        assert_eq!(planned(2, &["b", "a.y"]).unwrap(), ["0..=1 a.y b.x"]);
        assert!(planned(2, &["x"]).is_err());
    }
}
