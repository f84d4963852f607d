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

mod cluster;
mod config;
mod driver;
mod fault;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod host;
mod ingress;
mod injected_faults;
mod memory;
mod metrics;
mod net;
mod overload;
mod runtime;
mod stand_in;
mod start_error;
pub mod text_log;
mod watchdog;

pub use cluster::{
    announcing::{Announced, NotAnnounced},
    boots::{BootNumber, Boots},
    generation::{Generations, Oustings},
    topology::{Place, Topology},
};
pub use config::{ClusterKey, Membership, NodeConfig, Stop};
pub use driver::Departure;
pub use handle::Handle;
pub use host::Host;
pub use ingress::{
    DirectRoutes, Incoming, WholeAnswer, is_authenticated, note_body_pending,
    requester::{lacks_clients_aim, may_use_encoded, on_behalf_of, with_clients_aim},
    vouch_for,
};
pub use memory::{
    thread_cache::ThreadCached,
    warming::{keep_freed_memory, keep_memory_warm},
};
pub use metrics::{
    answers::Answers,
    counters::Counters,
    endpoints::{ConnectedWorker, EndpointCounters},
    refusals::Refused,
};
pub use net::{
    expiry::Expiry,
    links::probe::runs_without_tls,
    names::resolve,
    socket::make_room_for_files,
    tls::{HostName, Tls, TlsError, cryptography, trusting},
    workers::token::WorkerKey,
};
pub use overload::affordable_refusals;
pub use runtime::{
    async_side::look_for_a_hang_up,
    calls::{BlockingWork, spawn_blocking},
    clock::wall_time,
    cores::{busy_threads, is_crowded_by},
};
#[doc(hidden)]
pub use stand_in::{Asker, StandIn};
pub use start_error::StartError;
