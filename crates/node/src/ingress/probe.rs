//! Asking a client of HTTP/1.1 whether it is still there.
//!
//! Once the socket is full, the end of the stream waits on the client's machine, behind all that it has yet to send. But
//! that machine answers data for a closed socket with a reset, and for an open one with an acknowledgement. So it is sent
//! an interim response, which every client of HTTP/1.1 must pass over.

use std::{
    io::{self, ErrorKind},
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use tokio::{io::AsyncWrite, net::TcpStream};

use crate::net::socket;

const INTERIM: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Probe {
    began: Instant,
    is_written: bool,
}

impl Probe {
    pub fn new() -> Probe {
        Probe { began: Instant::now(), is_written: false }
    }

    /// Whether the client's machine has acknowledged it. Nothing signals that, so ask again. An error ends the connection.
    pub fn is_answered<Stream: AsyncWrite + Unpin>(
        &mut self,
        stream: &mut Stream,
        socket: fn(&mut Stream) -> &mut TcpStream,
        context: &mut Context,
    ) -> io::Result<bool> {
        let is_answered = self.send(stream, context)?.is_ready() && socket::unacknowledged(&*socket(stream))? == 0;
        // One that was reset has no peer.
        socket(stream).peer_addr()?;
        if !is_answered && self.began.elapsed() > PATIENCE { Err(ErrorKind::TimedOut.into()) } else { Ok(is_answered) }
    }

    fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin), context: &mut Context) -> Poll<io::Result<()>> {
        // The route may give up its look and answer, which must not come after half a line.
        if !self.is_written && ready!(Pin::new(&mut *stream).poll_write(context, INTERIM))? < INTERIM.len() {
            return Poll::Ready(Err(ErrorKind::WriteZero.into()));
        }
        self.is_written = true;
        Pin::new(stream).poll_flush(context)
    }
}
