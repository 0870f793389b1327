//! A list as one run of bytes. Item by item, a prompt would take longer to encode than to tokenise.

use serde::{Deserialize, Deserializer, Serializer};

use crate::{BlockHash, TokenId};

pub(crate) trait Packed<const BYTES: usize>: Copy {
    fn pack(self) -> [u8; BYTES];
    fn unpack(bytes: [u8; BYTES]) -> Self;
}

impl Packed<4> for TokenId {
    fn pack(self) -> [u8; 4] {
        self.0.to_le_bytes()
    }

    fn unpack(bytes: [u8; 4]) -> Self {
        Self(u32::from_le_bytes(bytes))
    }
}

impl Packed<16> for BlockHash {
    fn pack(self) -> [u8; 16] {
        self.0
    }

    fn unpack(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }
}

pub(crate) fn serialize<S: Serializer, const BYTES: usize>(
    items: &[impl Packed<BYTES>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let items: Vec<_> = items.iter().map(|item| item.pack()).collect();
    serializer.serialize_bytes(items.as_flattened())
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: Packed<BYTES>, const BYTES: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let (items, _) = <&[u8]>::deserialize(deserializer)?.as_chunks();
    Ok(items.iter().copied().map(T::unpack).collect())
}
