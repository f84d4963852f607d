//! The vocabulary of speculation: what work depends on, what became of it, and waiting to find out.

mod barrier;
mod exceptions;
mod fates;
mod tag;

pub use barrier::{Barrier, Released};
pub use exceptions::Exceptions;
pub use fates::{Fate, Fates, ShardDescriptor};
pub use tag::{Point, Tag};
