//! The live page.

use std::env;

use baton_admin::Exchange;
use baton_lab::fleet::Fleet;

use crate::support::{PATIENCE, fleet_json, gateway, output, script, skip_for_want_of, start};

fn live_url(fleet: &Fleet) -> String {
    fleet_json(fleet)["live_url"].as_str().unwrap().into()
}

fn status(url: &str, request: &str, host: &str, origin: Option<&str>) -> u16 {
    let address = url.trim_start_matches("http://").parse().unwrap();
    let mut headers = vec![("Host", host)];
    headers.extend(origin.map(|origin| ("Origin", origin)));
    Exchange::begin(address, request, &headers, "", PATIENCE).unwrap().finish().unwrap().0
}

#[test]
fn no_other_site_can_read_the_page_or_press_its_buttons() {
    let fleet = start("--decode 1 --faults");
    let (url, press) = (&live_url(&fleet), "POST /fault/hold-writes");
    assert_eq!(status(url, "GET /fleet", "localhost:9", None), 200);
    assert_eq!(status(url, press, "localhost:9", Some("http://localhost:9")), 200);

    for rebound in ["evil.example", "localhost.evil.example:9", "127.0.0.1.evil.example", ""] {
        assert_eq!(status(url, "GET /fleet", rebound, None), 403);
        assert_eq!(status(url, press, rebound, Some(&format!("http://{rebound}"))), 403);
    }
    for origin in [Some("http://evil.example"), Some("http://localhost:8"), Some("null"), None] {
        assert_eq!(status(url, press, "localhost:9", origin), 403);
    }
    assert_eq!(status(url, "GET /kill/decode-0", "localhost:9", None), 404);

    let admin = fleet.node("decode-0").unwrap().admin;
    assert_eq!(status(&admin, "POST /fault", "localhost:9", Some("http://evil.example")), 403);
    assert_eq!(gateway(&fleet, 0).get("/fleet").status, 404, "it is not on the public port");
}

#[test]
fn the_buttons_do_nothing_to_a_fleet_that_did_not_ask_for_faults() {
    let fleet = start("--decode 1");
    for press in ["POST /load/add", "POST /fault/hold-writes", "POST /kill/decode-0"] {
        assert_eq!(status(&live_url(&fleet), press, "localhost", Some("http://localhost")), 400);
    }
}

/// Leaves its screenshots in `target/tmp`.
#[test]
fn in_a_real_browser_it_chats_stops_and_shows_quarantine_fill_and_drain() {
    let path = env::var_os("PATH").unwrap_or_default();
    let mut places = env::split_paths(&path)
        .flat_map(|directory| ["chromium", "chromium-browser"].map(|name| directory.join(name)));
    let Some(chromium) = places.find(|place| place.is_file()) else {
        return skip_for_want_of("chromium");
    };
    let fleet = start("--faults --pages 40000");
    let screenshots = env!("CARGO_TARGET_TMPDIR");
    output(script("live_page.py").arg(chromium).args([&live_url(&fleet), screenshots]));
}
