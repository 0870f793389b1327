//! An answer as a list of blocks, which is how Anthropic's messages and OpenAI's responses give it.
//!
//! A block is a run of reasoning, a run of text, or one call. [`Blocks`] decides where each opens and
//! closes, and a [`BlockFormat`] writes the events. A call is closed only once it has passed its checks, or is
//! known to be broken. Each format sees to it that its clients run no broken call, and none that was cut off.

use std::mem;
use std::ops::Range;

use baton_gateway::Ending;
use baton_parser::Piece;
use baton_protocol::Finish;

use super::{Events, MessageWriter};

/// The numbers that a token leaves out before a call that was held back. A gateway of 0.2.0 gave them to that call's parts.
const HELD_EVENTS_MAX: u32 = 10_000;

pub(super) struct Block {
    /// Its place among the answer's blocks.
    pub(super) index: usize,
    pub(super) kind: Kind,
    /// A call's is its arguments. In a stream whose format does not repeat it, only an open call has any.
    pub(super) text: String,
    /// Those that wrote it, if it is text and the answer has log-probabilities.
    pub(super) tokens: Range<usize>,
    /// False for a call that the answer's limit cut off.
    pub(super) is_closed: bool,
    /// A call that could not be read, as the model wrote it.
    pub(super) broken: Option<String>,
}

#[derive(PartialEq)]
pub(super) enum Kind {
    Reasoning,
    Text,
    Call { id: String, name: String },
}

/// Only [`BlockFormat::end`] is called for a whole answer.
pub(super) trait BlockFormat: Send + Sync {
    /// Whether a stream's closing events have their blocks' whole text.
    const REPEATS_TEXT: bool;

    fn begin(&self, events: &mut Events);
    fn open(&mut self, block: &Block, events: &mut Events);
    fn extend(&mut self, block: &Block, text: &str, tokens: Range<usize>, events: &mut Events);
    /// `is_cut`: the answer's limit has ended this reasoning or text.
    fn close(&mut self, block: &Block, is_cut: bool, events: &mut Events);
    /// The answer's limit has cut this call off.
    fn abandon(&mut self, block: &Block, events: &mut Events);
    fn end(&self, blocks: &[Block], ending: &Ending, events: &mut Events);
}

pub(super) struct Blocks<F> {
    format: F,
    blocks: Vec<Block>,
}

/// Whether the open block's events wait until it is whole, since a client cannot be told to forget them.
#[derive(Default)]
pub(super) struct Hold(pub(super) bool);

impl Hold {
    /// Whether the next event waits. A gateway of 0.2.0 held none back, and its client gets the rest.
    pub(super) fn lasts(&mut self, events: &Events) -> bool {
        self.0 &= !(1..=HELD_EVENTS_MAX).contains(&events.had.saturating_sub(events.place.event));
        self.0
    }

    /// Returns whether all of the block is still to be sent.
    pub(super) fn end(&mut self, events: &mut Events) -> bool {
        if self.lasts(events) {
            events.place.event += HELD_EVENTS_MAX;
        }
        mem::take(&mut self.0)
    }
}

impl Kind {
    pub(super) fn is_call(&self) -> bool {
        matches!(self, Self::Call { .. })
    }
}

impl<F: BlockFormat + 'static> Blocks<F> {
    pub(super) fn writer(format: F) -> Box<dyn MessageWriter> {
        Box::new(Self { format, blocks: Vec::new() })
    }

    /// Opens a block of this kind, unless one is open.
    fn enter(&mut self, kind: Kind, events: &mut Events) {
        if self.blocks.last().is_some_and(|it| it.kind == kind && !it.is_closed) {
            return;
        }
        self.leave(false, events);
        let index = self.blocks.len();
        self.blocks.push(Block {
            index,
            kind,
            text: String::new(),
            tokens: 0..0,
            is_closed: false,
            broken: None,
        });
        if !events.is_whole() {
            self.format.open(&self.blocks[index], events);
        }
    }

    /// Begins the answer, or leaves its last block. A call that is still open was cut off.
    fn leave(&mut self, is_cut: bool, events: &mut Events) {
        match self.blocks.last() {
            None if !events.is_whole() => self.format.begin(events),
            Some(block) if !block.kind.is_call() => self.close(is_cut, events),
            Some(block) if !block.is_closed && !events.is_whole() => {
                self.format.abandon(block, events);
            }
            _ => {}
        }
    }

    fn close(&mut self, is_cut: bool, events: &mut Events) {
        let block = self.blocks.last_mut().expect("a block is open");
        block.is_closed = true;
        if !events.is_whole() {
            self.format.close(block, is_cut, events);
            if !F::REPEATS_TEXT {
                block.text = String::new();
            }
        }
    }

    fn extend(&mut self, text: &str, events: &mut Events) {
        let block = self.blocks.last_mut().expect("a block is open");
        // A token that has written parts of two pieces goes with the first.
        let mut tokens = events.content_tokens.clone();
        if !block.tokens.is_empty() {
            tokens.start = block.tokens.end;
        }
        block.tokens = tokens.start - block.tokens.len()..tokens.end;
        if F::REPEATS_TEXT || events.is_whole() || block.kind.is_call() {
            block.text += text;
        }
        if !events.is_whole() {
            self.format.extend(block, text, tokens, events);
        }
    }
}

impl<F: BlockFormat + 'static> MessageWriter for Blocks<F> {
    fn piece(&mut self, piece: Piece, events: &mut Events) {
        match piece {
            Piece::Reasoning(text) => {
                self.enter(Kind::Reasoning, events);
                self.extend(&text, events);
            }
            Piece::Content(text) => {
                self.enter(Kind::Text, events);
                self.extend(&text, events);
            }
            Piece::CallStart { id, name } => {
                self.enter(Kind::Call { id: id.expect("each call has an id"), name }, events);
            }
            Piece::Arguments(text) => self.extend(&text, events),
            Piece::CallEnd => self.close(false, events),
            Piece::BrokenCall(written) => {
                self.blocks.last_mut().expect("a call is open").broken = Some(written);
                self.close(false, events);
            }
        }
    }

    fn ending(&mut self, ending: &Ending, events: &mut Events) {
        self.leave(ending.finish == Finish::Length, events);
        self.format.end(&self.blocks, ending, events);
    }
}
