//! A call that has started and not yet ended: its arguments so far, as JSON.

use crate::json::{self, Json};
use crate::pieces::{Error, Piece, Pieces};
use crate::schema::{self, Argument, Checker, Value};
use crate::tools::Tools;

#[derive(Default)]
pub(crate) struct Call {
    pub(crate) name: String,
    pub(crate) arguments: Json,
    /// How much of their text has gone out.
    pub(crate) sent: usize,
    /// Each argument whose text is both a string and another type, with the value that it was not given.
    pub(crate) other_readings: Vec<(String, Value)>,
}

impl Call {
    pub(crate) fn new(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }

    pub(crate) fn next_argument<'a>(&'a self, name: &'a str) -> Argument<'a> {
        Argument { name, earlier: self.arguments.text(), other_readings: &self.other_readings }
    }

    /// How many objects and arrays are open. Within the arguments' own object, it is 1.
    pub(crate) fn depth(&self) -> usize {
        self.arguments.depth()
    }

    /// Begins the next item of an array, or the value with that name.
    pub(crate) fn begin_value(
        &mut self,
        name: Option<&str>,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        let comma = if self.arguments.text().ends_with(['{', '[', ',']) { "" } else { ", " };
        let name = name.map(|it| format!("\"{}\": ", json::escaped(it)));
        self.write(&format!("{comma}{}", name.unwrap_or_default()), pieces)
    }

    /// Adds `json` up to the bracket that returns to `depth`, and says how much that was.
    ///
    /// The last brace is held back, since a client may run a call as soon as its arguments parse.
    pub(crate) fn write_until(
        &mut self,
        depth: usize,
        json: &str,
        pieces: &mut Pieces,
    ) -> Result<usize, Error> {
        let taken = self.arguments.take(json, depth)?;
        let held = if self.depth() == 0 { "}".len() } else { 0 };
        pieces.push(Piece::Arguments(taken[..taken.len() - held].to_owned()));
        self.sent += taken.len() - held;
        Ok(taken.len())
    }

    pub(crate) fn write(&mut self, json: &str, pieces: &mut Pieces) -> Result<(), Error> {
        self.write_until(0, json, pieces).map(drop)
    }

    /// Checks the whole arguments.
    pub(crate) fn check(&self, tools: &Tools, checker: &mut Checker) -> Result<(), Error> {
        let (text, namesakes) = (self.arguments.text(), tools.named(&self.name));
        if !json::is_valid(text) {
            return Err(json::malformed());
        }
        let mut fault = None;
        if tools.is_strict(&self.name) {
            let given = Value::read(text).ok_or_else(json::malformed)?;
            for tool in namesakes {
                fault = checker.check(tool.schema()?, &given)?;
                if fault.is_none() {
                    break;
                }
            }
        } else if let ([tool], false) = (namesakes, self.other_readings.is_empty())
            && let Some(given) = Value::read(text)
            && let Some(name) =
                schema::misread_argument(tool.schema()?, &given, &self.other_readings, checker)?
        {
            fault = Some(format!("has a `{name:.64}` whose type shows only after its value"));
        }
        fault.map_or(Ok(()), |it| Err(Error::new(format!("the call of `{:.64}` {it}", self.name))))
    }

    /// Whether the arguments so far keep to the schema of a tool with its name.
    pub(crate) fn could_end(&self, tools: &Tools, checker: &mut Checker) -> bool {
        let given = Value::read(&format!("{}}}", self.arguments.text())).unwrap_or_default();
        let mut schemas = tools.named(&self.name).iter().flat_map(|it| it.schema());
        schemas.any(|it| matches!(checker.check(it, &given), Ok(None)))
    }

    /// Ends a call that has passed its check.
    pub(crate) fn end(pieces: &mut Pieces) {
        pieces.push(Piece::Arguments("}".to_owned()));
        pieces.push(Piece::CallEnd);
    }
}
