//! What the tests of a whole server need.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::{self, GatewayShell};
use baton_gateway::{Action, Gateway};
use baton_protocol::{
    Life, Member, Message, Reply, Role, TokenId, Tokenizer, TtftObjective, Vocabulary,
};
use baton_runtime::{Driver, Secret};

use crate::{ApiKeys, Model};

struct NoTokens;

/// A worker has told it that it is alone, so it confirms cancels.
pub(crate) fn lone_gateway() -> Driver<GatewayShell> {
    let member = |name: &str, role| Member {
        name: name.into(),
        role,
        address: "127.0.0.1:1".into(),
        life: Life(1),
    };
    let (me, now) = (member("g0", Role::Gateway), Duration::ZERO);
    let mut gateway = Gateway::new(me, "model", TtftObjective::default(), &Secret::new(""));
    gateway.handle_members(now, &[member("p0", Role::Prefill)]);
    let Some(Action::Dial(link, _)) = gateway.poll_actions().next() else { panic!("no dial") };
    gateway.handle_link_up(now, link);
    gateway.handle_reply(now, link, Reply::Gateways(Vec::new()));
    gateway.handle_link_down(now, link, true);
    gateway.poll_actions().for_each(drop);
    shell::start(gateway, "model", Secret::new(""), None).unwrap()
}

pub(crate) fn keys() -> ApiKeys {
    ApiKeys::none(Secret::new(""))
}

pub(crate) fn model() -> Model {
    Model::new("model", Arc::new(NoTokens))
}

impl Tokenizer for NoTokens {
    fn context_tokens_max(&self) -> usize {
        0
    }

    fn encode_chat(&self, _: &mut dyn Iterator<Item = Message<'_>>) -> Vec<TokenId> {
        Vec::new()
    }

    fn encode(&self, _: &str) -> Vec<TokenId> {
        Vec::new()
    }

    fn has_token(&self, _: TokenId) -> bool {
        false
    }
}

impl Vocabulary for NoTokens {
    fn decode(&self, _: TokenId, _: &mut Vec<u8>) {}
}
