//! Finds the tokens that wrote each piece of content, however long the parser has held it back.

use std::ops::Range;

use baton_parser::Parser;

#[derive(Default)]
pub(super) struct TokenSpans {
    /// The parser's position after each token.
    ends: Vec<u32>,
    content_bytes: usize,
}

impl TokenSpans {
    /// Adds a token that has so many bytes of text.
    pub(super) fn push(&mut self, bytes: usize) {
        self.ends.push(self.ends.last().unwrap_or(&0) + bytes as u32);
    }

    /// The parser has had the text of every token so far, which may have been mended or cut short.
    pub(super) fn settle(&mut self, parser: &Parser) {
        let position = parser.position() as u32;
        self.ends.last_mut().into_iter().for_each(|it| *it = position);
        let too_late = self.ends.iter_mut().rev().skip(1).take_while(|it| **it > position);
        too_late.for_each(|it| *it = position);
    }

    /// The tokens of the next piece of content.
    pub(super) fn take(&mut self, text: &str, parser: &Parser) -> Range<usize> {
        let (first, last) = (self.content_bytes, self.content_bytes + text.len() - 1);
        self.content_bytes += text.len();
        let [first, last] = [first, last].map(|offset| {
            let position = parser.position_of_content(offset);
            self.ends.partition_point(|&it| it as usize <= position)
        });
        first..self.ends.len().min(last + 1)
    }
}
