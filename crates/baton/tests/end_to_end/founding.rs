//! `baton ids init`, when it is interrupted, repeated, or run several times at once.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::thread::{self, sleep};
use std::time::Duration;

use crate::support::{Table, output};

/// The tables that the replicas have.
fn tables_of(table: &Table) -> BTreeSet<String> {
    table.wait_until_all_vote();
    table.replicas.iter().map(|it| it.status().unwrap()["table"]["id"].to_string()).collect()
}

/// Kills the command after that time, and then every replica.
fn interrupt(table: &mut Table, arguments: &str, after: Duration) {
    let mut command = table.command(arguments).stdout(Stdio::null()).spawn().unwrap();
    sleep(after);
    command.kill().and_then(|()| command.wait()).unwrap();
    table.restart(&[0, 1, 2], Table::cut_power);
}

#[test]
fn init_may_be_repeated_wherever_it_was_interrupted() {
    for delay_ms in (0..60).step_by(3) {
        let mut table = Table::unfounded(3, "");
        interrupt(&mut table, "ids init", Duration::from_millis(delay_ms));
        output(&mut table.command("ids init"));
        let first = tables_of(&table);
        assert!(output(&mut table.command("ids init")).contains("exists"));

        interrupt(&mut table, "ids init --discard", Duration::from_millis(delay_ms));
        output(&mut table.command("ids init --discard"));
        let second = tables_of(&table);
        assert!(first.len() == 1 && second.len() == 1 && first != second, "{first:?}, {second:?}");
    }
}

#[test]
fn inits_that_run_at_once_found_one_table() {
    for _ in 0..5 {
        let table = Table::unfounded(5, "");
        let said = thread::scope(|scope| {
            let commands = [(); 5].map(|()| table.command("ids init"));
            commands.map(|mut it| scope.spawn(move || output(&mut it))).map(|it| it.join().unwrap())
        });
        let named = said.iter().map(|it| format!("{:?}", it.split(' ').nth(1).unwrap()));
        assert_eq!(BTreeSet::from_iter(named), tables_of(&table));
    }
}
