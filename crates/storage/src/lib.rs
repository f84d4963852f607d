//! The disk side of the protocol's boundary: a node's data folder, behind one non-blocking [`Disk`].
//!
//! ```text
//! identity                 format version, cluster and node            folder.rs
//! flush-log/<segment>      checksummed frames, one for each flush      log/ (format), flush/ (writing)
//! flush-log/ended-<flush>  shows the loss of the newest segments       flush/ended.rs
//! flush-log/trimmed-*      lets many segments go in one sync           flush/trimmed.rs
//! flush-log/id             names the log's witness, outside the folder flush/witness.rs
//! settled-store/<shard>/   sorted tables, and a manifest with the head store/
//! set-aside/<item>/        what a verdict has taken out of use         set_aside.rs
//! ```
//!
//! The [`log`] module has no thread or clock, so a simulator can run it over [`log::MemoryFiles`].

mod disk;
mod error;
mod flush;
mod folder;
mod last_use;
pub mod log;
mod reading;
mod sealed_file;
mod set_aside;
mod slow_syncs;
mod space;
mod store;
mod system;

pub use disk::{Disk, DiskConfig};
pub use error::{DiskError, OpenError, is_corruption};
pub use folder::{belongs_to, has_data, take_for_lost_if_empty};
pub use set_aside::SetAside;
pub use slow_syncs::slow_syncs_by;
pub use space::Space;

/// Tells the host, from any thread, that [`Disk::take_done`] has something for it.
pub type Wake = std::sync::Arc<dyn Fn() + Send + Sync>;
