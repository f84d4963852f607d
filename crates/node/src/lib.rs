//! Runs Tidewater's protocol in a real process.
//!
//! The *main thread* has the links to other nodes and the disk, and works in turns: read what is ready, let its own
//! shards run, write once to each peer. Where there are cores for them, further *shard threads* take the other shards.
//! HTTP and outside calls are on the *async side*. System calls and wake-ups cost more than anything else here, so
//! whatever crosses a thread or a socket crosses in batches.
//!
//! `host` is the process, `driver` is its main thread, and `shards` is what every shard thread does. `links` reach other
//! nodes, `ingress` serves HTTP, and each thread has a `mailbox`. Strangers on either port stay in a `lobby`.
//! The `watchdog` speaks for the node while the application's code keeps its threads.

mod answers;
mod applying;
mod async_side;
mod calls;
mod census;
mod clock;
mod config;
mod cores;
mod counters;
mod driver;
mod events;
mod expiry;
mod files;
mod founding;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod host;
mod ingress;
mod injected_faults;
mod links;
mod lobby;
mod mailbox;
mod memory;
mod overload;
mod poller;
mod refusals;
mod reply;
mod resting;
mod seals;
mod shape;
mod shards;
mod short_chains;
mod socket;
mod tenancy;
mod thrift;
mod tls;
mod transit;
mod utilization;
mod warming;
mod watchdog;

pub use answers::Answers;
pub use async_side::look_for_a_hang_up;
pub use config::{ClusterKey, Membership, NodeConfig};
pub use counters::Counters;
pub use driver::Departure;
pub use expiry::Expiry;
pub use handle::Handle;
pub use host::{Host, StartError};
pub use ingress::vouch_for;
pub use overload::crowd::is_facing_a_crowd;
pub use refusals::Refused;
pub use shape::{Place, Shape};
pub use socket::make_room_for_files;
pub use tenancy::Tenancies;
pub use tls::{Tls, TlsError, cryptography};
pub use warming::{keep_freed_memory, keep_memory_warm};
