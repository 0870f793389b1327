//! OpenAI's own Python client, unchanged.

use std::path::Path;
use std::process::Command;

use crate::support::{gateway, start};

#[test]
fn the_official_python_client_gets_answers_and_raises_on_errors() {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let fleet = start("--decode 1");
    let output = Command::new(package.join("../../target/venv/bin/python"))
        .arg(package.join("tests/end_to_end/openai_client.py"))
        .env("OPENAI_BASE_URL", format!("http://{}/v1", gateway(&fleet, 0).address))
        .env("OPENAI_API_KEY", "any")
        .env("no_proxy", "127.0.0.1")
        .output()
        .expect("the client is not installed: run `cargo xtask install`");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
