//! What a worker says of itself when a gateway links to it.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::{AdapterDigest, EngineDigest, ItlObjective, ServedModel, text};

/// What a worker is, and what it can do.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct WorkerInfo {
    /// Identifies its vocabulary. A gateway uses only workers that have the one that it renders with.
    #[cbor(n(0), with = "text")]
    pub model: Arc<str>,
    /// How a page's bytes are arranged. Pages go only between workers that agree on this.
    #[cbor(n(1), with = "text")]
    pub layout: Arc<str>,
    #[n(2)]
    pub pool_tokens: u64,
    /// The size of a page, for the gateway's metrics.
    #[n(70)]
    pub page_bytes: Option<u32>,
    #[n(3)]
    pub itl_objective: ItlObjective,
    #[n(4)]
    pub capabilities: Capabilities,
    /// How many more it can cache, in host memory.
    #[n(30)]
    pub host_tokens: Option<u64>,
    /// As in its [grants](crate::Grant), if other workers can fetch what it has cached.
    #[cbor(n(31), with = "text::optional")]
    pub location: Option<Arc<str>>,
    #[n(40)]
    pub served: Option<Box<ServedModel>>,
    /// Identifies its weights, if its tokens depend on no other part of its layout.
    #[n(41)]
    pub weights: Option<u64>,
}

impl WorkerInfo {
    /// `None` if it leaves that to the gateway.
    pub fn context_tokens(&self) -> Option<u32> {
        self.served.as_ref()?.context_tokens
    }

    /// The most that one request can have in its pages, which never hold an answer's last token.
    /// Only a real engine has a context of its own: the fake model's is kept by gateways.
    pub fn request_tokens_max(&self) -> u64 {
        let context = self.context_tokens().filter(|_| self.capabilities.is_measured);
        let context = context.map(|it| it.saturating_sub(1).into());
        self.pool_tokens.min(context.unwrap_or(u64::MAX))
    }

    /// Whether it can serve a request that has that adapter, or none.
    pub fn has_adapter(&self, adapter: Option<AdapterDigest>) -> bool {
        let adapters = || self.served.as_ref()?.adapters.as_ref();
        adapter.is_none_or(|it| adapters().is_some_and(|all| all.contains_key(&it)))
    }

    pub fn engine(&self) -> EngineDigest {
        match self.weights {
            Some(weights) => EngineDigest::of(&self.model, &weights.to_string()),
            None => EngineDigest::of(&self.model, &self.layout),
        }
    }

    /// For an operator. Pages can go between two workers exactly if this is the same for both.
    pub fn describe_pages(&self) -> Arc<str> {
        let Capabilities { is_rdma, is_plaintext, .. } = self.capabilities;
        let transport = if is_rdma { ", over RDMA" } else { "" };
        let encryption = if is_plaintext { ", in plain text" } else { "" };
        format!("{}{transport}{encryption}", self.layout).into()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Capabilities {
    /// It can hand off any [`crate::Sequence`], even of a stream that has stopped.
    #[n(0)]
    pub cuts_anywhere: bool,
    /// It takes [`crate::Call::Cache`].
    #[n(2)]
    pub caches_answers: bool,
    /// It does either stage, and computes prompts between its steps.
    #[n(3)]
    pub is_elastic: bool,
    /// Its passes or transfers may need longer than the limit on a first token.
    #[n(4)]
    pub may_overrun: bool,
    /// Its pages travel unencrypted. That changes no answer, so it is no part of the layout.
    #[n(6)]
    pub is_plaintext: bool,
    /// Its pages travel over RDMA, and not TCP.
    #[n(7)]
    pub is_rdma: bool,
    /// It takes [`crate::Call::HandOff`], and pulls for a [`crate::Reserve`] of no tokens.
    #[n(81)]
    pub hands_off: bool,
    /// Its engine's costs are only estimates, and so is its word that an attempt is making progress.
    #[n(82)]
    pub is_measured: bool,
    /// It cannot [dial a NIC](crate::Call::DialNic), so only a page that has crossed proves a path.
    #[n(83)]
    pub needs_samples: bool,
    /// Its streams need no token ids, so a [`crate::Call::Pull`] has none.
    #[n(84)]
    pub reads_only_pages: bool,
}
