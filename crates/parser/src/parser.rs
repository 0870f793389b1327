//! Takes the reasoning off the front of an answer, and hands the rest to its [`Body`].
//!
//! A model may draft a call while it reasons, or may call a tool and never end its reasoning. Only
//! what follows tells which, so from a call's opener on, reasoning waits for its end or the answer's.
//! So does text that neither the prompt nor the request has shown to be reasoning.

use std::mem;
use std::ops::Range;

use crate::body::{Body, Leeway};
use crate::constraint::Constraint;
use crate::formats::{Opening, ReasoningFormat};
use crate::harmony::Harmony;
use crate::offsets::Offsets;
use crate::pattern::{Match, Text};
use crate::pieces::{End, Error, Piece, Pieces, Step};
use crate::tools::{Choice, Tools};

/// What a request tells of its answer.
#[derive(Clone, Default)]
pub struct Setup {
    /// `None` if the answer has no reasoning.
    pub reasoning: Option<Reasoning>,
    /// `None` if it has no calls.
    pub tools: Option<Tools>,
    /// A grammar begins where the reasoning ends, so no later tag can be that end.
    pub has_grammar: bool,
    /// The engine has no grammar at all for it, even if a tool is strict.
    pub is_free: bool,
    /// A client's grammar allows either calls or content, so only the answer's start can open a call.
    pub is_exclusive: bool,
    /// The client must not see it, so text that may be reasoning is no content if it is cut off.
    pub is_reasoning_secret: bool,
    /// What its content must keep to, unless it has only calls.
    pub constraint: Option<Constraint>,
}

#[derive(Clone, Copy)]
pub struct Reasoning {
    pub format: &'static ReasoningFormat,
    pub begins_in: BeginsIn,
    /// The vocabulary has a token for the end, and only [that](Parser::push_reasoning_end) counts.
    pub ends_at_token: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BeginsIn {
    /// The prompt has the tag that starts it.
    OpenReasoning,
    /// Unless it begins with a call.
    Reasoning,
    /// Unless it begins with the tag that starts reasoning, and the end of that follows.
    Body,
    /// In its reasoning if it begins with that tag, or if the end of that follows.
    Either,
    /// In its reasoning if it begins with that tag, or its first special token. Otherwise its grammar holds from the first token.
    TagOrGrammar,
}

pub struct Parser {
    reasoning: Option<Reasoning>,
    has_grammar: bool,
    is_reasoning_secret: bool,
    /// Its first token opens a call, so the engine has begun its grammar there.
    opens_with_call: bool,
    /// `tool_choice` demands one. No grammar may have forced it.
    owes_a_call: bool,
    phase: Phase,
    body: Option<Body>,
    /// Markup that content leaves out.
    wrappers: &'static [&'static str],
    /// Text that may be markup, depending on what follows.
    unread: String,
    /// How much text it has been given.
    position: usize,
    /// Where the content was in that text, unless the body keeps track.
    offsets: Offsets,
    /// Where the text of a draft that is read again was the first time.
    rereading: Offsets,
    /// With the content so far.
    constraint: Option<(Constraint, String)>,
}

enum Phase {
    Start,
    Reasoning,
    Draft(Draft),
    Body,
    /// It reads the whole answer by itself.
    Harmony(Box<Harmony>),
}

/// Text that is reasoning only if the end of that follows, such as a call's opener and the rest.
#[derive(Default)]
struct Draft {
    text: String,
    /// So much of it is the tag that starts reasoning.
    tag_length: usize,
    /// What came before it was reasoning.
    follows_reasoning: bool,
    /// Where the answer has the names of special tokens in it.
    specials: Vec<Range<usize>>,
}

impl Setup {
    pub fn is_all_content(&self) -> bool {
        self.reasoning.is_none() && self.tools.is_none()
    }

    /// Its answer is a list of messages, which only special tokens tell apart.
    pub fn has_headers(&self) -> bool {
        self.reasoning.is_some_and(|it| matches!(it.format.opening, Opening::Header))
    }

    /// Whether the tags of its reasoning or its calls have that text.
    pub fn is_markup(&self, text: &str) -> bool {
        let mut tags = self.reasoning.iter().flat_map(|it| [it.format.start, it.format.end]);
        tags.any(|it| it.contains(text))
            || self.tools.as_ref().is_some_and(|it| it.format.uses(text))
    }

    /// Whether a call can take the place of a grammar that never began.
    pub fn may_call_before_its_grammar(&self) -> bool {
        self.has_grammar && self.leeway() != Leeway::Nothing
    }

    fn leeway(&self) -> Leeway {
        let is_checked = self.constraint.as_ref().is_some_and(|it| *it != Constraint::Grammar);
        match &self.tools {
            _ if !self.has_grammar => Leeway::Anything,
            Some(tools) if tools.choice != Choice::Auto || is_checked => {
                Leeway::OfferedCallsAndContent
            }
            Some(tools) if tools.has_a_strict_one() => Leeway::OfferedCalls,
            _ => Leeway::Nothing,
        }
    }
}

impl Parser {
    pub fn new(setup: Setup) -> Self {
        let leeway = setup.leeway();
        let Setup {
            reasoning,
            mut tools,
            has_grammar,
            is_free: _,
            is_exclusive,
            is_reasoning_secret,
            constraint,
        } = setup;
        let lists =
            [reasoning.map(|it| it.format.wrappers), tools.as_ref().map(|it| it.format.wrappers)];
        Self {
            owes_a_call: tools.as_ref().is_some_and(|it| it.choice != Choice::Auto),
            reasoning,
            has_grammar,
            is_reasoning_secret,
            opens_with_call: false,
            phase: match reasoning.map(|it| it.format.opening) {
                Some(Opening::Header) => Phase::Harmony(Box::new(Harmony::new(tools.take()))),
                Some(_) => Phase::Start,
                None => Phase::Body,
            },
            wrappers: lists.into_iter().flatten().find(|it| !it.is_empty()).unwrap_or_default(),
            body: tools.map(|tools| Body::new(leeway, tools, is_exclusive)),
            unread: String::new(),
            position: 0,
            offsets: Offsets::default(),
            rereading: Offsets::default(),
            constraint: constraint.map(|it| (it, String::new())),
        }
    }

    /// How many bytes of text it has taken, with the names of those special tokens that count.
    pub fn position(&self) -> usize {
        self.position
    }

    /// Whether a mistake in a call has made it pass on the rest of the answer as that is written.
    pub fn has_given_up(&self) -> bool {
        self.body.as_ref().is_some_and(Body::has_given_up)
    }

    /// The position at which it took that byte of the content that it has given out.
    pub fn position_of_content(&self, offset: usize) -> usize {
        let offsets = match (&self.phase, &self.body) {
            (Phase::Harmony(harmony), _) => &harmony.offsets,
            (_, Some(body)) => &body.offsets,
            (_, None) => &self.offsets,
        };
        self.rereading.source_of(offsets.source_of(offset))
    }

    /// Adds what the next of the answer's text makes certain to `pieces`. After an error those are
    /// still right as far as they go, and the parser is of no more use.
    pub fn push(&mut self, text: &str, pieces: &mut Vec<Piece>) -> Result<(), Error> {
        let is_opening = |body: &Body| body.format().first_tags().any(|it| it == text);
        self.opens_with_call |= self.position == 0 && self.body.as_ref().is_some_and(is_opening);
        self.unread.push_str(text);
        self.position += text.len();
        let was_reasoning = matches!(self.phase, Phase::Reasoning | Phase::Draft(_));
        self.keeping_content(pieces, |parser, pieces| parser.read(false, pieces))?;
        if was_reasoning && self.has_escaped_its_grammar(text.trim_end()) {
            return Err(Error::new("one token has both the end of its reasoning and content"));
        }
        Ok(())
    }

    /// A grammar begins only after the token that completes the reasoning's last tag.
    fn has_escaped_its_grammar(&self, token: &str) -> bool {
        let is_only_tag = |end: &str| end.ends_with(token) || token.ends_with(end);
        self.has_grammar
            && matches!(
                (&self.phase, &self.constraint),
                (Phase::Body, Some((Constraint::Grammar, _)))
            )
            && self.reasoning.is_some_and(|it| !is_only_tag(it.format.end))
    }

    /// Takes a special token, or one of [`Tools::opener_tokens`]. Text leaves special ones out, but a call's values and its markup do not.
    pub fn push_special(&mut self, name: &str, pieces: &mut Vec<Piece>) -> Result<(), Error> {
        if let Phase::Harmony(_) = self.phase {
            self.position += name.len();
            return self.keeping_content(pieces, |parser, pieces| match &mut parser.phase {
                Phase::Harmony(harmony) => harmony.push_special(name, parser.position, pieces),
                _ => Ok(()),
            });
        }
        // The engine goes by a tag's first token, and then waits for the end of the reasoning.
        if let Some(Reasoning { format, begins_in, .. }) = &mut self.reasoning
            && (self.position, *begins_in) == (0, BeginsIn::TagOrGrammar)
            && [format.start, format.end].iter().any(|it| it.starts_with(name))
        {
            *begins_in = BeginsIn::Reasoning;
        }
        let is_for_call = |body: &Body| body.is_in_call() || body.format().uses(name);
        let tags = self.reasoning.iter().flat_map(|it| [it.format.start, it.format.end]);
        let counts = self.body.as_ref().is_some_and(is_for_call)
            || tags.chain(self.wrappers.iter().copied()).any(|it| it.contains(name));
        if let Phase::Draft(draft) = &mut self.phase {
            draft.specials.push(self.position..self.position + name.len());
        } else if !counts {
            return Ok(());
        } else if let Some(body) =
            self.body.as_mut().filter(|it| it.format().first_tags().any(|it| it == name))
        {
            body.opener_tokens_at.insert(self.position);
        }
        self.push(name, pieces)
    }

    /// Takes the vocabulary's token for the end of the reasoning.
    pub fn push_reasoning_end(&mut self, pieces: &mut Vec<Piece>) -> Result<(), Error> {
        let is_first = matches!(self.phase, Phase::Start) && self.unread.trim().is_empty();
        if is_first && self.is_tagged() {
            self.unread.clear();
        } else if !matches!(self.phase, Phase::Body) {
            self.read(true, &mut Pieces(pieces))?;
        }
        if let Phase::Body = self.phase {
            return self.push(self.reasoning.map_or("", |it| it.format.end), pieces);
        }
        self.end_reasoning(&mut Pieces(pieces));
        Ok(())
    }

    /// Adds the last pieces.
    pub fn finish(&mut self, end: End, pieces: &mut Vec<Piece>) -> Result<(), Error> {
        let cut = if let End::StopToken(it) = end { End::StopString(it) } else { end };
        self.keeping_content(pieces, |parser, pieces| parser.read_end(cut, pieces))?;
        let has_call = self.body.as_ref().is_some_and(Body::has_call)
            || matches!(&self.phase, Phase::Harmony(it) if it.calls > 0);
        let is_unfinished = self.has_grammar && matches!(self.phase, Phase::Reasoning);
        match (&self.constraint, end) {
            (_, End::Length) => Ok(()),
            (_, End::Stop | End::StopToken(_)) if is_unfinished => {
                Err(Error::new("it ends in its reasoning"))
            }
            (_, End::Stop | End::StopToken(_)) if self.owes_a_call && !has_call => {
                Err(Error::new("it has no call, though `tool_choice` demands one"))
            }
            // If that grammar never began, the body has judged what came in its place.
            (None, _) | (Some((Constraint::Grammar, _)), End::Stop | End::StopToken(_)) => Ok(()),
            (Some((_, content)), _) if has_call && content.is_empty() => Ok(()),
            (Some((constraint, content)), End::Stop | End::StopToken(_)) => {
                constraint.check(content)
            }
            // The engine knows nothing of `stop`, so it has not seen to what is left.
            (Some((constraint, content)), End::StopString(_)) => {
                constraint.check(content).map_err(|why| {
                    let mut why = why.after("`stop` has ended it, and ");
                    let is_open = *constraint == Constraint::Grammar && !has_call;
                    why.unless_allowed = is_open.then(|| content.as_str().into());
                    why
                })
            }
        }
    }

    /// Keeps the content that `read` finds, if that is to be checked.
    fn keeping_content(
        &mut self,
        pieces: &mut Vec<Piece>,
        read: impl FnOnce(&mut Self, &mut Pieces) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some((constraint, mut content)) = self.constraint.take() else {
            return read(self, &mut Pieces(pieces));
        };
        let mut found = Vec::new();
        let result = read(self, &mut Pieces(&mut found));
        for piece in found {
            if let Piece::Content(text) = &piece {
                content.push_str(text);
            }
            Pieces(pieces).push(piece);
        }
        self.constraint = Some((constraint, content));
        result
    }

    fn read_end(&mut self, end: End, pieces: &mut Pieces) -> Result<(), Error> {
        // Where a call may be cut off, markup that has only begun is left to the body.
        let may_be_call = self.body.is_some() && matches!(self.phase, Phase::Body);
        self.read(end != End::Length || !may_be_call, pieces)?;
        if let Phase::Harmony(harmony) = &mut self.phase {
            return harmony.end_message(end, self.position, pieces);
        }
        if let Phase::Draft(draft) = &mut self.phase {
            if end == End::Stop || !(draft.follows_reasoning || self.is_reasoning_secret) {
                let draft = mem::take(draft);
                return self.finish_draft(&draft, end, pieces);
            }
            self.end_reasoning(pieces);
        }
        let at = self.position - self.unread.len();
        let unread = Text { rest: &self.unread, at, is_all: true };
        self.body.as_mut().map_or(Ok(()), |body| body.finish(end, unread, pieces))
    }

    /// Reads a draft as the body, since the answer has ended before its reasoning did.
    fn finish_draft(&mut self, draft: &Draft, end: End, pieces: &mut Pieces) -> Result<(), Error> {
        self.begin_body_with_no_tag(false);
        // The end of the reasoning might yet have come.
        if end == End::Length {
            self.body = self.body.take().map(Body::for_a_draft);
        }
        self.position -= draft.text.len();
        let (mut found, start, mut read) = (Vec::new(), self.position, 0);
        self.rereading = Offsets::default();
        self.rereading.push(0, start);
        for special in &draft.specials {
            let (name, before) = (special.start - start..special.end - start, self.position);
            self.push(&draft.text[read..name.start], &mut found)?;
            self.push_special(&draft.text[name.clone()], &mut found)?;
            self.rereading.push(start + read, self.position - before);
            read = name.end;
        }
        self.rereading.push(start + read, draft.text.len() - read);
        self.push(&draft.text[read..], &mut found)?;
        self.read_end(end, &mut Pieces(&mut found))?;
        // A model that wrote on after a call may still have been reasoning when it was stopped.
        let mut after_call = found.iter().skip_while(|it| **it != Piece::CallEnd);
        if matches!(end, End::StopString(_)) && after_call.any(|it| matches!(it, Piece::Content(_)))
        {
            self.position = start + draft.text.len();
            return self.finish_draft(draft, End::Length, pieces);
        }
        found.into_iter().for_each(|it| pieces.push(it));
        Ok(())
    }

    /// The engine still waits for that tag, unless it was told that the answer begins in its body.
    fn begin_body_with_no_tag(&mut self, may_have_tag: bool) {
        let awaits =
            |it: Reasoning| !matches!(it.begins_in, BeginsIn::Body | BeginsIn::TagOrGrammar);
        let is_awaited = self.reasoning.is_some_and(awaits);
        self.phase = Phase::Body;
        let has_grammar = !is_awaited || (may_have_tag && self.opens_with_call);
        self.body.iter_mut().for_each(|body| body.has_grammar = has_grammar);
    }

    fn is_tagged(&self) -> bool {
        self.reasoning.is_some_and(|it| it.format.opening == Opening::Tag)
    }

    fn read(&mut self, is_all: bool, pieces: &mut Pieces) -> Result<(), Error> {
        let mut unread = mem::take(&mut self.unread);
        let mut text = Text { rest: &unread, at: self.position - unread.len(), is_all };
        while let Some(length) = self.step(text, pieces)? {
            text = text.after(length);
        }
        unread.drain(..unread.len() - text.rest.len());
        self.unread = unread;
        Ok(())
    }

    fn step(&mut self, text: Text, pieces: &mut Pieces) -> Step {
        let end = self.reasoning.filter(|it| !it.ends_at_token).map(|it| it.format.end);
        match &mut self.phase {
            Phase::Start => Ok(self.read_start(text, end)),
            Phase::Reasoning | Phase::Draft(_) => Ok(self.read_reasoning(text, end, pieces)),
            Phase::Harmony(harmony) => {
                harmony.push(text, pieces);
                Ok(Some(text.rest.len()).filter(|&it| it > 0))
            }
            Phase::Body => {
                if let Some(body) = &mut self.body {
                    return body.step(text, self.wrappers, pieces);
                }
                let wrappers = self.wrappers.iter().copied();
                if let (_, Match::Yes { length, .. }) = text.begins_with_any(wrappers.clone()) {
                    return Ok(Some(length));
                }
                let length = text.plain_length(wrappers);
                self.offsets.push(text.at, length);
                pieces.push(Piece::Content(text.rest[..length].to_owned()));
                Ok((length > 0).then_some(length))
            }
        }
    }

    fn openers(&self) -> impl Iterator<Item = &'static str> + Clone + use<> {
        self.body.as_ref().map(|it| it.format().own_openers()).into_iter().flatten()
    }

    fn read_start(&mut self, text: Text, end: Option<&'static str>) -> Option<usize> {
        let Reasoning { format, begins_in, .. } = self.reasoning?;
        // Such a model may show by the end alone that it will not reason.
        let (is_tagged, end) = (self.is_tagged(), end.filter(|_| self.is_tagged()));
        let mut tags = [format.start].into_iter().chain(end).chain(self.openers());
        let verdict = tags.find_map(|it| {
            Some((it, text.begins_with_all(&["~", it]))).filter(|it| it.1 != Match::No)
        });
        let draft = |tag_length| Phase::Draft(Draft { tag_length, ..Draft::default() });
        let length;
        (self.phase, length) = match (verdict, begins_in) {
            (Some((_, Match::Maybe)), _) => return None,
            (Some((tag, Match::Yes { length, .. })), _) if tag == format.start => {
                let may_be_quoted = begins_in == BeginsIn::Body && !is_tagged;
                if may_be_quoted { (draft(length), 0) } else { (Phase::Reasoning, length) }
            }
            (Some((tag, Match::Yes { length, .. })), _) if tag == format.end => {
                (Phase::Body, length)
            }
            (_, BeginsIn::OpenReasoning) | (None, BeginsIn::Reasoning) => (Phase::Reasoning, 0),
            (None, BeginsIn::Either) if !is_tagged => (draft(0), 0),
            _ => {
                self.begin_body_with_no_tag(true);
                return Some(0);
            }
        };
        Some(length)
    }

    fn read_reasoning(
        &mut self,
        text: Text,
        end: Option<&'static str>,
        pieces: &mut Pieces,
    ) -> Option<usize> {
        let is_draft = matches!(self.phase, Phase::Draft(_));
        let openers = self.openers().filter(|_| !is_draft);
        let length = text.plain_length(end.into_iter().chain(openers.clone()));
        if length > 0 {
            match &mut self.phase {
                Phase::Draft(draft) => draft.text.push_str(&text.rest[..length]),
                _ => pieces.push(Piece::Reasoning(text.rest[..length].to_owned())),
            }
            Some(length)
        } else if let (_, Match::Yes { length, .. }) = text.begins_with_any(end) {
            self.end_reasoning(pieces);
            Some(length)
        } else if let (_, Match::Yes { .. }) = text.begins_with_any(openers) {
            self.phase = Phase::Draft(Draft { follows_reasoning: true, ..Draft::default() });
            Some(0)
        } else {
            None
        }
    }

    fn end_reasoning(&mut self, pieces: &mut Pieces) {
        if let Phase::Draft(draft) = mem::replace(&mut self.phase, Phase::Body) {
            pieces.push(Piece::Reasoning(draft.text[draft.tag_length..].to_owned()));
        }
    }
}
