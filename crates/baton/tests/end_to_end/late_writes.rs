//! The hazard itself: a write that arrives after its request has gone.
//!
//! Random faults almost never hit this race, so these tests aim at it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use baton_lab::fleet::{Fleet, NicFaultKind, Role};
use serde::Deserialize;

use crate::support::{
    Answer, Chat, Gateway, gateway, heal, idle_pages, inject, metric, pages, start, wait_for,
    wait_for_delayed_writes, wait_until, wait_until_idle,
};

const FENCES: [&str; 2] = ["revoke", "drain"];
const REFUSED: &str = "baton_stale_writes_refused_total";
const SEAL_FAILURES: &str = "baton_seal_failures_total";

#[derive(Debug, Deserialize)]
struct Ticket {
    state: String,
    age_ms: u64,
    pages: Vec<Page>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Page {
    page: u32,
    generation: u64,
}

fn tickets(fleet: &Fleet, state: &str) -> impl Iterator<Item = Ticket> {
    let status = fleet.node("decode-0").unwrap().status().unwrap();
    let tickets = Vec::<Ticket>::deserialize(&status["tickets"]).unwrap();
    tickets.into_iter().filter(move |ticket| ticket.state == state)
}

/// Sends Alice's request, waits until its writes are stuck in the NIC, and cancels it. Returns the
/// ticket that they were sent under.
fn cancel_in_mid_transfer(fleet: &Fleet) -> Ticket {
    let (gateway, alice) = (gateway(fleet, 0), Chat::new(4, 8).key("alice"));
    let pending = gateway.send(&alice);
    let ticket = wait_for("Alice's ticket", || tickets(fleet, "receiving").next());
    wait_for_delayed_writes(fleet, 4);
    assert_eq!(gateway.cancel(&alice), 200);
    assert_eq!(pending.reply().answer().ending, "cancelled");
    ticket
}

#[test]
fn a_late_write_to_a_reused_page_is_refused() {
    for fence in FENCES {
        let fleet = start(&format!("--decode 1 --pages 64 --faults --fence {fence}"));
        inject(&fleet, NicFaultKind::HoldWrites, None);
        let alices = cancel_in_mid_transfer(&fleet);
        wait_until("Alice's pages to be free", || pages(&fleet, "free") == 64);
        let held = metric(&fleet, "baton_nic_writes_delayed");
        assert_eq!(metric(&fleet, REFUSED), 0, "her writes are all still to come");

        let bob = Chat::new(12, 40).key("bob");
        let pending = gateway(&fleet, 0).send(&bob);
        let reuses = |bobs: &Ticket, old: &Page| {
            bobs.pages.iter().any(|new| new.page == old.page && new.generation > old.generation)
        };
        wait_until("Bob to be given Alice's pages", || {
            tickets(&fleet, "receiving").any(|bobs| alices.pages.iter().all(|it| reuses(&bobs, it)))
        });
        wait_for_delayed_writes(&fleet, held + 12);

        // Last first, so that Alice's bytes would land on top of Bob's and not beneath them.
        inject(&fleet, NicFaultKind::ReorderWrites, Some(1));
        heal(&fleet, NicFaultKind::HoldWrites);
        bob.assert_answered(&pending.reply().answer());
        assert!(metric(&fleet, REFUSED) >= 4);
        assert_eq!(metric(&fleet, SEAL_FAILURES), 0);
        wait_until("every page to be back", || idle_pages(&fleet) == 64);
    }
}

#[test]
fn a_page_stays_quarantined_until_a_stalled_copy_ends() {
    for fence in FENCES {
        let fleet = start(&format!("--decode 1 --pages 256 --faults --fence {fence}"));
        inject(&fleet, NicFaultKind::StallCopies, None);
        let alices = cancel_in_mid_transfer(&fleet);
        let quarantined = || tickets(&fleet, "quarantined").find(|it| it.pages == alices.pages);
        wait_for("Alice's pages to be quarantined", quarantined);

        // Several times as long as a transfer or a NIC is given, so no timer frees them.
        wait_until("time to pass", || quarantined().expect("freed too soon").age_ms > 3000);

        let bob = Chat::new(12, 40).key("bob");
        let pending = gateway(&fleet, 0).send(&bob);
        let bobs = wait_for("Bob's ticket", || tickets(&fleet, "receiving").next());
        assert!(bobs.pages.iter().all(|new| alices.pages.iter().all(|old| new.page != old.page)));
        assert!(quarantined().is_some());

        heal(&fleet, NicFaultKind::StallCopies);
        bob.assert_answered(&pending.reply().answer());
        wait_until("every page to be back", || idle_pages(&fleet) == 256);
        assert_eq!(metric(&fleet, SEAL_FAILURES), 0);
        assert_eq!(metric(&fleet, "baton_nic_restarts_total"), 0, "the copy's end freed them");
    }
}

#[test]
fn a_byte_changed_from_outside_is_noticed_and_gives_no_wrong_token() {
    let fleet = start("--decode 1 --pages 1000");
    let (gateway, chat) = (gateway(&fleet, 0), Chat::new(4, 200));
    let reply = gateway.open(&chat);

    let files = fs::read_dir(format!("/proc/{}/fd", fleet.node("decode-0").unwrap().pid)).unwrap();
    let pool = (files.map(|file| file.unwrap().path()))
        .find(|path| path.read_link().is_ok_and(|it| it.to_string_lossy().contains("baton-pool")))
        .expect("decode keeps its pool open");
    let (offset, byte) = (0..).zip(fs::read(&pool).unwrap()).find(|&(_, byte)| byte != 0).unwrap();
    File::options().write(true).open(pool).unwrap().write_all_at(&[byte ^ 1], offset).unwrap();

    chat.assert_answered(&reply.answer());
    assert_eq!(metric(&fleet, SEAL_FAILURES), 1);
    gateway.assert_answers(&Chat::new(4, 8));
    wait_until("every page to be back", || idle_pages(&fleet) == 1000);
}

const STORM_PAGES: u64 = 8000;
const STORM_CLIENTS: u64 = 16;
const STORM_ROUNDS: u64 = 24;

/// Clients that abandon requests in mid-transfer, in a pool that is nearly full, and then at once
/// ask for an answer that is likely to get the same pages.
struct Storm {
    fleet: Fleet,
    /// How the requests that were left alone ended. One with a wrong token counts as `wrong`.
    endings: BTreeMap<String, u64>,
    least_pages_used: u64,
}

impl Storm {
    fn blow(flags: &str, more_faults: &[NicFaultKind]) -> Self {
        let fleet = start(&format!("--decode 1 --pages {STORM_PAGES} --faults {flags}"));
        let gateway = gateway(&fleet, 0);
        let ballast = [(); 2].map(|()| {
            let chat = Chat::new(STORM_PAGES as usize * 95 / 100 / 2, 3000);
            (gateway.open(&chat), chat)
        });
        inject(&fleet, NicFaultKind::DelayWrites, Some(100));
        more_faults.iter().for_each(|&kind| inject(&fleet, kind, Some(20)));

        let mut least_pages_used = STORM_PAGES;
        let mut endings: Vec<String> = thread::scope(|scope| {
            let rounds = move |client| (0..STORM_ROUNDS).map(move |it| round(gateway, client + it));
            let clients: Vec<_> = (0..STORM_CLIENTS)
                .map(|client| scope.spawn(move || rounds(client).collect::<Vec<_>>()))
                .collect();
            wait_until("the clients to finish", || {
                least_pages_used = least_pages_used.min(pages_used(&fleet));
                clients.iter().all(|client| client.is_finished())
            });
            clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
        });

        for (reply, chat) in ballast {
            assert_eq!(gateway.cancel(&chat), 200);
            endings.push(judge(&chat, reply.answer()));
        }
        wait_until_idle(&fleet);
        let mut counts = BTreeMap::new();
        endings.into_iter().for_each(|ending| *counts.entry(ending).or_default() += 1);
        println!("{counts:?}, {} writes refused", metric(&fleet, REFUSED));
        Self { fleet, endings: counts, least_pages_used }
    }

    /// Every ending but those that clients must expect: an answer, their own cancel, and busy.
    fn failures(&self) -> Vec<&str> {
        let endings = self.endings.keys().map(String::as_str);
        endings.filter(|ending| !matches!(*ending, "length" | "cancelled" | "busy")).collect()
    }

    #[track_caller]
    fn assert_harmless(&self) {
        assert!(self.least_pages_used >= STORM_PAGES * 95 / 100, "{}", self.least_pages_used);
        assert_eq!(self.failures(), [""; 0]);
        assert!(self.endings["length"] >= STORM_CLIENTS * STORM_ROUNDS / 2, "too few were served");
        assert_eq!(metric(&self.fleet, SEAL_FAILURES), 0);
        assert_eq!(idle_pages(&self.fleet), STORM_PAGES);
    }
}

/// Abandons one request, each time at another moment and in another way, and judges the next.
fn round(gateway: Gateway, turn: u64) -> String {
    let (doomed, after_ms) = (Chat::new(8, 4).key("doomed"), 10 + turn * 7 % 50);
    let way = ["deadline", "cancel", "hang up"][turn as usize % 3];
    let pending = match way {
        "deadline" => gateway.send(&doomed.header("x-request-timeout-ms", &after_ms.to_string())),
        _ => gateway.send(&doomed),
    };
    thread::sleep(Duration::from_millis(after_ms));
    if way == "cancel" {
        assert_eq!(gateway.cancel(&doomed), 200);
    }
    if way == "hang up" {
        drop(pending);
    } else if judge(&doomed, pending.reply().answer()) == "wrong" {
        return "wrong".into();
    }

    let next = Chat::new(8, 4).key("next");
    judge(&next, gateway.ask(&next))
}

fn judge(chat: &Chat, answer: Answer) -> String {
    let right = match &*answer.ending {
        "length" => answer.text == chat.expected(),
        _ => chat.expected().starts_with(&answer.text),
    };
    if right { answer.ending } else { "wrong".into() }
}

fn pages_used(fleet: &Fleet) -> u64 {
    let metrics = fleet.metrics(Role::Decode).unwrap();
    let [free, cached, receiving, live, quarantined] =
        ["free", "cached", "receiving", "live", "quarantined"]
            .map(|state| metrics.0[&format!(r#"baton_pages{{state="{state}"}}"#)] as u64);
    assert_eq!(free + cached + receiving + live + quarantined, STORM_PAGES);
    receiving + live + quarantined
}

#[test]
fn cancels_aimed_at_delayed_writes_in_a_full_pool_harm_nobody() {
    let storm = Storm::blow("", &[]);
    storm.assert_harmless();
    assert!(metric(&storm.fleet, REFUSED) > 0, "the race never happened");
}

/// This fence refuses nothing while the sender is alive: it waits for the writes to land.
#[test]
fn the_drain_fence_weathers_the_same_storm() {
    let storm = Storm::blow("--fence drain", &[]);
    storm.assert_harmless();
    assert!(metric(&storm.fleet, "baton_tickets_quarantined_total") > 0);
}

#[test]
fn both_fences_weather_a_nic_that_also_repeats_tears_and_stalls() {
    let faults = [
        NicFaultKind::DuplicateWrites,
        NicFaultKind::ReorderWrites,
        NicFaultKind::TearWrites,
        NicFaultKind::DelayFences,
    ];
    for fence in FENCES {
        Storm::blow(&format!("--fence {fence}"), &faults).assert_harmless();
        Storm::blow(&format!("--fence {fence}"), &[NicFaultKind::StallCopies]).assert_harmless();
    }
}

/// The same storm with the defences down, to prove that it would find the bug.
#[cfg(feature = "sabotage")]
mod sabotage {
    use super::{SEAL_FAILURES, Storm, metric};

    #[test]
    fn without_fence_or_seals_clients_get_wrong_tokens() {
        assert_eq!(Storm::blow("--sabotage no-fence,no-seals", &[]).failures(), ["wrong"]);
    }

    /// A request heals after one failed check, and gets `integrity` after a second.
    #[test]
    fn without_the_fence_the_seals_catch_every_leak() {
        let storm = Storm::blow("--sabotage no-fence", &[]);
        assert!(metric(&storm.fleet, SEAL_FAILURES) > 0, "no page was spoilt");
        assert!(matches!(storm.failures()[..], [] | ["integrity"]), "{:?}", storm.endings);
    }
}
