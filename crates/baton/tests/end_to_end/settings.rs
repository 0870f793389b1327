//! Flags, the environment and the `--config` file.

use std::fs;

use baton_lab::fleet::call_admin;
use tempfile::NamedTempFile;

use crate::support::{Lone, baton, complaint};

fn config(text: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    file
}

#[test]
fn a_flag_overrides_the_environment_which_overrides_the_file() {
    let file = config(
        r#"
        listen = "127.0.0.1:0"
        etcd = ["http://127.0.0.1:1", "http://127.0.0.1:2"]
        api-keys = "only a gateway reads this"
        faults = true
        pages = 10
        "#,
    );
    let pages = |flags: &str, variable: Option<&str>| {
        let mut command = baton(&format!("decode {flags}"));
        command.env("BATON_CONFIG", file.path()).envs(variable.map(|it| ("BATON_PAGES", it)));
        let node = Lone::run(&mut command);
        node.wait_for_log("cannot use etcd");
        let fault = r#"{"kind": "hold-writes", "for_ms": 0}"#;
        call_admin(&node.admin, "POST /fault", fault).unwrap();
        node.status().unwrap()["pages"]["free"].as_u64().unwrap()
    };
    assert_eq!(
        [pages("", None), pages("", Some("20")), pages("--pages 30", Some("20"))],
        [10, 20, 30]
    );
}

#[test]
fn a_bad_setting_is_named_and_a_misplaced_secret_is_not_repeated() {
    for (text, reason) in [
        ("pgaes = 1", "`pgaes`"),
        ("page-bytes = 100", "multiple of 128"),
        ("etcd = 'grpc://etcd'", "must be like http://"),
        ("listen = '127.0.0.1:0'\netcd = 'https://etcd'", "needs --etcd-ca"),
        ("secret = 'hunter2'", "`secret`"),
        ("\nsecret = hunter2", "line 2"),
        ("listen = '0.0.0.0:0'", "--advertise"),
    ] {
        let file = config(text);
        let said = complaint(baton("prefill --config").arg(file.path()));
        assert!(said.contains(reason) && !said.contains("hunter2"), "{text}: {said}");
    }
    let said = complaint(&mut baton("gateway --listen 127.0.0.1:0 --http 127.0.0.1:0"));
    assert!(said.contains("--etcd or --members"), "{said}");
}

#[test]
fn rdma_is_refused_with_a_reason_where_it_cannot_work() {
    let rdma = "--transport rdma --insecure-plaintext-pages";
    for (flags, reason) in [
        ("--transport rdma".into(), "add --insecure-plaintext-pages"),
        ("--rdma-device mlx5_0".into(), "add --transport rdma"),
        (format!("{rdma} --fence drain"), "--fence drain"),
        (format!("{rdma} --rdma-device mlx5_0:one"), "`mlx5_0:1`"),
    ] {
        for command in ["up --port 0", "decode --listen 127.0.0.1:0"] {
            let said = complaint(&mut baton(&format!("{command} {flags}")));
            assert!(said.contains(reason), "{command} {flags}: {said}");
        }
    }
    let said =
        complaint(&mut baton(&format!("decode --listen 127.0.0.1:0 {rdma} --rdma-device none")));
    assert!(said.contains("no such port is up") || said.contains("install rdma-core"), "{said}");
}
