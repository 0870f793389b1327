//! A command that has waited has only the rest of its minute.

use std::time::Duration;

use baton_protocol::table::Command;

/// A shorter wait is not counted, so that an ID is never kept for less than its minute.
const COUNTED_WAIT_MIN: Duration = Duration::from_millis(500);

/// Counts a wait, in the command's gateway or on its way to the log.
pub(crate) fn age(command: &mut Command, waited: Duration) {
    match command {
        _ if waited < COUNTED_WAIT_MIN => {}
        Command::Close { late_by, .. } | Command::Cancel(_, _, late_by) => {
            *late_by = Some(late_by.unwrap_or_default().saturating_add(waited));
        }
        Command::Report(report) => {
            report.lasts = report.lasts.map(|it| it.saturating_sub(waited));
            if report.lasts == Some(Duration::ZERO) && !report.is_sampled() {
                (report.body, report.owner, report.is_cancelled) = (None, None, false);
            }
        }
        Command::Open(.., is_late) => *is_late = Some(true),
        // Each names a lease or a version.
        Command::SetOwner { .. }
        | Command::Announce(_)
        | Command::Renew(..)
        | Command::Release(_) => {}
    }
}
