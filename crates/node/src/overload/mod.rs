//! An ingress's part in an overload. Homes decide how much gets in. All this is only to make the rest cheap.

pub mod crowd;
pub mod run_queue;
mod shedding;

pub use shedding::Shedding;
