//! An ingress's part in an overload. Homes decide how much gets in. All this is only to make the rest cheap.

pub mod crowd;
mod shedding;

pub use shedding::Shedding;
