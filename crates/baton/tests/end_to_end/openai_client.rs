//! OpenAI's own Python client, unchanged.

use std::process::Command;

use crate::support::{Chat, gateway, installed, output, script, start};

#[test]
fn the_official_python_client_gets_answers_and_raises_on_errors() {
    let fleet = start("--decode 1");
    output(
        script("openai_client.py")
            .env("OPENAI_BASE_URL", format!("http://{}/v1", gateway(&fleet, 0).address))
            .env("OPENAI_API_KEY", "any")
            .env("no_proxy", "127.0.0.1"),
    );
}

#[test]
fn the_documented_recipe_resumes_an_answer_whose_gateway_is_killed() {
    const DRIVER: &str = "
import json, os, sys
chat, victim, *gateways = sys.argv[1:]
chat = json.loads(chat)
options = {name: chat[name] for name in ('model', 'messages', 'max_tokens')}
for number, text in enumerate(words(gateways, extra_body={'ignore_eos': True}, **options)):
    print(text, end='')
    if number == 0:
        os.kill(int(victim), 9)";
    let (_, recipe) = include_str!("../../../../docs/api.md").split_once("```python").unwrap();
    let program = recipe.split_once("```").unwrap().0.to_owned() + DRIVER;
    let (fleet, chat) = (start("--gateways 2 --decode 1"), Chat::new(2, 200));
    let mut python = Command::new(installed("python"));
    python.args(["-c", &program, &chat.body.to_string()]).env("no_proxy", "127.0.0.1");
    python.arg(fleet.node("gateway-0").unwrap().pid.to_string());
    python.args([0, 1].map(|index| format!("http://{}", gateway(&fleet, index).address)));
    assert_eq!(output(&mut python), chat.expected());
    let second = fleet.node("gateway-1").unwrap().metrics().unwrap();
    assert!(
        second.get("vllm:time_to_first_token_seconds_count")
            + second.get("baton_streams_adopted_total")
            > 0.0
    );
}
