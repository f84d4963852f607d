//! Finding out, from outside a cluster, whether one of its nodes was started without TLS.
//!
//! A failure of TLS shows nothing, since anyone on the path can cause one. But only a node without TLS answers a plain
//! [handshake](super::handshake), and only one that holds the secret can prove itself. The caller proves nothing, so no link opens.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use tidewater_protocol::frames::HEAD;

use super::handshake::{CHALLENGE_BYTES, GREETING_BYTES, is_plain_proof};

const TIMEOUT: Duration = Duration::from_secs(2);

/// Blocks. `address` is the node's port for links, and `secret` that of its [`ClusterKey`](crate::ClusterKey).
pub fn runs_without_tls(address: SocketAddr, secret: &[u8; 32]) -> bool {
    ask(address, secret, TIMEOUT).unwrap_or(false)
}

pub(super) fn ask(address: SocketAddr, secret: &[u8; 32], timeout: Duration) -> io::Result<bool> {
    let (mut theirs, mut proof) = ([0; GREETING_BYTES], [0; blake3::OUT_LEN]);
    // The caller need not know the cluster's id or layout: it learns them from one call, and repeats them in the next.
    call(address, &[0; HEAD + 1], timeout)?.read_exact(&mut theirs)?;
    let mut own = theirs;
    getrandom::fill(&mut own[GREETING_BYTES - CHALLENGE_BYTES..]).expect("the system supplies randomness");
    let mut stream = call(address, &own, timeout)?;
    stream.read_exact(&mut theirs)?;
    stream.read_exact(&mut proof)?;
    Ok(is_plain_proof(&proof, secret, &theirs, &own))
}

/// A node says nothing until it has read enough to tell that the caller is no worker.
fn call(address: SocketAddr, first: &[u8], timeout: Duration) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(first).map(|()| stream)
}
