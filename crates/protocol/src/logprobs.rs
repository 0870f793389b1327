//! Log-probabilities. They are part of an answer's log, and go wherever its tokens do.

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::packed::{self, Packed};
use crate::{Sampling, TokenId};

/// A token that was drawn or could have been, and the log of its probability.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Logprob {
    pub token: TokenId,
    pub value: f32,
}

/// Those of consecutive tokens, [so many](Sampling::logprobs) for each: its own, and then
/// those of the likeliest others. Few answers have any, so they are kept in an `Option<Box<_>>`.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct Logprobs(
    #[serde(with = "packed")]
    #[cbor(with = "packed")]
    pub Vec<Logprob>,
);

impl Logprob {
    /// One takes as much memory as this many tokens.
    pub const WEIGHT: usize = size_of::<Self>() / size_of::<TokenId>();
}

impl Logprobs {
    /// `None` for an empty list.
    pub fn boxed(list: Vec<Logprob>) -> Option<Box<Self>> {
        (!list.is_empty()).then(|| Box::new(Self(list)))
    }

    pub fn of(boxed: &Option<Box<Self>>) -> &[Logprob] {
        boxed.as_deref().map_or(&[], |it| &it.0)
    }

    pub fn append(boxed: &mut Option<Box<Self>>, more: &[Logprob]) {
        if !more.is_empty() {
            boxed.get_or_insert_default().0.extend_from_slice(more);
        }
    }
}

impl Sampling {
    pub fn logprobs_per_token(&self) -> usize {
        self.logprobs.map_or(0, usize::from)
    }

    /// How many tokens each of the answer's counts as, for the memory and the copying of its log.
    pub fn token_weight(&self) -> usize {
        1 + Logprob::WEIGHT * self.logprobs_per_token()
    }
}

impl Packed<8> for Logprob {
    fn pack(self) -> [u8; 8] {
        (u64::from(self.value.to_bits()) << 32 | u64::from(self.token.0)).to_le_bytes()
    }

    fn unpack(bytes: [u8; 8]) -> Self {
        let both = u64::from_le_bytes(bytes);
        Self { token: TokenId(both as u32), value: f32::from_bits((both >> 32) as u32) }
    }
}
