//! A vLLM that starts again with other settings, under a gateway that has met it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::allowed::COMPLETIONS;
use super::*;
use crate::DIALECTS;

/// Every prompt has one token. As vLLM does, it lowers a limit to what is left of its context.
async fn renderer(context: Arc<AtomicU64>, template: Arc<AtomicU64>) -> Server {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Server::at(listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let (mut request, context) = (Vec::new(), context.load(Ordering::Relaxed));
            while !request.ends_with(if request.starts_with(b"GET") { b"\r\n\r\n" } else { b"}" }) {
                assert!(socket.read_buf(&mut request).await.unwrap() > 0);
            }
            let request = String::from_utf8(request).unwrap();
            let prefix = format!("/baton/as/{}", template.load(Ordering::Relaxed));
            let is_known = request.contains(&prefix) || request.contains("/baton/model");
            let status = if is_known { 200 } else { 404 };
            let answer = if let Some(start) = request.find('{') {
                let limit = request[start..].parse::<Value>().unwrap()["max_tokens"].as_u64();
                json!({"token_ids": [0], "sampling_params": {"max_tokens": limit.unwrap_or(context).min(context - 1)}})
            } else if request.contains("/baton/model") {
                json!({"name": "m", "identity": "m", "tokens": [], "prefix": prefix,
                    "template": {"variables": []}, "parsers": {}, "context_tokens": context})
            } else {
                json!(context)
            };
            _ = socket.write_all(format!("HTTP/1.1 {status} \r\n\r\n{answer}").as_bytes()).await;
        }
    });
    server
}

#[tokio::test]
async fn a_limit_is_held_against_the_context_that_vllm_has_now() {
    let context = Arc::new(AtomicU64::new(100));
    let vllm =
        Arc::new(Vllm::meet(vec![renderer(context.clone(), Arc::default()).await]).await.unwrap());
    let model = Arc::new(Model::served_by("m", vllm.clone()));
    for (tokens, limit, served) in [
        (50, Some(70), None),
        (200, Some(150), Some(150)),
        (200, Some(199), Some(199)),
        (200, Some(200), None),
        (200, Some(201), None),
        (9000, None, Some(8999)),
    ] {
        context.store(tokens, Ordering::Relaxed);
        let body = &json!({"prompt": "Hi", "max_tokens": limit}).to_string().into_bytes();
        let mut draft = vllm.draft(&model, COMPLETIONS, body).unwrap();
        let wait = WaitLimit::For(Duration::from_secs(60), Default::default());
        let digest = BodyDigest::of(COMPLETIONS, body);
        let rendered = vllm.render(Tenant([0; 16]), wait, digest, &mut draft).await.unwrap();
        let asked = vllm.ask((model.clone(), Tenant([0; 16])), DIALECTS[1], body, draft, &rendered);
        assert_eq!(asked.ok().map(|it| it.1.max_tokens), served);
        assert_eq!(model.context_tokens(), Some(tokens as usize));
    }
}

#[tokio::test]
async fn a_new_template_is_taken_once_every_renderer_has_it() {
    let (context, templates) = (Arc::new(AtomicU64::new(9)), [(); 2].map(|()| Arc::default()));
    let [one, other] = templates.clone().map(|it| renderer(context.clone(), it));
    let vllm = Vllm::meet(vec![one.await, other.await]).await.unwrap();
    for template in templates {
        assert!(!vllm.renderers.have_all_changed().await);
        template.store(1, Ordering::Relaxed);
    }
    assert!(!vllm.successor().await.renderers.have_all_changed().await);
}
