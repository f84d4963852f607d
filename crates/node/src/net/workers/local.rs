//! The Unix socket on which a node with a loopback address also hears workers. A write costs a quarter of one with TCP.
//!
//! Any process on the host can take the name while it is free, just as it can the port. So a node needs both in order to start.

use std::{io, os::fd::OwnedFd};

use tidewater_protocol::frames::local_socket_name;
use tokio::net::{TcpStream, UnixListener};

pub struct LocalListener(UnixListener);

impl LocalListener {
    /// Call it inside the runtime that will accept.
    pub fn bind(address: &str) -> io::Result<Option<LocalListener>> {
        let name = local_socket_name(address).filter(|_| cfg!(target_os = "linux"));
        let explain =
            |error: io::Error| io::Error::new(error.kind(), format!("the Unix socket for {address}: {error}"));
        name.map(|name| UnixListener::bind(name).map(LocalListener).map_err(explain)).transpose()
    }

    /// The stream is only read and written, which is the same for any kind of socket.
    pub async fn accept(&self) -> io::Result<TcpStream> {
        let (stream, _) = self.0.accept().await?;
        TcpStream::from_std(OwnedFd::from(stream.into_std()?).into())
    }
}
