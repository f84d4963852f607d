//! What a node counts and logs about itself.

pub mod answers;
pub mod counter_poll;
pub mod counters;
pub mod events;
pub mod refusals;
