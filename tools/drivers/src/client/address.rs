//! Where an ingress is, and how a socket to it is opened.

use std::io;

use http::uri::Authority;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};

use super::https::Https;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<Stream: AsyncRead + AsyncWrite + Send + Unpin> Socket for Stream {}

#[derive(Clone)]
pub struct Address {
    pub authority: Authority,
    pub https: Option<Https>,
}

impl Address {
    /// `protocol` is the name that TLS knows it by.
    pub async fn connect(&self, protocol: &str) -> io::Result<Box<dyn Socket>> {
        let socket = TcpStream::connect(self.authority.as_str()).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.https {
            Some(https) => Box::new(https.connect(self.authority.host(), protocol, socket).await?),
            None => Box::new(socket),
        })
    }
}
