//! The plain data that Tidewater's SDK and its protocol share.
//!
//! A [`Layout`] says where shards and keys are, and a [`Catalog`] what an application declares. `step_keys` take each
//! step's key to its handler, and `row_key` says how that key's rows are stored. `codec` encodes them all.

pub mod catalog;
pub mod codec;
mod hop;
#[warn(missing_docs)]
pub mod layout;
mod mutation;
pub mod names;
pub mod prefetch;
mod rare;
pub mod row_key;
pub mod step_keys;
mod text;

pub use catalog::{Catalog, ManifestDigest, ManifestError, Remote, StoredManifests, StrayNulls};
pub use hop::{Hop, Hops, ServiceTag};
pub use layout::*;
pub use mutation::mutant;
pub use names::*;
pub use prefetch::prefetch;
pub use rare::{Rare, SharedDefault};
pub use row_key::RowName;
pub use step_keys::Keys;
pub use text::text_of;
pub use tidewater_worker_protocol as frames;
