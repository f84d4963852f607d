//! What a node counts and logs about itself.

pub mod answers;
pub mod counter_poll;
pub mod counters;
pub mod disk_gauge;
pub mod endpoints;
pub mod events;
pub mod refusals;
