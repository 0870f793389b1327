//! The rule for summing a log.
//!
//! Each connection counts by its furthest line. An answer's prompt counts once, however many
//! connections have read it. A place in an answer that has been written twice is a replay. One before
//! a connection's span has been written, even if a kill has lost the line that said so.
//! A resume goes on with its ID's answer, even if its gateway could not tell that one's name.

use std::collections::{BTreeMap, HashMap};
use std::time::SystemTime;

use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::line::{Line, START, VERSION};

/// Takes the lines of all gateways, in any order and any number of times.
pub struct Sum {
    since: Option<SystemTime>,
    until: Option<SystemTime>,
    name_of: NameOf,
    /// By tenant and ID. A connection may be there more than once, until they are [merged](merge).
    ids: HashMap<(Box<str>, [u8; 20]), Vec<Connection>>,
    accounts: BTreeMap<Account, usize>,
    torn_lines: u64,
}

/// Gives all spellings of an ID one name. A client may use its answer's `id` for its own.
type NameOf = fn(&str) -> [u8; 20];

/// A tenant, a model and a class.
type Account = [String; 3];

/// What one tenant has used of one model, in one class.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Total {
    pub tenant: String,
    pub model: String,
    pub class: String,
    /// How many answers have begun.
    pub requests: u64,
    pub prompt_tokens: u64,
    /// Those of the prompt tokens that were found in a cache.
    pub cached_tokens: u64,
    /// All that were written to clients.
    pub answer_tokens: u64,
    /// Those of the answer tokens that had been written to another connection too.
    pub replayed_tokens: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum BadLine {
    #[error("it is of version {0}, and this release reads up to {VERSION}: use a later one")]
    Version(u64),
    #[error("it is not a line of a usage log: {0}")]
    Shape(String),
}

struct Connection {
    name: Box<str>,
    answer: Box<str>,
    /// Its place among the totals.
    account: usize,
    began: SystemTime,
    prompt_tokens: u32,
    cached_tokens: u32,
    /// Its spans as the period began, and as it ended. Empty if it had no line by then.
    spans: [Vec<[u32; 2]>; 2],
}

impl Sum {
    /// Sums what was logged from `since`, and before `until`. Earlier lines tell what had been
    /// counted already, so consecutive periods add up to the whole.
    pub fn new(since: Option<SystemTime>, until: Option<SystemTime>, name_of: NameOf) -> Self {
        Self {
            since,
            until,
            name_of,
            ids: HashMap::new(),
            accounts: BTreeMap::new(),
            torn_lines: 0,
        }
    }

    /// Takes one line of a file. One that was cut short is passed over, and anything else must be valid.
    pub fn add(&mut self, text: &[u8]) -> Result<(), BadLine> {
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        // A loss of power may leave zeros. A line may also follow a torn one directly.
        for (index, mut text) in text.trim_ascii().split(|&byte| byte == 0).enumerate() {
            while !text.is_empty() {
                let (earlier, last) = text.split_at(memmem::rfind(text, START).unwrap_or(0));
                let has_lost_its_start = index > 0 && !last.starts_with(START);
                let line = if has_lost_its_start { None } else { parse(last)? };
                match line {
                    Some(line) => self.count(line)?,
                    None => self.torn_lines += 1,
                }
                text = earlier;
            }
        }
        Ok(())
    }

    /// How many lines were cut short, by a kill or a full disk.
    pub fn torn_lines(&self) -> u64 {
        self.torn_lines
    }

    /// In the order of their tenants, models and classes.
    pub fn totals(self) -> Vec<Total> {
        // What had been used as the period began, and as it ended.
        let mut sums = [(); 2].map(|()| vec![Total::default(); self.accounts.len()]);
        for connections in self.ids.into_values().flat_map(answers_of) {
            for (moment, totals) in sums.iter_mut().enumerate() {
                let spans = Vec::from_iter(connections.iter().map(|it| &it.spans[moment][..]));
                totals[connections[0].account].add_answer(&connections[0], &spans);
            }
        }
        let total = |([tenant, model, class], index): (Account, usize)| {
            let rise = |field: fn(&Total) -> u64| field(&sums[1][index]) - field(&sums[0][index]);
            Total {
                tenant,
                model,
                class,
                requests: rise(|it| it.requests),
                prompt_tokens: rise(|it| it.prompt_tokens),
                cached_tokens: rise(|it| it.cached_tokens),
                answer_tokens: rise(|it| it.answer_tokens),
                replayed_tokens: rise(|it| it.replayed_tokens),
            }
        };
        self.accounts
            .into_iter()
            .map(total)
            .filter(|it| it.requests + it.answer_tokens > 0)
            .collect()
    }

    fn count(&mut self, line: Line) -> Result<(), BadLine> {
        let time = humantime::parse_rfc3339(&line.time);
        let time = time.map_err(|error| BadLine::Shape(format!("`time`: {error}")))?;
        if self.until.is_some_and(|until| time >= until) {
            return Ok(());
        }
        let id = (Box::from(&*line.tenant), (self.name_of)(&line.id));
        let connections = self.ids.entry(id).or_insert_with(|| Vec::with_capacity(1));
        if connections.len() == connections.capacity() {
            merge(connections);
            connections.reserve_exact(connections.len() - 1);
        }
        let (account, next) = ([line.tenant, line.model, line.class], self.accounts.len());
        let is_in_period = self.since.is_none_or(|since| time >= since);
        let mut connection = Connection {
            name: line.connection.into(),
            answer: line.answer.into(),
            account: *self.accounts.entry(account.map(String::from)).or_insert(next),
            began: time,
            prompt_tokens: line.prompt_tokens,
            cached_tokens: line.cached_tokens,
            spans: [if is_in_period { Vec::new() } else { line.spans.clone() }, line.spans],
        };
        if !connections.last_mut().is_some_and(|it| it.absorb(&mut connection)) {
            connections.push(connection);
        }
        Ok(())
    }
}

impl Connection {
    /// Takes in what other lines say. False if they are another connection's.
    fn absorb(&mut self, other: &mut Self) -> bool {
        if self.name != other.name {
            return false;
        }
        self.began = self.began.min(other.began);
        for (own, others) in self.spans.iter_mut().zip(&mut other.spans) {
            // A connection's spans only grow, so the furthest are also the greatest.
            if others > own {
                std::mem::swap(own, others);
            }
        }
        true
    }
}

fn merge(connections: &mut Vec<Connection>) {
    connections.sort_by(|one, other| one.name.cmp(&other.name));
    connections.dedup_by(|later, earlier| earlier.absorb(later));
}

/// Divides one ID's connections among its answers. Each answer has its earliest first.
fn answers_of(mut connections: Vec<Connection>) -> Vec<Vec<Connection>> {
    merge(&mut connections);
    connections.sort_by(|one, other| (one.began, &one.name).cmp(&(other.began, &other.name)));
    let mut answers: Vec<Vec<Connection>> = Vec::new();
    let (mut by_name, mut latest_by_prompt) = (BTreeMap::new(), BTreeMap::new());
    for mut it in connections {
        let is_resume = it.spans[1].iter().any(|&[from, _]| from > 0);
        let resumed = latest_by_prompt.get(&it.prompt_tokens).copied().filter(|_| is_resume);
        let name = std::mem::take(&mut it.answer);
        let index = *by_name.entry(name).or_insert(resumed.unwrap_or(answers.len()));
        latest_by_prompt.insert(it.prompt_tokens, index);
        match answers.get_mut(index) {
            Some(answer) => answer.push(it),
            None => answers.push(vec![it]),
        }
    }
    answers
}

impl Total {
    /// `spans` are those of each connection, beginning with `first`.
    fn add_answer(&mut self, first: &Connection, spans: &[&[[u32; 2]]]) {
        if spans[0].is_empty() {
            return;
        }
        self.requests += 1;
        self.prompt_tokens += u64::from(first.prompt_tokens);
        self.cached_tokens += u64::from(first.cached_tokens);
        for choice in 0..spans[0].len() {
            let mut spans = Vec::from_iter(spans.iter().filter_map(|it| it.get(choice)));
            spans.sort();
            let mut reached = 0;
            for &[from, to] in spans {
                self.answer_tokens += u64::from(to - from.min(reached));
                self.replayed_tokens += u64::from(reached.clamp(from, to) - from);
                reached = reached.max(to);
            }
        }
    }
}

/// None if the text is only the start of a line.
fn parse(text: &[u8]) -> Result<Option<Line<'_>>, BadLine> {
    #[derive(Deserialize)]
    struct Versioned {
        v: u64,
    }
    let error = match serde_json::from_slice::<Line>(text) {
        Ok(line) if line.v != VERSION => return Err(BadLine::Version(line.v.into())),
        Ok(line) => {
            let lengths = line.spans.iter().map(|&[from, to]| to.checked_sub(from).map(u64::from));
            if line.spans.is_empty() || lengths.sum::<Option<u64>>() != Some(line.answer_tokens) {
                return Err(BadLine::Shape("`spans` do not add up to `answer_tokens`".into()));
            }
            return Ok(Some(line));
        }
        Err(error) => error,
    };
    match serde_json::from_slice(text) {
        Ok(Versioned { v }) if v != u64::from(VERSION) => Err(BadLine::Version(v)),
        Err(cut) if cut.is_eof() && (text.starts_with(START) || START.starts_with(text)) => {
            Ok(None)
        }
        _ => Err(BadLine::Shape(error.to_string())),
    }
}
