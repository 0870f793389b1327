//! OpenAI's own Python client, unchanged.

use crate::support::{gateway, output, script, start};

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
