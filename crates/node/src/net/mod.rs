//! Sockets, TLS and the links between nodes.

pub mod expiry;
pub mod links;
pub mod open_files;
pub mod preauth;
pub mod short_chains;
pub mod signatures;
pub mod socket;
pub mod tls;
