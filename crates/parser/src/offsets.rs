//! Finds where a place in one text is in another, of which the first has left parts out.

/// Where each unbroken run begins: in the shorter text, and in the longer.
#[derive(Default)]
pub(crate) struct Offsets {
    runs: Vec<(usize, usize)>,
    length: usize,
}

impl Offsets {
    /// The shorter text goes on with so many bytes, which are at `source` in the longer.
    pub(crate) fn push(&mut self, source: usize, bytes: usize) {
        if self.source_of(self.length) != source {
            self.runs.push((self.length, source));
        }
        self.length += bytes;
    }

    pub(crate) fn source_of(&self, offset: usize) -> usize {
        let earlier = &self.runs[..self.runs.partition_point(|it| it.0 <= offset)];
        earlier.last().map_or(offset, |(start, source)| source + offset - start)
    }
}
