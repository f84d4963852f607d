//! Workers' connections. They come in on the port of the links, so a node has no further address to store or open.
//!
//! | module | runs on | does |
//! |---|---|---|
//! | [`caller`] | the pre-auth pool | tells a worker from a node |
//! | [`local`] | the same | hears workers on the node's own host without TCP |
//! | [`handshake`] | that, and then a thread of its own | checks the [`token`], and has the manifest merged |
//! | [`seed`] | the same thread | tells a worker which endpoints to dial, from the [`directory`] |
//! | [`sockets`] | each shard thread | reads and writes the connections that carry work |
//!
//! A [`pipe`] has one connection's buffers and TLS on all of those threads.

pub mod caller;
pub mod directory;
pub mod handshake;
pub mod local;
mod pipe;
mod seed;
pub mod sockets;
pub mod token;
