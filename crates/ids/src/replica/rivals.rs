//! Signs of replicas that have another `--ids`, and so may keep another table.
//!
//! A majority of empty replicas proves that no table is left only among those with the same list.

use std::time::Duration;

use super::messages::{RaftId, Report};
use super::peers::Peers;

/// A replica that answers for so long and says no hello is dialling some other address. It is longer
/// than a link to a silent one lasts.
const UNHEARD_MAX: Duration = Duration::from_secs(2);

/// Such a replica may restart with the new list, so it still counts for this long after it has gone.
const UNHEARD_LINGERS: Duration = Duration::from_secs(5);

/// A keeper is forgotten sooner once its own table hears another process in its place. A table that lacks a
/// majority without it gives up after as long.
const REPLACED_UNHEARD_MAX: Duration = Duration::from_secs(1);

/// It keeps no table if it has known of no leader for this long, which outlasts the slowest election.
const LEADERLESS_MAX: Duration = Duration::from_secs(3);

/// A warning is repeated every second.
const WARNING_LINGERS: Duration = Duration::from_secs(3);

const WARNED: &str = "it has no table, and replicas that have a list of another length keep one: to \
    change --ids, stop every replica, and then start them all with the new list";
const OTHER_LENGTH: &str = "a replica in --ids has a list of another length, and may keep another \
    table: to change --ids, stop every replica, and then start them all with the new list";
const OTHER_ORDINAL: &str = "it has no table, and a replica in --ids has another's place: give \
    every node the same --ids, in the same order, and each replica its own --ordinal";
const OTHER_ADDRESS: &str = "it has no table, and a replica answers it but never calls it, so may \
    have another address in this place: give every node the same --ids, and check the firewall";
const TWINS: &str = "it has no table, and replicas at other addresses keep one under the same \
    ordinals: stop them, or give every node the same --ids";

/// What the shell has found at another replica's address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Found {
    #[default]
    Nobody,
    Replica,
    OtherOrdinal,
    OtherLength(usize),
}

pub(super) struct Rivals {
    /// By ordinal.
    places: Vec<Place>,
    keepers: Vec<Keeper>,
    has_empty_majority: bool,
    /// For how much longer a table of another list is taken to name this replica.
    warned_for: Duration,
}

/// A process that has lately said that it has a table.
struct Keeper {
    id: RaftId,
    report: Report,
    silence: Duration,
    silence_max: Duration,
}

#[derive(Clone, Default)]
struct Place {
    found: Found,
    /// Silence does not take this back, since a replica that is cut off keeps its table.
    other_length: Option<usize>,
    /// For how long it has answered, since its last hello.
    unheard_for: Duration,
    /// For how much longer it is taken to have another address in this replica's place.
    suspected_for: Duration,
    was_ever_heard: bool,
    /// For how long it has said that it knows of no leader, while it was unheard.
    leaderless_for: Option<Duration>,
}

impl Place {
    /// Whether it answers, does not call, and may have a table with other replicas.
    fn is_suspect(&self) -> bool {
        !self.unheard_for.is_zero() && !self.is_cleared()
    }

    fn is_cleared(&self) -> bool {
        self.leaderless_for >= Some(LEADERLESS_MAX)
    }
}

impl Rivals {
    pub fn new(replicas: usize) -> Self {
        Self {
            places: vec![Place::default(); replicas],
            keepers: Vec::new(),
            has_empty_majority: false,
            warned_for: Duration::ZERO,
        }
    }

    pub fn note(&mut self, ordinal: usize, found: Found) {
        let place = &mut self.places[ordinal];
        place.found = found;
        match found {
            Found::Nobody => {}
            Found::OtherLength(length) => place.other_length = Some(length),
            Found::Replica | Found::OtherOrdinal => place.other_length = None,
        }
    }

    pub fn note_warning(&mut self) {
        self.warned_for = WARNING_LINGERS;
    }

    pub fn is_unheard(&self, ordinal: usize) -> bool {
        !self.places[ordinal].unheard_for.is_zero()
    }

    pub fn note_word(&mut self, ordinal: usize, is_leaderless: bool) {
        let Place { leaderless_for, .. } = &mut self.places[ordinal];
        *leaderless_for = is_leaderless.then(|| leaderless_for.unwrap_or_default());
    }

    /// By ordinal.
    pub fn found(&self) -> impl Iterator<Item = Found> {
        self.places.iter().map(|place| place.found)
    }

    /// Unlike [`Peers`], it remembers two processes that have one ordinal.
    pub fn hear(&mut self, id: RaftId, report: &Report, hears: &[RaftId]) {
        self.keepers.retain(|it| it.id != id);
        for it in self.keepers.iter_mut().filter(|it| it.report.table == report.table) {
            if hears.iter().any(|&other| other != it.id && other.ordinal() == it.id.ordinal()) {
                it.silence_max = REPLACED_UNHEARD_MAX;
            }
        }
        let (report, silence) = (report.clone(), Duration::ZERO);
        self.keepers.push(Keeper { id, report, silence, silence_max: UNHEARD_MAX });
    }

    pub fn pass(&mut self, time: Duration, peers: &Peers) {
        self.keepers.iter_mut().for_each(|it| it.silence += time);
        self.keepers.retain(|it| it.silence <= it.silence_max);
        self.has_empty_majority = peers.has_empty_majority();
        self.warned_for = self.warned_for.saturating_sub(time);
        for (ordinal, place) in self.places.iter_mut().enumerate() {
            let is_heard = peers.hears(ordinal);
            place.was_ever_heard |= is_heard;
            let is_unheard = !is_heard && place.found == Found::Replica;
            place.unheard_for = if is_unheard { place.unheard_for + time } else { Duration::ZERO };
            place.leaderless_for = place.leaderless_for.filter(|_| is_unheard).map(|it| it + time);
            place.suspected_for = match () {
                () if is_heard || place.is_cleared() => Duration::ZERO,
                () if place.unheard_for >= UNHEARD_MAX => UNHEARD_LINGERS,
                () => place.suspected_for.saturating_sub(time),
            };
        }
    }

    /// Whether another table may be running, so that none may be founded.
    pub fn forbid_founding(&self) -> bool {
        self.places.iter().any(Place::is_suspect)
            || self.hears_a_table()
            || self.complaint().is_some()
    }

    /// What an operator must mend before a table can be founded.
    pub fn complaint(&self) -> Option<&'static str> {
        let of_places = self.places.iter().find_map(|place| match place.found {
            _ if place.other_length.is_some() => Some(OTHER_LENGTH),
            Found::OtherOrdinal => Some(OTHER_ORDINAL),
            _ => (!place.suspected_for.is_zero()).then_some(OTHER_ADDRESS),
        });
        let of_places = of_places.or((!self.warned_for.is_zero()).then_some(WARNED));
        of_places.or((self.has_empty_majority && self.hears_a_table()).then_some(TWINS))
    }

    /// Whether a majority of some table's voters still call this replica.
    fn hears_a_table(&self) -> bool {
        self.keepers.iter().any(|Keeper { report: Report { table, members, .. }, .. }| {
            let voters = self
                .keepers
                .iter()
                .filter(|it| it.report.table == *table && members.voters.contains(&it.id.0));
            voters.count() > self.places.len() / 2
        })
    }

    /// For a founder: why its table must stand still, if those that were absent then are a majority of
    /// another list. A lone stray must stop no table.
    pub fn complaint_of_absentee(&self) -> Option<&'static str> {
        let absent = self.places.iter().filter(|place| !place.was_ever_heard);
        let lengths = absent.filter_map(|place| place.other_length);
        let is_majority =
            |length| lengths.clone().filter(|&it| it == length).count() > usize::max(length / 2, 1);
        lengths.clone().any(is_majority).then_some(OTHER_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stray_stops_no_table_and_a_majority_of_another_list_does() {
        let mut rivals = Rivals::new(5);
        rivals.note(1, Found::OtherLength(3));
        assert_eq!(rivals.complaint_of_absentee(), None);
        rivals.note(2, Found::OtherLength(3));
        assert_eq!(rivals.complaint_of_absentee(), Some(OTHER_LENGTH));
    }

    #[test]
    fn a_keeper_is_forgotten_sooner_only_if_its_own_table_hears_its_successor() {
        let [old, new, survivor] = [(256, 0), (512, 0), (256, 1)].map(|(n, at)| RaftId::new(n, at));
        let report = Report {
            table: baton_protocol::table::TableId(1),
            members: (vec![old.0, survivor.0, RaftId::new(1, 2).0], vec![]).into(),
            first_index: 1,
            applied: 1,
            is_leader: false,
            can_give: true,
            can_lead: true,
        };
        for (hears, forbids) in [(&[][..], true), (&[old], true), (&[new], false)] {
            let (mut rivals, peers) = (Rivals::new(3), Peers::new(RaftId::new(2, 2), 3));
            rivals.hear(old, &report, &[survivor]);
            rivals.hear(survivor, &report, hears);
            rivals.pass(UNHEARD_MAX * 3 / 4, &peers);
            assert_eq!(rivals.forbid_founding(), forbids, "{hears:?}");
        }
    }

    #[test]
    fn a_replica_that_never_called_back_forbids_no_table_once_it_is_dead() {
        let (mut rivals, peers) = (Rivals::new(3), Peers::new(RaftId::new(1, 0), 3));
        rivals.note(2, Found::Replica);
        rivals.pass(UNHEARD_MAX, &peers);
        rivals.note(2, Found::Nobody);
        rivals.pass(UNHEARD_LINGERS / 2, &peers);
        assert!(rivals.forbid_founding());
        rivals.pass(UNHEARD_LINGERS / 2, &peers);
        assert!(!rivals.forbid_founding());
    }
}
