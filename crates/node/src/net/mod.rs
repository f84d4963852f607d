//! Sockets, TLS, the links between nodes, and workers' connections.

pub mod expiry;
pub mod frames;
pub mod links;
pub mod names;
pub mod open_files;
pub mod preauth;
pub mod short_chains;
pub mod signatures;
pub mod socket;
pub mod tls;
pub mod workers;
