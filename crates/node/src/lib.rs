//! Runs Tidewater's protocol in a real process.
//!
//! One thread owns the protocol's node and its links to other nodes, and works in turns: read what is ready, let the
//! protocol run, write once to each peer. The disk has threads of its own. HTTP and outside calls share one more, the
//! *async side*. System calls and wake-ups cost more than anything else here, so whatever crosses a thread or a
//! socket crosses in batches.
//!
//! `host` is the process, and `driver` takes the turns. `links` reach other nodes and `relay` keeps them few, `ingress`
//! serves HTTP, and `mailbox` leads from the other threads to the node's.

mod answers;
mod async_side;
mod census;
mod clock;
mod config;
mod counters;
mod driver;
mod events;
#[doc(hidden)]
pub mod fuzzing;
mod host;
mod ingress;
mod links;
mod mailbox;
mod poller;
mod relay;
mod shape;
mod socket;
mod tls;
mod warming;

pub use answers::Answers;
pub use config::{ClusterKey, Network, NodeConfig};
pub use counters::Counters;
pub use driver::Departure;
pub use host::{Host, StartError};
pub use mailbox::Handle;
pub use shape::{Place, Shape};
pub use socket::make_room_for_files;
pub use tls::{Tls, TlsError, cryptography};
pub use warming::{keep_freed_memory, keep_memory_warm};
