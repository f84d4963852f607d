//! Tells HTTP/2 from HTTP/1 by a connection's first bytes.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// A stream whose first bytes are read again.
pub struct Rewound<Stream> {
    first: Bytes,
    stream: Stream,
}

/// Says whether the client speaks HTTP/2. Empty lines at the beginning are dropped, as a server of HTTP/1 should do.
pub async fn read<Stream: AsyncRead + Unpin>(mut stream: Stream) -> io::Result<(bool, Rewound<Stream>)> {
    let (mut first, mut piece) = (vec![], [0; PREFACE.len()]);
    while first.len() < PREFACE.len() && PREFACE.starts_with(&first) {
        let length = stream.read(&mut piece).await?;
        if length == 0 {
            break;
        }
        let is_beginning = first.is_empty();
        first.extend(piece[..length].iter().skip_while(|byte| is_beginning && b"\r\n".contains(byte)));
    }
    Ok((first.starts_with(PREFACE), Rewound { first: first.into(), stream }))
}

impl<Stream> Rewound<Stream> {
    /// Has the bytes that were read last read again.
    pub fn rewind(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.first = [bytes, std::mem::take(&mut self.first)].concat().into();
        }
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Rewound<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.first.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let length = self.first.len().min(buffer.remaining());
        buffer.put_slice(&self.first[..length]);
        self.first.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Rewound<Stream> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        all: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, all)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
