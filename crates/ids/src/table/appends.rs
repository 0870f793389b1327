//! Which append wins. Whoever commits the next token owns the answer.
//!
//! A gateway sends each token without waiting for the one before. So the right position is not enough:
//! if its last append lost, the log may have that length by another's tokens. An append must also be the
//! first of its run, which begins from the committed log, or its run must have made the last append.
//!
//! Whoever commits a body's first token names its beginning, and every other choice must begin under that name.

use std::time::Duration;

use baton_protocol::table::{Append, Appends, LeaseId, Outcome, Rejection};
use baton_runtime::{prefetch, prefetch_bytes};
use smallvec::SmallVec;

use super::answer::{Answer, Run};
use super::record::Record;
use super::records::{Place, Records};
use super::tails::Tail;
use super::{Head, Planted, RuleMistake, Table};

/// A stream is touched once in a decode step, and is in no cache by then. So many are fetched together.
const GROUP_APPENDS: usize = 128;

/// A log that has used its room is given a quarter more, or at least this, so that few appends ask.
const GROWTH_BYTES_MIN: u64 = 1024;

/// An answer that has not asked for room for so long makes way for a younger one. Its gateway may be dead.
const NEED_LIFETIME: Duration = Duration::from_secs(1);

impl Table {
    pub(super) fn append_all(&mut self, lease: LeaseId, appends: &Appends) -> Outcome {
        let Self { head, leases, records, planted, .. } = self;
        let Some(held) = leases.get(&lease).map(|it| &it.held) else { return Outcome::Conflict };
        let mut rejected = Vec::new();
        let mut appends = (0..).zip(appends.iter());
        let mut group = SmallVec::<[_; GROUP_APPENDS]>::new();
        loop {
            let tails = records.tails.of_lease(lease);
            for (index, append) in appends.by_ref().take(GROUP_APPENDS) {
                // Its gateway takes all to have lost, which is always safe.
                let Ok(append) = append else { return Outcome::Conflict };
                tails.get(append.slot.0 as usize).into_iter().for_each(prefetch);
                group.push((index, append));
            }
            if group.is_empty() {
                break;
            }
            let untaken = group.iter().filter(|(_, it)| tail_for(tails, it).is_none());
            let places: SmallVec<[_; GROUP_APPENDS]> =
                untaken.filter_map(|(_, it)| held.get(it.slot)).collect();
            places.iter().for_each(|&it| records.prefetch(it));
            for answer in places.iter().filter_map(|&it| records.at(it).answer.as_ref()) {
                prefetch_bytes(answer.log.as_ptr_range().end.cast(), size_of::<Tail>());
            }
            let mut tails = records.tails.of_lease(lease);
            for (index, append) in group.drain(..) {
                if let Some(tail) = tail_for(tails, &append) {
                    tail.push(head.now, &append);
                    continue;
                }
                let run = Run { lease, slot: append.slot, number: append.run };
                let result = held.get(run.slot).ok_or(Rejection::Lost).and_then(|place| {
                    append_at(head, records, *planted, place, run, append)?;
                    records.begin_tail(place);
                    Ok(())
                });
                rejected.extend(result.err().map(|it| (index, it)));
                tails = records.tails.of_lease(lease);
            }
        }
        Outcome::Appended(rejected)
    }
}

/// The tail of its slot, if that takes the append.
fn tail_for<'a>(tails: &'a mut [Tail], append: &Append) -> Option<&'a mut Tail> {
    tails.get_mut(append.slot.0 as usize).filter(|it| it.takes(append))
}

/// Returns the record's answer, if the append wins it.
fn won<'a>(
    record: &'a mut Record,
    planted: Planted,
    run: Run,
    append: &Append,
) -> Option<&'a mut Answer> {
    let may_begin = append.is_first || planted.is(RuleMistake::CheckOnlyThePosition);
    // A writer has its hold, and no cancel.
    let may_write = record.answer.as_ref()?.writer == Some(run)
        || (may_begin && !record.is_cancelled && record.is_held_with_body_by(run.lease, run.slot));
    record.answer.as_mut().filter(|answer| {
        may_write
            && (answer.finish.is_none() || planted.is(RuleMistake::AppendAfterTheEnding))
            && answer.ends_at(append.position)
            && answer.is_continued_by(append)
    })
}

fn append_at(
    head: &mut Head,
    records: &mut Records,
    planted: Planted,
    place: Place,
    run: Run,
    mut append: Append,
) -> Result<(), Rejection> {
    if let Some(beginning) = append.extras.as_mut().and_then(|it| it.beginning.as_mut()) {
        // A replica that knows only the first rules does not read that field.
        beginning.scores.take_if(|_| !head.settings.has_scores());
        if !head.settings.has_beginnings() {
            (beginning.form, beginning.max_tokens) = (None, None);
        } else if beginning.form.is_some_and(|it| it.has_siblings)
            && records.sibling_of(records.at(place)).is_some_and(|it| it.name != beginning.name)
        {
            return Err(Rejection::Lost);
        }
    }
    if append.is_first && records.at(place).is_held_with_body_by(run.lease, run.slot) {
        records.succeed(head.now, place);
    }
    let answer = won(records.at_mut(place), planted, run, &append).ok_or(Rejection::Lost)?;
    let (now, needed, mut room) = (head.now, answer.bytes_after(&append), answer.room);
    if needed <= room && append.extras.is_none() {
        answer.extend(now, run, &append);
        return Ok(());
    }
    if needed > room {
        let (number, wanted) = (answer.number, needed + GROWTH_BYTES_MIN.max(needed / 4));
        records.make_room(now, wanted - room, head.settings);
        let is_oldest = |(oldest, at)| number <= oldest || now >= at + NEED_LIFETIME;
        if records.room.admits_growth(records.at(place).tenant.into(), wanted - room, head.settings)
        {
            room = wanted;
        } else if head.oldest_in_need.is_none_or(is_oldest)
            && records.room.admits_oldest(room, needed - room, head.settings)
        {
            // One log can end, and so give its room back.
            (head.oldest_in_need, room) = (Some((number, now)), needed);
        } else {
            return Err(Rejection::NoRoom);
        }
    }
    records.update(now, place, |record| {
        let Some(answer) = &mut record.answer else { return };
        answer.room = room;
        answer.extend(now, run, &append);
        if let Some(mut extras) = append.extras {
            extras.hint.take_if(|_| append.position > 0 && planted.is(RuleMistake::KeepFirstHint));
            answer.note(append.position, *extras);
        }
    });
    Ok(())
}
