//! Tells a worker from a node by the first bytes that it sends. Both speak first.

use std::io;

use rustls::server::Acceptor;
use tidewater_protocol::frames::{ALPN, HEAD};
use tokio::{io::AsyncReadExt, net::TcpStream};

use crate::net::preauth::SLICE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    Worker {
        uses_tls: bool,
    },
    /// A node, or something that the links' handshake will refuse.
    Other,
}

/// Also gives the bytes that it has read.
pub async fn identify(stream: &mut TcpStream) -> io::Result<(Caller, Vec<u8>)> {
    let (mut first, mut tls, mut given_to_tls) = (Vec::with_capacity(SLICE_BYTES), Acceptor::default(), 0);
    while first.len() < SLICE_BYTES && stream.read_buf(&mut first).await? > 0 {
        match first.first_chunk::<{ HEAD + 1 }>() {
            None => continue,
            // A frame's length, id 0, and an array.
            Some([_, _, _, _, 0, 0, 0, 0, b'[']) => return Ok((Caller::Worker { uses_tls: false }, first)),
            Some(_) => {}
        }
        while given_to_tls < first.len() {
            given_to_tls += tls.read_tls(&mut &first[given_to_tls..])?;
            match tls.accept() {
                Ok(None) => {}
                Ok(Some(hello)) if hello.client_hello().alpn().is_some_and(|mut all| all.any(|it| it == ALPN)) => {
                    return Ok((Caller::Worker { uses_tls: true }, first));
                }
                _ => return Ok((Caller::Other, first)),
            }
        }
    }
    Ok((Caller::Other, first))
}
