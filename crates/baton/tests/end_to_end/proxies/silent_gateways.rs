//! `deploy/end-silent.sh`, which does what nginx and a reloaded HAProxy cannot.

use super::*;

/// It takes `ss`, a kernel that supports it, and `CAP_NET_ADMIN`.
fn can_reset_connections() -> bool {
    let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let client = TcpStream::connect(address).unwrap();
    _ = Command::new("ss").args(["--kill", "--tcp", "dst", &address.to_string()]).output();
    client.take_error().unwrap().is_some()
}

#[test]
fn the_script_ends_what_a_frozen_gateway_has_and_spares_an_answer_that_is_only_long() {
    if !can_reset_connections() {
        return skip_for_want_of("an ss that may reset connections");
    }
    for config in shipped() {
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, &config);
        let addresses = [0, 1].map(|it| gateway(&fleet, it).address.to_string());
        let _script =
            Background::start(Command::new(format!("{DEPLOY}/end-silent.sh")).args(addresses));
        let pending = waiting_at_first_gateway(&fleet, &proxy);
        // HAProxy gets this at a reload, and nginx only opens its logs again.
        signal(proxy.process.id(), Signal::USR1).unwrap();
        thread::sleep(Duration::from_secs(5));
        assert!(!pending.has_ended());
        signal(fleet.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
        wait_until("its end", || pending.has_ended());
        assert_eq!(pending.reply().answer().ending, "unavailable");
    }
}

/// The script, for `gateway.test`. Shell functions stand in for its programs, so it sends nothing.
fn script_whose_curl_does(body: &str) -> Background {
    let mut script = Command::new(format!("{DEPLOY}/end-silent.sh"));
    for (program, body) in [("curl", body), ("getent", "echo 192.0.2.1 STREAM"), ("ss", "echo $*")]
    {
        script.env(format!("BASH_FUNC_{program}%%"), format!("() {{ {body}; }}"));
    }
    Background::start(script.arg("gateway.test:8000"))
}

#[test]
fn the_script_takes_no_route_for_silence_and_not_a_closed_port_or_a_slow_look_up() {
    if !can_reset_connections() {
        return skip_for_want_of("an ss that may reset connections");
    }
    let began = Instant::now();
    let [closed, slow_to_look_up, unreachable] = [
        "echo Connection refused >&2; return 7",
        "[[ $* != *gateway.test* ]] || return 28",
        "echo No route to host >&2; return 7",
    ]
    .map(script_whose_curl_does);
    wait_until("a reset", || {
        assert_eq!(closed.stdout() + &slow_to_look_up.stdout(), "");
        unreachable.stdout().contains("--kill state established dst 192.0.2.1:8000")
    });
    assert!(began.elapsed() > Duration::from_millis(3900));
}

#[test]
fn the_script_does_not_take_its_own_pause_for_a_gateways_silence() {
    if !can_reset_connections() {
        return skip_for_want_of("an ss that may reset connections");
    }
    let calls = tempfile::NamedTempFile::new().unwrap();
    let script = script_whose_curl_does(&format!(
        "echo >>{0}; [ $(wc -l <{0}) != 1 ] || {{ sleep 4; return 28; }}",
        calls.path().display()
    ));
    wait_until("more checks", || calls.as_file().metadata().unwrap().len() > 2);
    assert_eq!(script.stdout(), "");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a client cannot resume yet")]
    fn haproxy_gives_a_silent_gateway_up_within_three_seconds() {
        let [_, haproxy] = &shipped()[..] else {
            panic!("skipped, so whether a client cannot resume yet is not known")
        };
        let fleet = two_gateways();
        let proxy = Proxy::before(&fleet, haproxy);
        let pending = waiting_at_first_gateway(&fleet, &proxy);
        signal(fleet.node("gateway-0").unwrap().pid, Signal::STOP).unwrap();
        thread::sleep(Duration::from_secs(3));
        assert!(pending.has_ended(), "a client cannot resume yet");
    }
}
