//! A decode says what its second tier has, and a prefill asks for it.

use baton_protocol::BLOCK_TOKENS;

use super::*;

fn with_a_tier(role: Role, tokens: u64) -> Worker {
    let mut worker = Worker::new(Stages::fixed(role), Some(ItlObjective(ms(125))));
    let tier = Tier {
        addresses: "a,b".into(),
        nic: "nic".into(),
        tokens,
        staging_tokens: tokens,
        ..Tier::default()
    };
    worker.engine_found(Engine { tier, block_tokens: 32, ..engine(256) });
    worker
}

/// The first `length` tokens of a tenant's one conversation, and their blocks' names.
fn conversation(tenant: u8, length: usize) -> (Vec<TokenId>, Vec<BlockHash>) {
    let tokens = vec![TokenId(0); length];
    let blocks = BlockHash::root(Tenant([tenant; 16]), "").chain(&tokens).collect();
    (tokens, blocks)
}

fn grant_of(decode: &mut Worker, attempt: u8, tenant: u8, length: usize) -> Grant {
    let (tokens, blocks) = (length as u32, conversation(tenant, length).1);
    let order = Reserve { tokens, blocks, ..reservation(attempt, tenant) };
    decode.call(NOW, GATEWAY, Call::Reserve(order));
    let granted = actions(decode).into_iter().find_map(|action| match action {
        Action::Reply(_, Reply::Granted { grant, .. }) => Some(grant),
        _ => None,
    });
    granted.unwrap()
}

/// It has answered a prompt of 2,000 tokens with 96.
fn decode_after_a_turn(tier_tokens: u64) -> Worker {
    let mut decode = with_a_tier(Role::Decode, tier_tokens);
    assert_eq!(grant_of(&mut decode, 1, 0, 2000).held_pages, 0);
    decode.call(NOW, GATEWAY, pull(1, &[]));
    decode.handle(NOW, Job(1), Event::Tokens(vec![TokenId(0); 96], Some(Finish::Stop)));
    decode.report(NOW, cached(tier_tokens > 0, 0, &conversation(0, 2080).1));
    decode
}

#[test]
fn a_decode_offers_a_conversation_and_its_answer_to_that_tenant_alone() {
    for (tier_tokens, tenant, tokens) in [(20_000, 0, 2080), (20_000, 1, 0), (0, 0, 0)] {
        let grant = grant_of(&mut decode_after_a_turn(tier_tokens), 2, tenant, 2200);
        assert_eq!(grant.held_pages as usize * BLOCK_TOKENS, tokens);
    }
}

#[test]
fn a_prefill_with_a_tier_counts_on_and_asks_for_what_the_decode_holds() {
    for has_tier in [true, false] {
        let grant = grant_of(&mut decode_after_a_turn(20_000), 2, 0, 2200);
        let ((tokens, blocks), may_fetch_from) = (conversation(0, 2200), Some(NodeId(1)));
        let order = Prefill { tokens, blocks, grant, may_fetch_from, ..prompt_order(2, 0, 30_000) };
        let mut prefill = with_a_tier(Role::Prefill, 20_000 * u64::from(has_tier));
        prefill.call(NOW, GATEWAY, Call::Prefill(order));
        let (mut cached, mut asked) = (None, None);
        for action in actions(&mut prefill) {
            match action {
                Action::Reply(_, Reply::Accepted { cached_tokens, .. }) => {
                    cached = Some(cached_tokens)
                }
                Action::Order(Order::Start(_, Request::Prefill { holder, .. })) => asked = holder,
                _ => {}
            }
        }
        assert_eq!(cached, Some(if has_tier { 2080 } else { 0 }));
        assert_eq!(asked.map(|it| it.addresses), has_tier.then(|| "a,b".into()));
    }
}

/// Computing a block of 32 tokens takes 32 ms.
#[test]
fn a_prefix_is_not_fetched_over_a_way_that_is_slower_than_computing_it() {
    for (link_ms, way_ms, is_fetched) in [(30, None, true), (34, None, false), (1, Some(34), false)]
    {
        let grant = grant_of(&mut decode_after_a_turn(20_000), 2, 0, 2200);
        let ((tokens, blocks), may_fetch_from) = (conversation(0, 2200), Some(NodeId(1)));
        let mut prefill = with_a_tier(Role::Prefill, 20_000);
        let slow_paths = way_ms.into_iter().map(|it| ("nic".into(), (ms(it), 0))).collect();
        let link = LinkLoad { page_time: ms(link_ms), slow_paths, ..LinkLoad::default() };
        prefill.handle_link_load(NOW, link);
        let order = Prefill { tokens, blocks, grant, may_fetch_from, ..prompt_order(2, 0, 30_000) };
        prefill.call(NOW, GATEWAY, Call::Prefill(order));
        let asks = actions(&mut prefill).into_iter().find_map(|action| match action {
            Action::Order(Order::Start(_, Request::Prefill { holder, .. })) => {
                Some(holder.is_some())
            }
            _ => None,
        });
        assert_eq!(asks, Some(is_fetched));
    }
}

#[test]
fn gateways_are_told_its_size() {
    let info = with_a_tier(Role::Decode, 20_000).info.unwrap();
    assert_eq!(info.host_tokens, Some(20_000));
}
