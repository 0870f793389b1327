//! A request whose body takes many seconds to arrive.

use std::io::{Read, Write};
use std::thread::sleep;
use std::time::Duration;

use crate::support::stage::Stage;
use crate::support::{CHAT_HEAD, connect_and_send};

#[test]
fn one_with_no_id_needs_no_table_however_many_uploads_its_tenant_has() {
    let mut stage = Stage::on_a_file();
    let gateway = stage.start("a --threads 1");
    let address = gateway.ready_api().address.to_string();
    let body = r#"{"messages": [{"role": "user", "content": "hello"}], "max_tokens": 1}"#;
    let upload = |header: &str| {
        let head = format!("{CHAT_HEAD}{header}Content-Length: {}\r\n\r\n", 2 + body.len());
        connect_and_send(&address, head.as_bytes())
    };
    let mut others = Vec::from_iter((0..300).map(|it| upload(&format!("X-Request-Id: {it}\r\n"))));
    sleep(Duration::from_secs(1));
    let mut last = upload("");
    for _ in 0..2 {
        sleep(Duration::from_secs(6));
        others.iter_mut().chain([&mut last]).for_each(|it| _ = it.write_all(b" "));
    }
    stage.table.replicas.clear();
    last.write_all(body.as_bytes()).unwrap();
    let mut status = [0; 12];
    last.read_exact(&mut status).unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 200"));
}

#[test]
fn a_gateways_own_pause_is_not_held_against_an_upload() {
    let stage = Stage::on_a_file();
    let gateway = stage.start("a --threads 1");
    let address = gateway.ready_api().address.to_string();
    let body = r#"{"messages": [{"role": "user", "content": "hello"}], "max_tokens": 1}"#;
    let head = format!("{CHAT_HEAD}Content-Length: {}\r\n\r\n", body.len());
    let mut upload = connect_and_send(&address, head.as_bytes());
    sleep(Duration::from_secs(1));
    gateway.freeze();
    sleep(Duration::from_secs(11));
    gateway.thaw();
    sleep(Duration::from_secs(1));
    upload.write_all(body.as_bytes()).unwrap();
    let mut status = [0; 12];
    upload.read_exact(&mut status).unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 200"));
}
