//! Fresh nodes, with the settings that every test here uses.

use baton_decode::{self as decode, Decode, Sabotage};
use baton_gateway::Gateway;
use baton_model::seal;
use baton_model::{PageLayout, Profile};
use baton_prefill::{self as prefill, Prefill};
use baton_protocol::{
    AttemptId, BlockHash, BodyDigest, Member, NodeId, Priority, RequestKey, Reserve, Role,
    Sampling, SealedLog, Tenant,
};
use baton_runtime::Secret;
use baton_transport::{FaultyNic, FenceKind, Nic};

use super::Ram;

/// A node whose address is its name.
pub fn member(name: &str, role: Role) -> Member {
    Member { name: name.into(), role, address: name.into() }
}

/// Of a page with its seal.
pub fn page_bytes() -> usize {
    seal::sealed_bytes(PageLayout::default())
}

pub fn gateway_node(me: Member) -> Gateway {
    Gateway::new(me, baton_model::NAME, &Secret::new(""))
}

/// Asks for one token after a prompt of `tokens`, whose pages have those names.
pub fn reservation(
    attempt: u64,
    priority: Priority,
    tokens: usize,
    blocks: Vec<BlockHash>,
) -> Reserve {
    Reserve {
        attempt: AttemptId(attempt),
        priority,
        tenant: Tenant([0; 16]),
        key: RequestKey(u128::from(attempt).to_le_bytes()),
        body: BodyDigest([0; 16]),
        earlier: SealedLog::default(),
        source: NodeId(1),
        tokens: tokens as u32,
        blocks,
        max_tokens: 1,
        sampling: Sampling::default(),
    }
}

/// `seed` decides its incarnation and its keys.
pub fn decode_node(ram: &Ram, profile: Profile, seed: u8) -> Decode<Ram> {
    let (layout, sabotage) = (PageLayout::default(), Sabotage::default());
    let settings = decode::Settings { layout, profile, nic_address: "nic".into(), sabotage };
    Decode::new(settings, ram.clone(), [seed; 32])
}

pub(crate) fn prefill_node(pages: u32) -> Prefill {
    let (layout, profile) = (PageLayout::default(), Profile::Quillmark);
    Prefill::new(prefill::Settings { layout, profile, pages })
}

pub(crate) fn nic_for(decode: &Decode<Ram>, ram: &Ram, fence: FenceKind) -> FaultyNic<Ram> {
    FaultyNic::new(Nic::new(decode.pool().incarnation(), ram.for_nic(), fence), 0)
}
