//! A client's regular expression, matched at a cost that is counted.
//!
//! Each part of a pattern takes the places in a text where it may begin, and gives those where it may
//! then end. No automaton is built, so a large class or a large count costs nothing by its size.

use std::collections::HashSet;

use regex_syntax::hir::{Class, ClassUnicode, Hir, HirKind, Look};

use super::Stop;
use super::ecma::in_rusts_syntax;

/// A step is so many ticks, and a tick is one part of a pattern at one place.
const TICKS_PER_STEP: usize = 8;
/// What a part costs if it needs lists of its own, and a place if it is hashed.
const LIST_TICKS: usize = 8;

/// Ignoring case makes a wide class so many times as costly to read.
const FOLDING_FACTOR: usize = 32;

pub(super) enum Regex {
    Text(Vec<char>),
    /// From so many letters of a class to so many.
    Letters(ClassUnicode, usize, usize),
    /// It is given the letters before and after a place.
    Anchor(fn(Option<char>, Option<char>) -> bool),
    Sequence(Vec<Regex>),
    Either(Vec<Regex>),
    Repeat(Box<Regex>, usize, Option<usize>),
}

/// Places in a text, by their letters and in order.
type Places = Vec<usize>;

struct Search {
    text: Vec<char>,
    ticks_left: usize,
    /// Where each repeat has been, in each round. Within a round, the same follows a part every time,
    /// so nothing new comes of going on from one place twice.
    reached: HashSet<(*const Regex, usize, usize)>,
    rounds: usize,
}

impl Regex {
    /// `None` if the pattern cannot be read.
    pub(super) fn new(pattern: &str) -> Option<Self> {
        Self::of(&regex_syntax::parse(&in_rusts_syntax(pattern)).ok()?)
    }

    /// How many of Unicode's tables it takes to read a pattern. Each is some kilobytes.
    pub(super) fn tables_in(pattern: &str) -> usize {
        let count = |marks: &[&str]| marks.iter().map(|it| pattern.matches(it).count()).sum();
        let flags = |it: &str| it.chars().take_while(char::is_ascii_alphabetic).any(|it| it == 'i');
        let mut tables: usize = count(&[r"\p", r"\P"]);
        if pattern.split("(?").skip(1).any(flags) {
            let ends = pattern.split('-').skip(1);
            tables += ends.filter(|it| !it.starts_with(|it: char| it.is_ascii())).count();
            tables += count(&[r"\S", r"\W", r"\D", r"-\", "[:^"]);
            tables *= FOLDING_FACTOR;
        }
        tables
    }

    fn of(tree: &Hir) -> Option<Self> {
        let all = |parts: &[Hir]| parts.iter().map(Self::of).collect::<Option<_>>();
        Some(match tree.kind() {
            HirKind::Empty => Self::Text(Vec::new()),
            HirKind::Literal(it) => Self::Text(str::from_utf8(&it.0).ok()?.chars().collect()),
            HirKind::Class(Class::Unicode(it)) => Self::Letters(it.clone(), 1, 1),
            HirKind::Class(Class::Bytes(it)) => Self::Letters(it.to_unicode_class()?, 1, 1),
            HirKind::Look(look) => Self::Anchor(match look {
                Look::Start => |before, _| before.is_none(),
                Look::End => |_, after| after.is_none(),
                Look::StartLF => |before, _| before.is_none_or(|it| it == '\n'),
                Look::EndLF => |_, after| after.is_none_or(|it| it == '\n'),
                Look::WordAscii => |before, after| is_of_a_word(before) != is_of_a_word(after),
                Look::WordAsciiNegate => {
                    |before, after| is_of_a_word(before) == is_of_a_word(after)
                }
                _ => return None,
            }),
            HirKind::Capture(it) => Self::of(&it.sub)?,
            HirKind::Concat(parts) => Self::Sequence(all(parts)?),
            HirKind::Alternation(ways) => Self::Either(all(ways)?),
            HirKind::Repetition(it) => {
                let (least, most) = (it.min as usize, it.max.map(|it| it as usize));
                match Self::of(&it.sub)? {
                    Self::Letters(class, 1, 1) => {
                        Self::Letters(class, least, most.unwrap_or(usize::MAX))
                    }
                    part => Self::Repeat(part.into(), least, most),
                }
            }
        })
    }

    /// Whether any part of `text` matches. It takes what that has cost from `steps`.
    pub(super) fn is_match(&self, text: &str, steps: &mut usize) -> Result<bool, Stop> {
        let (text, ticks_left) =
            (Vec::from_iter(text.chars()), steps.saturating_mul(TICKS_PER_STEP));
        let (starts, mut ends) = (Places::from_iter(0..=text.len()), Places::new());
        let mut search = Search { text, ticks_left, reached: HashSet::new(), rounds: 0 };
        let result = search.add_ends(self, &starts, 0, &mut ends);
        *steps = search.ticks_left / TICKS_PER_STEP;
        result.map(|()| !ends.is_empty())
    }
}

impl Search {
    fn spend(&mut self, ticks: usize) -> Result<(), Stop> {
        self.ticks_left = self.ticks_left.checked_sub(ticks).ok_or(Stop::TooCostly)?;
        Ok(())
    }

    fn ends(&mut self, part: &Regex, starts: &[usize], round: usize) -> Result<Places, Stop> {
        let mut ends = Places::new();
        self.add_ends(part, starts, round, &mut ends)?;
        ends.sort();
        ends.dedup();
        self.spend(LIST_TICKS + ends.len()).map(|()| ends)
    }

    /// What it adds may be in any order.
    fn add_ends(
        &mut self,
        part: &Regex,
        starts: &[usize],
        round: usize,
        ends: &mut Places,
    ) -> Result<(), Stop> {
        self.spend(starts.len())?;
        match part {
            Regex::Text(wanted) => {
                for &start in starts {
                    let pairs = wanted.iter().zip(&self.text[start..]);
                    let length = pairs.take_while(|(one, other)| one == other).count();
                    self.spend(length / 4)?;
                    if length == wanted.len() {
                        ends.push(start + length);
                    }
                }
            }
            Regex::Letters(class, least, most) => {
                // The starts are in order, so no letter is read twice and no end is added twice.
                let (mut read, mut added) = (0, 0);
                for &start in starts {
                    read = read.max(start);
                    let unread = self.text[read..].iter().take(most - (read - start));
                    let length = unread.take_while(|&&it| has(class, it)).count();
                    self.spend(2 * length)?;
                    read += length;
                    if start + least <= read {
                        ends.extend(added.max(start + least)..=read);
                        added = read + 1;
                    }
                }
            }
            Regex::Anchor(holds) => {
                let letter = |at: usize| self.text.get(at).copied();
                ends.extend(
                    starts.iter().filter(|&&at| holds(letter(at.wrapping_sub(1)), letter(at))),
                );
            }
            Regex::Sequence(parts) => {
                let mut places = self.ends(&parts[0], starts, round)?;
                for part in &parts[1..] {
                    if places.is_empty() {
                        break;
                    }
                    places = self.ends(part, &places, round)?;
                }
                ends.extend(places);
            }
            Regex::Either(ways) => {
                ways.iter().try_for_each(|it| self.add_ends(it, starts, round, ends))?
            }
            Regex::Repeat(part, least, most) => {
                self.add_ends_of_repeat(part, (*least, *most), starts.into(), round, ends)?
            }
        }
        Ok(())
    }

    fn add_ends_of_repeat(
        &mut self,
        part: &Regex,
        (least, most): (usize, Option<usize>),
        mut places: Places,
        outer: usize,
        ends: &mut Places,
    ) -> Result<(), Stop> {
        // What follows a repeat that is still counted differs each time.
        for count in 1..=least {
            let round = if count == least && most.is_none() { outer } else { self.new_round() };
            let next = self.ends(part, &places, round)?;
            if next == places {
                break;
            }
            places = next;
        }
        // A place is first reached with the fewest repeats, which leaves the most to come.
        let round = if most.is_none() { outer } else { self.new_round() };
        for count in least.. {
            self.spend(LIST_TICKS * places.len())?;
            places.retain(|&it| self.reached.insert((part, round, it)));
            ends.extend(&places);
            if places.is_empty() || Some(count) == most {
                break;
            }
            places = self.ends(part, &places, round)?;
        }
        Ok(())
    }

    fn new_round(&mut self) -> usize {
        self.rounds += 1;
        self.rounds
    }
}

fn has(class: &ClassUnicode, letter: char) -> bool {
    let ranges = class.ranges();
    ranges
        .get(ranges.partition_point(|it| it.end() < letter))
        .is_some_and(|it| it.start() <= letter)
}

fn is_of_a_word(letter: Option<char>) -> bool {
    letter.is_some_and(|it| it.is_ascii_alphanumeric() || it == '_')
}
