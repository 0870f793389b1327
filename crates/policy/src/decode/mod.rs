//! The second stage's policies.

mod admission;
mod answer;
mod claims;
mod classes;
mod engine;
mod parked;
mod round_robin;

pub use admission::{Admission, time_shares, victim_for_place};
pub use answer::{Answer, Reader, detach};
pub use claims::{batch_victim_for_pages, victim_for_growth, victim_for_pages};
pub use engine::{Applicant, Engine, Phase, Steps, Usage, share_when_packed};
pub use parked::{Parked, ParkedStream};
pub use round_robin::{Place, RoundRobin};
