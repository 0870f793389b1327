//! The link as a second queue: every page that has been promised and has not left, computed or not.
//!
//! It is admitted against, and shared among tenants, exactly as passes are. Work here is pages, at a
//! nominal time each, and the pace is what the sender has measured.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Owner, PerClass, Priority, Refusal};

use super::{Admission, Applicant, Forecast, Queue, Waiting};

/// A prompt that is past its deadline makes some progress this often, whatever else is waiting. Its
/// gateway would fail it after twice as long.
pub const STANDSTILL_MAX: Duration = Duration::from_millis(250);

const PAGE_WORK: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Backlog {
    queue: Queue,
    admission: Admission,
    /// With the deadline that each came with.
    transfers: BTreeMap<Owner, Duration>,
    /// When the deferred transfers were last put first.
    rotated_at: Duration,
    deadlines: Vec<(Owner, Duration)>,
}

/// The pages of one prompt, and the way that they would go.
#[derive(Clone, Copy)]
pub struct Shipment {
    pub pages: usize,
    /// Those that the receiver has already.
    pub held_pages: usize,
    /// On this machine's own link.
    pub page_time: Duration,
    /// Of all its pages, if the way to the receiver is far slower than that link.
    pub slow_path_time: Option<Duration>,
}

impl Backlog {
    pub fn contains(&self, owner: Owner) -> bool {
        self.transfers.contains_key(&owner)
    }

    /// How long until each class's pages have left, and how much of the link's time each has lately had.
    pub fn load(
        &self,
        page_time: Duration,
        utilisation: f32,
    ) -> (PerClass<Duration>, PerClass<f32>) {
        let part = self.admission.batch_part() as f32;
        let shares =
            PerClass { interactive: utilisation * (1.0 - part), batch: utilisation * part };
        (forecast(Duration::ZERO, page_time).time_for(Duration::ZERO, &self.queue), shares)
    }

    /// The deadlines that the sender has yet to be given, in order. [`Duration::MAX`] goes last.
    pub fn take_deadlines(&mut self) -> impl Iterator<Item = (Owner, Duration)> {
        self.deadlines.drain(..)
    }

    /// Admits against the link only if it is the bottleneck: if it would finish after
    /// `computed_at`.
    pub fn admit(
        &mut self,
        now: Duration,
        prompt: Applicant,
        shipment: Shipment,
        computed_at: Duration,
        prompts_deferred: &mut u64,
    ) -> Result<(), Refusal> {
        let Shipment { pages, held_pages, page_time, slow_path_time } = shipment;
        let time_left = prompt.waiting.due_at.saturating_sub(now);
        if prompt.priority == Priority::New && slow_path_time.is_some_and(|time| time > time_left) {
            return Err(Refusal::SlowPath);
        }
        let (waiting, forecast) = (pages_of(&prompt.waiting, pages), forecast(now, page_time));
        if forecast.done_at(self.queue.timely_work() + waiting.work) <= computed_at {
            return Ok(());
        }
        let miss_share = pages as f32 / (pages as f32 + held_pages as f32);
        let applicant = Applicant { waiting, miss_share, limit: None, ..prompt };
        let postponed = *prompts_deferred;
        let admitted =
            self.admission.admit(now, applicant, forecast, &mut self.queue, prompts_deferred);
        if *prompts_deferred > postponed {
            for Waiting { owner, due_at, is_deferred, .. } in self.queue.put_off() {
                let due_at = if is_deferred { Duration::MAX } else { due_at };
                self.deadlines.push((owner, due_at));
            }
        }
        admitted.map(drop)
    }

    /// Adds the transfer of a prompt that has been admitted.
    pub fn open(&mut self, now: Duration, prompt: &Waiting, pages: usize) {
        let waiting = pages_of(prompt, pages);
        self.deadlines.push((waiting.owner, waiting.due_at));
        self.admission.charge(now, &waiting);
        self.queue.push(waiting);
        self.transfers.insert(waiting.owner, waiting.due_at);
    }

    /// That many of the transfer's pages have yet to leave.
    pub fn update(&mut self, owner: Owner, pages: usize) {
        let Some(&due_at) = self.transfers.get(&owner) else { return };
        self.queue.set_work(due_at, owner, PAGE_WORK * pages as u32);
        if pages == 0 {
            self.transfers.remove(&owner);
        }
    }

    /// Now and then puts the overdue deferred transfers first, each until some of its pages have left.
    pub fn rotate_deferred(&mut self, now: Duration, has_progressed: impl Fn(Owner) -> bool) {
        let is_rotation_due = now - self.rotated_at > STANDSTILL_MAX;
        if is_rotation_due {
            self.rotated_at = now;
        }
        for waiting in self.queue.put_off().filter(|it| it.is_deferred && now > it.due_at) {
            if has_progressed(waiting.owner) {
                self.deadlines.push((waiting.owner, Duration::MAX));
            } else if is_rotation_due {
                self.deadlines.push((waiting.owner, waiting.due_at));
            }
        }
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(Owner) -> bool) {
        for (owner, due_at) in self.transfers.extract_if(.., |&owner, _| is_cancelled(owner)) {
            self.queue.remove(due_at, owner);
        }
    }
}

fn pages_of(prompt: &Waiting, pages: usize) -> Waiting {
    Waiting { work: PAGE_WORK * pages as u32, ..*prompt }
}

fn forecast(now: Duration, page_time: Duration) -> Forecast {
    let pace = page_time.div_duration_f64(PAGE_WORK);
    Forecast { starts_at: now, pace, best_pace: pace, is_lending: false }
}
