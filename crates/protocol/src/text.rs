//! Encodes a shared string, `Arc<str>`, as a plain one.

use std::sync::Arc;

use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decoder, Encoder};

pub(crate) fn encode<C, W: Write>(
    text: &str,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), EncodeError<W::Error>> {
    encoder.str(text)?.ok()
}

pub(crate) fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<Arc<str>, DecodeError> {
    decoder.str().map(Arc::from)
}

/// The same for an `Option<Arc<str>>`.
pub(crate) mod optional {
    use super::*;

    pub(crate) fn encode<C, W: Write>(
        text: &Option<Arc<str>>,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.encode(text.as_deref())?.ok()
    }

    pub(crate) fn decode<C>(
        decoder: &mut Decoder,
        _: &mut C,
    ) -> Result<Option<Arc<str>>, DecodeError> {
        Ok(decoder.decode::<Option<&str>>()?.map(Arc::from))
    }
}
