//! Which workers can go on with each other's answers.

use baton_protocol::WorkerInfo;

#[test]
fn an_engine_is_known_by_its_weights_or_else_by_its_layout() {
    let engine = |layout: &str, weights| {
        let info = WorkerInfo {
            model: "model".into(),
            layout: layout.into(),
            pool_tokens: 1,
            page_bytes: None,
            itl_objective: Default::default(),
            capabilities: Default::default(),
            host_tokens: None,
            location: None,
            served: None,
            weights,
        };
        info.engine()
    };
    assert_eq!(engine("one", Some(0)), engine("other", Some(0)));
    assert_ne!(engine("one", Some(0)), engine("one", Some(1)));
    assert_ne!(engine("one", None), engine("other", None));
}
