//! An answer's log in the table: what gateways append to it, and read of it.

use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Decoder, Encode};

use super::{Slot, StreamId};
use crate::{Class, Finish, Form, LocalTime, Logprob, NodeId, Origin, RequestKey, text};

/// Tells apart the answers of one shard. A later one has a greater number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct AnswerNumber(pub u64);

/// How an answer began. Every gateway that goes on with it, or bills it, does so by this.
///
/// Each of a body's choices has its own. They have one name, and so one class, engine, adapter and form.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Beginning {
    /// The stream that made its body's first token, which names it in usage logs.
    #[n(0)]
    pub name: StreamId,
    #[n(1)]
    pub cached_tokens: u32,
    #[n(2)]
    pub class: Class,
    #[n(3)]
    pub origin: Option<Origin>,
    /// What the clock showed, if its chat template read that.
    #[n(4)]
    pub rendered_at: Option<LocalTime>,
    /// What its usage line needs besides. Only gateways read it.
    #[cbor(n(5), with = "minicbor::bytes")]
    pub bill: Option<Vec<u8>>,
    /// So many of its prompt's log-probabilities come before its first token's, in an [`Append`] and in a [`Piece`].
    #[n(6)]
    pub scores: Option<u32>,
    /// This and the next are `None` if a gateway or a replica of 0.2.0 took part.
    #[n(7)]
    pub form: Option<Form>,
    #[n(8)]
    pub max_tokens: Option<u32>,
}

/// The stream that last made an answer's tokens. It may have ended, or have gone another way.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Hint {
    #[n(0)]
    pub stream: StreamId,
    #[n(1)]
    pub decode: NodeId,
    #[cbor(n(2), with = "text")]
    pub address: Arc<str>,
}

/// All that the table knows of an answer but its tokens. The default is of one that has not begun.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Summary {
    #[n(0)]
    pub answer: AnswerNumber,
    /// In tokens, without the ending.
    #[n(1)]
    pub length: u32,
    #[n(2)]
    pub finish: Option<Finish>,
    #[n(3)]
    pub beginning: Option<Beginning>,
    /// None once it has ended.
    #[n(4)]
    pub hint: Option<Hint>,
    /// The hold that made its last append is still open.
    #[n(5)]
    pub has_writer: bool,
    /// For how long, in table time, it has not grown since it was first opened.
    #[n(6)]
    pub idle_for: Duration,
    /// The most tokens that a client is known to have been sent, or that its tenant's limit has counted.
    #[n(7)]
    pub delivered: u32,
    /// If it has not begun, the beginning of another choice of its body. Its own must have that name.
    #[n(8)]
    pub sibling: Option<Box<Beginning>>,
}

/// Tokens for the end of an answer's log.
///
/// It wins if its slot holds the ID with its body, the ID is not cancelled, the log has no ending,
/// `position` is the log's length, and it is either the first of its run or its run made the last append.
/// A choice's first append must also name its answer as its body's other choices do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Append<'a> {
    #[n(0)]
    pub slot: Slot,
    /// Tells apart the runs of one hold. A run is one attempt to extend the committed log.
    #[n(1)]
    pub run: u32,
    #[n(2)]
    pub is_first: bool,
    #[n(3)]
    pub position: u32,
    /// How many of the answer's tokens its gateway has sent to a client.
    #[n(4)]
    pub delivered: u32,
    /// They are [packed](crate::packed), and the table keeps them so.
    #[cbor(b(5), with = "minicbor::bytes")]
    pub tokens: &'a [u8],
    /// Packed too. Each token of an answer has as many.
    #[cbor(b(6), with = "minicbor::bytes")]
    pub logprobs: Option<&'a [u8]>,
    #[n(7)]
    pub extras: Option<Box<Extras>>,
}

/// What few appends have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Extras {
    /// It counts only at position 0.
    #[n(0)]
    pub beginning: Option<Beginning>,
    #[n(1)]
    pub hint: Option<Hint>,
    /// The ending, which follows the tokens.
    #[n(2)]
    pub finish: Option<Finish>,
}

impl Extras {
    /// The size of its [`Beginning::scores`], once packed.
    pub fn score_bytes(&self) -> usize {
        self.beginning.as_ref().and_then(|it| it.scores).unwrap_or(0) as usize
            * size_of::<Logprob>()
    }
}

/// Encoded [`Append`]s, one after another. They are copied as bytes until the table applies them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Appends(#[cbor(with = "minicbor::bytes")] pub Vec<u8>);

impl Appends {
    pub fn push(&mut self, append: &Append) {
        minicbor::encode(append, &mut self.0).expect("a vector takes any bytes");
    }

    /// Decodes them. Nothing follows an error.
    pub fn iter(&self) -> impl Iterator<Item = Result<Append<'_>, minicbor::decode::Error>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            if let Some((append, after)) = decode_bare(rest) {
                rest = after;
                return Some(Ok(append));
            }
            let mut decoder = Some(Decoder::new(rest)).filter(|_| !rest.is_empty())?;
            let append = decoder.decode();
            rest = if append.is_ok() { &rest[decoder.position()..] } else { &[] };
            Some(append)
        })
    }
}

/// Decodes a later append of a run, if it has only a few tokens, and returns what follows it. Nearly every
/// append is such, and the general decoder takes several times as long.
#[inline(always)]
fn decode_bare(bytes: &[u8]) -> Option<(Append<'_>, &[u8])> {
    // These are CBOR's heads of an array of six, of `false`, and of up to 23 bytes.
    let (slot, rest) = decode_u32(bytes.strip_prefix(&[0x86])?)?;
    let (run, rest) = decode_u32(rest)?;
    let (position, rest) = decode_u32(rest.strip_prefix(&[0xf4])?)?;
    let (delivered, [head @ 0x40..=0x57, rest @ ..]) = decode_u32(rest)? else { return None };
    let (tokens, rest) = rest.split_at_checked(usize::from(head - 0x40))?;
    Some((Append { slot: Slot(slot), run, position, delivered, tokens, ..Append::default() }, rest))
}

/// It has no branch on the number's width, which no processor could predict.
#[inline(always)]
fn decode_u32(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let &[head @ 0..=26, a, b, c, d, ..] = bytes else { return None };
    let width = (1 << head.saturating_sub(23)) / 2;
    let wide = (u64::from(u32::from_be_bytes([a, b, c, d])) >> (32 - 8 * width)) as u32;
    Some((wide | (u32::from(head) * u32::from(width == 0)), &bytes[1 + width..]))
}

/// Why an append was not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Rejection {
    #[n(0)]
    Lost,
    /// It would have won, but the table is full.
    #[n(1)]
    NoRoom,
}

/// Asks for an answer's tokens, from that position on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Read {
    #[n(0)]
    pub key: RequestKey,
    #[n(1)]
    pub answer: AnswerNumber,
    #[n(2)]
    pub from: u32,
}

/// Some committed tokens of an answer. A replica that is behind gives fewer, and an older summary.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Piece {
    #[n(0)]
    pub key: RequestKey,
    #[n(1)]
    pub summary: Summary,
    #[n(2)]
    pub from: u32,
    /// Packed, as in an [`Append`].
    #[cbor(n(3), with = "minicbor::bytes")]
    pub tokens: Vec<u8>,
    #[cbor(n(4), with = "minicbor::bytes")]
    pub logprobs: Vec<u8>,
}

/// An answer whose last usage line may be missing, if its gateway's lease has ended.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Unbilled {
    #[n(0)]
    pub beginning: Beginning,
    #[n(1)]
    pub delivered: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bare_appends_are_read_as_the_general_decoder_reads_them() {
        let numbers = [0, 23, 24, 255, 256, 65_535, 65_536, u32::MAX];
        for case in 0..1 << 13 {
            let [slot, run, position, delivered] = [0, 3, 6, 9].map(|it| numbers[case >> it & 7]);
            let (slot, tokens) = (Slot(slot), &[0xf4; 20][..[4, 20][case >> 12]]);
            let append = Append { slot, run, position, delivered, tokens, ..Append::default() };
            let mut encoded = minicbor::to_vec(&append).unwrap();
            assert_eq!(decode_bare(&encoded), Some((append, &[][..])));
            for at in 0..encoded.len() {
                assert_eq!(decode_bare(&encoded[..at]), None);
                encoded[at] ^= 1 << (at % 8);
                if let Some((append, _)) = decode_bare(&encoded) {
                    assert_eq!(minicbor::decode(&encoded).ok(), Some(append));
                }
                encoded[at] ^= 1 << (at % 8);
            }
        }
    }
}
