//! Asking a client of HTTP/2 whether it still wants its requests.
//!
//! Its reset or its close may wait on its own machine: behind a socket that was full, or behind a request that had to be sent
//! again. The answer to a PING comes after all that. `h2` allows one at a time, and does not say when it has left. So it is
//! written between `h2`'s frames, and its payload is looked for in what `h2` reads.

use std::{
    io::{self, ErrorKind},
    pin::Pin,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use tokio::{io::AsyncWrite, net::TcpStream};

use crate::net::socket;

const PING: u8 = 6;
/// No frame has this type.
const IGNORED: u8 = 0xfa;
/// A length of 8, the type, no flags, and stream 0.
const HEAD: [u8; 9] = [0, 0, 8, PING, 0, 0, 0, 0, 0];
/// For a client that ignores a PING so long, it is enough that its machine has acknowledged it.
pub const PATIENCE: Duration = Duration::from_millis(250);

/// A connection's routes ask numbered questions. One PING answers all that were asked before it was sent.
#[derive(Default)]
pub struct Pings {
    asked: u64,
    answered: u64,
    open: Option<Ping>,
    connection: Option<Waker>,
}

struct Ping {
    last_question: u64,
    sent: Instant,
    /// The last eight bytes that were read.
    window: u64,
    is_answered: bool,
    is_acknowledged: bool,
}

/// No text has these bytes.
fn payload_for(question: u64) -> u64 {
    0xfe7d_c1f5_9ab3_c0ff ^ question
}

impl Pings {
    pub fn ask(&mut self) -> u64 {
        self.asked += 1;
        self.asked
    }

    /// If not, the connection is given a turn.
    pub fn is_answered(&self, question: u64) -> bool {
        let is_answered = self.answered >= question;
        self.connection.iter().filter(|_| !is_answered).for_each(Waker::wake_by_ref);
        is_answered
    }

    pub fn note_read(&mut self, bytes: &mut [u8]) {
        let Some(ping) = self.open.as_mut().filter(|ping| !ping.is_answered) else { return };
        let last = bytes.iter().position(|&byte| {
            ping.window = ping.window << 8 | u64::from(byte);
            ping.window == payload_for(ping.last_question)
        });
        ping.is_answered = last.is_some();
        // `h2` would log a warning for an answer that it has not asked for.
        if let Some([0, 0, 8, kind @ PING, 1, 0, 0, 0, 0, ..]) =
            last.and_then(|last| bytes[..=last].last_chunk_mut::<17>())
        {
            *kind = IGNORED;
        }
    }

    /// For the end of the connection's turn. Says whether any question has been answered. An error ends the connection.
    pub fn advance<Stream: AsyncWrite + Unpin>(
        &mut self,
        stream: &mut Stream,
        socket: fn(&mut Stream) -> &mut TcpStream,
        context: &mut Context,
    ) -> io::Result<bool> {
        self.connection.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        let before = self.answered;
        if let Some(ping) = &mut self.open {
            ping.is_acknowledged =
                ping.is_acknowledged || socket::unacknowledged(&*socket(stream)).is_ok_and(|it| it == 0);
            if ping.is_answered || (ping.is_acknowledged && ping.sent.elapsed() >= PATIENCE) {
                // One that was reset has no peer.
                socket(stream).peer_addr()?;
                (self.answered, self.open) = (ping.last_question, None);
            }
        }
        if self.open.is_none() && self.answered < self.asked {
            let frame = [&HEAD[..], &payload_for(self.asked).to_be_bytes()].concat();
            match Pin::new(stream).poll_write(context, &frame)? {
                Poll::Pending => {}
                Poll::Ready(written) if written < frame.len() => return Err(ErrorKind::WriteZero.into()),
                Poll::Ready(_) => {
                    let (last_question, sent) = (self.asked, Instant::now());
                    self.open =
                        Some(Ping { last_question, sent, window: 0, is_answered: false, is_acknowledged: false });
                }
            }
        }
        Ok(self.answered > before)
    }
}
