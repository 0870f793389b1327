//! Parses one answer for each line of JSON that it reads, and writes a line with the result.
//!
//!     echo '{"calls": "hermes", "reasoning": "qwen3", "tools": [{"name": "f"}], "text": "Hm</think>Hi"}' |
//!         cargo run --package baton-parser --example parse

use std::io;

use baton_parser::*;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

#[derive(Deserialize)]
struct Request {
    /// The names of vLLM's parsers.
    calls: Option<String>,
    reasoning: Option<String>,
    #[serde(default)]
    tools: Vec<Function>,
    /// A JSON Schema for the content.
    schema: Option<Box<RawValue>>,
    text: String,
}

#[derive(Deserialize)]
struct Function {
    name: String,
    parameters: Option<Box<RawValue>>,
    #[serde(default)]
    strict: bool,
}

#[derive(Default, Serialize)]
struct Answer {
    reasoning: String,
    content: String,
    calls: Vec<Call>,
    has_mistake: bool,
    error: Option<String>,
    /// Why a gateway would not have begun the answer.
    refusal: Option<String>,
}

#[derive(Serialize)]
struct Call {
    id: Option<String>,
    name: String,
    arguments: String,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for line in io::stdin().lines() {
        println!("{}", serde_json::to_string(&parse(serde_json::from_str(&line?)?)?)?);
    }
    Ok(())
}

fn parse(request: Request) -> Result<Answer, &'static str> {
    let constraint = request.schema.map(|it| Constraint::Schema(it.get().into()));
    let mut setup = Setup { constraint, ..Setup::default() };
    if let Some(name) = request.reasoning {
        let format = ReasoningFormat::named(&name).ok_or("that reasoning is not listed")?;
        setup.reasoning =
            Some(Reasoning { format, begins_in: BeginsIn::Reasoning, ends_at_token: false });
    }
    if let Some(name) = request.calls {
        let format = CallFormat::named(&name).ok_or("those calls are not listed")?;
        let tool = |it: Function| (it.name, vec![Tool::new(it.parameters, it.strict)]);
        let offered = request.tools.into_iter().map(tool).collect();
        setup.tools = Some(Tools::new(format, offered));
    }
    let survey = setup.tools.iter().try_for_each(Tools::survey);
    if let Err(why) = survey.and(setup.constraint.iter().try_for_each(Constraint::survey)) {
        return Ok(Answer { refusal: Some(why.to_string()), ..Answer::default() });
    }
    let (mut parser, mut pieces) = (Parser::new(setup), Vec::new());
    let result = parser
        .push(&request.text, &mut pieces)
        .and_then(|()| parser.finish(End::Stop, &mut pieces));
    let mut answer = Answer { error: result.err().map(|it| it.to_string()), ..Answer::default() };
    answer.has_mistake = parser.has_given_up();
    for piece in pieces {
        match (piece, answer.calls.last_mut()) {
            (Piece::Reasoning(text), _) => answer.reasoning += &text,
            (Piece::Content(text), _) => answer.content += &text,
            (Piece::CallStart { id, name }, _) => {
                answer.calls.push(Call { id, name, arguments: String::new() })
            }
            (Piece::Arguments(text), Some(call)) => call.arguments += &text,
            (Piece::Arguments(_) | Piece::CallEnd | Piece::BrokenCall(_), _) => {}
        }
    }
    Ok(answer)
}
