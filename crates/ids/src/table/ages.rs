//! A cancel that has waited has only the rest of its minute, so that it ends no later use of its ID.

use std::time::Duration;

use baton_protocol::table::Command;

/// A shorter wait is not counted, so that a cancel that gets its 200 has all of its minute.
const COUNTED_WAIT_MIN: Duration = Duration::from_millis(500);

/// Counts a wait, in the command's gateway or on its way to the log.
pub(crate) fn age(command: &mut Command, waited: Duration) {
    if let Command::Cancel { late_by, .. } = command
        && waited >= COUNTED_WAIT_MIN
    {
        *late_by = Some(late_by.unwrap_or_default().saturating_add(waited));
    }
}
